#pragma once

#include <optional>

#include "base/byte_codec.h"
#include "base/frame.h"

namespace zephyr {

inline constexpr uint8_t h264_sei_unit_type = 6;
inline constexpr uint8_t h264_last_slice_type = 5;
inline constexpr uint8_t hevc_last_slice_type = 31;
inline constexpr uint8_t hevc_prefix_sei_unit_type = 39;

/// Returns the content of a NAL unit's `bytes`.
Bytes remove_emulation_prevention(ByteSpan bytes);

/// Reads an SEI message's type or size: a sum of bytes, of which all but the last are 255.
uint64_t read_sei_number(ByteReader& reader);

/// The standards put a message before the slices. ffmpeg's bitstream filters may append it.
enum class SeiPosition : uint8_t { before_slices, any };

/// Returns the content of the first SEI message of `message_type` in the H.264 or HEVC access unit
/// `payload`, without emulation prevention. `record` is its avcC or hvcC, or empty.
std::optional<Bytes> find_sei_message(Codec codec, ByteSpan record, ByteSpan payload,
                                      uint64_t message_type, SeiPosition position);

}  // namespace zephyr
