#pragma once

#include <string>
#include <string_view>

#include "base/stream_name.h"

namespace zephyr {

struct StreamAddress {
  StreamName name;
  /// Empty if the address has none.
  std::string token;
};

/// Parses `live/NAME`, as every protocol names a stream. Slashes may repeat, and a query with a
/// `token` parameter may follow either segment, so an RTMP app and key are joined with a slash.
/// Errors never repeat the query.
Result<StreamAddress> parse_stream_address(std::string_view text);

}  // namespace zephyr
