#pragma once

#include <vector>

#include "base/byte_codec.h"
#include "base/frame.h"

/// The NAL units of H.264 and HEVC access units.
namespace zephyr {

/// Of the byte of an avcC and of an hvcC that holds the size of a NAL unit's length field.
inline constexpr size_t avc_length_size_offset = 4;
inline constexpr size_t hevc_length_size_offset = 21;

uint8_t get_nal_unit_type(Codec codec, uint8_t first_byte);

/// Returns the size of a NAL unit's length field that an avcC or hvcC `record` declares.
size_t read_length_size(Codec codec, ByteSpan record);

/// Reads one unit of a payload in the sample format. Returns no bytes if it is truncated.
ByteSpan read_length_prefixed_unit(ByteReader& reader, size_t length_size);

/// Splits a payload in the sample format. Omits empty units and a truncated last one.
std::vector<ByteSpan> split_length_prefixed_units(ByteSpan payload, size_t length_size);

/// Splits an Annex B byte stream at its start codes. Omits empty units.
std::vector<ByteSpan> split_annex_b_units(ByteSpan stream);

/// Collects NAL units into the payload of a video frame, with 4-byte lengths.
class AccessUnitBuilder {
 public:
  explicit AccessUnitBuilder(Codec codec) : codec_(codec) {}

  /// Omits empty units and access unit delimiters, which the sample format does not need.
  void append_unit(ByteSpan unit);

  [[nodiscard]] size_t get_size() const { return payload_.size(); }

  /// Returns a frame without timestamps, and starts the next one.
  MediaFrame take_frame();

 private:
  Codec codec_;
  Bytes payload_;
  bool is_keyframe_ = false;
};

/// Moves the parameter sets and SEI messages that an encoder sends without a slice into its next
/// picture. Decoders fail at a sample without a picture.
class NalUnitCarrier {
 public:
  static constexpr size_t max_carried_bytes = 256 << 10;

  /// Returns false if `payload` has no picture. Otherwise inserts the carried units into it.
  bool complete_picture(Codec codec, size_t length_size, SharedBytes& payload);

 private:
  Bytes units_;
};

}  // namespace zephyr
