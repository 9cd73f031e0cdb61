#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "base/message_sender.h"
#include "base/metrics.h"
#include "relay/core/publisher_table.h"
#include "wire/live_list.pb.h"

namespace zephyr {

/// Tells a node that collects the live list which streams this node ingests, and how many viewers
/// it has of each stream. The replies are short, paced and of the lowest priority, so that they
/// delay no frame.
class IngestReporter {
 public:
  /// The references outlive this object.
  IngestReporter(const PublisherTable& publishers, MessageSender& sender)
      : publishers_(publishers), sender_(sender) {}

  void change_watching_count(const ChangeWatchingCount& command);
  /// The accepted session of `publisher` has ended here, and another edge may continue its stream.
  /// That edge can answer a collection before its acceptance, so this one reports the session too.
  void add_handover(const PublisherEntry& publisher, TimePoint now);
  /// Queues a `Service::live_query` message.
  void handle_query(NodeId source, ByteSpan payload, TimePoint now);
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const {
    return queries_.empty() ? never : next_reply_time_;
  }
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct PendingQuery {
    NodeId source;
    proto::live_list::Query query;
    TimePoint arrival_time;
  };

  /// The stream, and the time of the handover.
  using HandoverKey = std::pair<StreamId, TimePoint>;

  /// All three end before `page.next_stream`, which they set or lower if the page is full.
  void add_streams(const proto::live_list::Query& query, proto::live_list::Page& page,
                   TimePoint now) const;
  void add_handovers(const PendingQuery& pending, proto::live_list::Page& page) const;
  void add_viewer_counts(const proto::live_list::Query& query, proto::live_list::Page& page) const;

  const PublisherTable& publishers_;
  MessageSender& sender_;
  /// By the id and the name's checksum.
  absl::btree_map<std::pair<StreamId, uint32_t>, int32_t> watching_counts_;
  absl::btree_multimap<HandoverKey, proto::live_list::Stream> handovers_;
  /// The keys of `handovers_` in order of time.
  std::deque<HandoverKey> handover_keys_;
  std::deque<PendingQuery> queries_;
  TimePoint next_reply_time_ = TimePoint::min();
  uint64_t dropped_query_count_ = 0;
};

}  // namespace zephyr
