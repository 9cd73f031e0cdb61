#pragma once

#include <map>

#include "base/message_sender.h"
#include "base/metrics.h"
#include "base/token_bucket.h"
#include "topology/network_view.h"
#include "wire/directory.pb.h"

namespace zephyr {

/// Batches directory entries per destination, and repeats a batch until it is acknowledged.
/// Entries are idempotent, and periodic watch refreshes repair a batch that is given up.
///
/// Repetitions are paid for by acknowledgements, so that a saturated network gets few of them.
class DirectoryOutbox {
 public:
  DirectoryOutbox(BootId boot_id, const NetworkView& view, MessageSender& sender);

  /// The returned entry is valid until the next call.
  proto::directory::Watch& add_watch(NodeId destination, TimePoint now);
  proto::directory::Record& add_record(NodeId destination, TimePoint now);
  /// Sends the open batch for `destination` over two paths, and repeats it without waiting for a
  /// round trip. For the entries of a failover, whose best path may cross the failed site.
  void expedite_batch(NodeId destination);

  /// Processes the acknowledgements in a received batch, and acknowledges it.
  void handle_batch(NodeId source, const proto::directory::Batch& batch, TimePoint now);

  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct OpenBatch {
    proto::directory::Batch message;
    bool is_expedited = false;
  };

  struct SentBatch {
    NodeId destination;
    Bytes payload;
    bool is_expedited = false;
    TimePoint retry_time;
    /// Includes the repetitions that were omitted.
    int attempt_count = 0;
  };

  proto::directory::Batch& get_open_batch(NodeId destination, TimePoint now);
  void send_batch(NodeId destination, OpenBatch& open_batch, TimePoint now);
  void transmit_batch(SentBatch& batch, TimePoint now);
  void schedule_retry(SentBatch& batch, TimePoint now);
  bool try_charge_retry(const SentBatch& batch, TimePoint now);

  BootId boot_id_;
  const NetworkView& view_;
  MessageSender& sender_;
  std::map<NodeId, OpenBatch> open_batches_;
  std::map<uint64_t, SentBatch> sent_batches_;
  uint64_t next_batch_id_;
  TimePoint flush_time_ = never;
  TimePoint retry_time_ = never;
  TokenBucket retry_budget_;
  uint64_t retry_count_ = 0;
  uint64_t omitted_retry_count_ = 0;
  uint64_t abandoned_count_ = 0;
};

}  // namespace zephyr
