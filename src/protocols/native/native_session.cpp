#include "protocols/native/native_session.h"

#include "base/prefetch_group.h"
#include "base/slab.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

using proto::native::ClientMessage;
using proto::native::EdgeMessage;

constexpr size_t max_channel_count = 4096;
constexpr size_t max_request_count = 64;
/// While a client is sending, it hears from the edge this often: its pings may be queued behind a
/// large frame or a burst of requests.
constexpr Duration heartbeat_interval = 50ms;
constexpr size_t min_request_burst_bytes = RequestReader::max_read_bytes / 2;
constexpr Duration play_grant_renewal_interval = ViewerAuthorizer::play_grant_lifetime / 3;
/// At one ping in 4 s, this visits `max_channel_count` channels in about one renewal interval.
constexpr size_t max_renewals_per_ping = 256;
/// Keeps an arbitrary time from a client from overflowing later arithmetic.
constexpr Duration max_claimed_frame_age = 1min;

std::unexpected<PublisherClosed> make_refusal(CloseReason reason, std::string detail) {
  return std::unexpected(PublisherClosed{.reason = reason, .detail = std::move(detail)});
}

}  // namespace

class NativeSession::PublisherChannel final : public PublicationListener {
 public:
  PublisherChannel(NativeSession& session, ChannelId channel)
      : session_(session), channel_(channel) {}

  Result<void> handle_frame(ByteSpan body, TimePoint arrival_time) {
    Result<PublishedFrame> frame = parse_published_frame(copy_to_slab(body));
    if (!frame) {
      return std::unexpected(frame.error());
    }
    if (!check_budget(publication->charge_frame(frame->media, body.size(), frame->segment))) {
      return {};
    }
    // The client's bound can only age a frame.
    const TimePoint ingest_time =
        std::clamp(frame->latest_ingest_time, arrival_time - max_claimed_frame_age, arrival_time);
    publication->publish_frame(std::exchange(next_sequence_, next_sequence_ + 1), ingest_time,
                               std::move(frame->media), frame->segment);
    return {};
  }

  void skip_frame() {
    if (check_budget(publication->charge_overhead(IngestBudget::frame_overhead_bytes, 0))) {
      publication->drop_frame(std::exchange(next_sequence_, next_sequence_ + 1));
    }
  }

  Result<void> handle_segment_chunk(ByteSpan body) {
    const Result<std::optional<uint32_t>> index = assemble_segment(upload_, body);
    if (!index) {
      return std::unexpected(index.error());
    }
    // A backlog arrives in one burst and has no rate limit, so only its queue entries are charged.
    if (index->has_value() && check_budget(publication->charge_overhead(
                                  IngestBudget::frame_overhead_bytes, upload_.size()))) {
      publication->upload_segment(**index, SharedBytes(std::exchange(upload_, {})));
    }
    return {};
  }

  void handle_ticket(const TicketIssued& event) override {
    EdgeMessage message;
    message.mutable_ticket()->set_ticket(std::string(to_string_view(event.ticket)));
    session_.send_control(channel_, message);
  }

  void handle_claim_accepted(const ClaimAccepted& event) override {
    session_.has_published_ = true;
    session_.target_.allow_media_input();
    EdgeMessage message;
    to_proto(event.epoch, message.mutable_accepted()->mutable_epoch());
    message.mutable_accepted()->set_is_recording(event.is_recording);
    message.mutable_accepted()->set_confirms_stored_segments(event.confirms_stored_segments);
    message.mutable_accepted()->set_accepts_renditions(true);
    message.mutable_accepted()->set_supports_dropped_frames(true);
    session_.send_control(channel_, message);
  }

  void handle_closed(const PublisherClosed& event) override {
    if (!event.void_epoch) {
      session_.send_closed(channel_, event.reason, event.detail);
      return;
    }
    session_.has_published_ = true;
    session_.target_.allow_media_input();
    EdgeMessage message;
    to_proto(*event.void_epoch, message.mutable_void_ticket()->mutable_epoch());
    message.mutable_void_ticket()->set_detail(event.detail);
    session_.send_control(channel_, message);
  }

  void handle_keyframe_request(const KeyframeRequested& /*event*/) override {
    EdgeMessage message;
    message.mutable_keyframe_requested();
    session_.send_control(channel_, message);
  }

  void handle_metadata(const MetadataSubmitted& event) override {
    EdgeMessage message;
    message.mutable_metadata()->set_name(event.item.name);
    message.mutable_metadata()->set_data(event.item.data);
    message.mutable_metadata()->set_id(event.item.id);
    session_.send_control(channel_, message);
  }

  void handle_segment_acknowledged(const SegmentAcknowledged& event) override {
    EdgeMessage message;
    to_proto(event.id, event.is_durable ? message.mutable_segment_acknowledged()
                                        : message.mutable_segment_stored());
    session_.send_control(channel_, message);
  }

  std::unique_ptr<Publication> publication;

 private:
  /// An error closes the channel, which destroys this object.
  bool check_budget(const Result<void>& result) {
    if (!result) {
      session_.worker_.get_statistics().protocol_errors.add();
      session_.send_closed(channel_, get_refusal_reason(result.error()), result.error().message);
    }
    return result.has_value();
  }

  NativeSession& session_;
  ChannelId channel_;
  FrameSequence next_sequence_;
  Bytes upload_;
};

NativeSession::NativeSession(Worker& worker, WriteTarget& target, NativeCarrier& carrier,
                             Connection* connection, NativeTransport* transport)
    : worker_(worker),
      target_(target),
      carrier_(carrier),
      connection_(connection),
      transport_(transport),
      reader_(max_control_bytes) {}

NativeSession::~NativeSession() = default;

Result<void> NativeSession::handle_bytes(ByteSpan bytes, TimePoint arrival_time) {
  const bool is_sending = !publishers_.empty() || bytes.size() >= min_request_burst_bytes;
  size_t prefetched_count = 0;
  while (!bytes.empty()) {
    if (prefetched_count == 0 && publishers_.size() > 1) {
      prefetched_count = prefetch_publishers(bytes);
    }
    prefetched_count -= std::min<size_t>(prefetched_count, 1);
    const size_t input_size = bytes.size();
    const Result<std::optional<NativeMessage>> message = reader_.read_message(bytes);
    Result<void> result;
    if (!message) {
      result = std::unexpected(message.error());
    } else if (message->has_value()) {
      partial_message_bytes_ = 0;
      result = handle_message(**message, arrival_time);
    } else if (partial_message_bytes_ += input_size;
               partial_message_bytes_ > max_control_bytes + sizeof(NativeHeader) &&
               !has_published_) {
      result = make_error("a message exceeds {} bytes before any publisher's acceptance",
                          max_control_bytes);
    }
    if (!result) {
      send_closed(connection_channel, CloseReason::rejected, result.error().message);
      return result;
    }
  }
  if (is_sending && worker_.get_time() - last_status_time_ >= heartbeat_interval) {
    send_status();
  }
  return {};
}

size_t NativeSession::prefetch_publishers(ByteSpan bytes) const {
  std::array<ChannelId, prefetch_group_size> buffer;
  const std::span<const ChannelId> channels = reader_.peek_channels(bytes, buffer);
  const auto publishers = find_group_values(publishers_, channels);
  for (const auto* publisher : publishers) {
    prefetch_object(**publisher);
  }
  for (const auto* publisher : publishers) {
    prefetch_object(*(*publisher)->publication);
  }
  return channels.size();
}

Result<void> NativeSession::handle_message(const NativeMessage& message, TimePoint arrival_time) {
  if (message.type == NativeMessageType::decode_only_frame ||
      message.type == NativeMessageType::catch_up_frame) {
    return make_error("a client must not send decode-only frames");
  }
  if (message.type == NativeMessageType::packet) {
    if (transport_ == nullptr || !transport_->try_forward_packet(message.body, arrival_time)) {
      return make_error("a packet message needs a hello with a session_token");
    }
    return {};
  }
  if (is_tunnel_) {
    return make_error("a tunnel carries only packet messages");
  }
  if (message.type != NativeMessageType::control) {
    const auto entry = publishers_.find(message.channel);
    if (entry == publishers_.end() && has_completed_handshake_) {
      return {};  // Sent before the client learned that the channel was closed.
    }
    if (entry == publishers_.end() || !entry->second->publication->accepts_media()) {
      return make_error("media on channel {} precedes its acceptance",
                        std::to_underlying(message.channel));
    }
    return message.type == NativeMessageType::frame
               ? entry->second->handle_frame(message.body, arrival_time)
               : entry->second->handle_segment_chunk(message.body);
  }
  const auto control = parse_message<ClientMessage>(message.body);
  if (!control) {
    return make_error("control message of {} bytes is malformed", message.body.size());
  }
  if (message.channel == connection_channel || !has_completed_handshake_) {
    return handle_connection_control(*control);
  }
  if (const auto result = handle_channel_control(message.channel, *control); !result) {
    send_closed(message.channel, result.error().reason, result.error().detail);
  }
  return {};
}

Result<void> NativeSession::handle_connection_control(const ClientMessage& message) {
  if (!has_completed_handshake_) {
    if (message.hello().version() != native_protocol_version) {
      return make_error("the first message must be a hello with version {}, not {}",
                        native_protocol_version, message.hello().version());
    }
    is_tunnel_ = !message.hello().session_token().empty();
    proto::native::EdgeStatus reply;
    if (Result<void> result = transport_ != nullptr
                                  ? transport_->handle_hello(message.hello(), reply)
                                  : Result<void>();
        !result) {
      return result;
    }
    has_completed_handshake_ = true;
    send_status(std::move(reply));
  } else if (message.has_ping()) {
    EdgeMessage reply;
    proto::native::Pong& pong = *reply.mutable_pong();
    pong.set_client_time(message.ping().client_time());
    pong.set_edge_time(worker_.get_time().time_since_epoch().count());
    if (transport_ != nullptr) {
      pong.set_downlink_bytes_per_second(transport_->get_downlink_bytes_per_second());
    }
    send_control(connection_channel, reply);
    renew_play_grants();
  }
  return {};
}

std::expected<void, PublisherClosed> NativeSession::handle_channel_control(
    ChannelId channel, const ClientMessage& message) {
  switch (message.body_case()) {
    case ClientMessage::kSubscribe:
      return open_viewer(channel, message.subscribe());
    case ClientMessage::kRequestKeyframe:
      if (const auto entry = viewers_.find(channel);
          entry != viewers_.end() &&
          !entry->second->subscription->try_end_prefetch(worker_.get_time())) {
        entry->second->subscription->request_keyframe(worker_.get_time());
      }
      return {};
    case ClientMessage::kDroppedFrame:
      if (const auto entry = publishers_.find(channel); entry != publishers_.end()) {
        entry->second->skip_frame();
      }
      return {};
    case ClientMessage::kRequestTicket: {
      const auto& request = message.request_ticket();
      const auto publication =
          acquire_publication(channel, request.stream(), request.token(), /*has_ticket=*/false);
      if (!publication) {
        return std::unexpected(publication.error());
      }
      (*publication)->request_ticket();
      return {};
    }
    case ClientMessage::kClaim: {
      const auto& claim = message.claim();
      const auto publication =
          acquire_publication(channel, claim.stream(), claim.token(), /*has_ticket=*/true);
      if (!publication) {
        return std::unexpected(publication.error());
      }
      const Result<void> result =
          (*publication)
              ->claim_stream(to_bytes(to_byte_span(claim.ticket())), claim.attempt(),
                             {.record = claim.record(),
                              .has_client_segments = true,
                              .accepts_keyframe_requests = claim.accepts_keyframe_requests(),
                              .prefers_low_delay = claim.prefers_low_delay(),
                              .accepts_stored_segments = claim.accepts_stored_segments(),
                              .has_timeline = claim.has_timeline(),
                              .accepts_metadata = claim.accepts_metadata(),
                              .has_closed_earlier_attempts = claim.has_closed_earlier_attempts(),
                              .uploads_with_void_ticket = claim.uploads_with_void_ticket()},
                             claim.token());
      if (!result) {
        return make_refusal(get_refusal_reason(result.error()), result.error().message);
      }
      return {};
    }
    case ClientMessage::kListSegments:
    case ClientMessage::kFetchSegment:
      return start_request(channel, message);
    case ClientMessage::kClose:
      if (const auto entry = publishers_.find(channel);
          entry != publishers_.end() && message.close().ends_stream()) {
        entry->second->publication->close_publisher(/*ends_stream=*/true);
        return make_refusal(CloseReason::unavailable, "the broadcast has ended");
      }
      remove_channel(channel);
      return {};
    default:
      return make_refusal(CloseReason::rejected, "this edge does not support the request");
  }
}

std::expected<StreamName, PublisherClosed> NativeSession::validate_opening(
    ChannelId channel, std::string_view stream) {
  // This also keeps a claim that crosses a `Closed` from reopening its channel.
  if (channel <= last_opened_channel_) {
    return make_refusal(
        CloseReason::rejected,
        fmt::format("a new channel's id must exceed {}; it is {}",
                    std::to_underlying(last_opened_channel_), std::to_underlying(channel)));
  }
  last_opened_channel_ = channel;
  if (viewers_.size() + publishers_.size() >= max_channel_count) {
    return make_refusal(
        CloseReason::unavailable,
        fmt::format("the connection has its limit of {} channels", max_channel_count));
  }
  Result<StreamName> name = StreamName::parse(stream);
  if (!name) {
    return make_refusal(CloseReason::rejected, name.error().message);
  }
  return std::move(*name);
}

std::expected<void, PublisherClosed> NativeSession::open_viewer(
    ChannelId channel, const proto::native::Subscribe& request) {
  const auto name = validate_opening(channel, request.stream());
  if (!name) {
    return std::unexpected(name.error());
  }
  const auto credential =
      worker_.get_authorizer().authorize_viewer(*name, request.token(), request.grant());
  if (!credential) {
    return make_refusal(get_refusal_reason(credential.error()), credential.error().message);
  }
  SubscriptionOptions options{.prefers_low_delay = request.prefers_low_delay(),
                              .uses_fast_start = request.uses_fast_start(),
                              .accepts_decode_only_frames = request.accepts_decode_only_frames(),
                              .uses_catch_up = request.uses_catch_up(),
                              .is_adaptive = request.is_adaptive()};
  if (request.prefetch() <= std::to_underlying(PrefetchMode::frames)) {
    options.prefetch = static_cast<PrefetchMode>(request.prefetch());
  }
  if (request.has_resume_epoch()) {
    options.resume_after = {from_proto(request.resume_epoch()), {request.resume_sequence()}};
    options.lacks_first_keyframe = request.lacks_first_keyframe();
    if (request.resume_decoder_sequence() > 0) {
      options.resume_decoder_sequence = {request.resume_decoder_sequence()};
    }
    if (request.is_adaptive() && request.resume_rendition() < max_rendition_count) {
      options.resume_rendition = static_cast<RenditionIndex>(request.resume_rendition());
    }
  }
  auto viewer = std::make_unique<NativeViewerChannel>(carrier_, channel, options.uses_catch_up);
  auto subscription = worker_.open_subscription(
      target_, *name, *viewer, options, [this, channel](const std::string& reason) {
        send_closed(channel, CloseReason::unavailable, reason);
      });
  if (!subscription) {
    return make_refusal(CloseReason::unavailable, subscription.error().message);
  }
  viewer->subscription = std::move(*subscription);
  worker_.record_view(*viewer->subscription, connection_ == nullptr ? "native_udp" : "native_tcp",
                      *credential);
  viewer->revocation_watch =
      worker_.get_authorizer().get_revocations().watch_credential(*credential, [this, channel] {
        send_closed(channel, CloseReason::rejected, std::string(revoked_token_message));
      });
  viewers_.emplace(channel, std::move(viewer));
  send_play_grant(channel, *name, *credential);
  return {};
}

void NativeSession::record_dropped_frame(ChannelId channel, const FramePosition& position) {
  if (const auto viewer = viewers_.find(channel); viewer != viewers_.end()) {
    viewer->second->subscription->record_dropped_frame(position);
  }
}

void NativeSession::send_play_grant(ChannelId channel, const StreamName& name,
                                    std::string_view credential) {
  std::string grant = worker_.get_authorizer().create_play_grant(name, credential);
  if (grant.empty()) {
    return;
  }
  EdgeMessage message;
  message.mutable_play_grant()->set_grant(grant);
  send_control(channel, message);
  play_grants_[channel] = {std::move(grant), worker_.get_time() + play_grant_renewal_interval};
}

void NativeSession::renew_play_grants() {
  const TimePoint now = worker_.get_time();
  for (size_t count = 0; count < std::min(max_renewals_per_ping, play_grants_.size()); ++count) {
    auto entry = play_grants_.upper_bound(last_checked_grant_);
    entry = entry == play_grants_.end() ? play_grants_.begin() : entry;
    last_checked_grant_ = entry->first;
    if (now >= entry->second.renewal_time) {
      // A grant whose key was removed is not replaced.
      entry->second.renewal_time = now + play_grant_renewal_interval;
      send_play_grant(
          entry->first,
          viewers_.at(entry->first)->subscription->get_stream().get_name().derive_rendition_name(0),
          entry->second.grant);
    }
  }
}

std::expected<Publication*, PublisherClosed> NativeSession::acquire_publication(
    ChannelId channel, std::string_view stream, std::string_view token, bool has_ticket) {
  if (const auto entry = publishers_.find(channel); entry != publishers_.end()) {
    return entry->second->publication.get();
  }
  const auto name = validate_opening(channel, stream);
  if (!name) {
    return std::unexpected(name.error());
  }
  auto publisher = std::make_unique<PublisherChannel>(*this, channel);
  auto publication = worker_.open_publication(*name, token, *publisher, has_ticket);
  if (!publication) {
    return std::unexpected(publication.error());
  }
  publisher->publication = std::move(*publication);
  return publishers_.emplace(channel, std::move(publisher)).first->second->publication.get();
}

std::expected<void, PublisherClosed> NativeSession::start_request(ChannelId channel,
                                                                  const ClientMessage& message) {
  const bool is_fetch = message.has_fetch_segment();
  const auto& fetch = message.fetch_segment();
  const auto& listing = message.list_segments();
  const auto name = validate_opening(channel, is_fetch ? fetch.stream() : listing.stream());
  if (!name) {
    return std::unexpected(name.error());
  }
  const Result<void> authorization =
      is_fetch ? worker_.get_authorizer().authorize_replay(
                     *name, fetch.token(),
                     GenerationRange{fetch.key().generation(), fetch.key().generation()})
               : worker_.get_authorizer().authorize_replay(*name, listing.token(), std::nullopt);
  if (!authorization) {
    return make_refusal(get_refusal_reason(authorization.error()), authorization.error().message);
  }
  if (transport_ != nullptr && connection_ == nullptr) {
    return make_refusal(CloseReason::rejected, "replay needs a TCP or WebSocket connection");
  }
  if (requests_.size() >= max_request_count) {
    return make_refusal(
        CloseReason::unavailable,
        fmt::format("the connection has its limit of {} replay requests", max_request_count));
  }
  if (!is_fetch) {
    requests_[channel].queue_entry = worker_.list_segments(
        connection_, *name,
        std::bind_front(&NativeSession::send_listing, this, channel, *name, listing.token()),
        listing.allows_partial(),
        listing.allows_partial() &&
            worker_.get_authorizer().requires_deletion_check(*name, listing.token()));
    return {};
  }
  const SegmentId id = from_proto(name->get_id(), fetch.key());
  const auto send_segment = [this, channel, id](const Result<SharedBytes>& segment) {
    if (!segment) {
      send_closed(channel, CloseReason::unavailable, segment.error().message);
      return;
    }
    Bytes reply;
    append_segment_chunk(reply, channel, {id.index, true, segment->get_span()});
    carrier_.send_message(std::move(reply));
    remove_channel(channel);
  };
  const FetchSegment command{
      .name = *name,
      .id = id,
      .allows_partial = fetch.allows_partial(),
      .requires_deletion_check =
          fetch.allows_partial() &&
          worker_.get_authorizer().requires_deletion_check(*name, fetch.token())};
  RequestHandle entry = worker_.get_replay_queue().add_request(
      connection_, name->get_id(), 1, [this, channel, command, send_segment] {
        requests_[channel].storage_request = worker_.fetch_segment(command, send_segment);
      });
  requests_[channel].queue_entry = std::move(entry);
  return {};
}

void NativeSession::send_listing(ChannelId channel, const StreamName& name, std::string_view token,
                                 SegmentsListed listing) {
  if (!listing.segments) {
    send_closed(channel, CloseReason::unavailable, listing.segments.error().message);
    return;
  }
  std::vector<SegmentInfo>& segments = *listing.segments;
  for (const SegmentId& id : listing.missing_segments) {
    segments.push_back({id});
  }
  std::ranges::inplace_merge(segments, segments.end() - std::ssize(listing.missing_segments), {},
                             &SegmentInfo::id);
  EdgeMessage reply;
  proto::native::SegmentList& list = *reply.mutable_segment_list();
  list.set_is_partial(listing.is_partial);
  // A grant lists only its own broadcasts, and is never renewed.
  if (const auto generations = worker_.get_authorizer().find_replay_grant_generations(token)) {
    std::erase_if(segments, [&](const SegmentInfo& info) {
      return !generations->contains(info.id.generation);
    });
  } else {
    list.set_grant(worker_.get_authorizer().create_replay_grant(name, token, segments));
  }
  for (const SegmentInfo& info : segments) {
    proto::native::SegmentList::Entry& entry = *list.add_entries();
    to_proto(info.id, entry.mutable_key());
    entry.set_duration_us(info.duration.count());
    entry.set_size_bytes(info.size_bytes);
    entry.set_is_missing(std::ranges::binary_search(listing.missing_segments, info.id));
  }
  send_control(channel, reply);
  remove_channel(channel);
}

void NativeSession::send_control(ChannelId channel, const EdgeMessage& message) {
  Bytes bytes;
  append_control_message(bytes, channel, message);
  carrier_.send_message(std::move(bytes));
}

bool NativeSession::is_edge_unavailable() const {
  return worker_.get_status().should_clients_move();
}

std::string NativeSession::find_alternate_address() const {
  return worker_.find_alternate_edge(transport_ != nullptr && transport_->is_tls()).native_address;
}

void NativeSession::report_status_change() {
  if (has_completed_handshake_ && is_edge_unavailable() != has_reported_unavailability_) {
    send_status();
  }
}

void NativeSession::send_status(proto::native::EdgeStatus status) {
  has_reported_unavailability_ = is_edge_unavailable();
  if (has_reported_unavailability_) {
    status.set_is_unavailable(true);
    status.set_alternate_address(find_alternate_address());
    if (const EdgeStatus& edge = worker_.get_status(); !edge.is_isolated) {
      // A drained site never disconnects its clients.
      const Duration remaining = edge.is_draining ? edge.drain_end_time - worker_.get_time() : 1h;
      status.set_remaining_drain_us(remaining.count());
    }
  }
  EdgeMessage message;
  *message.mutable_edge_status() = std::move(status);
  send_control(connection_channel, message);
  last_status_time_ = worker_.get_time();
}

void NativeSession::send_closed(ChannelId channel, CloseReason reason, const std::string& detail) {
  EdgeMessage message;
  message.mutable_closed()->set_reason(std::to_underlying(reason));
  message.mutable_closed()->set_detail(detail);
  if (reason == CloseReason::unavailable) {
    message.mutable_closed()->set_alternate_address(find_alternate_address());
  }
  send_control(channel, message);
  remove_channel(channel);
}

void NativeSession::remove_channel(ChannelId channel) {
  viewers_.erase(channel);
  play_grants_.erase(channel);
  publishers_.erase(channel);
  requests_.erase(channel);
}

}  // namespace zephyr
