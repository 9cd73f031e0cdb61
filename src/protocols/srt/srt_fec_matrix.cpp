#include "protocols/srt/srt_fec_matrix.h"

#include <absl/strings/str_split.h>

#include <boost/endian/conversion.hpp>
#include <cstdlib>
#include <string>
#include <vector>

namespace zephyr {
namespace {

constexpr size_t first_extension_offset = 48;
constexpr size_t word_bytes = 4;
constexpr uint16_t filter_extension_type = 7;

}  // namespace

SrtFecMatrix parse_srt_fec_matrix(std::string_view filter_config) {
  SrtFecMatrix matrix;
  const std::vector<std::string> fields = absl::StrSplit(std::string(filter_config), ',');
  for (const std::string& field : fields) {
    const std::pair<std::string, std::string> parameter = absl::StrSplit(field, ':');
    if (parameter.second.empty()) {
      continue;
    }
    // As in libsrt, a suffix is ignored and a large value wraps.
    const auto value = static_cast<int32_t>(std::strtol(parameter.second.c_str(), nullptr, 10));
    // A negative number of rows means that only the columns have parity.
    const auto count = static_cast<uint32_t>(std::abs(int64_t{value}));
    if (parameter.first == "cols") {
      matrix.column_count = count;
    } else if (parameter.first == "rows") {
      matrix.row_count = count;
    }
  }
  return matrix;
}

SrtFecMatrix find_srt_fec_matrix(std::span<const uint8_t> handshake) {
  size_t offset = first_extension_offset;
  while (offset + word_bytes <= handshake.size()) {
    const uint16_t type = boost::endian::load_big_u16(&handshake[offset]);
    const size_t size = word_bytes * boost::endian::load_big_u16(&handshake[offset + sizeof(type)]);
    offset += word_bytes;
    if (type == filter_extension_type && offset + size <= handshake.size()) {
      std::string filter_config(size, '\0');
      for (size_t index = 0; index < size; ++index) {
        // The bytes of each word are in reverse order.
        filter_config[index] = static_cast<char>(handshake[offset + (index ^ (word_bytes - 1))]);
      }
      return parse_srt_fec_matrix(filter_config.substr(0, filter_config.find('\0')));
    }
    offset += size;
  }
  return {};
}

}  // namespace zephyr
