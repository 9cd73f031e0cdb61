#include "fuzz_input.h"
#include "protocols/hls/hls_mp4.h"
#include "protocols/hls/hls_playlist.h"
#include "protocols/hls/hls_transport_stream.h"
#include "storage/log_record.h"
#include "wire/segment_format.h"
#include "wire/segment_timeline.h"

namespace zephyr {
namespace {

void convert_for_hls(const std::vector<MediaFrame>& frames) {
  const std::vector timeline = {TimelineEntry{.info = {.media_info = compute_media_info(frames)}}};
  const StoredFrames stored = {{{}, normalize_segment_frames(frames)}};
  const HlsPlayer player{.plays_mp3_from_mp4 = true};
  const HlsPlaylistOptions options{select_hls_format({timeline}, player).value_or(HlsFormat()),
                                   player};
  visit_hls_entries(
      {timeline}, AudioSelection::all, [&](const JoinedEntry& entry, auto /*segments*/) {
        HlsSegmentPlan plan = create_segment_plan(entry, {}, options);
        plan.slice = {.end_offset = target_durations.front()};
        if (const auto tracks = build_hls_tracks(plan, stored, false)) {
          std::ignore = mux_transport_stream(interleave_for_transport_stream(*tracks));
          std::ignore = mux_mp4_fragments(*tracks);
        }
      });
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
