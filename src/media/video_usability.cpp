#include "media/video_usability.h"

#include <algorithm>
#include <array>
#include <utility>

#include "media/bit_reader.h"
#include "media/sei_messages.h"

namespace zephyr {
namespace {

constexpr uint32_t chroma_format_444 = 3;
/// Of the counts in a parameter set. Bounds the work for an invalid one.
constexpr uint32_t max_syntax_count = 255;

class SyntaxReader : public BitReader {
 public:
  using BitReader::BitReader;

  bool read_flag() { return read_bits(1) != 0; }

  /// An unsigned Exp-Golomb code. A signed one has the same length.
  uint32_t read_code() {
    int zero_count = 0;
    while (zero_count < 31 && !read_flag()) {
      ++zero_count;
    }
    return (1U << zero_count) - 1 + read_bits(zero_count);
  }

  uint32_t read_count() { return std::min(read_code(), max_syntax_count); }

  void skip_codes(uint32_t count) {
    for (; count > 0; --count) {
      read_code();
    }
  }
};

/// H.264, 7.3.2.1.1.1.
void skip_h264_scaling_list(SyntaxReader& reader, int size) {
  for (uint8_t scale = 8; size > 0 && scale != 0; --size) {
    const uint32_t code = reader.read_code();
    scale = static_cast<uint8_t>(code % 2 == 1 ? scale + (code + 1) / 2 : scale - code / 2);
  }
}

/// H.264, 7.3.2.1.1, up to `vui_parameters_present_flag`.
void skip_h264_sequence_fields(SyntaxReader& reader) {
  constexpr std::array<uint32_t, 13> high_profiles = {100, 110, 122, 244, 44,  83, 86,
                                                      118, 128, 138, 139, 134, 135};
  reader.read_bits(8);  // The NAL unit header.
  const uint32_t profile = reader.read_bits(8);
  reader.read_bits(16);  // The constraints and the level.
  reader.read_code();    // The id.
  if (std::ranges::count(high_profiles, profile) > 0) {
    const bool is_444 = reader.read_code() == chroma_format_444;
    reader.read_bits(is_444 ? 1 : 0);
    reader.skip_codes(2);  // The bit depths.
    reader.read_flag();
    const int list_count = reader.read_flag() ? 8 + (is_444 ? 4 : 0) : 0;
    for (int index = 0; index < list_count; ++index) {
      if (reader.read_flag()) {
        skip_h264_scaling_list(reader, index < 6 ? 16 : 64);
      }
    }
  }
  reader.read_code();  // The size of a frame number.
  if (const uint32_t order_type = reader.read_code(); order_type == 0) {
    reader.read_code();
  } else if (order_type == 1) {
    reader.read_flag();
    reader.skip_codes(2);
    reader.skip_codes(reader.read_count());
  }
  reader.read_code();  // The number of reference frames.
  reader.read_flag();
  reader.skip_codes(2);  // The picture's size.
  const bool has_only_frames = reader.read_flag();
  reader.read_bits(has_only_frames ? 1 : 2);
  reader.skip_codes(reader.read_flag() ? 4 : 0);  // The cropping.
}

/// H.265, 7.3.3.
void skip_hevc_profile(SyntaxReader& reader, uint32_t sub_layer_count) {
  constexpr int profile_byte_count = 11;
  int byte_count = profile_byte_count + 1;
  for (uint32_t index = 0; sub_layer_count > 0 && index < 8; ++index) {
    const uint32_t flags = reader.read_bits(2);
    if (index < sub_layer_count) {
      byte_count += ((flags & 2) != 0 ? profile_byte_count : 0) + ((flags & 1) != 0 ? 1 : 0);
    }
  }
  for (; byte_count > 0; --byte_count) {
    reader.read_bits(8);
  }
}

/// H.265, 7.3.4.
void skip_hevc_scaling_lists(SyntaxReader& reader) {
  for (int size_id = 0; size_id < 4; ++size_id) {
    const uint32_t code_count = (size_id == 0 ? 16 : 64) + (size_id > 1 ? 1 : 0);
    for (int matrix_count = size_id == 3 ? 2 : 6; matrix_count > 0; --matrix_count) {
      reader.skip_codes(reader.read_flag() ? code_count : 1);
    }
  }
}

/// H.265, 7.3.7.
void skip_hevc_reference_sets(SyntaxReader& reader) {
  const uint32_t set_count = reader.read_count();
  uint32_t picture_count = 0;
  for (uint32_t index = 0; index < set_count; ++index) {
    if (index > 0 && reader.read_flag()) {
      // The set is predicted from the previous one.
      reader.read_flag();
      reader.read_code();
      for (uint32_t count = std::exchange(picture_count, 0) + 1; count > 0; --count) {
        const bool is_used = reader.read_flag();
        picture_count += is_used || reader.read_flag() ? 1 : 0;
      }
    } else {
      picture_count = reader.read_count();
      picture_count += reader.read_count();
      for (uint32_t count = picture_count; count > 0; --count) {
        reader.read_code();
        reader.read_flag();
      }
    }
  }
}

/// H.265, 7.3.2.2, up to `vui_parameters_present_flag`.
void skip_hevc_sequence_fields(SyntaxReader& reader) {
  reader.read_bits(20);  // The NAL unit header and the video parameter set.
  const uint32_t sub_layer_count = reader.read_bits(3);
  reader.read_flag();
  skip_hevc_profile(reader, sub_layer_count);
  reader.read_code();  // The id.
  reader.read_bits(reader.read_code() == chroma_format_444 ? 1 : 0);
  reader.skip_codes(2);                           // The picture's size.
  reader.skip_codes(reader.read_flag() ? 4 : 0);  // The conformance window.
  reader.skip_codes(2);                           // The bit depths.
  const auto order_bit_count = static_cast<int>(std::min(reader.read_code(), 12U)) + 4;
  reader.skip_codes(3 * (reader.read_flag() ? sub_layer_count + 1 : 1));
  reader.skip_codes(6);  // The block sizes.
  if (const bool uses_scaling_lists = reader.read_flag();
      uses_scaling_lists && reader.read_flag()) {
    skip_hevc_scaling_lists(reader);
  }
  reader.read_bits(2);
  if (const bool uses_pcm = reader.read_flag(); uses_pcm) {
    reader.read_bits(8);
    reader.skip_codes(2);
    reader.read_flag();
  }
  skip_hevc_reference_sets(reader);
  // The long-term reference pictures.
  for (uint32_t count = reader.read_flag() ? reader.read_count() : 0; count > 0; --count) {
    reader.read_bits(order_bit_count + 1);
  }
  reader.read_bits(2);
}

/// The start of the usability information, which is the same in both standards.
VideoUsability read_video_usability(SyntaxReader& reader) {
  constexpr std::array<std::pair<uint16_t, uint16_t>, 17> ratios = {{{1, 1},
                                                                     {1, 1},
                                                                     {12, 11},
                                                                     {10, 11},
                                                                     {16, 11},
                                                                     {40, 33},
                                                                     {24, 11},
                                                                     {20, 11},
                                                                     {32, 11},
                                                                     {80, 33},
                                                                     {18, 11},
                                                                     {15, 11},
                                                                     {64, 33},
                                                                     {160, 99},
                                                                     {4, 3},
                                                                     {3, 2},
                                                                     {2, 1}}};
  constexpr uint32_t explicit_ratio_index = 255;
  VideoUsability usability;
  const uint32_t index = reader.read_bits(reader.read_flag() ? 8 : 0);
  auto [width, height] = ratios.at(index < ratios.size() ? index : 0);
  if (index == explicit_ratio_index) {
    width = static_cast<uint16_t>(reader.read_bits(16));
    height = static_cast<uint16_t>(reader.read_bits(16));
  }
  if (width != 0 && height != 0) {
    usability = {width, height};
  }
  reader.read_bits(reader.read_flag() ? 1 : 0);  // The overscan.
  if (const bool has_signal_type = reader.read_flag(); has_signal_type) {
    usability.is_full_range = (reader.read_bits(4) & 1) != 0;
  }
  return usability;
}

}  // namespace

VideoUsability parse_video_usability(Codec codec, ByteSpan unit) {
  const Bytes content = remove_emulation_prevention(unit);
  SyntaxReader reader(content);
  codec == Codec::hevc ? skip_hevc_sequence_fields(reader) : skip_h264_sequence_fields(reader);
  const VideoUsability usability =
      reader.read_flag() ? read_video_usability(reader) : VideoUsability();
  return reader.get_position() <= 8 * content.size() ? usability : VideoUsability();
}

}  // namespace zephyr
