#pragma once

#include "base/frame.h"

namespace zephyr {

/// What a container needs to know of an audio track.
struct AudioFormat {
  uint32_t sample_rate = 48000;
  uint8_t channel_count = 2;
  /// A frame that decodes to silence; empty for an unusual configuration.
  Bytes silent_frame;
  /// Of `silent_frame`.
  uint32_t frame_sample_count = 1024;

  [[nodiscard]] Duration compute_duration(int64_t frame_count) const {
    return Duration(frame_count * frame_sample_count * Duration::period::den / sample_rate);
  }
};

/// `frame` is an AAC, MP3 or Opus frame with its configuration.
AudioFormat parse_audio_format(const MediaFrame& frame);

/// False if the audio's configuration record has no equivalent in MPEG-TS.
bool can_transport_stream_carry_audio(const CodecConfiguration& configuration);

/// True if an AAC frame of `frames` has another channel layout than mono or stereo.
bool has_multichannel_aac(std::span<const MediaFrame> frames);

/// If the container cannot declare an AAC channel layout of `frames` to the player, gives them a
/// standard channel configuration, and starts each with a program config element of its real
/// layout. Every frame has its configuration.
void declare_aac_layouts_in_band(std::span<MediaFrame> frames, bool is_transport_stream,
                                 bool is_chromium);

}  // namespace zephyr
