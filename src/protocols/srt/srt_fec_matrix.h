#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace zephyr {

/// Divides the range of sequence numbers.
constexpr uint32_t max_srt_fec_matrix_packets = 8192;

/// The dimensions of a caller's FEC filter, by which libsrt allocates memory.
struct SrtFecMatrix {
  /// 0 without a filter.
  uint32_t column_count = 0;
  uint32_t row_count = 1;

  [[nodiscard]] uint64_t count_packets() const { return uint64_t{column_count} * row_count; }
};

/// `filter_config` is a value of `SRTO_PACKETFILTER`, such as `fec,cols:10,rows:5`.
SrtFecMatrix parse_srt_fec_matrix(std::string_view filter_config);

/// `handshake` is the body of a handshake packet (draft-sharabayko-srt, section 3.2.1).
SrtFecMatrix find_srt_fec_matrix(std::span<const uint8_t> handshake);

}  // namespace zephyr
