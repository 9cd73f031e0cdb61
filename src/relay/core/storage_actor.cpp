#include "relay/core/storage_actor.h"

#include "forwarding/storage_port.h"
#include "session/entry_table.h"
#include "storage/events/event_service.h"

namespace zephyr {
namespace {

/// A call window advances once per iteration, so the duration of an iteration bounds the rate at
/// which segments leave memory. It must not grow with the backlog. A slice below the longest
/// batch interval of the thread would let it sleep during a backlog.
constexpr Duration recording_time_slice = 4ms;

template <typename... Commands>
bool holds_any_of(const StorageCommand& command) {
  return (std::holds_alternative<Commands>(command) || ...);
}

}  // namespace

StorageActor::StorageActor(const StorageConfig& config, BootId boot_id, NetworkSnapshot view,
                           StorageExchange& exchange, StoragePort& port, KeyValueStore& metadata,
                           CatalogDatabase& catalog_database, SegmentDisk& disk,
                           SpoolDisk& spool_disk, TimePoint now)
    : exchange_(exchange),
      port_(port),
      metadata_(metadata),
      view_(std::move(view)),
      storage_(config, boot_id, view_, port, *this, catalog_database, disk, spool_disk, *this, now),
      state_(read_state()) {
  exchange_.highest_generation = storage_.get_highest_generation();
  load_open_sessions();
}

void StorageActor::load_open_sessions() {
  const auto load_record = [&](std::string_view key, ByteSpan value) {
    if (const auto entry = parse_stored_entry(key, value);
        entry && entry->record.state != StreamState::unknown) {
      merge_session({entry->name, entry->record});
    }
  };
  const CellMap cells(view_.get_topology());
  for (const CellSpec& cell : cells.get_cells()) {
    if (is_cell_member(cell, view_.get_local_node())) {
      metadata_.scan_prefix(format_entry_key_prefix(cell.region), load_record);
    }
  }
}

void StorageActor::run_iteration(ReadClock read_clock) {
  if (!std::exchange(has_started_, true)) {
    storage_.handle_start(read_clock());
  }
  exchange_.commands.pop_all(commands_);
  // After the commands, so that the routes are no older than any view among them.
  port_.poll_mailbox();
  view_.update_path_delays(port_.get_routes());
  for (StorageCommand& command : commands_) {
    receive_command(command, read_clock);
  }
  commands_.clear();
  for (const ReceivedMessage& message : port_.reassemble_messages(read_clock())) {
    execute_command(message, read_clock());
  }
  storage_.advance_time(read_clock());
  const TimePoint slice_end_time = read_clock() + recording_time_slice;
  while (is_recording_queue_ready()) {
    execute_recording_command(read_clock);
    if (read_clock() >= slice_end_time) {
      break;
    }
  }
  exchange_.highest_generation = storage_.get_highest_generation();
  flush_events();
  port_.flush_packets(read_clock());
}

TimePoint StorageActor::get_next_wakeup() const {
  const bool has_input =
      exchange_.commands.is_urgent() || port_.has_packets() || is_recording_queue_ready();
  return has_input ? TimePoint::min() : storage_.get_next_wakeup();
}

void StorageActor::receive_command(StorageCommand& command, ReadClock read_clock) {
  if (const auto* const marker = std::get_if<QueuePosition>(&command)) {
    received_position_ = marker->position;
  }
  if (holds_any_of<PublishFrame, HoldFrame, ResolveHeldFrames, SpoolUnclaimedFrame,
                   FinishUnclaimedFrames, UploadSegment, StopRecording, QueuePosition>(command)) {
    recording_queue_.push_back(std::move(command));
    return;
  }
  // The queued segments are submitted regardless of room, so that their loss is reported too.
  while (std::holds_alternative<AbandonSegments>(command) && !recording_queue_.empty()) {
    execute_recording_command(read_clock);
  }
  std::visit([&](auto& content) { execute_command(content, read_clock()); }, command);
}

void StorageActor::execute_recording_command(ReadClock read_clock) {
  const TimePoint now = read_clock();
  std::visit([&](auto& content) { execute_command(content, now); }, recording_queue_.front());
  recording_queue_.pop_front();
  storage_.advance_time(now);
}

bool StorageActor::is_recording_queue_ready() const {
  return !recording_queue_.empty() &&
         (storage_.can_accept_segment() || holds_any_of<QueuePosition>(recording_queue_.front()));
}

void StorageActor::collect_metrics(MetricsSink& sink) const {
  storage_.collect_metrics(sink);
  port_.collect_metrics(sink);
}

void StorageActor::execute_command(const StartRecording& command, TimePoint /*now*/) {
  storage_.start_recording(command.publisher, command.name, command.epoch, command.options);
}

void StorageActor::execute_command(const PublishFrame& command, TimePoint now) {
  storage_.record_frame(command, now);
}

void StorageActor::execute_command(const HoldFrame& command, TimePoint now) {
  storage_.hold_frame(command.frame, command.arrival_time, now);
}

void StorageActor::execute_command(const ResolveHeldFrames& command, TimePoint now) {
  storage_.resolve_held_frames(command.publisher, command.end_time, now, command.discards_rest);
}

void StorageActor::execute_command(const SpoolUnclaimedFrame& command, TimePoint now) {
  storage_.spool_unclaimed_frame(*command.name, command.frame, now);
}

void StorageActor::execute_command(const FinishUnclaimedFrames& command, TimePoint now) {
  storage_.finish_unclaimed_frames(command.publisher, command.recovered_epoch, now);
}

void StorageActor::execute_command(const UploadSegment& command, TimePoint now) {
  if (Result<void> result = storage_.upload_segment(command, now); !result) {
    events_.emplace_back(PublisherClosed{command.publisher, CloseReason::rejected,
                                         std::move(result.error().message)});
  }
}

void StorageActor::execute_command(const RecoverUpload& command, TimePoint /*now*/) {
  if (Result<void> result = storage_.recover_upload(*command.name, command.epoch, command.upload);
      !result) {
    events_.emplace_back(PublisherClosed{command.upload.publisher, CloseReason::rejected,
                                         std::move(result.error().message)});
  }
}

void StorageActor::execute_command(const StopRecording& command, TimePoint now) {
  storage_.stop_recording(command.publisher, now, command.ends_stream, command.has_held_frames);
}

void StorageActor::execute_command(const AbandonSegments& /*command*/, TimePoint /*now*/) {
  storage_.abandon_pending_segments();
}

void StorageActor::execute_command(const ListSegments& command, TimePoint now) {
  storage_.list_segments(command, now);
}

void StorageActor::execute_command(const FetchSegment& command, TimePoint now) {
  storage_.fetch_segment(command, now);
}

void StorageActor::execute_command(DeleteRecordings& command, TimePoint now) {
  storage_.delete_recordings(std::move(command), now);
}

void StorageActor::execute_command(const CancelRequest& command, TimePoint /*now*/) {
  storage_.cancel_request(command.request);
}

void StorageActor::execute_command(const ReceivedMessage& command, TimePoint now) {
  storage_.handle_message(command.source, command.payload.get_span(), now);
}

void StorageActor::execute_command(NetworkSnapshot& command, TimePoint now) {
  view_ = std::move(command);
  storage_.handle_network_change(now);
}

void StorageActor::execute_command(const MetadataCompletion& command, TimePoint now) {
  command.callback(command.result, now);
}

void StorageActor::execute_command(const QueuePosition& command, TimePoint /*now*/) {
  queue_position_ = command.position;
}

void StorageActor::execute_command(const SessionRecordChanged& command, TimePoint /*now*/) {
  std::optional<BootId> boot_id = command.holder_boot_id;
  if (const OpenSession* session = open_sessions_.find_by_name(command.name);
      !boot_id && session != nullptr && session->record.epoch == command.record.epoch) {
    boot_id = session->ingest_boot_id;
  }
  merge_session(
      {command.name, command.record, boot_id ? boot_id : find_boot_id(command.record.ingest_node)});
}

void StorageActor::execute_command(const BroadcastFact& command, TimePoint now) {
  if (const std::optional<PublisherId> publisher = command.waiting_publisher) {
    get_events().copy_start(
        command.name, command.record.epoch,
        [this, event = StartCopied{*publisher}] { events_.emplace_back(event); }, now);
  } else {
    get_events().add_broadcast_fact(command.name, command.record, now);
  }
}

void StorageActor::merge_session(const OpenSession& update) {
  OpenSession* const known_session = open_sessions_.find_by_name(update.name);
  OpenSession& session =
      known_session != nullptr ? *known_session : open_sessions_.add_value(update);
  if (update.record >= session.record) {
    session = update;
  }
  if (session.record.state == StreamState::ended) {
    open_sessions_.erase_value(update.name);
  }
}

std::optional<BootId> StorageActor::find_boot_id(NodeId node) const {
  return view_.find_node_status(node).transform(
      [](const NodeStatus& status) { return status.boot_id; });
}

std::optional<uint64_t> StorageActor::find_live_generation(StreamId stream, std::string_view name,
                                                           TimePoint now) const {
  const auto sessions = open_sessions_.list_values(stream);
  const auto* const entry = std::ranges::find_if(sessions, [&](const OpenSession* session) {
    return name.empty() || session->name.get_text() == name;
  });
  if (entry == sessions.end()) {
    return std::nullopt;
  }
  const StreamRecord& record = (*entry)->record;
  // Only a publisher that keeps its ticket counts its attempts; an edge claims with attempt 0.
  const bool is_resumable = record.epoch.attempt > 0;
  const std::optional<BootId> boot_id = find_boot_id(record.ingest_node);
  const std::optional<BootId> ingest_boot_id = (*entry)->ingest_boot_id;
  // A quorum ends the session of an absent node within this time; a lone member never does.
  const bool may_hold_session =
      boot_id ? boot_id == ingest_boot_id
              : storage_.find_absence(record.ingest_node, now) < SessionConfig{}.reclaim_timeout;
  const bool is_held = record.end_sequence.value == 0 && ingest_boot_id && may_hold_session;
  return is_resumable || is_held ? std::optional(record.epoch.generation) : std::nullopt;
}

StorageState StorageActor::read_state() const {
  return {storage_.get_status(),
          !storage_.is_catching_up(),
          storage_.has_pending_segments(),
          storage_.is_spooling(),
          queue_position_,
          received_position_,
          view_.get_topology().version};
}

void StorageActor::flush_events() {
  const StorageState previous = std::exchange(state_, read_state());
  // The other fields are only polled.
  const bool is_urgent = !events_.empty() ||
                         state_.status.is_store_writable != previous.status.is_store_writable ||
                         state_.topology_version != previous.topology_version;
  if (state_ != previous) {
    events_.emplace_back(state_);
  }
  if (!events_.empty() && exchange_.events.push_all(events_, is_urgent)) {
    exchange_.host.wake_control();
  }
}

void StorageActor::handle_segment_acknowledged(const SegmentAcknowledged& event) {
  events_.emplace_back(event);
}

void StorageActor::handle_segment_outcome(const StreamName& name, const Epoch& epoch,
                                          uint32_t segment_index, SegmentOutcome outcome) {
  events_.emplace_back(SegmentOutcomeReported{name, epoch, segment_index, outcome});
}

void StorageActor::handle_segments_listed(SegmentsListed event) {
  events_.emplace_back(std::move(event));
}

void StorageActor::handle_segment_fetched(SegmentFetched event) {
  events_.emplace_back(std::move(event));
}

void StorageActor::scan_prefix(std::string_view prefix, const Visitor& visitor) const {
  metadata_.scan_prefix(prefix, visitor);
}

void StorageActor::commit_writes(std::vector<KeyValueWrite> writes, CommitCallback callback) {
  metadata_.commit_writes(std::move(writes),
                          [&exchange = exchange_, callback = std::move(callback)](
                              const Result<void>& result, TimePoint /*now*/) {
                            std::vector<StorageCommand> batch;
                            batch.emplace_back(MetadataCompletion{callback, result});
                            exchange.post_commands(batch);
                          });
}

}  // namespace zephyr
