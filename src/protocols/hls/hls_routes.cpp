#include "protocols/hls/hls_routes.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <ranges>

#include "base/digest.h"
#include "edge/worker.h"
#include "media/audio_format.h"
#include "protocols/hls/hls_mp4.h"
#include "protocols/hls/hls_playlist.h"
#include "protocols/hls/hls_playlist_gaps.h"
#include "protocols/hls/hls_transport_stream.h"
#include "protocols/http/background_responder.h"
#include "protocols/http/http_admission.h"
#include "protocols/http/url_query.h"
#include "protocols/http/user_agent.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

/// The joined segments, the references, and a source for each track.
constexpr size_t max_fetched_bytes = 4 * max_segment_bytes;

/// A worker formats this many in half a millisecond, so they need not queue behind long playlists.
constexpr size_t max_inline_segment_count = 1000;

/// Each costs a playlist request one fetch.
constexpr size_t max_probed_configuration_count = 16;

/// After this many conflicts with other requests, a response has the entries that those proposed.
constexpr size_t max_proposal_count = 2;

HttpResponse make_error_response(HttpStatus status, const Error& error) {
  return make_text_response(status, error.message + "\n");
}

/// The query comes first: its grant outlasts a token that a player sends with every request.
std::string get_credential(const HttpRequest& request) {
  return find_query_parameter(request.target(), "token").value_or(get_request_token(request));
}

/// One HTTP request for a part of a recording. The exchange owns it.
class ReplayRequest {
 public:
  ReplayRequest(HttpExchange& exchange, StreamName name)
      : exchange_(exchange),
        worker_(exchange.get_connection().get_worker()),
        name_(std::move(name)),
        credential_(get_credential(exchange.get_request())) {}

 protected:
  /// Responds and returns false if the credential does not cover `generations`.
  bool check_authorization(std::optional<GenerationRange> generations) {
    return check_http_authorization(
        exchange_, worker_.get_authorizer().authorize_replay(name_, credential_, generations));
  }

  /// Runs `start` once the edge has memory for the response; see `ReplayQueue::add_request`.
  void enqueue_request(std::optional<GenerationRange> generations, size_t segment_count,
                       std::function<void()> start) {
    if (check_authorization(generations)) {
      queue_entry_.reset();
      queue_entry_ = worker_.get_replay_queue().add_request(
          &exchange_.get_connection(), name_.get_id(), segment_count, std::move(start));
    }
  }

  /// Replaces any reservation by that of the listing.
  void list_segments(std::function<void(SegmentsListed)> callback) {
    queue_entry_.reset();
    queue_entry_ = worker_.list_segments(&exchange_.get_connection(), name_, std::move(callback));
  }

  /// Returns true if the request may hold `size_bytes`. Otherwise the caller frees its data, and
  /// `restart` runs once the edge has that much memory.
  bool try_reserve_bytes(size_t size_bytes, size_t segment_count, std::function<void()> restart) {
    ReplayQueue& queue = worker_.get_replay_queue();
    if (queue.try_grow_request(queue_entry_, size_bytes)) {
      return true;
    }
    queue_entry_.reset();
    queue_entry_ = queue.add_request(&exchange_.get_connection(), name_.get_id(), segment_count,
                                     std::move(restart), size_bytes);
    return false;
  }

  void send_response(const HttpResponse& response) {
    exchange_.send_response(response);
    queue_entry_.reset();
  }

  HttpExchange& exchange_;
  Worker& worker_;
  StreamName name_;
  std::string credential_;
  RequestHandle storage_request_;
  RequestHandle background_request_;

 private:
  RequestHandle queue_entry_;
};

/// Everything that a playlist's response depends on.
struct PlaylistInput {
  std::string stream_name;
  /// Not empty.
  std::vector<SegmentInfo> segments;
  bool is_running = false;
  std::string grant;
  /// The request carried a token, not `grant`.
  bool is_grant_new = false;
  std::optional<uint64_t> generation;
  std::optional<HlsPlaylistPin> pin;
  /// The URL has `stored`, which takes the place of a pin for segments without `MediaInfo`.
  bool lists_stored_segments = false;
  HlsPlayer player;
};

/// Players reload the URL that they were redirected to, also after their token has expired.
HttpResponse make_redirect(const PlaylistInput& input, const std::optional<HlsPlaylistPin>& pin) {
  std::vector<std::string> parameters;
  if (input.generation) {
    parameters.push_back(fmt::format("generation={}", *input.generation));
  }
  if (pin) {
    parameters.push_back("pin=" + format_playlist_pin(*pin));
  }
  if (pin && !pin->gaps.empty()) {
    parameters.push_back("gaps=" + format_playlist_gaps(pin->gaps));
  }
  if (pin && pin->gap_digests) {
    parameters.push_back("digests=" + encode_url_component(*pin->gap_digests));
  }
  if (!has_media_info(input.segments)) {
    parameters.emplace_back("stored=1");
  }
  if (!input.grant.empty()) {
    parameters.push_back("token=" + encode_url_component(input.grant));
  }
  return {.status = HttpStatus::found,
          .headers = {{"Location", fmt::format("index.m3u8?{}", fmt::join(parameters, "&"))}}};
}

HttpResponse create_playlist_response(const PlaylistInput& input) {
  if (input.is_running && !input.pin) {
    if (const auto pin = create_playlist_pin(input.segments, input.player)) {
      return make_redirect(input, pin);
    }
  }
  Result<std::string> playlist =
      format_hls_playlist(input.segments, input.is_running, input.grant, input.pin, input.player);
  if (!playlist) {
    return make_error_response(HttpStatus::unprocessable_entity, playlist.error());
  }
  if (playlist->empty()) {
    return make_error_response(
        HttpStatus::not_found,
        {fmt::format("stream {} has no complete segment yet; retry later", input.stream_name)});
  }
  if (input.is_running &&
      (input.is_grant_new || (!input.lists_stored_segments && !has_media_info(input.segments)))) {
    return make_redirect(input, input.pin);
  }
  const auto text = std::make_shared<const std::string>(std::move(*playlist));
  return {.content_type = "application/vnd.apple.mpegurl", .body = {text, to_byte_span(*text)}};
}

/// False also if `bytes` is invalid.
bool has_audio_that_needs_mp4(const SegmentId& id, const SharedBytes& bytes) {
  const Result<StoredFrames> frames = parse_stored_segments({{id, bytes}});
  const Result<MediaFrame> frame =
      frames ? find_source_frame(frames->at(id), Track::audio) : std::unexpected(frames.error());
  return frame && !can_transport_stream_carry_audio(*frame->configuration);
}

class PlaylistRequest final : public ReplayRequest {
 public:
  using ReplayRequest::ReplayRequest;

  void start_request(BackgroundResponder& responder) {
    responder_ = &responder;
    player_ = parse_hls_player(
        std::string(exchange_.get_request()[boost::beast::http::field::user_agent]));
    const std::string_view target = exchange_.get_request().target();
    if (const auto text = find_query_parameter(target, "generation");
        text && !absl::SimpleAtoi(*text, &generation_.emplace())) {
      send_response(make_error_response(HttpStatus::bad_request,
                                        {"the query parameter \"generation\" must be an integer"}));
      return;
    }
    if (const auto text = find_query_parameter(target, "pin")) {
      pin_ = parse_playlist_pin(name_.get_id(), *text);
      const auto gaps =
          parse_playlist_gaps(name_.get_id(), find_query_parameter(target, "gaps").value_or(""));
      if (!pin_ || !gaps) {
        send_response(
            make_error_response(HttpStatus::bad_request,
                                {fmt::format("the query parameter \"{}\" is invalid; remove it",
                                             pin_ ? "gaps" : "pin")}));
        return;
      }
      pin_->gaps = *gaps;
      pin_->gap_digests = find_query_parameter(target, "digests");
    }
    if (!check_authorization(std::nullopt)) {
      return;
    }
    if (pin_) {
      exchange_state({}, std::bind_front(&PlaylistRequest::adopt_state, this));
    } else {
      request_listing();
    }
  }

 private:
  /// Covers everything in the request that selects or numbers the entries of `pin`.
  [[nodiscard]] std::string compute_state_key(const HlsPlaylistPin& pin) const {
    const auto [first_generation, last_generation] = worker_.get_authorizer()
                                                         .find_replay_grant_generations(credential_)
                                                         .value_or(GenerationRange{});
    return std::string(to_string_view(compute_sha256(to_byte_span(
        fmt::format("{} {} {} {} {} {} {}", name_.get_text(), format_playlist_pin(pin),
                    format_playlist_gaps(pin.gaps), generation_.value_or(first_generation),
                    generation_.value_or(last_generation), player_.plays_mp3_from_mp4,
                    pin.gap_digests.value_or("none"))))));
  }

  void exchange_state(PlaylistState proposal, std::function<void(PlaylistState)> callback) {
    storage_request_ = worker_.exchange_playlist_state(
        name_, compute_state_key(pin_.value()), std::move(proposal),
        [this, callback = std::move(callback)](Result<PlaylistState> state) {
          if (state) {
            callback(std::move(*state));
          } else {
            send_uncached(make_error_response(HttpStatus::service_unavailable, state.error()));
          }
        });
  }

  /// Lists again, because a segment of `state` that an earlier listing lacks would count as
  /// deleted.
  void adopt_state(PlaylistState state) {
    state_ = std::move(state);
    request_listing();
  }

  void request_listing() {
    list_segments([this](SegmentsListed listing) {
      if (listing.segments) {
        handle_listing(std::move(listing));
      } else {
        send_uncached(
            make_error_response(HttpStatus::service_unavailable, listing.segments.error()));
      }
    });
  }

  /// Selects the newest segment of each audio configuration, since a listing has only checksums.
  void select_probed_segments(std::span<const SegmentInfo> segments) {
    absl::flat_hash_set<std::pair<Codec, uint16_t>> configurations;
    for (const SegmentInfo& segment : std::views::reverse(segments)) {
      const TrackInfo audio = segment.media_info ? segment.media_info->audio : TrackInfo{};
      if ((audio.codec == Codec::aac || audio.codec == Codec::opus) &&
          configurations.size() < max_probed_configuration_count &&
          configurations.emplace(audio.codec, audio.record_checksum).second) {
        unprobed_ids_.push_back(segment.id);
      }
    }
  }

  /// Lists again after the last one, because a request must not wait for memory while it holds any.
  void probe_next_segment() {
    if (unprobed_ids_.empty() || needs_mp4_) {
      has_probed_audio_ = true;
      request_listing();
      return;
    }
    const SegmentId id = unprobed_ids_.back();
    unprobed_ids_.pop_back();
    enqueue_request(GenerationRange{id.generation, id.generation}, 1, [this, id] {
      storage_request_ = worker_.fetch_segment(
          {.name = name_, .id = id}, std::bind_front(&PlaylistRequest::probe_segment, this, id));
    });
  }

  void probe_segment(const SegmentId& id, const Result<SharedBytes>& bytes) {
    background_request_ = responder_->post_request(
        worker_.get_io_context(),
        [id, bytes] {
          const bool needs_mp4 = bytes && has_audio_that_needs_mp4(id, *bytes);
          return HttpResponse{.status =
                                  needs_mp4 ? HttpStatus::unprocessable_entity : HttpStatus::ok};
        },
        [this](const HttpResponse& response) {
          needs_mp4_ = response.status == HttpStatus::unprocessable_entity;
          probe_next_segment();
        });
  }

  void send_uncached(HttpResponse response) {
    response.headers.emplace_back("Cache-Control", "no-cache");
    if (lost_segment_count_ > 0) {
      response.headers.emplace_back("Zephyr-Lost-Segments", std::to_string(lost_segment_count_));
    }
    if (is_listing_partial_) {
      response.headers.emplace_back("Zephyr-Partial-Listing", "true");
    }
    send_response(response);
  }

  void handle_listing(SegmentsListed listing) {
    std::vector<SegmentInfo>& segments = *listing.segments;
    const std::optional<GenerationRange> grant_generations =
        worker_.get_authorizer().find_replay_grant_generations(credential_);
    const auto is_selected = [&](const SegmentId& id) {
      return grant_generations.value_or(GenerationRange{}).contains(id.generation) &&
             id.generation == generation_.value_or(id.generation);
    };
    const std::optional<SegmentId> end_id =
        pin_ ? std::optional(decode_playlist_checkpoint(*pin_, state_).end_id) : std::nullopt;
    std::erase_if(segments, [&](const SegmentInfo& segment) {
      // A restarted ingest node reports an awaited upload only once its publisher has reconnected.
      const bool was_served = segment.follows_awaited_upload && segment.id <= end_id;
      // An upload can replace an incomplete segment, and a running playlist only appends.
      return segment.is_incomplete && !segment.is_generation_finished && !was_served;
    });
    const uint64_t newest_generation = segments.empty() ? 0 : segments.back().id.generation;
    std::erase_if(segments, [&](const SegmentInfo& segment) { return !is_selected(segment.id); });
    const size_t missing_count = std::ranges::count_if(listing.missing_segments, is_selected);
    if (missing_count > 0 && listing.unavailability) {
      send_uncached(make_error_response(HttpStatus::service_unavailable, *listing.unavailability));
      return;
    }
    lost_segment_count_ = missing_count;
    is_listing_partial_ = listing.is_partial;
    if (segments.empty() && lost_segment_count_ > 0) {
      send_uncached(make_error_response(
          HttpStatus::gone,
          {fmt::format("the recording of stream {} has been lost", name_.get_text())}));
      return;
    }
    if (segments.empty()) {
      send_uncached(make_error_response(
          HttpStatus::not_found, {fmt::format("stream {} has no recording", name_.get_text())}));
      return;
    }
    PlaylistInput input{.stream_name = std::string(name_.get_text()), .generation = generation_};
    // Only a playlist that selects no generations continues with a later broadcast.
    const SegmentInfo& last = segments.back();
    input.is_running = last.is_stream_recording && last.id.generation == newest_generation &&
                       !(last.is_generation_finished && (generation_ || grant_generations));
    // A grant is never renewed, or its holder could keep access for ever.
    input.grant = grant_generations
                      ? credential_
                      : worker_.get_authorizer().create_replay_grant(name_, credential_, segments);
    input.is_grant_new = !grant_generations && !input.grant.empty();
    input.segments = std::move(segments);
    input.player = player_;
    const auto shared_input = std::make_shared<PlaylistInput>(std::move(input));
    if (pin_ && proposal_count_++ < max_proposal_count) {
      advance_state(shared_input);
    } else {
      send_playlist(std::move(*shared_input));
    }
  }

  /// Has the cell accept the new entries of `input` before any response contains them.
  void advance_state(const std::shared_ptr<PlaylistInput>& input) {
    const auto next = std::make_shared<std::optional<HlsPlaylistCheckpoint>>();
    const HlsPlaylistCheckpoint current = decode_playlist_checkpoint(pin_.value(), state_);
    const bool has_anchor = contains_anchor(input->segments, current.pin);
    if (!has_anchor && !state_.value.empty() && !std::exchange(has_revalidated_state_, true)) {
      revalidate_state();
      return;
    }
    const auto compute_checkpoint = [input, next, current] {
      *next = advance_playlist_checkpoint(current, input->segments, input->player);
      return HttpResponse{};
    };
    const auto handle_checkpoint = [this, input, next, has_anchor](const HttpResponse&) {
      if (const std::optional<HlsPlaylistCheckpoint>& checkpoint = *next) {
        propose_state(encode_playlist_checkpoint(*checkpoint, state_.version + 1), input);
      } else if (!has_anchor) {
        // Only reads: an edge that has just started may have reached the cell during the listing.
        propose_state({}, input);
      } else {
        send_playlist(std::move(*input));
      }
    };
    run_planner(input->segments.size(), compute_checkpoint, handle_checkpoint);
  }

  /// Other edges may have served entries after `state_`, whose checkpoints the cell has since lost.
  void revalidate_state() {
    --proposal_count_;
    exchange_state({.is_restored = true}, std::bind_front(&PlaylistRequest::adopt_state, this));
  }

  void propose_state(const PlaylistState& proposal, const std::shared_ptr<PlaylistInput>& input) {
    exchange_state(proposal, [this, input, proposed_value = proposal.value](PlaylistState state) {
      PlaylistInput listed_input = std::move(*input);
      if (state.value == proposed_value || state.value == state_.value) {
        state_ = std::move(state);
        send_playlist(std::move(listed_input));
      } else {
        adopt_state(std::move(state));
      }
    });
  }

  void send_playlist(PlaylistInput input) {
    if (pin_) {
      input.pin = apply_playlist_checkpoint(*pin_, decode_playlist_checkpoint(*pin_, state_),
                                            input.is_running, input.segments);
    }
    if (input.pin && !has_media_info(input.segments)) {
      send_uncached(make_error_response(
          HttpStatus::service_unavailable,
          {fmt::format("no store has reported the timeline of a segment of stream {}; retry later, "
                       "or remove the query parameter \"pin\"",
                       name_.get_text())}));
      return;
    }
    if (!input.pin && find_query_parameter(exchange_.get_request().target(), "stored") == "1") {
      input.lists_stored_segments = true;
      for (SegmentInfo& segment : input.segments) {
        segment.media_info.reset();
      }
    }
    if (!input.player.seeks_in_mp4 && !input.pin && !has_probed_audio_) {
      select_probed_segments(input.segments);
      if (!unprobed_ids_.empty()) {
        probe_next_segment();
        return;
      }
    }
    // Playing without seeking is better than not playing.
    input.player.seeks_in_mp4 |= needs_mp4_;
    const size_t segment_count = input.segments.size();
    run_planner(
        segment_count, [input = std::move(input)] { return create_playlist_response(input); },
        std::bind_front(&PlaylistRequest::send_uncached, this));
  }

  /// Runs `plan` in the background if `segment_count` is high, and then `callback` on this thread.
  void run_planner(size_t segment_count, std::function<HttpResponse()> plan,
                   HttpResponder callback) {
    if (segment_count <= max_inline_segment_count) {
      callback(plan());
    } else {
      background_request_ =
          responder_->post_request(worker_.get_io_context(), std::move(plan), std::move(callback));
    }
  }

  BackgroundResponder* responder_ = nullptr;
  HlsPlayer player_;
  /// Of `pin_`.
  PlaylistState state_;
  size_t proposal_count_ = 0;
  std::vector<SegmentId> unprobed_ids_;
  bool has_probed_audio_ = false;
  /// MPEG-TS cannot carry the audio of a probed segment.
  bool needs_mp4_ = false;
  std::optional<uint64_t> generation_;
  std::optional<HlsPlaylistPin> pin_;
  size_t lost_segment_count_ = 0;
  bool has_revalidated_state_ = false;
  bool is_listing_partial_ = false;
};

using Muxer = std::function<Result<Bytes>(const StoredFrames&)>;

HttpResponse create_media_response(const StoredSegments& segments, const std::string& content_type,
                                   const Muxer& mux) {
  const Result<StoredFrames> frames = parse_stored_segments(segments);
  Result<Bytes> body = frames ? mux(*frames) : std::unexpected(frames.error());
  if (!body) {
    return make_error_response(HttpStatus::unprocessable_entity, body.error());
  }
  return {.content_type = content_type,
          .body = SharedBytes(std::move(*body)),
          .headers = {{"Cache-Control", "private, max-age=3600, immutable"}}};
}

/// Fetches stored segments one after another, and responds with what `mux` makes of them on the
/// thread of `responder`. Its reservation covers the fetched bytes, and then the response.
class MediaRequest final : public ReplayRequest {
 public:
  using ReplayRequest::ReplayRequest;

  void start_request(BackgroundResponder& responder, std::vector<SegmentId> ids,
                     std::vector<SegmentId> incomplete_ids, std::string content_type, Muxer mux) {
    responder_ = &responder;
    std::ranges::sort(ids);
    ids.erase(std::ranges::unique(ids).begin(), ids.end());
    ids_ = std::move(ids);
    incomplete_ids_ = std::move(incomplete_ids);
    content_type_ = std::move(content_type);
    mux_ = std::move(mux);
    enqueue_request(GenerationRange{ids_.front().generation, ids_.back().generation}, ids_.size(),
                    [this] { fetch_first_segment(); });
  }

 private:
  void fetch_first_segment() {
    fetched_bytes_ = 0;
    fetch_segment(ids_.front());
  }

  void fetch_segment(const SegmentId& id) {
    storage_request_ =
        worker_.fetch_segment({.name = name_,
                               .id = id,
                               .accepts_incomplete = std::ranges::count(incomplete_ids_, id) > 0},
                              std::bind_front(&MediaRequest::handle_segment, this, id));
  }

  bool try_hold_bytes(size_t size_bytes) {
    return try_reserve_bytes(size_bytes, ids_.size(), [this] { fetch_first_segment(); });
  }

  void handle_segment(const SegmentId& id, const Result<SharedBytes>& bytes) {
    StoredSegments segments = std::exchange(segments_, {});
    if (!bytes) {
      handle_failed_fetch(id, bytes.error());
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
      fetch_segment(ids_[segments_.size()]);
      return;
    }
    background_request_ = responder_->post_request(
        worker_.get_io_context(),
        std::bind_front(create_media_response, std::move(segments), content_type_, mux_),
        [this](const HttpResponse& response) {
          if (try_hold_bytes(response.body.size())) {
            send_response(response);
          }
        });
  }

  /// Only a complete listing can tell a segment that does not exist from one that is unreachable.
  void handle_failed_fetch(const SegmentId& id, const Error& error) {
    list_segments([this, id, error](const SegmentsListed& listing) {
      HttpStatus status = HttpStatus::service_unavailable;
      if (std::ranges::binary_search(listing.missing_segments, id)) {
        status = listing.unavailability ? status : HttpStatus::gone;
      } else if (listing.segments && !listing.is_partial && !listing.unavailability &&
                 !std::ranges::binary_search(*listing.segments, id, {}, &SegmentInfo::id)) {
        status = HttpStatus::not_found;
      }
      send_response(make_error_response(status, error));
    });
  }

  BackgroundResponder* responder_ = nullptr;
  /// In ascending order.
  std::vector<SegmentId> ids_;
  /// Those of `ids_` whose incomplete version is accepted.
  std::vector<SegmentId> incomplete_ids_;
  std::string content_type_;
  Muxer mux_;
  /// The first ones of `ids_`, while another one is being fetched.
  StoredSegments segments_;
  size_t fetched_bytes_ = 0;
};

template <typename Request>
Request& create_request(HttpExchange& exchange, const StreamName& name) {
  const auto request = std::make_shared<Request>(exchange, name);
  exchange.retain_state(request);
  return *request;
}

void serve_playlist(const std::shared_ptr<BackgroundResponder>& responder, HttpExchange& exchange,
                    const std::vector<std::string>& captures) {
  if (const auto name = parse_http_stream_name(exchange, captures[0])) {
    create_request<PlaylistRequest>(exchange, *name).start_request(*responder);
  }
}

std::string get_user_agent(HttpExchange& exchange) {
  return std::string(exchange.get_request()[boost::beast::http::field::user_agent]);
}

/// Chromium's media source accepts only the AAC channel configurations 1 to 7, but its decoder
/// follows a program config element in a frame.
bool is_chromium_request(HttpExchange& exchange) {
  return get_user_agent(exchange).contains("Chrome/");
}

void serve_initialization(const std::shared_ptr<BackgroundResponder>& responder,
                          HttpExchange& exchange, const std::vector<std::string>& captures) {
  const auto name = parse_http_stream_name(exchange, captures[0]);
  if (!name) {
    return;
  }
  std::vector<Track> tracks;
  std::vector<SegmentId> ids;
  for (const Track track : all_tracks) {
    if (const auto text =
            find_query_parameter(exchange.get_request().target(), get_track_name(track))) {
      const Result<SegmentId> id = parse_segment_id(name->get_id(), *text);
      if (!id) {
        exchange.send_response(make_error_response(HttpStatus::bad_request, id.error()));
        return;
      }
      tracks.push_back(track);
      ids.push_back(*id);
    }
  }
  if (ids.empty()) {
    exchange.send_response(make_error_response(
        HttpStatus::bad_request, {"the query names no track; use the URL from the playlist"}));
    return;
  }
  const auto mux = [tracks, ids, is_chromium = is_chromium_request(exchange)](
                       const StoredFrames& segments) -> Result<Bytes> {
    std::vector<MediaFrame> frames;
    for (size_t index = 0; index < ids.size(); ++index) {
      Result<MediaFrame> frame = find_source_frame(segments.at(ids[index]), tracks[index]);
      if (!frame) {
        return std::unexpected(frame.error());
      }
      frames.push_back(std::move(*frame));
    }
    declare_aac_layouts_in_band(frames, /*is_transport_stream=*/false, is_chromium);
    return mux_mp4_initialization(frames);
  };
  // An incomplete segment has the same codec configurations.
  create_request<MediaRequest>(exchange, *name)
      .start_request(*responder, ids, /*incomplete_ids=*/ids, "video/mp4", mux);
}

void serve_segment(const std::shared_ptr<BackgroundResponder>& responder, bool is_mp4,
                   HttpExchange& exchange, const std::vector<std::string>& captures) {
  const auto name = parse_http_stream_name(exchange, captures[0]);
  if (!name) {
    return;
  }
  const Result<SegmentId> id = parse_segment_id(name->get_id(), captures[1]);
  const Result<HlsSegmentPlan> plan =
      id ? parse_segment_plan(*id, exchange.get_request().target()) : std::unexpected(id.error());
  if (!plan) {
    exchange.send_response(make_error_response(HttpStatus::bad_request, plan.error()));
    return;
  }
  // hls.js reads the channel layout only from the first ADTS header after a discontinuity.
  const bool is_chromium = is_chromium_request(exchange);
  const bool has_fixed_channel_layout =
      !is_chromium && is_browser_user_agent(get_user_agent(exchange));
  const auto mux = [is_mp4, is_chromium, has_fixed_channel_layout,
                    plan = *plan](const StoredFrames& segments) -> Result<Bytes> {
    auto tracks = build_hls_tracks(plan, segments, /*has_fixed_audio_configuration=*/is_mp4,
                                   has_fixed_channel_layout);
    if (!tracks) {
      return std::unexpected(tracks.error());
    }
    declare_aac_layouts_in_band(tracks->audio.frames, !is_mp4, is_chromium);
    return is_mp4 ? mux_mp4_fragments(*tracks)
                  : mux_transport_stream(interleave_for_transport_stream(*tracks));
  };
  create_request<MediaRequest>(exchange, *name)
      .start_request(*responder, plan->list_segment_ids(), plan->incomplete_ids,
                     is_mp4 ? "video/mp4" : "video/mp2t", mux);
}

}  // namespace

void add_hls_routes(HttpRouter& router) {
  router.add_route(HttpMethod::get, "/replay/*/index.m3u8",
                   std::bind_front(serve_playlist, std::make_shared<BackgroundResponder>()));
  // Segments do not wait for long playlists.
  const auto media_responder = std::make_shared<BackgroundResponder>();
  router.add_route(HttpMethod::get, "/replay/*/init.mp4",
                   std::bind_front(serve_initialization, media_responder));
  router.add_route(HttpMethod::get, "/replay/*/*.m4s",
                   std::bind_front(serve_segment, media_responder, true));
  router.add_route(HttpMethod::get, "/replay/*/*.ts",
                   std::bind_front(serve_segment, media_responder, false));
}

}  // namespace zephyr
