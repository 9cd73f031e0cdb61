#pragma once

#include <optional>

#include "base/frame.h"

namespace zephyr {

/// If an H.264 or HEVC `keyframe` carries parameter sets that `record` (avcC or hvcC) lacks,
/// returns the record with them in place of its own. A viewer who joins at a later keyframe then
/// decodes it although the encoder sent the parameter sets only once. An empty avcC is created.
std::optional<Bytes> update_decoder_record(Codec codec, ByteSpan record, ByteSpan keyframe);

}  // namespace zephyr
