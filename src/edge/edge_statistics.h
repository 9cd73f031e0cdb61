#pragma once

#include <atomic>
#include <cstdint>
#include <span>

#include "base/metrics.h"

namespace zephyr {

/// A value with one writing thread and any number of reading threads.
class Statistic {
 public:
  void add(int64_t amount = 1) { set(get() + amount); }
  void set(int64_t value) { value_.store(value, std::memory_order_relaxed); }
  [[nodiscard]] int64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<int64_t> value_ = 0;
};

/// One worker's statistics; edge_statistics.cpp describes each.
struct EdgeStatistics {
  Statistic connections;
  Statistic quic_connections;
  Statistic viewers;
  /// Connections that an outage has ended, whose peers have yet to get the reset. It is no metric.
  Statistic pending_resets;
  Statistic publishers;
  Statistic streams;
  Statistic waiting_streams;
  Statistic overdue_streams;
  Statistic utilization_permille;
  Statistic write_delay_us;
  Statistic read_interval_us;
  Statistic is_full;
  Statistic is_at_publisher_limit;
  Statistic is_at_connection_limit;

  Statistic received_bytes;
  Statistic sent_bytes;
  Statistic socket_writes;
  Statistic zero_copy_writes;
  Statistic published_frames;
  Statistic delivered_frames;
  Statistic gap_frames;
  Statistic withheld_video_frames;
  Statistic withheld_audio_frames;
  Statistic rendition_switches;
  Statistic padding_bytes;
  Statistic overdue_reports;
  Statistic fast_start_misses;
  Statistic congestion_events;
  Statistic refused_connections;
  Statistic evicted_connections;
  Statistic refused_viewers;
  Statistic evicted_viewers;
  Statistic refused_publishers;
  Statistic revoked_clients;
  Statistic protocol_errors;
  Statistic skipped_messages;
  Statistic backlog_overflows;
  Statistic stalled_replays;
  Statistic paused_reads;
  Statistic throttled_connections;
  Statistic refused_keyframe_requests;
  /// Written by the control thread.
  Statistic dropped_events;
};

void collect_edge_metrics(std::span<const EdgeStatistics* const> workers, MetricsSink& sink);

}  // namespace zephyr
