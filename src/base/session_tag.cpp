#include "base/session_tag.h"

#include "base/byte_codec.h"
#include "base/digest.h"

namespace zephyr {
namespace {

constexpr uint64_t marker = 0x5a54'4100'0000'0000;
constexpr uint64_t marker_mask = 0xffff'ff00'0000'0000;
constexpr uint64_t short_tag_random_mask = 0x0000'00ff'ffff'0000;
/// Keeps a `connection_id` with a long tag from starting with `marker`.
constexpr uint64_t long_tag_prefix = uint64_t{1} << 63;

bool has_marker(uint64_t value) {
  return (value & marker_mask) == marker;
}

uint64_t append_tag(const StreamName& name, uint64_t start_nonce, uint64_t random_bits,
                    bool is_long) {
  const uint64_t prefix = is_long ? long_tag_prefix | (random_bits & marker_mask)
                                  : marker | (random_bits & short_tag_random_mask);
  Bytes input;
  input.reserve(2 * sizeof(uint64_t) + name.get_text().size());
  ByteWriter writer(input);
  writer.write_uint<8>(prefix);
  writer.write_uint<8>(start_nonce);
  writer.write_bytes(to_byte_span(name.derive_rendition_name(0).get_text()));
  const Digest digest = compute_sha256(input);
  ByteReader reader(digest);
  return prefix | (is_long ? reader.read_uint<5>() : reader.read_uint<2>());
}

}  // namespace

uint64_t create_start_nonce(uint64_t random_bits, bool has_long_tags) {
  return has_long_tags ? marker | (random_bits & ~marker_mask) : random_bits;
}

bool has_long_tags(uint64_t start_nonce) {
  return has_marker(start_nonce);
}

uint64_t create_connection_id(const StreamName& name, uint64_t start_nonce, uint64_t random_bits) {
  return append_tag(name, start_nonce, random_bits, /*is_long=*/has_marker(start_nonce));
}

bool has_tag_of_other_name(const Epoch& epoch, const StreamName& name) {
  const bool has_short_tag = has_marker(epoch.connection_id);
  return (has_short_tag || has_marker(epoch.start_nonce)) &&
         epoch.connection_id !=
             append_tag(name, epoch.start_nonce, epoch.connection_id, /*is_long=*/!has_short_tag);
}

}  // namespace zephyr
