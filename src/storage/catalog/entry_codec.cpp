#include "storage/catalog/entry_codec.h"

#include "storage/delta_codec.h"
#include "wire/segment_timeline.h"

namespace zephyr::storage {
namespace {

using std::chrono::milliseconds;

constexpr Duration max_decoded_duration = std::chrono::years(1000);

/// The bits of an entry's first byte. The fields follow in this order, and then the duration.
namespace entry_flags {
/// Otherwise the id follows the previous one.
constexpr uint8_t has_id = 1U << 0;
/// Otherwise these equal those of the previous entry.
constexpr uint8_t has_ballot = 1U << 1;
constexpr uint8_t has_holders = 1U << 2;
/// Otherwise the size and the checksum are 0.
constexpr uint8_t has_bytes = 1U << 3;
/// The codec, record checksum and keyframe position of each track; else the previous ones.
constexpr uint8_t has_formats = 1U << 4;
/// The start time and the duration of each track.
constexpr uint8_t has_media_info = 1U << 5;
constexpr uint8_t is_durable = 1U << 6;
}  // namespace entry_flags

/// The previous entry, and the last `MediaInfo` of any entry.
struct Predecessor {
  SegmentId id;
  CatalogEntry entry;
  MediaInfo media_info;
};

uint64_t predict_age_ms(int64_t previous_age_ms, const CatalogEntry& entry) {
  return static_cast<uint64_t>(previous_age_ms) - entry.duration / 1ms;
}

uint8_t compute_flags(const SegmentId& id, const CatalogEntry& entry, const Predecessor& previous) {
  const bool is_consecutive = id.generation == previous.id.generation &&
                              id.start_nonce == previous.id.start_nonce &&
                              id.index == previous.id.index + 1;
  const bool has_formats =
      entry.media_info && has_new_formats(*entry.media_info, previous.media_info);
  return (is_consecutive ? 0 : entry_flags::has_id) |
         (entry.ballot == previous.entry.ballot ? 0 : entry_flags::has_ballot) |
         (entry.holders == previous.entry.holders ? 0 : entry_flags::has_holders) |
         (entry.has_bytes() ? entry_flags::has_bytes : 0) |
         (has_formats ? entry_flags::has_formats : 0) |
         (entry.media_info ? entry_flags::has_media_info : 0) |
         (entry.is_durable ? entry_flags::is_durable : 0);
}

void write_packed_entry(ByteWriter& writer, const SegmentId& id, const CatalogEntry& entry,
                        const Predecessor& previous) {
  const uint8_t flags = compute_flags(id, entry, previous);
  writer.write_uint<1>(flags);
  if ((flags & entry_flags::has_id) != 0) {
    write_difference(writer, id.generation, previous.id.generation);
    write_difference(writer, id.start_nonce, previous.id.start_nonce);
    writer.write_varint(id.index);
  }
  if ((flags & entry_flags::has_ballot) != 0) {
    writer.write_varint(std::to_underlying(entry.ballot));
  }
  if ((flags & entry_flags::has_holders) != 0) {
    writer.write_varint(entry.holders.size());
    for (const NodeId holder : entry.holders) {
      writer.write_varint(pack_node_id(holder));
    }
  }
  if (entry.has_bytes()) {
    writer.write_varint(entry.size_bytes);
    writer.write_uint<4>(entry.checksum);
  }
  if (entry.media_info) {
    write_media_difference(writer, *entry.media_info, previous.media_info);
  }
  write_difference(writer, entry.duration.count(), previous.entry.duration.count());
}

/// Replaces `state` by the next entry, apart from its age.
void read_packed_entry(ByteReader& reader, Predecessor& state) {
  CatalogEntry& entry = state.entry;
  const uint64_t flags = reader.read_uint<1>();
  ++state.id.index;
  if ((flags & entry_flags::has_id) != 0) {
    state.id.generation = read_difference(reader, state.id.generation);
    state.id.start_nonce = read_difference(reader, state.id.start_nonce);
    state.id.index = reader.read_varint();
  }
  if ((flags & entry_flags::has_ballot) != 0) {
    entry.ballot = Ballot{reader.read_varint()};
  }
  if ((flags & entry_flags::has_holders) != 0) {
    entry.holders = {};
    for (uint64_t count = reader.read_varint(); count > 0 && reader.is_valid(); --count) {
      entry.holders.insert(unpack_node_id(reader.read_varint()));
    }
  }
  entry.size_bytes = (flags & entry_flags::has_bytes) != 0 ? reader.read_varint() : 0;
  entry.checksum = entry.has_bytes() ? reader.read_uint<4>() : 0;
  const bool has_media_info = (flags & entry_flags::has_media_info) != 0;
  if (has_media_info) {
    read_media_difference(reader, (flags & entry_flags::has_formats) != 0, state.media_info);
  }
  entry.media_info = has_media_info && is_valid_media_info(state.media_info)
                         ? std::optional(state.media_info)
                         : std::nullopt;
  entry.duration = decode_duration(read_difference(reader, entry.duration.count()));
  entry.is_durable = (flags & entry_flags::is_durable) != 0;
}

}  // namespace

Duration decode_duration(int64_t microseconds) {
  return std::clamp(Duration(microseconds), -max_decoded_duration, max_decoded_duration);
}

Bytes pack_entries(const CatalogEntries& entries) {
  Bytes output;
  ByteWriter writer(output);
  Predecessor previous;
  for (const auto& [id, entry] : entries) {
    write_packed_entry(writer, id, entry, previous);
    previous.id = id;
    previous.entry = entry;
    previous.media_info = entry.media_info.value_or(previous.media_info);
  }
  return output;
}

Bytes pack_ages(const CatalogEntries& entries, Duration age_offset) {
  Bytes output;
  ByteWriter writer(output);
  int64_t previous_age_ms = 0;
  for (const auto& [id, entry] : entries) {
    const int64_t age_ms = std::chrono::floor<milliseconds>(entry.age + age_offset).count();
    write_difference(writer, age_ms, predict_age_ms(std::exchange(previous_age_ms, age_ms), entry));
  }
  return output;
}

CatalogEntries unpack_entries(StreamId stream, ByteSpan entries, ByteSpan ages,
                              Duration age_offset) {
  constexpr int64_t max_age_ms = max_decoded_duration / 1ms;
  CatalogEntries output;
  ByteReader entry_reader(entries);
  ByteReader age_reader(ages);
  Predecessor state{{stream}};
  for (int64_t age_ms = 0; !entry_reader.get_remaining().empty();) {
    read_packed_entry(entry_reader, state);
    age_ms = read_difference(age_reader, predict_age_ms(age_ms, state.entry));
    if (!entry_reader.is_valid() || !age_reader.is_valid()) {
      break;
    }
    state.entry.age = milliseconds(std::clamp(age_ms, -max_age_ms, max_age_ms)) + age_offset;
    output.try_emplace(output.end(), state.id, state.entry);
  }
  return output;
}

}  // namespace zephyr::storage
