#include "storage/lmdb_process.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "base/byte_codec.h"
#include "base/helper_process.h"

namespace zephyr::storage {
namespace {

enum class MessageType : uint8_t { scan, commit, entries, success, failure, damage };

struct Message {
  MessageType type{};
  Bytes body;
};

/// The type, and the size of the body.
constexpr size_t message_header_bytes = 1 + 4;
constexpr size_t scan_batch_bytes = size_t{64} << 10;

/// A failure shows at the next receive.
void send_message(int socket, MessageType type, ByteSpan body) {
  Bytes message;
  ByteWriter writer(message);
  writer.write_uint<1>(std::to_underlying(type));
  writer.write_uint<4>(body.size());
  writer.write_bytes(body);
  for (ByteSpan remaining = message; !remaining.empty();) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(send(socket, remaining.data(), remaining.size(), MSG_NOSIGNAL));
    remaining = remaining.subspan(count < 0 ? remaining.size() : count);
  }
}

bool try_receive_bytes(int socket, std::span<uint8_t> output) {
  while (!output.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(recv(socket, output.data(), output.size(), 0));
    if (count <= 0) {
      return false;
    }
    output = output.subspan(count);
  }
  return true;
}

/// Returns nothing once the other process has ended.
std::optional<Message> receive_message(int socket) {
  std::array<uint8_t, message_header_bytes> header{};
  if (!try_receive_bytes(socket, header)) {
    return std::nullopt;
  }
  ByteReader reader(header);
  Message message{static_cast<MessageType>(reader.read_uint<1>()), Bytes(reader.read_uint<4>())};
  return try_receive_bytes(socket, message.body) ? std::optional(std::move(message)) : std::nullopt;
}

void write_entry(Bytes& output, std::string_view key, std::optional<ByteSpan> value) {
  ByteWriter writer(output);
  writer.write_length_prefixed(to_byte_span(key));
  writer.write_uint<1>(value ? 1 : 0);
  writer.write_length_prefixed(value.value_or(ByteSpan()));
}

std::vector<KeyValueWrite> parse_entries(ByteSpan bytes) {
  std::vector<KeyValueWrite> entries;
  for (ByteReader reader(bytes); !reader.get_remaining().empty();) {
    std::string key(to_string_view(reader.read_length_prefixed()));
    const bool has_value = reader.read_uint<1>() != 0;
    const ByteSpan value = reader.read_length_prefixed();
    entries.push_back({std::move(key), has_value ? std::optional(to_bytes(value)) : std::nullopt});
  }
  return entries;
}

void send_result(int socket, const DatabaseResult<>& result) {
  if (result) {
    send_message(socket, MessageType::success, {});
  } else {
    send_message(socket, result.error().is_damage ? MessageType::damage : MessageType::failure,
                 to_byte_span(result.error().message));
  }
}

DatabaseResult<> send_entries(int socket, LmdbDatabase& database, std::string_view prefix) {
  Bytes batch;
  auto result = database.scan_prefix(prefix, [&](std::string_view key, ByteSpan value) {
    write_entry(batch, key, value);
    if (batch.size() >= scan_batch_bytes) {
      send_message(socket, MessageType::entries, std::exchange(batch, {}));
    }
  });
  send_message(socket, MessageType::entries, batch);
  return result;
}

/// The child's `argv[0]`; the directory and the mode follow.
constexpr std::string_view child_name = "zephyr-metadata";
constexpr std::string_view replacement_mode = "replacement";

[[noreturn]] void serve_requests(int socket, const std::filesystem::path& directory,
                                 bool is_replacement) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_NAME, std::string(child_name).c_str());
  const rlimit no_core_dump{};
  setrlimit(RLIMIT_CORE, &no_core_dump);
  LmdbDatabase database;
  const DatabaseResult<> opened = database.open_database(directory);
  send_result(socket, opened && !is_replacement ? database.verify_database() : opened);
  while (const std::optional<Message> request = receive_message(socket)) {
    send_result(socket, request->type == MessageType::scan
                            ? send_entries(socket, database, to_string_view(request->body))
                            : database.commit_writes(parse_entries(request->body)));
  }
  _exit(0);
}

/// Turns any executable with this file into the child, before its `main`. A fork without exec could
/// inherit a lock that another thread holds. glibc passes the arguments to constructors.
[[gnu::constructor]] void run_if_child(int argument_count, char** arguments) {
  if (argument_count == 3 && arguments[0] == child_name) {
    serve_requests(helper_descriptor, arguments[1], arguments[2] == replacement_mode);
  }
}

DatabaseError describe_error(int error) {
  return {std::generic_category().message(error), false};
}

}  // namespace

DatabaseResult<std::unique_ptr<LmdbProcess>> LmdbProcess::start_process(
    const std::filesystem::path& directory, bool is_replacement) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return std::unexpected(describe_error(errno));
  }
  FileDescriptor parent_socket(sockets[0]);
  FileDescriptor child_socket(sockets[1]);
  pid_t process_id = 0;
  const std::string mode(is_replacement ? replacement_mode : "existing");
  if (const int error = spawn_helper_process({std::string(child_name), directory, mode}, sockets[1],
                                             process_id)) {
    return std::unexpected(describe_error(error));
  }
  child_socket = FileDescriptor();
  auto process = std::make_unique<LmdbProcess>(process_id, std::move(parent_socket));
  if (const auto result = process->receive_result({}); !result) {
    return std::unexpected(result.error());
  }
  return process;
}

LmdbProcess::~LmdbProcess() {
  kill(process_id_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(process_id_, nullptr, 0));
}

DatabaseResult<> LmdbProcess::scan_prefix(std::string_view prefix,
                                          const KeyValueStore::Visitor& visitor) {
  send_message(socket_.get_value(), MessageType::scan, to_byte_span(prefix));
  return receive_result(visitor);
}

DatabaseResult<> LmdbProcess::commit_writes(std::span<const KeyValueWrite> writes) {
  Bytes body;
  for (const KeyValueWrite& write : writes) {
    write_entry(body, write.key, write.value);
  }
  send_message(socket_.get_value(), MessageType::commit, body);
  return receive_result({});
}

DatabaseResult<> LmdbProcess::receive_result(const KeyValueStore::Visitor& visitor) {
  while (const std::optional<Message> message = receive_message(socket_.get_value())) {
    if (message->type == MessageType::success) {
      return {};
    }
    if (message->type != MessageType::entries) {
      return std::unexpected(DatabaseError{std::string(to_string_view(message->body)),
                                           message->type == MessageType::damage});
    }
    for (const KeyValueWrite& entry : parse_entries(message->body)) {
      visitor(entry.key, entry.value.value_or(Bytes()));
    }
  }
  return std::unexpected(DatabaseError{"LMDB crashed on it"});
}

}  // namespace zephyr::storage
