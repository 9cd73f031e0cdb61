#include "testbed/load/synthetic_payload.h"

#include <cstring>

#include "base/byte_codec.h"

namespace zephyr {
namespace {

/// A prime, so that exchanged packets change the payload, and small enough for the L2 cache.
constexpr size_t pattern_bytes = 65521;
constexpr size_t min_filler_bytes = 8;

const Bytes& get_pattern() {
  static const Bytes pattern = [] {
    Bytes bytes(pattern_bytes);
    for (size_t index = 0; index < bytes.size(); ++index) {
      bytes[index] = static_cast<uint8_t>(mix_bits(index + 1));
    }
    return bytes;
  }();
  return pattern;
}

uint64_t compute_frame_hash(StreamIndex stream, const MediaFrame& frame, ByteSpan header,
                            size_t filler_bytes) {
  uint64_t hash =
      mix_bits(uint64_t{stream} << 32 | filler_bytes << 1 | (frame.is_keyframe ? 1 : 0));
  hash = mix_bits(hash ^ frame.decode_time.count());
  hash += frame.track == Track::video ? frame.rendition : 0;
  for (const uint8_t byte : header) {
    hash = mix_bits(hash + byte);
  }
  return hash;
}

/// Visits the slices of the cyclic pattern that form the filler of the frame with `hash`.
void visit_filler(uint64_t hash, size_t filler_bytes, const auto& visit_slice) {
  for (size_t offset = hash % pattern_bytes; filler_bytes > 0; offset = 0) {
    const size_t size = std::min(filler_bytes, pattern_bytes - offset);
    visit_slice(ByteSpan(get_pattern()).subspan(offset, size));
    filler_bytes -= size;
  }
}

}  // namespace

SharedBytes make_synthetic_payload(StreamIndex stream, const MediaFrame& frame,
                                   std::span<const SessionPosition> positions, size_t size_bytes) {
  Bytes bytes;
  bytes.reserve(size_bytes);
  ByteWriter writer(bytes);
  writer.write_varint(positions.size());
  for (const SessionPosition& position : positions) {
    writer.write_varint(position.attempt);
    writer.write_varint(position.sequence.value);
  }
  const size_t fixed_bytes = bytes.size() + sizeof(uint32_t);
  const size_t filler_bytes = std::max(size_bytes, fixed_bytes + min_filler_bytes) - fixed_bytes;
  const uint64_t hash = compute_frame_hash(stream, frame, bytes, filler_bytes);
  writer.write_uint<4>(hash >> 32);
  visit_filler(hash, filler_bytes, [&](ByteSpan slice) { writer.write_bytes(slice); });
  return SharedBytes(std::move(bytes));
}

bool verify_synthetic_payload(StreamIndex stream, const Frame& frame) {
  const ByteSpan payload = frame.media.payload.get_span();
  ByteReader reader(payload);
  bool has_position = false;
  for (uint64_t count = reader.read_varint(); count > 0 && reader.is_valid(); --count) {
    const uint64_t attempt = reader.read_varint();
    const uint64_t sequence = reader.read_varint();
    has_position |= attempt == frame.epoch.attempt && sequence == frame.sequence.value;
  }
  const ByteSpan header = payload.first(payload.size() - reader.get_remaining().size());
  const uint64_t stored_hash = reader.read_uint<4>();
  const size_t filler_bytes = reader.get_remaining().size();
  const uint64_t hash = compute_frame_hash(stream, frame.media, header, filler_bytes);
  bool is_intact = reader.is_valid() && has_position && stored_hash == hash >> 32;
  visit_filler(hash, filler_bytes, [&](ByteSpan slice) {
    is_intact &=
        std::memcmp(reader.read_bytes(slice.size()).data(), slice.data(), slice.size()) == 0;
  });
  return is_intact;
}

}  // namespace zephyr
