#include <isa-l/crc.h>

#include "wire/crc32c.h"

namespace zephyr {

uint32_t compute_crc32c(ByteSpan bytes, uint32_t prefix_crc) {
  // ISA-L does not modify the buffer, and leaves the final inversion to its caller.
  return ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()),
                      ~prefix_crc);
}

}  // namespace zephyr
