#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "base/stream_map.h"
#include "relay/core/storage_exchange.h"

namespace zephyr {

class StoragePort;

/// Runs a node's `Storage` on commands from the control part and on packets from the shards.
/// Sans-I/O. After its construction it belongs to one thread, which also runs the callbacks of
/// `disk`; those of `metadata` run on the control thread.
class StorageActor final : StorageListener, KeyValueStore {
 public:
  using ReadClock = absl::FunctionRef<TimePoint()>;

  /// Scans `metadata` and `disk`. The references must outlive the actor.
  StorageActor(const StorageConfig& config, BootId boot_id, NetworkSnapshot view,
               StorageExchange& exchange, StoragePort& port, KeyValueStore& metadata,
               CatalogDatabase& catalog_database, SegmentDisk& disk, SpoolDisk& spool_disk,
               TimePoint now);

  /// Handles every queued message, request and due timer, then one time slice of the recording
  /// queue, and passes the outputs on. Call it after disk callbacks too. Each input gets a time
  /// that was read after its arrival.
  void run_iteration(ReadClock read_clock);
  [[nodiscard]] TimePoint get_next_wakeup() const;

  /// Constant after the construction, so any thread may call it.
  [[nodiscard]] const std::vector<HeldSession>& get_restored_sessions() const {
    return storage_.get_restored_sessions();
  }
  [[nodiscard]] EventService& get_events() const { return storage_.get_events(); }
  /// As last sent to the control part.
  [[nodiscard]] const StorageState& get_state() const { return state_; }
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct OpenSession {
    StreamName name;
    StreamRecord record;
    /// Of the session's holder, or else of the ingest node when a registrar reported the epoch.
    /// Empty for a stored record.
    std::optional<BootId> ingest_boot_id;
  };

  /// Reads the records that the local registrars have stored; they report only later changes.
  void load_open_sessions();
  void merge_session(const OpenSession& update);
  [[nodiscard]] std::optional<BootId> find_boot_id(NodeId node) const;
  void receive_command(StorageCommand& command, ReadClock read_clock);
  /// Also encodes and submits the segment that the command completes.
  void execute_recording_command(ReadClock read_clock);
  [[nodiscard]] bool is_recording_queue_ready() const;

  void execute_command(const StartRecording& command, TimePoint now);
  void execute_command(const PublishFrame& command, TimePoint now);
  void execute_command(const HoldFrame& command, TimePoint now);
  void execute_command(const ResolveHeldFrames& command, TimePoint now);
  void execute_command(const SpoolUnclaimedFrame& command, TimePoint now);
  void execute_command(const FinishUnclaimedFrames& command, TimePoint now);
  void execute_command(const UploadSegment& command, TimePoint now);
  void execute_command(const RecoverUpload& command, TimePoint now);
  void execute_command(const StopRecording& command, TimePoint now);
  void execute_command(const AbandonSegments& command, TimePoint now);
  void execute_command(const ListSegments& command, TimePoint now);
  void execute_command(const FetchSegment& command, TimePoint now);
  void execute_command(DeleteRecordings& command, TimePoint now);
  void execute_command(const CancelRequest& command, TimePoint now);
  void execute_command(const ReceivedMessage& command, TimePoint now);
  void execute_command(NetworkSnapshot& command, TimePoint now);
  void execute_command(const MetadataCompletion& command, TimePoint now);
  void execute_command(const QueuePosition& command, TimePoint now);
  void execute_command(const SessionRecordChanged& command, TimePoint now);
  void execute_command(const BroadcastFact& command, TimePoint now);

  [[nodiscard]] StorageState read_state() const;
  void flush_events();

  // StorageListener
  void handle_segment_acknowledged(const SegmentAcknowledged& event) override;
  void handle_segment_outcome(const StreamName& name, const Epoch& epoch, uint32_t segment_index,
                              SegmentOutcome outcome) override;
  void handle_segments_listed(SegmentsListed event) override;
  void handle_segment_fetched(SegmentFetched event) override;
  [[nodiscard]] std::optional<uint64_t> find_live_generation(StreamId stream, std::string_view name,
                                                             TimePoint now) const override;

  // KeyValueStore: `metadata_`, with the callbacks on the actor's thread.
  void scan_prefix(std::string_view prefix, const Visitor& visitor) const override;
  void commit_writes(std::vector<KeyValueWrite> writes, CommitCallback callback) override;

  StorageExchange& exchange_;
  StoragePort& port_;
  KeyValueStore& metadata_;
  bool has_started_ = false;
  NetworkSnapshot view_;
  /// Reused for each batch.
  std::vector<StorageCommand> commands_;
  std::vector<StorageEvent> events_;
  /// The commands that can start a segment's copies, and those that must not overtake them.
  std::deque<StorageCommand> recording_queue_;
  uint64_t received_position_ = 0;
  uint64_t queue_position_ = 0;
  /// The records of the local registrars that have not ended.
  StreamMap<OpenSession, &OpenSession::name> open_sessions_;
  Storage storage_;
  StorageState state_;
};

}  // namespace zephyr
