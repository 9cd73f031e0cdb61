#pragma once

#include <optional>
#include <vector>

#include "base/frame.h"

namespace zephyr {

/// If an H.264 or HEVC `keyframe` carries parameter sets that `record` (avcC or hvcC) lacks,
/// returns the record with them in place of its own. A viewer who joins at a later keyframe then
/// decodes it although the encoder sent the parameter sets only once. An empty record is created.
std::optional<Bytes> update_decoder_record(Codec codec, ByteSpan record, ByteSpan keyframe);

/// Returns `record`, without its parameter sets if it is an hvcC that ends before the last of them.
Bytes remove_truncated_hevc_arrays(Codec codec, ByteSpan record);

/// If `frame` is an H.264 or HEVC keyframe without parameter sets, returns those of its
/// configuration in the sample format. Otherwise returns no bytes.
Bytes encode_missing_parameter_sets(const MediaFrame& frame);

/// Returns the first sequence parameter set of `keyframe`, or else of its configuration. Returns no
/// bytes if there is none, as for AV1.
ByteSpan find_sequence_parameter_set(const MediaFrame& keyframe);

/// Returns the NAL units of an H.264 `frame`, none of them empty. A keyframe without parameter sets
/// gets those of `record` (avcC) first.
std::vector<ByteSpan> list_h264_units(ByteSpan record, const MediaFrame& frame);

}  // namespace zephyr
