#include <boost/crc.hpp>

#include "wire/crc32c.h"

namespace zephyr {

uint32_t compute_crc32c(ByteSpan bytes, uint32_t prefix_crc) {
  // Boost.CRC takes the initial remainder in unreflected bit order.
  uint32_t remainder = 0;
  for (int bit_index = 0; bit_index < 32; ++bit_index) {
    remainder = remainder << 1 | (~prefix_crc >> bit_index & 1);
  }
  boost::crc_optimal<32, 0x1edc6f41, 0, 0xffffffff, true, true> crc(remainder);
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

}  // namespace zephyr
