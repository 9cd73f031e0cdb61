#include "base/prefetch_group.h"
#include "base/slab.h"
#include "relay/core/node_core.h"

// Executes the edge workers' commands and routes the replies back to them.
namespace zephyr {
namespace {

/// How long a closed publisher's viewers wait for the leases, which take a few round trips.
constexpr Duration max_close_delay = 2s;
/// Limits the cost of checking the leases of every publisher that has held frames.
constexpr Duration lease_check_interval = 25ms;
/// A native client drops frames while its uplink is congested, and their sequence shows no hole.
constexpr Duration max_native_forward_step = 10s;

}  // namespace

void NodeCore::handle_command(WorkerIndex worker, EdgeCommand&& command, TimePoint now) {
  std::visit([&](auto& alternative) { execute_command(worker, alternative, now); }, command);
}

void NodeCore::handle_commands(WorkerIndex worker, std::span<EdgeCommand> commands, TimePoint now) {
  prefetch_publishers(commands);
  for (EdgeCommand& command : commands) {
    handle_command(worker, std::move(command), now);
  }
}

void NodeCore::prefetch_publishers(std::span<const EdgeCommand> commands) {
  prefetch_bytes(commands.data(), commands.size_bytes());
  PrefetchGroup<PublisherId> ids;
  for (const EdgeCommand& command : commands) {
    if (const auto* const frame = std::get_if<PublishFrame>(&command)) {
      ids.push_back(frame->publisher);
    }
  }
  for (const PublisherId id : ids) {
    sessions_.prefetch_publisher(id);
  }
  PrefetchGroup<StreamId> streams;
  for (const PublisherEntry* publisher : publishers_.prefetch_publishers(ids)) {
    streams.push_back(publisher->name.get_id());
    if (publisher->timeline) {
      prefetch_object(*publisher->timeline);
    }
  }
  backbone_.prefetch_ingest_streams(streams);
  reference_frames_.prefetch_ingested_groups(streams);
  for (const EdgeCommand& command : commands) {
    if (const auto* const frame = std::get_if<PublishFrame>(&command)) {
      prefetch_buffer(frame->media.payload.data(), frame->media.payload.size());
    }
  }
}

void NodeCore::execute_command(WorkerIndex worker, const SetViewerCount& command, TimePoint now) {
  const uint32_t total = fan_out_.set_viewer_count(command.name, worker, command.viewer_count,
                                                   command.has_resumed_viewer, now);
  directory_.set_viewer_count(command.name, total, now);
  if (command.has_resumed_viewer) {
    directory_.expedite_watch(command.name, now);
  }
}

void NodeCore::execute_command(WorkerIndex /*worker*/, const ChangeWatchingCount& command,
                               TimePoint /*now*/) {
  ingest_reporter_.change_watching_count(command);
}

void NodeCore::execute_command(WorkerIndex /*worker*/, const RequestKeyframe& command,
                               TimePoint now) {
  directory_.request_keyframe(command.name, now);
}

void NodeCore::execute_command(WorkerIndex /*worker*/, const FetchReferenceFrames& command,
                               TimePoint now) {
  if (command.is_keyframe_only) {
    if (FramePtr keyframe = reference_frames_.request_latest_keyframe(command.name, now)) {
      fan_out_.deliver_reference_frames({std::move(keyframe)}, /*is_keyframe_only=*/true);
    }
    return;
  }
  if (command.is_speculative && !directory_.is_home_distant(command.name)) {
    return;
  }
  const std::span<const FramePtr> frames =
      reference_frames_.request_frames(command.name, command.is_urgent, now);
  if (!frames.empty()) {
    fan_out_.deliver_reference_frames({frames.begin(), frames.end()});
  } else if (!command.is_urgent) {
    backbone_.end_join(command.name.get_id());
  }
}

void NodeCore::execute_command(WorkerIndex worker, const RequestTicket& command, TimePoint now) {
  publishers_.add_publisher(command.publisher, {.worker = worker, .name = command.name});
  sessions_.request_ticket(command, now);
}

void NodeCore::execute_command(WorkerIndex worker, const ClaimStream& command, TimePoint now) {
  const Result<storage::RegionLimit> regions = storage_.select_region_limit(command.options);
  PublishOptions options = command.options;
  options.regions = regions.value_or(storage::RegionLimit());
  if (PublisherEntry* const publisher = publishers_.find_publisher(command.publisher)) {
    publisher->options = std::move(options);
  } else {
    publishers_.add_publisher(command.publisher, {worker, command.name, std::move(options)});
  }
  if (departure_time_ <= now) {
    // The claim would supersede a session at another edge only to be closed.
    sessions_.close_publisher({command.publisher}, now);
    handle_publisher_closed({command.publisher, CloseReason::unavailable,
                             "this edge is leaving the topology; connect to another edge"},
                            now);
    return;
  }
  if (regions && ingest_ids_.try_reserve_ids(command.publisher, command.name)) {
    sessions_.claim_stream(command, now);
    return;
  }
  sessions_.close_publisher({command.publisher}, now);
  handle_publisher_closed(
      regions ? PublisherClosed{command.publisher, CloseReason::unavailable,
                                "this edge ingests another stream whose name has the same id; "
                                "connect to another edge, or choose another name"}
              : PublisherClosed{command.publisher, CloseReason::rejected, regions.error().message},
      now);
}

void NodeCore::execute_command(WorkerIndex /*worker*/, PublishFrame& command, TimePoint now) {
  if (!sessions_.find_leased_epoch(command.publisher, now)) {
    hold_frame(std::move(command), now);
    return;
  }
  PublisherEntry& publisher = publishers_.get_publisher(command.publisher);
  publisher.end_sequence = command.sequence + 1;
  publisher.last_frame_time = now;
  if (publisher.awaits_lease()) {
    admit_held_frames(command.publisher, now);
  }
  record_frame(publisher, command, /*is_held=*/false, now);
  admit_frame(publisher, command, now);
}

void NodeCore::execute_command(WorkerIndex /*worker*/, KeepUnclaimedFrame& command, TimePoint now) {
  // After the acceptance, the worker publishes the frame itself.
  if (PublisherEntry* const publisher = publishers_.find_publisher(command.publisher);
      publisher != nullptr && publisher->state == PublisherEntryState::claiming) {
    publisher->has_unclaimed_frames = true;
    storage_.spool_unclaimed_frame(
        publisher->name, {.publisher = command.publisher, .media = std::move(command.media)}, now);
  }
}

void NodeCore::admit_held_frames(PublisherId id, TimePoint now) {
  // The lease proves that no higher session has been accepted by now, which covers earlier frames.
  PublisherEntry& publisher = publishers_.get_publisher(id);
  if (publisher.spools_held_frames()) {
    storage_.resolve_held_frames(id, never);
  }
  post_publisher_event(id, LeaseChanged{id, /*has_lapsed=*/false});
  for (PublishFrame& frame : publishers_.take_held_frames(id)) {
    if (!publisher.spools_held_frames()) {
      record_frame(publisher, frame, /*is_held=*/false, now);
    }
    admit_frame(publisher, frame, now);
  }
}

void NodeCore::resume_held_publishers(TimePoint now) {
  if (now < next_lease_check_time_) {
    return;
  }
  next_lease_check_time_ = now + lease_check_interval;
  for (const PublisherId id : publishers_.list_lapsed_publishers()) {
    if (sessions_.find_leased_epoch(id, now)) {
      admit_held_frames(id, now);
    }
  }
}

void NodeCore::hold_frame(PublishFrame&& frame, TimePoint now) {
  PublisherEntry* const publisher = publishers_.find_accepted_publisher(frame.publisher);
  if (publisher == nullptr) {
    ++unleased_frame_count_;
    return;
  }
  record_unsent_frame(*publisher, frame.sequence);
  publisher->last_frame_time = now;
  if (!publisher->awaits_lease()) {
    post_publisher_event(frame.publisher, LeaseChanged{frame.publisher, /*has_lapsed=*/true});
  }
  if (publisher->spools_held_frames()) {
    record_frame(*publisher, frame, /*is_held=*/true, now);
  }
  if (!publishers_.try_hold_frame(std::move(frame)) && !publisher->spools_held_frames()) {
    ++unleased_frame_count_;
  }
}

void NodeCore::query_closed_epochs(TimePoint now) {
  for (const HeldSession& session : std::exchange(unqueried_sessions_, {})) {
    queried_publishers_.insert(session.publisher);
    sessions_.query_epoch(session.publisher, session.name, session.epoch, now);
  }
}

void NodeCore::handle_epoch_confirmed(PublisherId id, TimePoint end_time, bool is_stopped,
                                      TimePoint /*now*/) {
  queried_publishers_.erase(id);
  storage_.resolve_held_frames(id, end_time, /*discards_rest=*/is_stopped);
  storage_.stop_recording(id, /*ends_stream=*/false);
}

void NodeCore::record_frame(PublisherEntry& publisher, PublishFrame& frame, bool is_held,
                            TimePoint now) {
  auto lower_renditions = std::move(frame.media.lower_renditions);
  // A client's segments keep its own times, so that they equal the ones that it uploads.
  if (publisher.timeline && !publisher.options.has_client_segments) {
    publisher.timeline->normalize_frame(frame.media, frame.ingest_time);
  }
  if (publisher.options.record &&
      (publisher.options.has_client_segments || !frame.media.is_placeholder())) {
    is_held ? storage_.hold_frame(frame, now) : storage_.record_frame(frame, now);
  }
  if (publisher.timeline && publisher.options.has_client_segments) {
    publisher.timeline->normalize_frame(frame.media, frame.ingest_time);
  }
  frame.media.lower_renditions = std::move(lower_renditions);
}

void NodeCore::admit_frame(PublisherEntry& publisher, PublishFrame& frame, TimePoint now) {
  const StreamId stream = publisher.name.get_id();
  const auto lower_renditions = std::move(frame.media.lower_renditions);
  publisher.configuration_repeater.update_frame(frame.media, frame.ingest_time);
  publisher.meter.record_frame(frame.media, now);
  frame.media.rendition = 0;
  frame.media.rendition_count = 1;
  if (lower_renditions && !publisher.splitter) {
    publisher.splitter = std::make_unique<RenditionSplitter>();
  }
  if (publisher.splitter) {
    const RenditionIndex started_count = publisher.splitter->get_rendition_count();
    const std::span<MediaFrame> frames = publisher.splitter->split_frame(
        frame.media, lower_renditions ? *lower_renditions : std::span<const MediaFrame>());
    // Lowest first: it is the smallest, and its viewers have the least time left.
    for (MediaFrame& media : std::views::reverse(frames)) {
      const StreamId rendition_stream = get_rendition_id(stream, media.rendition);
      if (media.rendition >= started_count) {
        start_stream(frame.publisher, rendition_stream, now);
      }
      send_frame(publisher, rendition_stream, frame, std::move(media), now);
    }
  }
  send_frame(publisher, stream, frame, std::move(frame.media), now);
}

void NodeCore::send_frame(const PublisherEntry& publisher, StreamId stream,
                          const PublishFrame& command, MediaFrame&& media, TimePoint now) {
  if (media.is_keyframe) {
    directory_.handle_keyframe(stream, publisher.epoch, WatchLevel::ingest);
  }
  const FramePtr admitted_frame = make_slab_shared(
      Frame{stream, publisher.epoch, command.sequence, command.ingest_time, std::move(media)});
  reference_frames_.handle_ingested_frame(admitted_frame);
  backbone_.send_frame(admitted_frame, publisher.options.prefers_low_delay, now);
}

void NodeCore::execute_command(WorkerIndex /*worker*/, const DropFrame& command, TimePoint now) {
  if (publishers_.find_accepted_publisher(command.publisher) == nullptr) {
    return;
  }
  PublisherEntry& publisher = publishers_.get_publisher(command.publisher);
  // A watermark must not skip the earlier frames that wait for the lease.
  if (publisher.awaits_lease() || !sessions_.find_leased_epoch(command.publisher, now)) {
    record_unsent_frame(publisher, command.sequence);
    return;
  }
  publisher.end_sequence = command.sequence + 1;
  for (const StreamId stream : publisher.list_streams()) {
    backbone_.skip_frames(stream, publisher.epoch, publisher.end_sequence, now);
  }
}

void NodeCore::record_unsent_frame(PublisherEntry& publisher, FrameSequence sequence) {
  for (const StreamId stream : publisher.list_streams()) {
    backbone_.record_held_frame(stream, publisher.epoch);
  }
  publisher.end_sequence = sequence + 1;
}

void NodeCore::execute_command(WorkerIndex /*worker*/, const UploadSegment& command,
                               TimePoint now) {
  const PublisherEntry* const publisher = publishers_.find_publisher(command.publisher);
  if (publisher != nullptr && publisher->void_epoch) {
    storage_.recover_upload(
        {command, std::make_shared<const StreamName>(publisher->name), *publisher->void_epoch});
  } else if (sessions_.find_leased_epoch(command.publisher, now) && publisher->options.record) {
    storage_.upload_segment(command);
  }
}

void NodeCore::handle_recording_failure(PublisherClosed event, TimePoint now) {
  if (const PublisherEntry* const publisher = publishers_.find_publisher(event.publisher);
      publisher != nullptr && !publisher->has_left()) {
    sessions_.close_publisher({event.publisher}, now);
    handle_publisher_closed(std::move(event), now);
  }
}

void NodeCore::execute_command(WorkerIndex /*worker*/, const ClosePublisher& command,
                               TimePoint now) {
  PublisherEntry* const publisher = publishers_.find_publisher(command.publisher);
  if (publisher == nullptr) {
    return;
  }
  publisher->end_sequence = publisher->end_sequence + command.lost_frame_count;
  publisher->has_unknown_end =
      command.has_unknown_end || (!command.ends_stream && publisher->is_end_unknown(now));
  if (publisher->state == PublisherEntryState::lapsed) {
    publishers_.defer_close(command, now + max_close_delay);
  } else if (!publisher->awaits_lease()) {
    close_publisher(command, now);
  }
}

void NodeCore::close_all_publishers(TimePoint now) {
  for (const PublisherId id : publishers_.list_publishers()) {
    const PublisherEntry& publisher = publishers_.get_publisher(id);
    if (publisher.state == PublisherEntryState::recording_only) {
      close_publisher(publisher.close_command, now);
    } else if (!publisher.has_left()) {
      post_publisher_event(id, PublisherClosed{id, CloseReason::unavailable,
                                               "this edge is stopping; connect to another edge"});
      execute_command(publisher.worker, ClosePublisher{id}, now);
    }
  }
}

void NodeCore::complete_pending_closes(TimePoint now) {
  for (const PublisherId id : publishers_.list_closing_publishers()) {
    const PublisherEntry& publisher = publishers_.get_publisher(id);
    const bool is_due =
        publisher.state == PublisherEntryState::closing && now >= publisher.close_deadline;
    if (publisher.state == PublisherEntryState::closable ||
        (is_due && !publisher.spools_held_frames())) {
      close_publisher(publisher.close_command, now);
    } else if (is_due) {
      // The frames have expired for viewers. They are recorded if the session resumes.
      publishers_.end_live_session(id);
      for (const StreamId stream : publisher.list_streams()) {
        backbone_.finish_sending(
            stream,
            {publisher.epoch, publisher.end_sequence,
             publisher.close_command.ends_stream && !publisher.options.has_unconfirmed_end,
             publisher.is_end_unknown(now)},
            now);
      }
    }
  }
}

void NodeCore::close_publisher(ClosePublisher command, TimePoint now) {
  recover_unclaimed_frames(command.publisher);
  // A start that is being copied will be an event, so the publisher is accepted before it leaves.
  sessions_.finish_start_copy(command.publisher, now);
  sessions_.close_publisher(command, now);
  release_publisher(
      command.publisher,
      command.ends_stream ? PublicationEventType::ended : PublicationEventType::disconnected, now);
}

void NodeCore::execute_command(WorkerIndex worker, const ListSegments& command, TimePoint /*now*/) {
  request_workers_[command.request] = worker;
  storage_.list_segments(command);
}

void NodeCore::execute_command(WorkerIndex worker, const FetchSegment& command, TimePoint /*now*/) {
  request_workers_[command.request] = worker;
  storage_.fetch_segment(command);
}

void NodeCore::execute_command(WorkerIndex /*worker*/, const CancelRequest& command,
                               TimePoint /*now*/) {
  if (request_workers_.erase(command.request) > 0) {
    storage_.cancel_request(command);
  }
}

void NodeCore::handle_ticket_issued(TicketIssued event, TimePoint /*now*/) {
  const PublisherId publisher = event.publisher;
  post_publisher_event(publisher, std::move(event));
}

bool NodeCore::try_copy_start(PublisherId publisher, const StreamName& name, const Epoch& epoch) {
  if (backbone_.get_network_view().get_topology().sites.size() == 1) {
    return false;
  }
  storage_.copy_start(publisher, name, epoch);
  return true;
}

void NodeCore::handle_claim_accepted(PublisherId id, const Epoch& epoch, TimePoint now) {
  PublisherEntry& publisher = publishers_.accept_publisher(id, epoch);
  publisher.start_time_s = sessions_.get_start_time_s(id);
  if (publisher.has_unclaimed_frames) {
    storage_.finish_unclaimed_frames(id, /*is_accepted=*/true);
  }
  if (!publisher.options.has_timeline) {
    publisher.timeline = std::make_unique<PublisherTimeline>(max_native_forward_step);
  }
  start_stream(id, publisher.name.get_id(), now);
  const RecordingMode mode = storage_.start_recording(id, publisher.name, epoch, publisher.options);
  publisher.options.record = mode.is_recorded;
  // A client that gets neither acknowledgements nor confirmations marks no segments.
  publisher.options.has_client_segments = mode.has_client_segments;
  events_.post_event(publisher.worker, ClaimAccepted{id, epoch, mode.is_acknowledged,
                                                     mode.confirms_stored_segments()});
  events_.handle_publication_event({PublicationEventType::started, publisher.name, epoch});
}

void NodeCore::start_stream(PublisherId id, StreamId stream, TimePoint now) {
  const PublisherEntry& publisher = publishers_.get_publisher(id);
  publishers_.set_stream_source(stream, id);
  backbone_.start_sending(stream, publisher.epoch, now);
}

void NodeCore::handle_publisher_closed(PublisherClosed event, TimePoint now) {
  const PublisherId publisher = event.publisher;
  if (queried_publishers_.contains(publisher)) {
    handle_epoch_confirmed(publisher, /*end_time=*/TimePoint::min(),
                           event.reason == CloseReason::stopped, now);
    return;
  }
  const PublicationEventType cause =
      event.reason == CloseReason::superseded ? PublicationEventType::superseded
      : event.reason == CloseReason::stopped  ? PublicationEventType::stopped
                                              : PublicationEventType::closed;
  std::optional<PublisherEntry> uploader;
  if (const PublisherEntry* const entry = publishers_.find_publisher(publisher);
      event.void_epoch && entry != nullptr && !entry->has_left() && entry->options.record &&
      entry->options.uploads_with_void_ticket && storage_.is_recording_enabled()) {
    uploader = {.worker = entry->worker, .name = entry->name, .void_epoch = event.void_epoch};
  } else {
    event.void_epoch.reset();
  }
  post_publisher_event(publisher, std::move(event));
  release_publisher(publisher, cause, now);
  if (uploader) {
    publishers_.add_publisher(publisher, std::move(*uploader));
  }
}

void NodeCore::release_publisher(PublisherId id, PublicationEventType cause, TimePoint now) {
  ingest_ids_.release_ids(id);
  std::optional<PublisherEntry> publisher = publishers_.remove_publisher(id);
  if (!publisher || publisher->state == PublisherEntryState::claiming) {
    if (publisher && publisher->has_unclaimed_frames) {
      // As after an acceptance, nothing of a stopped stream is kept for the operator.
      storage_.finish_unclaimed_frames(id, /*is_accepted=*/cause == PublicationEventType::stopped);
    }
    return;
  }
  const bool keeps_frames = publisher->spools_held_frames() && publisher->awaits_lease();
  const bool ends_stream =
      cause == PublicationEventType::ended || cause == PublicationEventType::stopped;
  events_.handle_publication_event({cause, publisher->name, publisher->epoch});
  // Only a publisher that keeps its ticket counts its attempts.
  if (cause == PublicationEventType::superseded ||
      (cause == PublicationEventType::disconnected && publisher->epoch.attempt > 0)) {
    ingest_reporter_.add_handover(*publisher, now);
  }
  if (publisher->options.record) {
    storage_.stop_recording(id, ends_stream, keeps_frames);
  }
  const bool is_final =
      cause == PublicationEventType::ended && !publisher->options.has_unconfirmed_end;
  for (const StreamId stream : publisher->list_streams()) {
    backbone_.finish_sending(
        stream,
        {publisher->epoch, publisher->end_sequence, is_final, publisher->is_end_unknown(now)}, now);
    reference_frames_.finish_session(stream, publisher->epoch);
  }
  if (keeps_frames) {
    unqueried_sessions_.push_back({id, publisher->name, publisher->epoch});
  } else {
    unleased_frame_count_ += publisher->held_frames.size();
  }
}

bool NodeCore::try_request_publisher_keyframe(StreamId stream, TimePoint now) {
  const std::optional<PublisherId> source = publishers_.find_stream_source(stream);
  if (source && publishers_.get_publisher(*source).options.accepts_keyframe_requests) {
    if (!backbone_.try_admit_keyframe(stream, now)) {
      return false;
    }
    post_publisher_event(*source, KeyframeRequested{*source});
  }
  return true;
}

bool NodeCore::try_send_reference_frames(StreamId stream, NodeId requester, TimePoint now) {
  // The keyframe that the same watch requests is a fraction of the group.
  const std::optional<PublisherId> source = publishers_.find_stream_source(stream);
  return source && !publishers_.get_publisher(*source).options.accepts_keyframe_requests &&
         reference_frames_.try_send_ingested_frames(stream, requester, now);
}

void NodeCore::handle_isolation_change(bool is_isolated, TimePoint /*now*/) {
  events_.broadcast_event(ConnectivityChanged{is_isolated});
}

void NodeCore::handle_segment_acknowledged(const SegmentAcknowledged& event) {
  post_publisher_event(event.publisher, event);
}

void NodeCore::handle_segment_outcome(const StreamName& name, const Epoch& epoch,
                                      uint32_t segment_index, SegmentOutcome outcome) {
  constexpr std::array event_types{PublicationEventType::segment_acknowledged,
                                   PublicationEventType::segment_store_failed,
                                   PublicationEventType::segment_lost};
  events_.handle_publication_event(
      {event_types.at(std::to_underlying(outcome)), name, epoch, segment_index});
}

void NodeCore::handle_segments_listed(SegmentsListed event) {
  const RequestId request = event.request;
  post_reply(request, std::move(event));
}

void NodeCore::handle_segment_fetched(SegmentFetched event) {
  const RequestId request = event.request;
  post_reply(request, std::move(event));
}

void NodeCore::post_publisher_event(PublisherId id, CoreEvent event) {
  if (const PublisherEntry* const publisher = publishers_.find_publisher(id);
      publisher != nullptr && !publisher->has_left()) {
    events_.post_event(publisher->worker, std::move(event));
  }
}

void NodeCore::post_reply(RequestId request, CoreEvent event) {
  if (const auto entry = request_workers_.extract(request)) {
    events_.post_event(entry.mapped(), std::move(event));
  }
}

}  // namespace zephyr
