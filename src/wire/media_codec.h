#pragma once

#include "base/byte_codec.h"
#include "base/error.h"
#include "base/frame.h"

/// The frame encoding that the backbone, the native protocol and segments share.
namespace zephyr {

/// The limit of each decoder configuration record that a publisher sends.
inline constexpr size_t max_codec_record_bytes = size_t{64} << 10;
/// Bounds a timestamp to 35 years, so that sums and differences of timestamps cannot overflow.
inline constexpr int64_t max_timestamp_us = int64_t{1} << 50;

/// Fails if the magnitude of `value_us` exceeds `max_timestamp_us`. The error starts with `name`.
Result<void> check_timestamp(int64_t value_us, std::string_view name);

void write_epoch(ByteWriter& writer, const Epoch& epoch);
Epoch read_epoch(ByteReader& reader);

/// Writes everything but the payload, which the caller appends. Equal frames give equal bytes.
void write_media_header(ByteWriter& writer, const MediaFrame& frame);
/// Omits `is_disposable` and the rendition, so that all releases encode a segment alike.
void write_recorded_media_header(ByteWriter& writer, const MediaFrame& frame);

/// Parses a media header and takes the remaining bytes as the payload, without copying them.
Result<MediaFrame> parse_media_frame(const SharedBytes& bytes);

}  // namespace zephyr
