#include "relay/core/storage_client.h"

namespace zephyr {
namespace {

/// The longest wait of a frame that is unlikely to end a segment.
constexpr Duration max_frame_delay = 250ms;

constexpr std::string_view overflow_detail =
    "the storage queue of this edge is full; use another edge";

bool is_likely_boundary(const PublishFrame& frame) {
  return frame.segment ? frame.segment->is_first_frame || frame.segment->is_last_frame
                       : frame.media.is_keyframe;
}

}  // namespace

StorageClient::StorageClient(const StorageConfig& config, BootId boot_id, const Backbone& backbone,
                             ShardHost& host, KeyValueStore& metadata,
                             CatalogDatabase& catalog_database, SegmentDisk& disk,
                             SpoolDisk& spool_disk, Listener& listener, TimePoint now)
    : config_(config),
      router_(backbone.get_router()),
      listener_(listener),
      exchange_(host),
      actor_(std::make_unique<StorageActor>(config, boot_id, NetworkSnapshot(router_), exchange_,
                                            backbone.get_storage_port(), metadata, catalog_database,
                                            disk, spool_disk, now)),
      state_(actor_->get_state()),
      view_version_(router_.get_membership_version()) {}

RecordingMode StorageClient::start_recording(PublisherId publisher, const StreamName& name,
                                             const Epoch& epoch, const PublishOptions& options) {
  const RecordingMode mode =
      storage::select_recording_mode(config_, router_.get_topology(), options);
  if (mode.is_recorded) {
    // The actor must select the mode from the same topology.
    handle_network_change();
    if (check_overflow(config_.max_queued_bytes)) {
      close_publisher(publisher);
    }
    queue_recording_command(StartRecording{publisher, name, epoch, options});
  }
  return mode;
}

void StorageClient::record_frame(const PublishFrame& frame, TimePoint now) {
  close_publisher_on_overflow(frame.publisher, frame.media.payload.size());
  queue_recording_command(frame, frame.media.payload.size(),
                          is_likely_boundary(frame) ? now : now + max_frame_delay);
}

void StorageClient::hold_frame(const PublishFrame& frame, TimePoint now) {
  close_publisher_on_overflow(frame.publisher, frame.media.payload.size());
  queue_recording_command(HoldFrame{frame, now}, frame.media.payload.size(), now + max_frame_delay);
}

void StorageClient::resolve_held_frames(PublisherId publisher, TimePoint end_time,
                                        bool discards_rest) {
  queue_recording_command(ResolveHeldFrames{publisher, end_time, discards_rest});
}

void StorageClient::spool_unclaimed_frame(const StreamName& name, PublishFrame frame,
                                          TimePoint now) {
  if (config_.is_recording_enabled) {
    close_publisher_on_overflow(frame.publisher, frame.media.payload.size());
    const size_t size_bytes = frame.media.payload.size();
    queue_recording_command(
        SpoolUnclaimedFrame{std::make_shared<const StreamName>(name), std::move(frame)}, size_bytes,
        now + max_frame_delay);
  }
}

void StorageClient::finish_unclaimed_frames(PublisherId publisher, bool is_accepted,
                                            const Epoch& epoch) {
  queue_recording_command(
      FinishUnclaimedFrames{publisher, is_accepted ? std::nullopt : std::optional(epoch)});
}

void StorageClient::upload_segment(const UploadSegment& upload) {
  if (check_overflow(config_.max_queued_bytes / 2)) {
    return;
  }
  queue_recording_command(upload, upload.bytes.size());
}

void StorageClient::recover_upload(RecoverUpload command) {
  if (!check_overflow(config_.max_queued_bytes / 2)) {
    const size_t size_bytes = command.upload.bytes.size();
    queue_recording_command(std::move(command), size_bytes);
  }
}

void StorageClient::stop_recording(PublisherId publisher, bool ends_stream, bool has_held_frames) {
  queue_recording_command(StopRecording{publisher, ends_stream, has_held_frames});
}

void StorageClient::abandon_pending_segments() {
  queue_recording_command(AbandonSegments{});
}

void StorageClient::list_segments(const ListSegments& request) {
  if (check_overflow(config_.max_queued_bytes)) {
    listener_.handle_segments_listed({request.request, make_error("{}", overflow_detail)});
  } else {
    queue_command(request);
  }
}

void StorageClient::fetch_segment(const FetchSegment& request) {
  if (check_overflow(config_.max_queued_bytes)) {
    listener_.handle_segment_fetched({request.request, make_error("{}", overflow_detail)});
  } else {
    queue_command(request);
  }
}

void StorageClient::handle_message(NodeId source, ByteSpan payload) {
  // Messages overtake the frames that the actor has received, and responses release its memory.
  if (queue_position_ - state_.received_position >= config_.max_queued_bytes / 2) {
    ++overflow_count_;
    return;
  }
  queue_command(ReceivedMessage{source, Service::storage, SharedBytes(to_bytes(payload))},
                payload.size());
}

void StorageClient::handle_network_change() {
  if (std::exchange(view_version_, router_.get_membership_version()) !=
      router_.get_membership_version()) {
    NetworkSnapshot view(router_);
    const size_t size_bytes = view.get_size_bytes();
    queue_command(std::move(view), size_bytes);
  }
}

void StorageClient::advance_time(TimePoint now) {
  exchange_.events.pop_all(events_);
  for (StorageEvent& event : events_) {
    deliver_event(event, now);
  }
  events_.clear();
  for (const PublisherId publisher : std::exchange(overflowed_publishers_, {})) {
    listener_.handle_recording_failure(
        {publisher, CloseReason::unavailable, std::string(overflow_detail)}, now);
  }
  if (flush_time_ <= now) {
    flush_time_ = never;
    commands_.emplace_back(QueuePosition{queue_position_});
    exchange_.post_commands(commands_);
  }
}

void StorageClient::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("storage_queued_bytes", "Frames and requests that wait for the storage thread.",
                 queue_position_ - state_.queue_position);
  sink.add_counter("storage_queue_overflows_total",
                   "Frames, requests and messages that met a full storage queue.", overflow_count_);
}

void StorageClient::queue_command(StorageCommand&& command, size_t payload_bytes,
                                  TimePoint flush_time) {
  commands_.push_back(std::move(command));
  queue_position_ += sizeof(StorageCommand) + payload_bytes;
  flush_time_ = std::min(flush_time_, flush_time);
}

void StorageClient::queue_recording_command(StorageCommand&& command, size_t payload_bytes,
                                            TimePoint flush_time) {
  queue_command(std::move(command), payload_bytes, flush_time);
  recording_position_ = queue_position_;
}

bool StorageClient::check_overflow(uint64_t limit_bytes) {
  const bool is_full = queue_position_ - state_.queue_position >= limit_bytes;
  overflow_count_ += is_full ? 1 : 0;
  return is_full;
}

void StorageClient::close_publisher_on_overflow(PublisherId publisher, size_t payload_bytes) {
  const uint64_t limit_bytes = config_.max_queued_bytes;
  if (queue_position_ - state_.queue_position < limit_bytes / 2) {
    if (std::exchange(max_backlog_bytes_, 0) > 0) {
      backlog_bytes_.clear();
    }
    return;
  }
  const uint64_t backlog_bytes = backlog_bytes_[publisher] +=
      sizeof(StorageCommand) + payload_bytes;
  max_backlog_bytes_ = std::max(max_backlog_bytes_, backlog_bytes);
  const bool is_large_holder = 2 * backlog_bytes >= max_backlog_bytes_;
  if (check_overflow(is_large_holder ? limit_bytes : limit_bytes + limit_bytes / 4)) {
    close_publisher(publisher);
  }
}

void StorageClient::close_publisher(PublisherId publisher) {
  overflowed_publishers_.push_back(publisher);
  flush_time_ = TimePoint::min();
}

void StorageClient::deliver_event(StorageEvent& event, TimePoint now) {
  if (const auto* const state = std::get_if<StorageState>(&event)) {
    state_ = *state;
    fact_positions_.erase(fact_positions_.begin(),
                          std::ranges::upper_bound(fact_positions_, state_.received_position));
  } else if (const auto* const acknowledged = std::get_if<SegmentAcknowledged>(&event)) {
    listener_.handle_segment_acknowledged(*acknowledged);
  } else if (const auto* const report = std::get_if<SegmentOutcomeReported>(&event)) {
    listener_.handle_segment_outcome(report->name, report->epoch, report->segment_index,
                                     report->outcome);
  } else if (auto* const listed = std::get_if<SegmentsListed>(&event)) {
    listener_.handle_segments_listed(std::move(*listed));
  } else if (auto* const fetched = std::get_if<SegmentFetched>(&event)) {
    listener_.handle_segment_fetched(std::move(*fetched));
  } else if (const auto* const copied = std::get_if<StartCopied>(&event)) {
    listener_.handle_start_copied(copied->publisher, now);
  } else {
    listener_.handle_recording_failure(std::get<PublisherClosed>(std::move(event)), now);
  }
}

}  // namespace zephyr
