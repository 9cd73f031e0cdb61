#include "session/registrar_entry.h"

#include <bit>

#include "base/byte_codec.h"

// A value that usually equals another one is stored as their exclusive or, which takes one byte.
namespace zephyr {
namespace {

constexpr size_t packed_size_bytes = 2;

void write_packed_epoch(ByteWriter& writer, const Epoch& epoch) {
  writer.write_varint(epoch.generation);
  writer.write_varint(epoch.start_nonce);
  writer.write_varint(epoch.attempt);
  writer.write_varint(epoch.connection_id);
}

Epoch read_packed_epoch(ByteReader& reader) {
  return {reader.read_varint(), reader.read_varint(), static_cast<uint32_t>(reader.read_varint()),
          reader.read_varint()};
}

/// `TimePoint::min()` takes one byte.
void write_packed_time(ByteWriter& writer, TimePoint time) {
  const uint64_t bits = time.time_since_epoch().count();
  writer.write_varint(std::rotl(bits, 1) ^ 1);
}

TimePoint read_packed_time(ByteReader& reader) {
  return TimePoint(Duration(static_cast<int64_t>(std::rotr(reader.read_varint() ^ 1, 1))));
}

}  // namespace

PackedEntry::PackedEntry(const RegistrarEntry& entry) {
  // The bindings do not compile if a field is missing.
  const auto& [name, record, reserved_generation, ban, start_time_s, acceptance, ticket_generation,
               last_start_nonce, last_request_time, contention_time, ticket_time, previous_epoch,
               epoch_change_time, is_previous_epoch_stopped, confirming_recovery, key] = entry;
  const auto& [epoch, state, ingest_node, end_sequence, stop_generation, is_interrupted] = record;
  thread_local Bytes buffer;
  buffer.assign(packed_size_bytes, 0);
  ByteWriter writer(buffer);
  writer.write_length_prefixed(to_byte_span(name.get_text()));
  write_packed_epoch(writer, epoch);
  write_packed_epoch(writer, previous_epoch);
  for (const uint64_t value : std::initializer_list<uint64_t>{
           std::to_underlying(state), pack_node_id(ingest_node), end_sequence.value,
           stop_generation, is_interrupted, reserved_generation ^ epoch.generation, ban.generation,
           ban.end_time_s, start_time_s, static_cast<uint64_t>(acceptance),
           ticket_generation ^ reserved_generation, last_start_nonce ^ epoch.start_nonce,
           is_previous_epoch_stopped, confirming_recovery}) {
    writer.write_varint(value);
  }
  for (const TimePoint time :
       {last_request_time, contention_time, ticket_time, epoch_change_time}) {
    write_packed_time(writer, time);
  }
  buffer[0] = buffer.size() >> 8;
  buffer[1] = buffer.size() & 0xff;
  bytes_ = std::make_unique_for_overwrite<uint8_t[]>(buffer.size());
  std::ranges::copy(buffer, bytes_.get());
}

RegistrarEntry PackedEntry::unpack_entry(EntryKey key) const {
  const size_t size = size_t{bytes_[0]} << 8 | bytes_[1];
  ByteReader reader(ByteSpan(bytes_.get(), size).subspan(packed_size_bytes));
  RegistrarEntry entry{
      .name = StreamName::parse(to_string_view(reader.read_length_prefixed())).value(), .key = key};
  StreamRecord& record = entry.record;
  record.epoch = read_packed_epoch(reader);
  entry.previous_epoch = read_packed_epoch(reader);
  record.state = static_cast<StreamState>(reader.read_varint());
  record.ingest_node = unpack_node_id(reader.read_varint());
  record.end_sequence = {reader.read_varint()};
  record.stop_generation = reader.read_varint();
  record.is_interrupted = reader.read_varint() != 0;
  entry.reserved_generation = reader.read_varint() ^ record.epoch.generation;
  entry.ban = {reader.read_varint(), reader.read_varint()};
  entry.start_time_s = reader.read_varint();
  entry.acceptance = static_cast<proto::session::Acceptance>(reader.read_varint());
  entry.ticket_generation = reader.read_varint() ^ entry.reserved_generation;
  entry.last_start_nonce = reader.read_varint() ^ record.epoch.start_nonce;
  entry.is_previous_epoch_stopped = reader.read_varint() != 0;
  entry.confirming_recovery = reader.read_varint();
  entry.last_request_time = read_packed_time(reader);
  entry.contention_time = read_packed_time(reader);
  entry.ticket_time = read_packed_time(reader);
  entry.epoch_change_time = read_packed_time(reader);
  return entry;
}

}  // namespace zephyr
