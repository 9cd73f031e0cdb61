#include "protocols/hls/hls_media_request.h"

#include <fmt/format.h>

#include "media/audio_format.h"
#include "media/audio_record.h"
#include "protocols/hls/hls_mp4.h"
#include "protocols/hls/hls_player.h"
#include "protocols/hls/hls_recording.h"
#include "protocols/hls/hls_transport_stream.h"
#include "protocols/http/user_agent.h"
#include "wire/replay_order.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

/// The joined segments, the references, and a source for each track.
constexpr size_t max_fetched_bytes = 4 * max_segment_bytes;

/// Everything but the stored segments that a response depends on.
struct Conversion {
  HlsMediaType type{};
  /// For an initialization segment, only the sources of the tracks are set.
  HlsSegmentPlan plan;
  /// Chromium's media source accepts only the AAC channel configurations 1 to 7, but its decoder
  /// follows a program config element in a frame.
  bool is_chromium = false;
  /// hls.js reads the channel layout only from the first ADTS header after a discontinuity.
  bool has_fixed_channel_layout = false;
  /// No credential is needed, and `plan` is that of the URL.
  bool is_public = false;
  Duration cache_lifetime{};
};

/// True if audio of `segments` has several formats, so that an MP4 segment can need several
/// initialization segments.
bool has_several_audio_formats(const StoredFrames& segments) {
  const CodecConfiguration* previous = nullptr;
  for (const auto& [id, frames] : segments) {
    for (const MediaFrame& frame : frames) {
      const CodecConfiguration* current = frame.configuration.get();
      if (frame.track != Track::audio || current == nullptr || current == previous) {
        continue;
      }
      if (previous != nullptr && !has_same_audio_format(*current, *previous)) {
        return true;
      }
      previous = current;
    }
  }
  return false;
}

/// A shared cache must not store a response that depends on the `User-Agent`.
std::string format_cache_control(const Conversion& conversion, const StoredFrames& segments) {
  const bool is_public = conversion.is_public && conversion.type != HlsMediaType::initialization &&
                         !has_several_audio_formats(segments) &&
                         std::ranges::none_of(segments, [](const auto& segment) {
                           return has_multichannel_aac(segment.second);
                         });
  return fmt::format("{}, max-age={}, immutable, must-revalidate", is_public ? "public" : "private",
                     conversion.cache_lifetime / 1s);
}

Result<Bytes> mux_initialization(const Conversion& conversion, const StoredFrames& segments) {
  Result<std::vector<MediaFrame>> frames = find_source_frames(conversion.plan, segments);
  if (!frames) {
    return std::unexpected(frames.error());
  }
  declare_aac_layouts_in_band(*frames, /*is_transport_stream=*/false, conversion.is_chromium);
  return mux_mp4_initialization(*frames, conversion.is_chromium);
}

Result<Bytes> mux_segment_with_audio_runs(const HlsSegmentPlan& plan,
                                          const StoredFrames& segments) {
  auto tracks = build_hls_tracks(plan, segments, /*has_fixed_audio_configuration=*/false);
  auto sources = find_source_frames(plan, segments);
  if (!tracks || !sources) {
    return std::unexpected(tracks ? sources.error() : tracks.error());
  }
  return mux_mp4_audio_runs(std::move(*tracks), std::move(*sources));
}

Result<Bytes> mux_segment(const Conversion& conversion, const StoredFrames& segments) {
  const bool is_mp4 = conversion.type == HlsMediaType::mp4_segment;
  const HlsSegmentPlan& plan = conversion.plan;
  // The video of a later slice starts without a keyframe.
  const bool precedes_keyframe = !plan.slice || !plan.slice->end_offset;
  if (is_mp4 && conversion.is_chromium && plan.tracks.audio && precedes_keyframe &&
      has_several_audio_formats(segments)) {
    if (Result<Bytes> output = mux_segment_with_audio_runs(plan, segments)) {
      return output;
    }
  }
  auto tracks =
      build_hls_tracks(conversion.plan, segments, /*has_fixed_audio_configuration=*/is_mp4,
                       conversion.has_fixed_channel_layout);
  if (!tracks) {
    return std::unexpected(tracks.error());
  }
  declare_aac_layouts_in_band(tracks->audio.frames, !is_mp4, conversion.is_chromium);
  return is_mp4 ? mux_mp4_fragments(*tracks)
                : mux_transport_stream(interleave_for_transport_stream(*tracks));
}

HttpResponse create_media_response(const Conversion& conversion, const StoredSegments& segments) {
  const Result<StoredFrames> frames = parse_stored_segments(segments);
  const auto mux =
      conversion.type == HlsMediaType::initialization ? mux_initialization : mux_segment;
  Result<Bytes> body = frames ? mux(conversion, *frames) : std::unexpected(frames.error());
  if (!body) {
    return make_error_response(HttpStatus::unprocessable_entity, body.error());
  }
  return {.content_type = conversion.type == HlsMediaType::transport_stream_segment ? "video/mp2t"
                                                                                    : "video/mp4",
          .body = SharedBytes(std::move(*body)),
          .headers = {{"Cache-Control", format_cache_control(conversion, *frames)}}};
}

/// Fetches stored segments one after another, and converts them. Its reservation covers the fetched
/// bytes, and then the response.
class MediaRequest final : public HlsRequest {
 public:
  using HlsRequest::HlsRequest;

  void start_request(HlsMediaType type, std::string_view segment_name) {
    Result<HlsSegmentPlan> plan =
        type == HlsMediaType::initialization ? parse_sources() : parse_plan(segment_name);
    if (!plan) {
      send_response(make_error_response(HttpStatus::bad_request, plan.error()));
      return;
    }
    if (plan->is_gap) {
      send_response(make_error_response(
          HttpStatus::gone, {fmt::format("segment {} is a gap of the playlist", segment_name)}));
      return;
    }
    const std::string user_agent = get_user_agent();
    const bool is_chromium = user_agent.contains("Chrome/");
    conversion_ = {type,
                   std::move(*plan),
                   is_chromium,
                   !is_chromium && is_browser_user_agent(user_agent),
                   worker_.get_authorizer().is_replay_public(),
                   worker_.get_config().replay_cache_lifetime};
    const uint64_t generation = conversion_.plan.first_id.generation;
    if (!conversion_.plan.has_late_references) {
      enqueue_fetches();
    } else if (check_authorization(GenerationRange{generation, generation})) {
      list_segments(std::bind_front(&MediaRequest::add_late_references, this));
    }
  }

 private:
  [[nodiscard]] Result<HlsSegmentPlan> parse_plan(std::string_view segment_name) const {
    const Result<SegmentId> id = parse_segment_id(name_.get_id(), segment_name);
    return id ? parse_segment_plan(*id, exchange_.get_request().target())
              : std::unexpected(id.error());
  }

  [[nodiscard]] Result<HlsSegmentPlan> parse_sources() const {
    HlsSegmentPlan plan{.is_filler = true};
    for (const Track track : all_tracks) {
      if (const auto text = find_parameter(get_track_name(track))) {
        const Result<SegmentId> id = parse_segment_id(name_.get_id(), *text);
        if (!id) {
          return std::unexpected(id.error());
        }
        plan.tracks[track] = TrackPlan{.source = *id};
      }
    }
    if (!plan.tracks.video && !plan.tracks.audio) {
      return make_error("the query names no track; use the URL from the playlist");
    }
    return plan;
  }

  void add_late_references(const SegmentsListed& listing) {
    if (!listing.segments) {
      send_response(make_error_response(HttpStatus::service_unavailable, listing.segments.error()));
      return;
    }
    conversion_.plan.references = find_late_references(conversion_.plan, listing.timeline);
    conversion_.is_public = false;
    enqueue_fetches();
  }

  void enqueue_fetches() {
    ids_ = conversion_.plan.list_segment_ids();
    std::ranges::sort(ids_);
    ids_.erase(std::ranges::unique(ids_).begin(), ids_.end());
    enqueue_request(GenerationRange{ids_.front().generation, ids_.back().generation}, ids_.size(),
                    [this] { fetch_first_segment(); });
  }

  void fetch_first_segment() {
    fetched_bytes_ = 0;
    fetch_next_segment();
  }

  void fetch_next_segment() {
    const SegmentId& id = ids_[segments_.size()];
    fetch_segment(id, conversion_.plan.accepts_incomplete(id),
                  std::bind_front(&MediaRequest::handle_segment, this, id));
  }

  bool try_hold_bytes(size_t size_bytes) {
    return try_reserve_bytes(size_bytes, ids_.size(), [this] { fetch_first_segment(); });
  }

  void handle_segment(const SegmentId& id, const Result<SharedBytes>& bytes) {
    StoredSegments segments = std::exchange(segments_, {});
    if (!bytes) {
      list_segments(std::bind_front(&MediaRequest::handle_failed_fetch, this, id, bytes.error()));
      return;
    }
    fetched_bytes_ += bytes->size();
    if (fetched_bytes_ > max_fetched_bytes) {
      send_response(make_error_response(
          HttpStatus::unprocessable_entity,
          {fmt::format("the requested segments exceed {} bytes", max_fetched_bytes)}));
      return;
    }
    if (!try_hold_bytes(fetched_bytes_)) {
      return;
    }
    segments.emplace(id, *bytes);
    if (segments.size() < ids_.size()) {
      segments_ = std::move(segments);
      fetch_next_segment();
      return;
    }
    run_in_background(std::bind_front(create_media_response, conversion_, std::move(segments)),
                      [this](const HttpResponse& response) {
                        if (try_hold_bytes(response.body.size())) {
                          send_response(response);
                        }
                      });
  }

  /// Only a complete listing can tell a segment that does not exist from one that is unreachable.
  void handle_failed_fetch(const SegmentId& id, const Error& error, SegmentsListed listing) {
    sort_recording(listing);
    HttpStatus status = HttpStatus::service_unavailable;
    if (listing.segments &&
        !std::ranges::binary_search(*listing.segments, id, {}, &SegmentInfo::id)) {
      const auto entry = std::ranges::find(
          listing.timeline, id, [](const TimelineEntry& other) { return other.info.id; });
      if (entry == listing.timeline.end() || entry->state == SegmentState::deleted) {
        status = listing.is_partial ? status : HttpStatus::not_found;
      } else if (entry->state == SegmentState::lost) {
        status = HttpStatus::gone;
      }
    }
    if (status != HttpStatus::service_unavailable && !conversion_.plan.is_joined_segment(id) &&
        try_replace_absent_segments(listing)) {
      enqueue_fetches();
    } else {
      send_response(make_error_response(status, error));
    }
  }

  bool try_replace_absent_segments(const SegmentsListed& listing) {
    HlsSegmentPlan& plan = conversion_.plan;
    const HlsSegmentPlan previous_plan = plan;
    conversion_.is_public = false;
    const bool plays_mp3 = conversion_.type == HlsMediaType::transport_stream_segment ||
                           parse_hls_player(get_user_agent()).plays_mp3_from_mp4;
    replace_absent_segments({.timeline = listing.timeline,
                             .generations = find_grant_generations().value_or(GenerationRange{})},
                            plays_mp3 ? Codec::none : Codec::mp3, plan);
    return plan != previous_plan && (plan.tracks.video || plan.tracks.audio);
  }

  Conversion conversion_;
  /// In ascending order.
  std::vector<SegmentId> ids_;
  /// The first ones of `ids_`, while another one is being fetched.
  StoredSegments segments_;
  size_t fetched_bytes_ = 0;
};

}  // namespace

void serve_hls_media(HttpExchange& exchange, const StreamName& name, BackgroundResponder& responder,
                     HlsMediaType type, std::string_view segment_name) {
  HlsRequest::create_request<MediaRequest>(exchange, name, responder)
      .start_request(type, segment_name);
}

}  // namespace zephyr
