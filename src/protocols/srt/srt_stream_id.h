#pragma once

#include "protocols/stream_address.h"

namespace zephyr {

/// Parses a publisher's SRT stream id: `#!::r=live/STREAM,m=publish,token=TOKEN`, also
/// percent-encoded and with other keys, or `live/STREAM?token=TOKEN`. Errors never repeat the id.
Result<StreamAddress> parse_srt_stream_id(std::string_view stream_id);

}  // namespace zephyr
