#include "fuzz_input.h"
#include "protocols/hls/hls_mp4.h"
#include "protocols/hls/hls_timeline.h"
#include "protocols/hls/hls_transport_stream.h"
#include "storage/log_record.h"
#include "wire/segment_format.h"
#include "wire/segment_timeline.h"

namespace zephyr {
namespace {

void convert_for_hls(const std::vector<MediaFrame>& frames) {
  const std::vector segments = {SegmentInfo{.media_info = compute_media_info(frames)}};
  const StoredFrames stored = {{{}, normalize_segment_frames(frames)}};
  for (const HlsPlaylistEntry& entry : plan_hls_segments(segments)) {
    if (const auto tracks = build_hls_tracks(entry.plan, stored, false)) {
      std::ignore = mux_transport_stream(interleave_for_transport_stream(*tracks));
      std::ignore = mux_mp4_fragments(*tracks);
    }
  }
  for (const Track track : all_tracks) {
    if (const auto frame = find_source_frame(stored.at({}), track)) {
      mux_mp4_initialization({&*frame, 1});
    }
  }
}

}  // namespace

/// Segments, which publishers upload as backfill, their conversion for HLS, and log headers.
void run_fuzz_input(ByteSpan input) {
  if (input.size() >= storage::log_header_bytes) {
    storage::parse_log_header(input.first(storage::log_header_bytes), 0);
  }
  Bytes bytes = to_bytes(input);
  ByteWriter(bytes).write_uint<4>(compute_crc32c(input));
  if (const Result<Segment> segment = parse_segment(SharedBytes(std::move(bytes)))) {
    require_property(segment->frames.size() == segment->header.frame_count, "the count is exact");
  }

  SegmentBuilder builder;
  for (Bytes& chunk : split_into_chunks(input)) {
    if (const Result<MediaFrame> frame = parse_media_frame(SharedBytes(std::move(chunk)))) {
      std::ignore = builder.try_add_frame(*frame);
    }
  }
  if (!builder.get_frames().empty()) {
    const Result<Segment> segment = parse_segment(builder.encode_segment({}));
    require_property(segment.has_value(), "a built segment parses");
    convert_for_hls(segment->frames);
  }
}

}  // namespace zephyr
