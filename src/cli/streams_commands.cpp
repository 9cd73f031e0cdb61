#include <fmt/chrono.h>
#include <fmt/format.h>

#include "base/stream_name.h"
#include "cli/admin_client.h"
#include "cli/command_registry.h"

// `streams` and `revoke`: the requests of docs/guides/control-api.md.
namespace zephyr {
namespace {

using nlohmann::json;

constexpr size_t max_stream_page_size = 10'000;

struct ControlOptions {
  AdminClient admin;
  bool prints_json = false;
  std::string stream;
  std::string sort = "name";
  size_t limit = SIZE_MAX;
  json body = json::object();
};

std::shared_ptr<ControlOptions> add_control_options(CLI::App& command) {
  auto options = std::make_shared<ControlOptions>();
  options->admin.add_options(command);
  command.add_flag("--json", options->prints_json, "Print the control API's document");
  return options;
}

template <typename Value>
CLI::Option* add_body_option(CLI::App& command, ControlOptions& options, const std::string& field,
                             const std::string& description) {
  std::string name = "--" + field;
  std::ranges::replace(name, '_', '-');
  return command.add_option_function<Value>(
      name, [&options, field](const Value& value) { options.body[field] = value; }, description);
}

std::string format_stream_path(const ControlOptions& options, std::string_view resource) {
  return fmt::format("/v1/streams/{}/{}",
                     get_value_or_throw(StreamName::parse(options.stream)).get_text(), resource);
}

std::string format_utc_time(const json& time_s) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(time_s.get<std::time_t>()));
}

std::string join_strings(const json& strings) {
  return fmt::format("{}", fmt::join(strings.get<std::vector<std::string>>(), ", "));
}

/// Returns the last page, with the streams and the unreachable parts of all pages.
json fetch_stream_list(const ControlOptions& options) {
  json streams = json::array();
  std::map<std::string, std::set<std::string>> unreachable_names;
  bool is_complete = true;
  for (std::string cursor;;) {
    json page = options.admin.get_document(
        fmt::format("/v1/streams?sort={}&limit={}&cursor={}", options.sort,
                    std::min(options.limit - streams.size(), max_stream_page_size), cursor));
    std::ranges::move(page.at("streams"), std::back_inserter(streams));
    is_complete &= page.at("is_complete").get<bool>();
    for (const char* key : {"unreachable_cells", "unreachable_nodes"}) {
      unreachable_names[key].merge(page.at(key).get<std::set<std::string>>());
    }
    if (page.at("next_cursor").is_null() || streams.size() >= options.limit) {
      page.update(unreachable_names);
      page["streams"] = std::move(streams);
      page["is_complete"] = is_complete;
      return page;
    }
    cursor = page.at("next_cursor");
  }
}

void print_stream_table(const json& streams) {
  constexpr std::string_view row_format = "{:>8}  {:<20}  {:<10}  {:<11}  {:>7}  {}\n";
  fmt::print(row_format, "viewers", "started", "ingest", "codecs", "kbit/s", "name");
  for (const json& stream : streams) {
    const auto get_text = [&](const char* key) {
      return stream.at(key).is_null() ? "-" : stream.at(key).get<std::string>();
    };
    fmt::print(row_format, stream.at("viewer_count").dump(),
               format_utc_time(stream.at("started_at")), get_text("ingest_node"),
               get_text("video_codec") + "/" + get_text("audio_codec"),
               stream.at("bitrate_bps").get<uint64_t>() / 1000, get_text("name"));
  }
}

void define_stream_list_command(CLI::App& command) {
  const auto options = add_control_options(command);
  command.add_option("--sort", options->sort, "The order")
      ->check(CLI::IsMember({"name", "viewer_count"}))
      ->capture_default_str();
  command.add_option("--limit", options->limit, "The most streams to print; by default all")
      ->check(CLI::Range(1U, UINT32_MAX));
  command.callback([options] {
    const json list = fetch_stream_list(*options);
    options->prints_json ? fmt::print("{}\n", list.dump(2))
                         : print_stream_table(list.at("streams"));
    if (!list.at("is_complete")) {
      throw_error("streams may be missing; unreachable cells: [{}]; unreachable nodes: [{}]",
                  join_strings(list.at("unreachable_cells")),
                  join_strings(list.at("unreachable_nodes")));
    }
  });
}

std::shared_ptr<ControlOptions> define_moderation_command(CLI::App& command,
                                                          const std::string& method,
                                                          const std::string& resource) {
  auto options = add_control_options(command);
  command.add_option("stream", options->stream, "Stream name")->required();
  command.callback([=] {
    const json reply =
        options->admin.post_document(format_stream_path(*options, resource), options->body, method);
    const json& end_time = reply.at("banned_until");
    if (options->prints_json) {
      fmt::print("{}\n", reply.dump(2));
    } else {
      fmt::print("{} is {}{}\n", options->stream,
                 reply.contains("generation") ? "stopped, and " : "",
                 end_time.is_null() ? "not banned" : "banned until " + format_utc_time(end_time));
    }
  });
  return options;
}

void print_broadcast_table(const json& broadcasts) {
  constexpr std::string_view row_format = "{:>16}  {:<20}  {:<20}  {:>9}  {:>12}  {:>13}\n";
  fmt::print(row_format, "generation", "started", "ended", "seconds", "bytes", "lost segments");
  for (const json& broadcast : broadcasts) {
    const auto format_time = [&](const char* key) {
      return broadcast.at(key).is_null() ? "-" : format_utc_time(broadcast.at(key));
    };
    fmt::print(row_format, broadcast.at("generation").dump(), format_time("started_at"),
               broadcast.at("is_finished") ? format_time("ended_at") : "running",
               broadcast.at("duration_ms").get<uint64_t>() / 1000,
               broadcast.at("size_bytes").dump(), broadcast.at("lost_segment_count").dump());
  }
}

void define_broadcasts_command(CLI::App& command) {
  const auto options = add_control_options(command);
  command.add_option("stream", options->stream, "Stream name")->required();
  const CLI::Option* partial = command.add_flag("--allow-partial")
                                   ->description("Accept a list that cannot be proven complete");
  command.callback([=] {
    const json list = options->admin.get_document(
        format_stream_path(*options, partial->empty() ? "broadcasts" : "broadcasts?partial=1"));
    options->prints_json ? fmt::print("{}\n", list.dump(2))
                         : print_broadcast_table(list.at("broadcasts"));
  });
}

void define_delete_recordings_command(CLI::App& command) {
  const auto options = add_control_options(command);
  command.add_option("stream", options->stream, "Stream name")->required();
  CLI::Option_group& range = *command.add_option_group("Broadcasts");
  range.add_flag("--all")->description("Delete every broadcast");
  add_body_option<int64_t>(range, *options, "generation", "Delete this broadcast");
  add_body_option<int64_t>(range, *options, "last_generation",
                           "Delete this broadcast and the earlier ones");
  range.require_option(1);
  command.callback([=] {
    std::string path = format_stream_path(*options, "recordings");
    for (const auto& [field, value] : options->body.items()) {
      path += fmt::format("?{}={}", field, value.dump());
    }
    const json reply = options->admin.post_document(path, json::object(), "DELETE");
    const std::string range_option = fmt::format(
        "--{} {}", options->body.contains("generation") ? "generation" : "last-generation",
        reply.at("last_generation").dump());
    if (options->prints_json) {
      fmt::print("{}\n", reply.dump(2));
    } else if (reply.at("is_erased")) {
      fmt::print("every copy is erased\n");
    }
    if (!reply.at("is_erased")) {
      throw_error(
          "replay has ended, but these nodes have not confirmed the erasure: {}; repeat the "
          "command with {}",
          join_strings(reply.at("pending_nodes")), range_option);
    }
  });
}

void define_streams_command(CLI::App& command) {
  command.description(
      "List, stop and ban the live streams of the whole network, and delete recordings");
  command.require_subcommand(1);
  define_stream_list_command(*command.add_subcommand("list", "List the live streams"));
  CLI::App& stop = *command.add_subcommand("stop", "End a stream's broadcast");
  add_body_option<int64_t>(stop, *define_moderation_command(stop, "POST", "stop"), "ban_s",
                           "Refuse new broadcasts of the name for this many seconds");
  define_moderation_command(*command.add_subcommand("show-ban", "Show a stream's ban"), "GET",
                            "ban");
  define_moderation_command(*command.add_subcommand("unban", "Lift a stream's ban"), "DELETE",
                            "ban");
  define_broadcasts_command(
      *command.add_subcommand("broadcasts", "List a stream's recorded broadcasts"));
  define_delete_recordings_command(
      *command.add_subcommand("delete-recordings", "Delete a stream's recordings"));
}

void define_revoke_command(CLI::App& command) {
  command.description("Revoke a token or a user's tokens, and close their clients");
  const auto options = add_control_options(command);
  CLI::Option_group& ids = *command.add_option_group("Subject");
  add_body_option<std::string>(ids, *options, "user_id", "The uid claim of the tokens");
  add_body_option<std::string>(ids, *options, "token_id", "The jti claim of the token");
  ids.require_option(1);
  add_body_option<int64_t>(command, *options, "issued_before",
                           "With --user-id: spare tokens from this iat claim on; by default now");
  add_body_option<int64_t>(command, *options, "tokens_expire_at",
                           "The tokens' highest exp claim; by default the revocation is permanent");
  command.callback([options] {
    const json reply = options->admin.post_document("/v1/revocations", options->body);
    const std::string sites = join_strings(reply.at("pending_sites"));
    if (options->prints_json) {
      fmt::print("{}\n", reply.dump(2));
    } else {
      fmt::print("revoked{}\n", sites.empty() ? "" : "; these sites get it later: " + sites);
    }
  });
}

const CommandRegistration streams_registration{"streams", define_streams_command};
const CommandRegistration revoke_registration{"revoke", define_revoke_command};

}  // namespace
}  // namespace zephyr
