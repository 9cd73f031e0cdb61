#include "wire/segment_format.h"

#include <cassert>
#include <charconv>

#include "wire/media_codec.h"

namespace zephyr {
namespace {

constexpr uint64_t segment_magic = 0x5a534547;  // "ZSEG"
constexpr uint64_t segment_version = 1;
/// Magic, version, id, frame count and duration.
constexpr size_t header_bytes = 4 + 1 + 28 + 4 + 8;
constexpr size_t checksum_bytes = 4;
/// The frame's length prefix, flags, timestamps, codecs and record lengths.
constexpr size_t max_frame_overhead_bytes = 40;

size_t compute_frame_size_bound(const MediaFrame& frame) {
  size_t size = max_frame_overhead_bytes + frame.payload.size();
  if (frame.configuration) {
    size += frame.configuration->video_record.size() + frame.configuration->audio_record.size();
  }
  return size;
}

/// Measures the video track if there is one; its last frame gets the mean frame interval.
Duration estimate_duration(const std::vector<MediaFrame>& frames) {
  const bool has_video =
      std::ranges::find(frames, Track::video, &MediaFrame::track) != frames.end();
  Duration first_time = Duration::max();
  Duration last_time = Duration::min();
  int64_t frame_count = 0;
  for (const MediaFrame& frame : frames) {
    if (!has_video || frame.track == Track::video) {
      first_time = std::min(first_time, frame.decode_time);
      last_time = std::max(last_time, frame.decode_time);
      ++frame_count;
    }
  }
  const Duration span = last_time - first_time;
  return frame_count > 1 ? span + span / (frame_count - 1) : span;
}

/// Removes a number and the `-` that follows it, if any, from the front of `text`.
template <typename Integer>
bool consume_number(std::string_view& text, int base, Integer& value) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, base);
  text.remove_prefix(std::min<size_t>(end - text.data() + 1, text.size()));
  return error == std::errc();
}

}  // namespace

bool SegmentBuilder::try_add_frame(const MediaFrame& frame) {
  const size_t size = compute_frame_size_bound(frame);
  if (get_size_bound() + size > max_segment_bytes || frames_.size() == max_segment_frame_count) {
    return false;
  }
  frame_bytes_bound_ += size;
  frames_.push_back(frame);
  std::optional<Duration>& first_time = first_decode_times_.at(std::to_underlying(frame.track));
  first_time = first_time.value_or(frame.decode_time);
  return true;
}

Duration SegmentBuilder::get_elapsed_time(const MediaFrame& frame) const {
  return frame.decode_time -
         first_decode_times_.at(std::to_underlying(frame.track)).value_or(frame.decode_time);
}

size_t SegmentBuilder::get_size_bound() const {
  return header_bytes + frame_bytes_bound_ + checksum_bytes;
}

SharedBytes SegmentBuilder::encode_segment(const SegmentId& id) const {
  assert(!frames_.empty());
  Bytes output;
  output.reserve(get_size_bound());
  ByteWriter writer(output);
  writer.write_uint<4>(segment_magic);
  writer.write_uint<1>(segment_version);
  write_segment_id(writer, id);
  writer.write_uint<4>(frames_.size());
  writer.write_uint<8>(estimate_duration(frames_).count());
  Bytes media_header;
  for (const MediaFrame& frame : frames_) {
    media_header.clear();
    ByteWriter header_writer(media_header);
    write_recorded_media_header(header_writer, frame);
    writer.write_varint(media_header.size() + frame.payload.size());
    writer.write_bytes(media_header);
    writer.write_bytes(frame.payload.get_span());
  }
  writer.write_uint<4>(compute_crc32c(output));
  return SharedBytes(std::move(output));
}

uint32_t read_segment_checksum(ByteSpan bytes) {
  return static_cast<uint32_t>(ByteReader(bytes.last(checksum_bytes)).read_uint<4>());
}

Result<SegmentHeader> verify_segment(ByteSpan bytes) {
  if (bytes.size() < header_bytes + checksum_bytes || bytes.size() > max_segment_bytes) {
    return make_error("segment has {} bytes; expected {} to {}", bytes.size(),
                      header_bytes + checksum_bytes, max_segment_bytes);
  }
  ByteReader reader(bytes);
  if (reader.read_uint<4>() != segment_magic) {
    return make_error("segment does not start with the signature ZSEG");
  }
  if (const uint64_t version = reader.read_uint<1>(); version != segment_version) {
    return make_error("segment has format version {}; expected {}", version, segment_version);
  }
  const SegmentHeader header{.id = read_segment_id(reader),
                             .frame_count = static_cast<uint32_t>(reader.read_uint<4>()),
                             .duration = Duration(reader.read_uint<8>()),
                             .checksum = read_segment_checksum(bytes)};
  const uint32_t checksum = compute_crc32c(bytes.first(bytes.size() - checksum_bytes));
  if (checksum != header.checksum) {
    return make_error("segment has CRC32C {:08x}; expected {:08x}", checksum, header.checksum);
  }
  return header;
}

Result<Segment> parse_segment(const SharedBytes& bytes, size_t max_frame_count) {
  const auto header = verify_segment(bytes.get_span());
  if (!header) {
    return std::unexpected(header.error());
  }
  if (header->frame_count > max_frame_count) {
    return make_error("segment has {} frames; the limit is {}", header->frame_count,
                      max_frame_count);
  }
  Segment segment{.header = *header};
  ByteReader reader(
      bytes.get_span().subspan(header_bytes, bytes.size() - header_bytes - checksum_bytes));
  while (!reader.get_remaining().empty()) {
    if (segment.frames.size() == header->frame_count) {
      return make_error("segment has more than the {} frames that it declares",
                        header->frame_count);
    }
    const ByteSpan encoded = reader.read_length_prefixed();
    if (!reader.is_valid()) {
      return make_error("frame {} of the segment is truncated", segment.frames.size());
    }
    auto frame = parse_media_frame(bytes.get_slice(encoded.data() - bytes.data(), encoded.size()));
    if (!frame) {
      return std::unexpected(frame.error());
    }
    segment.frames.push_back(std::move(*frame));
  }
  if (segment.frames.empty() || segment.frames.size() != header->frame_count) {
    return make_error("segment has {} frames and declares {}; at least 1 is required",
                      segment.frames.size(), header->frame_count);
  }
  if (const Duration duration = estimate_duration(segment.frames); duration != header->duration) {
    return make_error("segment declares a duration of {} us; its frames give {} us",
                      header->duration.count(), duration.count());
  }
  return segment;
}

void write_segment_id(ByteWriter& writer, const SegmentId& id) {
  writer.write_uint<8>(std::to_underlying(id.stream));
  writer.write_uint<8>(id.generation);
  writer.write_uint<8>(id.start_nonce);
  writer.write_uint<4>(id.index);
}

SegmentId read_segment_id(ByteReader& reader) {
  return {static_cast<StreamId>(reader.read_uint<8>()), reader.read_uint<8>(),
          reader.read_uint<8>(), static_cast<uint32_t>(reader.read_uint<4>())};
}

std::string format_segment_id(const SegmentId& id) {
  return fmt::format("{}-{:016x}-{}", id.generation, id.start_nonce, id.index);
}

Result<SegmentId> parse_segment_id(StreamId stream, std::string_view text) {
  SegmentId id{.stream = stream};
  std::string_view remaining = text;
  if (!consume_number(remaining, 10, id.generation) ||
      !consume_number(remaining, 16, id.start_nonce) || !consume_number(remaining, 10, id.index) ||
      format_segment_id(id) != text) {
    return make_error(
        "segment id must have the form GENERATION-NONCE-INDEX, with a nonce of 16 "
        "lowercase hexadecimal digits");
  }
  return id;
}

}  // namespace zephyr
