#pragma once

#include <deque>

#include "base/metrics.h"
#include "directory/directory.h"
#include "relay/core/publisher_table.h"
#include "wire/live_list.pb.h"

namespace zephyr {

/// Tells a node that collects the live list which streams this node ingests. The replies are short,
/// paced and of the lowest priority, so that they delay no frame.
class IngestReporter {
 public:
  /// The references outlive this object.
  IngestReporter(const PublisherTable& publishers, const Directory& directory,
                 MessageSender& sender)
      : publishers_(publishers), directory_(directory), sender_(sender) {}

  /// Queues a `Service::live_query` message.
  void handle_query(NodeId source, ByteSpan payload, TimePoint now);
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const {
    return queries_.empty() ? never : next_reply_time_;
  }
  void collect_metrics(MetricsSink& sink) const;

 private:
  void describe_stream(const PublisherEntry& publisher, proto::live_list::Stream& output,
                       TimePoint now) const;

  const PublisherTable& publishers_;
  const Directory& directory_;
  MessageSender& sender_;
  std::deque<std::pair<NodeId, proto::live_list::Query>> queries_;
  TimePoint next_reply_time_ = TimePoint::min();
  uint64_t dropped_query_count_ = 0;
};

}  // namespace zephyr
