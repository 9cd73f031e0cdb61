#pragma once

#include <algorithm>

#include "base/frame.h"

namespace zephyr {

/// Returns the audio record without a trailing statement that AAC-LC has no SBR (ISO/IEC 14496-3,
/// 1.6.5.2), which ffmpeg adds and an ADTS header cannot carry. Below 32 kHz it stays, because a
/// record without it can be of a stream with implicit SBR.
inline ByteSpan get_significant_audio_record(const CodecConfiguration& configuration) {
  constexpr std::array<uint8_t, 3> absent_sbr_extension = {0x56, 0xe5, 0x00};
  constexpr int low_complexity = 2;
  constexpr int sample_rate_index_32_khz = 5;
  const ByteSpan record = configuration.audio_record;
  const bool has_extension = configuration.audio_codec == Codec::aac && record.size() == 5 &&
                             record[0] >> 3 == low_complexity &&
                             ((record[0] & 7) << 1 | record[1] >> 7) <= sample_rate_index_32_khz &&
                             std::ranges::equal(record.subspan(2), absent_sbr_extension);
  return has_extension ? record.first(2) : record;
}

/// A decoder that is configured with one of the two decodes the audio frames of the other.
inline bool has_same_audio_format(const CodecConfiguration& first,
                                  const CodecConfiguration& second) {
  return first.audio_codec == second.audio_codec &&
         std::ranges::equal(get_significant_audio_record(first),
                            get_significant_audio_record(second));
}

}  // namespace zephyr
