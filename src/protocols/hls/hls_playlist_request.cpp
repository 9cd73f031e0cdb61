#include "protocols/hls/hls_playlist_request.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <ranges>

#include "media/audio_format.h"
#include "protocols/hls/hls_playlist.h"
#include "protocols/hls/hls_segment_builder.h"
#include "protocols/hls/hls_transport_stream.h"
#include "protocols/hls/playlist_order.h"
#include "protocols/hls/replay_selection.h"
#include "protocols/http/user_agent.h"

namespace zephyr {
namespace {

/// A worker formats this many in half a millisecond, so they need not queue behind long playlists.
constexpr size_t max_inline_segment_count = 1000;

/// Each costs a playlist request one fetch.
constexpr size_t max_probed_configuration_count = 16;

/// Everything that a playlist's response depends on.
struct PlaylistInput {
  StreamName name;
  std::vector<TimelineEntry> timeline;
  /// Without `timeline`.
  HlsRecording recording;
  HlsPlayer player;
  std::string grant;
  /// The request carried a token, not `grant`.
  bool is_grant_new = false;
  /// The parameters of the URL.
  std::string selection_query;
  std::optional<HlsFormat> format;
  /// See `HlsFormat`.
  uint64_t sorted_end = 0;
  std::optional<AwaitedResumption> resumption;
  bool allows_partial = false;
  bool has_older_pin = false;
  bool has_lost_segment = false;
  /// Another edge can have further entries.
  bool may_lack_entries = false;
};

HttpResponse make_unreachable_entries_response(const StreamName& name) {
  return make_error_response(
      HttpStatus::service_unavailable,
      {fmt::format("this edge does not reach the registrar of stream {}, which has the entries "
                   "of this playlist; retry later or at another edge",
                   name.get_text())});
}

/// Players reload the URL that they were redirected to, also after their token has expired.
HttpResponse make_redirect(const PlaylistInput& input, const HlsPlaylistOptions& options) {
  std::string location =
      "index.m3u8?format_pin=" + encode_hls_format(options.format) + input.selection_query;
  if (const std::string query = options.format_query(); !query.empty()) {
    location += "&" + query;
  }
  return {.status = HttpStatus::found, .headers = {{"Location", location}}};
}

HttpResponse create_playlist_response(const PlaylistInput& input) {
  HlsRecording recording = input.recording;
  recording.timeline = input.timeline;
  recording.is_running = recording.is_running && !has_clip_ended(recording);
  Result<HlsFormat> format =
      input.format ? *input.format : select_hls_format(recording, input.player);
  if (!format) {
    return make_error_response(HttpStatus::unprocessable_entity, format.error());
  }
  format->sorted_end = input.sorted_end;
  format->resumption = input.resumption;
  const HlsPlaylistOptions options{*format,     input.player,         input.format.has_value(),
                                   input.grant, input.allows_partial, input.has_older_pin};
  const auto text = std::make_shared<const std::string>(format_hls_playlist(recording, options));
  if (text->empty() && input.format && input.may_lack_entries) {
    return make_unreachable_entries_response(input.name);
  }
  if (text->empty()) {
    return make_error_response(
        HttpStatus::not_found,
        {fmt::format("stream {} has no complete segment{}{}", input.name.get_text(),
                     recording.clip.start == 0s
                         ? ""
                         : fmt::format(" from {} s on", to_seconds(recording.clip.start)),
                     recording.is_running ? " yet; retry later" : "")});
  }
  // Refusing a reload would cost such a player the rest of the playlist, also without an error.
  if (input.player.ignores_gaps && input.has_lost_segment && !input.allows_partial &&
      !input.format && text->contains("#EXT-X-GAP")) {
    return make_error_response(
        HttpStatus::gone,
        {fmt::format("segments of stream {} are lost, which this player would skip without an "
                     "error; add partial=1 to get the rest",
                     input.name.get_text())});
  }
  if (recording.is_running && (!input.format || input.is_grant_new)) {
    return make_redirect(input, options);
  }
  return {.content_type = "application/vnd.apple.mpegurl", .body = {text, to_byte_span(*text)}};
}

/// Of the entries that `has_listed_broadcast`.
uint64_t find_first_generation(const SegmentsListed& listing) {
  uint64_t generation = UINT64_MAX;
  for (const TimelineEntry& entry : listing.timeline) {
    if (entry.info.id.generation < generation && has_listed_broadcast(listing, entry)) {
      generation = entry.info.id.generation;
    }
  }
  return generation;
}

/// False also if `bytes` is invalid.
bool has_audio_that_needs_mp4(const SegmentId& id, const SharedBytes& bytes) {
  const Result<StoredFrames> frames = parse_stored_segments({{id, bytes}});
  const Result<MediaFrame> frame =
      frames ? find_source_frame(frames->at(id), Track::audio) : std::unexpected(frames.error());
  return frame && !can_transport_stream_carry_audio(*frame->configuration);
}

class PlaylistRequest final : public HlsRequest {
 public:
  using HlsRequest::HlsRequest;

  void start_request() {
    player_ = parse_hls_player(get_user_agent());
    // Chromium's own player; hls.js and the programs that copy its `User-Agent` ask for no range.
    player_.needs_mp4_for_audio_changes =
        is_chromium_user_agent(get_user_agent()) &&
        exchange_.get_request().count(boost::beast::http::field::range) > 0;
    if (const Result<void> result = parse_parameters(); !result) {
      send_response(make_error_response(HttpStatus::bad_request, result.error()));
    } else if (check_authorization(std::nullopt)) {
      request_listing();
    }
  }

 private:
  Result<void> parse_parameters() {
    const Result<ReplaySelection> selection = parse_replay_selection(
        exchange_.get_request().target(), find_grant_generations().value_or(GenerationRange{}));
    if (!selection) {
      return std::unexpected(selection.error());
    }
    selection_ = *selection;
    if (const auto text = find_parameter("format_pin")) {
      format_ = parse_hls_format(name_.get_id(), *text);
      if (!format_) {
        return make_error("the query parameter \"format_pin\" is invalid; remove it");
      }
    }
    return {};
  }

  void request_listing() { list_segments(std::bind_front(&PlaylistRequest::handle_listing, this)); }

  void handle_listing(SegmentsListed listing) {
    const std::optional<ReplayCursors> cursors =
        parse_replay_cursors(name_.get_id(), listing.trim_cursor);
    if (!cursors) {
      send_playlist_response(
          make_error_response(HttpStatus::service_unavailable, describe_unreadable_cursor()));
      return;
    }
    const PlaylistOrder order = order_playlist(listing, *cursors, selection_.generations, format_);
    const bool needs_positions = format_ || order.sorted_end != UINT64_MAX;
    if (const auto error = find_listing_error(listing, selection_.generations, needs_positions,
                                              format_.has_value())) {
      send_playlist_response(make_error_response(HttpStatus::service_unavailable, *error));
      return;
    }
    if (order.lacks_positions) {
      send_playlist_response(make_unreachable_entries_response(name_));
      return;
    }
    const ReplayCursor* cursor = find_replay_cursor(*cursors, order.sorted_end);
    if (cursor == nullptr) {
      send_playlist_response(make_error_response(
          HttpStatus::gone,
          {fmt::format("this playlist of stream {} is too old to continue; open the URL without "
                       "format_pin=",
                       name_.get_text())}));
      return;
    }
    const auto is_selected = [this](const SegmentId& id) {
      return selection_.generations.contains(id.generation);
    };
    is_listing_partial_ = listing.is_partial || (needs_positions && listing.is_order_provisional) ||
                          (order.is_running && listing.is_order_stale);
    lost_segment_count_ = std::ranges::count_if(listing.timeline, [&](const TimelineEntry& entry) {
      return entry.state == SegmentState::lost && is_selected(entry.info.id);
    });
    const bool has_entry = std::ranges::any_of(listing.timeline, [&](const TimelineEntry& entry) {
      return is_selected(entry.info.id) &&
             (format_ ? has_listed_broadcast(listing, entry) : has_media(entry));
    });
    if (!has_entry && format_ && listing.is_partial) {
      send_playlist_response(make_unreachable_entries_response(name_));
    } else if (!has_entry) {
      const bool is_lost = lost_segment_count_ > 0;
      send_playlist_response(make_error_response(
          is_lost ? HttpStatus::gone : HttpStatus::not_found,
          is_lost ? Error{fmt::format("the recording of stream {} has been lost", name_.get_text())}
                  : describe_absence(selection_.generation)));
    } else if (!player_.seeks_in_mp4 && !format_ && !std::exchange(has_probed_audio_, true) &&
               select_probed_segments(listing.timeline)) {
      probe_next_segment();
    } else {
      send_playlist(std::move(listing), order, *cursor);
    }
  }

  /// Selects the newest segment of each audio configuration, since a listing has only checksums.
  /// Returns false if there is none.
  bool select_probed_segments(std::span<const TimelineEntry> timeline) {
    absl::flat_hash_set<std::pair<Codec, uint16_t>> configurations;
    for (const TimelineEntry& entry : std::views::reverse(timeline)) {
      const SegmentInfo& segment = entry.info;
      const TrackInfo audio = segment.media_info ? segment.media_info->audio : TrackInfo{};
      if (has_media(entry) && selection_.generations.contains(segment.id.generation) &&
          (audio.codec == Codec::aac || audio.codec == Codec::opus) &&
          configurations.size() < max_probed_configuration_count &&
          configurations.emplace(audio.codec, audio.record_checksum).second) {
        unprobed_ids_.push_back(segment.id);
      }
    }
    return !unprobed_ids_.empty();
  }

  /// Lists again after the last one, because a request must not wait for memory while it holds any.
  void probe_next_segment() {
    if (unprobed_ids_.empty() || player_.seeks_in_mp4) {
      request_listing();
      return;
    }
    const SegmentId id = unprobed_ids_.back();
    unprobed_ids_.pop_back();
    enqueue_request(GenerationRange{id.generation, id.generation}, 1, [this, id] {
      fetch_segment(id, /*accepts_incomplete=*/true,
                    std::bind_front(&PlaylistRequest::probe_segment, this, id));
    });
  }

  void probe_segment(const SegmentId& id, const Result<SharedBytes>& bytes) {
    run_in_background(
        [id, bytes] {
          const bool needs_mp4 = bytes && has_audio_that_needs_mp4(id, *bytes);
          return HttpResponse{.status =
                                  needs_mp4 ? HttpStatus::unprocessable_entity : HttpStatus::ok};
        },
        [this](const HttpResponse& response) {
          // Playing without seeking is better than not playing.
          player_.seeks_in_mp4 = response.status == HttpStatus::unprocessable_entity;
          probe_next_segment();
        });
  }

  [[nodiscard]] std::string create_grant(std::span<const TimelineEntry> timeline) const {
    GenerationRange generations{UINT64_MAX, 0};
    Duration duration{};
    for (const TimelineEntry& entry : timeline) {
      if (const uint64_t generation = entry.info.id.generation;
          selection_.generations.contains(generation)) {
        generations = {std::min(generations.first, generation),
                       std::max(generations.last, generation)};
        duration += entry.info.duration;
      }
    }
    return worker_.get_authorizer().create_replay_grant(name_, credential_, generations, duration);
  }

  void send_playlist(SegmentsListed listing, const PlaylistOrder& order,
                     const ReplayCursor& cursor) {
    GenerationRange listed_generations = selection_.generations;
    if (format_ || order.is_running) {
      // Entries can leave such a playlist only from the front.
      listed_generations.first = std::max(listed_generations.first, find_first_generation(listing));
    } else {
      remove_deleted_broadcasts(listing);
    }
    // A grant is never renewed, or its holder could keep access for ever.
    const bool has_grant = find_grant_generations().has_value();
    std::string grant = has_grant ? credential_ : create_grant(listing.timeline);
    const bool is_grant_new = !has_grant && !grant.empty();
    TimelineState trimmed_state = cursor.joined_state;
    if (format_ && format_->lists_stored_segments) {
      trimmed_state = cursor.stored_state;
      for (TimelineEntry& entry : listing.timeline) {
        entry.info.media_info.reset();
      }
    }
    const size_t segment_count = listing.timeline.size();
    const auto input = std::make_shared<const PlaylistInput>(
        PlaylistInput{.name = name_,
                      .timeline = std::move(listing.timeline),
                      .recording = {.trimmed_state = std::move(trimmed_state),
                                    .generations = listed_generations,
                                    .is_running = order.is_running,
                                    .clip = selection_.clip,
                                    .is_last_part_closed = order.is_last_part_closed,
                                    .counts_trimmed_entries = selection_.generation.has_value()},
                      .player = player_,
                      .grant = std::move(grant),
                      .is_grant_new = is_grant_new,
                      .selection_query = selection_.format_query(),
                      .format = format_,
                      .sorted_end = order.sorted_end,
                      .resumption = order.resumption,
                      .allows_partial = allows_partial_,
                      .has_older_pin = find_parameter("pin").has_value(),
                      .has_lost_segment = lost_segment_count_ > 0,
                      .may_lack_entries = is_listing_partial_});
    if (segment_count <= max_inline_segment_count) {
      send_playlist_response(create_playlist_response(*input));
    } else {
      run_in_background([input] { return create_playlist_response(*input); },
                        std::bind_front(&PlaylistRequest::send_playlist_response, this));
    }
  }

  void send_playlist_response(HttpResponse response) {
    response.headers.emplace_back("Cache-Control", "no-cache");
    add_loss_headers(lost_segment_count_, is_listing_partial_, response.headers);
    send_response(response);
  }

  HlsPlayer player_;
  ReplaySelection selection_;
  std::optional<HlsFormat> format_;
  std::vector<SegmentId> unprobed_ids_;
  bool has_probed_audio_ = false;
  size_t lost_segment_count_ = 0;
  bool is_listing_partial_ = false;
};

}  // namespace

void serve_hls_playlist(HttpExchange& exchange, const StreamName& name,
                        BackgroundResponder& responder) {
  HlsRequest::create_request<PlaylistRequest>(exchange, name, responder).start_request();
}

}  // namespace zephyr
