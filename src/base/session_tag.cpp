#include "base/session_tag.h"

#include "base/byte_codec.h"
#include "base/digest.h"

namespace zephyr {
namespace {

constexpr uint64_t marker = 0x5a54'4100'0000'0000;
constexpr uint64_t marker_mask = 0xffff'ff00'0000'0000;
constexpr uint64_t random_mask = 0x0000'00ff'ffff'0000;

}  // namespace

uint64_t create_connection_id(const StreamName& name, uint64_t start_nonce, uint64_t random_bits) {
  const uint64_t prefix = marker | (random_bits & random_mask);
  Bytes input;
  ByteWriter writer(input);
  writer.write_uint<8>(prefix);
  writer.write_uint<8>(start_nonce);
  writer.write_bytes(to_byte_span(name.derive_rendition_name(0).get_text()));
  return prefix | ByteReader(compute_sha256(input)).read_uint<2>();
}

bool has_tag_of_other_name(const Epoch& epoch, const StreamName& name) {
  return (epoch.connection_id & marker_mask) == marker &&
         epoch.connection_id != create_connection_id(name, epoch.start_nonce, epoch.connection_id);
}

}  // namespace zephyr
