#include "base/prefetch.h"
#include "base/slab.h"
#include "relay/core/node_core.h"

// Executes the edge workers' commands and routes the replies back to them.
namespace zephyr {
namespace {

/// For each publisher; about 3 s of video and audio.
constexpr size_t max_held_bytes = size_t{2} << 20;
/// For a publisher that cannot send its frames again: 100 Mbit/s for the longest lapse that a
/// session survives, while all publishers together hold less than `max_total_held_bytes`.
constexpr size_t max_recording_held_bytes = size_t{256} << 20;
constexpr size_t max_total_held_bytes = size_t{1} << 30;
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

void NodeCore::prefetch_publishers(std::span<const EdgeCommand> commands) const {
  prefetch_bytes(commands.data(), commands.size_bytes());
  absl::InlinedVector<const PublishFrame*, prefetch_group_size> frames;
  for (const EdgeCommand& command : commands) {
    if (const auto* const frame = std::get_if<PublishFrame>(&command)) {
      frames.push_back(frame);
      sessions_.prefetch_publisher(frame->publisher);
    }
  }
  absl::InlinedVector<StreamId, prefetch_group_size> streams;
  for (const PublishFrame* const frame : frames) {
    if (const auto entry = publishers_.find(frame->publisher); entry != publishers_.end()) {
      prefetch_object(entry->second);
      streams.push_back(entry->second.name.get_id());
    }
  }
  backbone_.prefetch_ingest_streams(streams);
  for (const PublishFrame* const frame : frames) {
    prefetch_buffer(frame->media.payload.data(), frame->media.payload.size());
  }
}

void NodeCore::execute_command(WorkerIndex worker, const SetViewerCount& command, TimePoint now) {
  const uint32_t total = fan_out_.set_viewer_count(
      command.name.get_id(), worker, command.viewer_count, command.has_resumed_viewer, now);
  directory_.set_viewer_count(command.name, total, now);
  if (command.has_resumed_viewer) {
    directory_.expedite_watch(command.name.get_id(), now);
  }
}

void NodeCore::execute_command(WorkerIndex /*worker*/, const RequestKeyframe& command,
                               TimePoint now) {
  directory_.request_keyframe(command.stream, now);
}

void NodeCore::execute_command(WorkerIndex /*worker*/, const FetchReferenceFrames& command,
                               TimePoint now) {
  if (const std::optional<NodeId> ingest_node = backbone_.find_ingest_node(command.stream)) {
    reference_frame_repair_.start_fetch(command.stream, *ingest_node, now);
  }
}

void NodeCore::execute_command(WorkerIndex worker, const RequestTicket& command, TimePoint now) {
  publishers_[command.publisher] = {.worker = worker, .name = command.name};
  sessions_.request_ticket(command, now);
}

void NodeCore::execute_command(WorkerIndex worker, const ClaimStream& command, TimePoint now) {
  publishers_[command.publisher] = {worker, command.name, command.options};
  sessions_.claim_stream(command, now);
}

void NodeCore::execute_command(WorkerIndex /*worker*/, PublishFrame& command, TimePoint now) {
  if (!sessions_.find_leased_epoch(command.publisher, now)) {
    hold_frame(std::move(command), now);
    return;
  }
  Publisher& publisher = publishers_.at(command.publisher);
  publisher.end_sequence = command.sequence + 1;
  admit_held_frames(publisher, now);
  admit_frame(publisher, command, now);
}

void NodeCore::admit_held_frames(Publisher& publisher, TimePoint now) {
  // The lease proves that no higher session has been accepted by now, which covers earlier frames.
  for (PublishFrame& frame : std::exchange(publisher.held_frames, {})) {
    admit_frame(publisher, frame, now);
  }
  publisher.held_arrival_times = std::vector<TimePoint>();
  total_held_bytes_ -= std::exchange(publisher.held_bytes, 0);
}

void NodeCore::resume_held_publishers(TimePoint now) {
  if (now < next_lease_check_time_) {
    return;
  }
  next_lease_check_time_ = now + lease_check_interval;
  std::erase_if(held_publishers_, [&](PublisherId publisher) {
    const bool is_leased = sessions_.find_leased_epoch(publisher, now).has_value();
    if (is_leased) {
      admit_held_frames(publishers_.at(publisher), now);
    }
    return is_leased;
  });
}

void NodeCore::hold_frame(PublishFrame&& frame, TimePoint now) {
  const auto entry = publishers_.find(frame.publisher);
  if (entry != publishers_.end() && entry->second.epoch) {
    Publisher& publisher = entry->second;
    held_publishers_.insert(frame.publisher);
    record_unsent_frame(publisher, frame.sequence);
    const size_t size = sizeof(frame) + frame.media.count_payload_bytes();
    const bool is_extended =
        publisher.needs_held_frames() && total_held_bytes_ + size <= max_total_held_bytes;
    if (publisher.held_bytes + size <= (is_extended ? max_recording_held_bytes : max_held_bytes)) {
      total_held_bytes_ += size;
      publisher.held_bytes += size;
      publisher.held_frames.push_back(std::move(frame));
      publisher.held_arrival_times.push_back(now);
      return;
    }
  }
  ++unleased_frame_count_;
}

void NodeCore::query_closed_epochs(TimePoint now) {
  for (const PublisherId id : std::exchange(unqueried_publishers_, {})) {
    const Publisher& publisher = closed_publishers_.at(id);
    sessions_.query_epoch(id, publisher.name, *publisher.epoch, now);
  }
}

void NodeCore::handle_epoch_confirmed(PublisherId id, TimePoint end_time, TimePoint now) {
  Publisher publisher = std::move(closed_publishers_.extract(id).mapped());
  total_held_bytes_ -= publisher.held_bytes;
  for (size_t index = 0; index < publisher.held_frames.size(); ++index) {
    PublishFrame& frame = publisher.held_frames[index];
    frame.media.lower_renditions.reset();
    if (publisher.held_arrival_times[index] < end_time) {
      record_frame(publisher, frame, now);
    } else {
      ++unleased_frame_count_;
    }
  }
  storage_.stop_recording(id, /*ends_stream=*/false);
}

void NodeCore::record_frame(Publisher& publisher, PublishFrame& frame, TimePoint now) {
  // A client's segments keep its own times, so that they equal the ones that it uploads.
  if (!publisher.options.has_client_segments) {
    publisher.timeline.normalize_frame(frame.media, frame.ingest_time);
  }
  if (publisher.options.record &&
      (publisher.options.has_client_segments || !frame.media.is_placeholder())) {
    storage_.record_frame(frame, now);
  }
  if (publisher.options.has_client_segments) {
    publisher.timeline.normalize_frame(frame.media, frame.ingest_time);
  }
}

void NodeCore::admit_frame(Publisher& publisher, PublishFrame& frame, TimePoint now) {
  const StreamId stream = publisher.name.get_id();
  const auto lower_renditions = std::move(frame.media.lower_renditions);
  record_frame(publisher, frame, now);
  publisher.configuration_repeater.update_frame(frame.media, frame.ingest_time);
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

void NodeCore::send_frame(const Publisher& publisher, StreamId stream, const PublishFrame& command,
                          MediaFrame&& media, TimePoint now) {
  if (media.is_keyframe) {
    directory_.handle_keyframe(stream, WatchLevel::ingest);
  }
  const FramePtr admitted_frame = make_slab_shared(
      Frame{stream, *publisher.epoch, command.sequence, command.ingest_time, std::move(media)});
  reference_frame_repair_.handle_ingested_frame(admitted_frame);
  backbone_.send_frame(admitted_frame, publisher.options.prefers_low_delay, now);
}

void NodeCore::execute_command(WorkerIndex /*worker*/, const DropFrame& command, TimePoint now) {
  const auto entry = publishers_.find(command.publisher);
  if (entry == publishers_.end() || !entry->second.epoch) {
    return;
  }
  Publisher& publisher = entry->second;
  // A watermark must not skip the earlier frames that wait for the lease.
  if (!publisher.held_frames.empty() || !sessions_.find_leased_epoch(command.publisher, now)) {
    record_unsent_frame(publisher, command.sequence);
    return;
  }
  publisher.end_sequence = command.sequence + 1;
  for (const StreamId stream : publisher.list_streams()) {
    backbone_.skip_frames(stream, *publisher.epoch, publisher.end_sequence, now);
  }
}

void NodeCore::record_unsent_frame(Publisher& publisher, FrameSequence sequence) {
  for (const StreamId stream : publisher.list_streams()) {
    backbone_.record_held_frame(stream, *publisher.epoch);
  }
  publisher.end_sequence = sequence + 1;
}

void NodeCore::execute_command(WorkerIndex /*worker*/, const UploadSegment& command,
                               TimePoint now) {
  if (sessions_.find_leased_epoch(command.publisher, now) &&
      publishers_.at(command.publisher).options.record) {
    storage_.upload_segment(command);
  }
}

void NodeCore::handle_recording_failure(PublisherClosed event, TimePoint now) {
  if (publishers_.contains(event.publisher) && !pending_closes_.contains(event.publisher)) {
    sessions_.close_publisher({event.publisher}, now);
    handle_publisher_closed(std::move(event), now);
  }
}

void NodeCore::execute_command(WorkerIndex /*worker*/, const ClosePublisher& command,
                               TimePoint now) {
  const auto entry = publishers_.find(command.publisher);
  if (entry == publishers_.end()) {
    return;
  }
  Publisher& publisher = entry->second;
  publisher.end_sequence = publisher.end_sequence + command.lost_frame_count;
  if (!publisher.held_frames.empty()) {
    pending_closes_.emplace(command.publisher, PendingClose{command, now + max_close_delay});
  } else {
    close_publisher(command, now);
  }
}

void NodeCore::close_all_publishers(TimePoint now) {
  std::map<PublisherId, WorkerIndex> workers;
  for (const auto& [id, publisher] : publishers_) {
    if (!pending_closes_.contains(id)) {
      workers.emplace(id, publisher.worker);
    }
  }
  for (auto entry = pending_closes_.begin(); entry != pending_closes_.end();) {
    if (const auto [command, deadline] = (entry++)->second; deadline == never) {
      close_publisher(command, now);
    }
  }
  for (const auto& [id, worker] : workers) {
    post_publisher_event(id, PublisherClosed{id, CloseReason::unavailable,
                                             "this edge is stopping; connect to another edge"});
    execute_command(worker, ClosePublisher{id}, now);
  }
}

void NodeCore::complete_pending_closes(TimePoint now) {
  for (auto entry = pending_closes_.begin(); entry != pending_closes_.end();) {
    // Closing erases the entry.
    const auto [command, deadline] = (entry++)->second;
    const Publisher& publisher = publishers_.at(command.publisher);
    if (publisher.held_frames.empty() || (now >= deadline && !publisher.needs_held_frames())) {
      close_publisher(command, now);
    } else if (now >= deadline) {
      // The frames have expired for viewers. They are recorded if the session resumes.
      pending_closes_.at(command.publisher).deadline = never;
      for (const StreamId stream : publisher.list_streams()) {
        backbone_.finish_sending(stream, {*publisher.epoch, publisher.end_sequence, true}, now);
      }
    }
  }
}

void NodeCore::close_publisher(const ClosePublisher& command, TimePoint now) {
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

void NodeCore::execute_command(WorkerIndex worker, const ExchangePlaylistState& command,
                               TimePoint /*now*/) {
  request_workers_[command.request] = worker;
  storage_.exchange_playlist_state(command);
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

void NodeCore::handle_claim_accepted(PublisherId id, const Epoch& epoch, TimePoint now) {
  Publisher& publisher = publishers_.at(id);
  publisher.epoch = epoch;
  if (publisher.options.has_client_segments) {
    publisher.timeline = TimelineNormalizer(max_native_forward_step);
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
  const Publisher& publisher = publishers_.at(id);
  accepted_publishers_[stream] = id;
  backbone_.start_sending(stream, *publisher.epoch, now);
  if (!publisher.options.accepts_keyframe_requests) {
    reference_frame_repair_.start_session(stream, now);
  }
}

void NodeCore::handle_publisher_closed(PublisherClosed event, TimePoint now) {
  const PublisherId publisher = event.publisher;
  if (closed_publishers_.contains(publisher)) {
    handle_epoch_confirmed(publisher, /*end_time=*/TimePoint::min(), now);
    return;
  }
  const PublicationEventType cause = event.reason == CloseReason::superseded
                                         ? PublicationEventType::superseded
                                         : PublicationEventType::closed;
  post_publisher_event(publisher, std::move(event));
  release_publisher(publisher, cause, now);
}

void NodeCore::release_publisher(PublisherId id, PublicationEventType cause, TimePoint now) {
  held_publishers_.erase(id);
  pending_closes_.erase(id);
  auto entry = publishers_.extract(id);
  if (!entry || !entry.mapped().epoch) {
    return;
  }
  const bool keeps_frames =
      entry.mapped().needs_held_frames() && !entry.mapped().held_frames.empty();
  events_.handle_publication_event({cause, entry.mapped().name, *entry.mapped().epoch});
  if (entry.mapped().options.record) {
    storage_.stop_recording(id, cause == PublicationEventType::ended, keeps_frames);
  }
  const bool is_final =
      cause == PublicationEventType::ended || cause == PublicationEventType::disconnected;
  for (const StreamId stream : entry.mapped().list_streams()) {
    backbone_.finish_sending(stream, {*entry.mapped().epoch, entry.mapped().end_sequence, is_final},
                             now);
    const auto accepted = accepted_publishers_.find(stream);
    if (accepted != accepted_publishers_.end() && accepted->second == id) {
      accepted_publishers_.erase(accepted);
    }
  }
  if (keeps_frames) {
    closed_publishers_.emplace(id, std::move(entry.mapped()));
    unqueried_publishers_.push_back(id);
  } else {
    unleased_frame_count_ += entry.mapped().held_frames.size();
    total_held_bytes_ -= entry.mapped().held_bytes;
  }
}

bool NodeCore::try_request_publisher_keyframe(StreamId stream, TimePoint now) {
  const auto accepted = accepted_publishers_.find(stream);
  if (accepted != accepted_publishers_.end() &&
      publishers_.at(accepted->second).options.accepts_keyframe_requests) {
    if (!backbone_.try_admit_keyframe(stream, now)) {
      return false;
    }
    post_publisher_event(accepted->second, KeyframeRequested{accepted->second});
  } else if (accepted != accepted_publishers_.end()) {
    reference_frame_repair_.extend_session(stream, now);
  }
  return true;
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
  if (event.stream_without_session_state) {
    session_state_lookup_.add_listing(std::move(event));
    return;
  }
  const RequestId request = event.request;
  post_reply(request, std::move(event));
}

void NodeCore::handle_segment_fetched(SegmentFetched event) {
  const RequestId request = event.request;
  post_reply(request, std::move(event));
}

void NodeCore::handle_playlist_state(PlaylistStateExchanged event) {
  const RequestId request = event.request;
  post_reply(request, std::move(event));
}

void NodeCore::post_publisher_event(PublisherId publisher, CoreEvent event) {
  if (const auto position = publishers_.find(publisher);
      position != publishers_.end() && !pending_closes_.contains(publisher)) {
    events_.post_event(position->second.worker, std::move(event));
  }
}

void NodeCore::post_reply(RequestId request, CoreEvent event) {
  if (const auto entry = request_workers_.extract(request)) {
    events_.post_event(entry.mapped(), std::move(event));
  }
}

}  // namespace zephyr
