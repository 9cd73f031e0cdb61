#include "edge/edge_statistics.h"

#include <string>

namespace zephyr {
namespace {

struct Description {
  Statistic EdgeStatistics::* member;
  std::string_view name;
  std::string_view help;
};

using S = EdgeStatistics;

constexpr Description summed_statistics[] = {
    {&S::connections, "edge_connections", "Open TCP connections of clients."},
    {&S::quic_connections, "edge_quic_connections",
     "QUIC connections that have completed their handshake."},
    {&S::viewers, "edge_viewers", "Subscriptions of viewers."},
    {&S::publishers, "edge_publishers", "Publications in any state."},
    {&S::streams, "edge_streams", "Streams with viewers, counted once per worker."},
    {&S::waiting_streams, "edge_waiting_streams",
     "Streams with viewers and no known publisher, counted once per worker."},
    {&S::overdue_streams, "edge_overdue_streams",
     "Streams with viewers whose frames are overdue, counted once per worker."},
    {&S::received_bytes, "edge_received_bytes_total", "Bytes read from clients."},
    {&S::sent_bytes, "edge_sent_bytes_total", "Bytes written to clients."},
    {&S::socket_writes, "edge_socket_writes_total", "Write system calls on client sockets."},
    {&S::zero_copy_writes, "edge_zero_copy_writes_total",
     "Socket writes that shared their pages with other viewers."},
    {&S::published_frames, "edge_published_frames_total", "Frames read from publishers."},
    {&S::delivered_frames, "edge_delivered_frames_total", "Frames written to viewers."},
    {&S::gap_frames, "edge_gap_frames_total", "Frames reported to viewers as gaps."},
    {&S::withheld_video_frames, "edge_withheld_video_frames_total",
     "Video frames that a viewer's downlink could not deliver in time, or that depend on those."},
    {&S::withheld_audio_frames, "edge_withheld_audio_frames_total",
     "Audio frames that a viewer's downlink could not deliver in time."},
    {&S::rendition_switches, "edge_rendition_switches_total",
     "Times that a viewer moved to another rendition."},
    {&S::padding_bytes, "edge_padding_bytes_total",
     "Bytes of padding requested to probe the bandwidth of viewers with limited video."},
    {&S::overdue_reports, "edge_overdue_reports_total",
     "Times that a viewer was told that frames are overdue."},
    {&S::fast_start_misses, "edge_fast_start_misses_total",
     "Fast start requests for which the worker had no complete group of pictures."},
    {&S::congestion_events, "edge_congestion_events_total",
     "Times that a client's socket held back output."},
    {&S::refused_connections, "edge_refused_connections_total",
     "Connections closed at the connection limit."},
    {&S::evicted_connections, "edge_evicted_connections_total",
     "Idle connections closed in favor of new ones at the connection limit."},
    {&S::refused_viewers, "edge_refused_viewers_total",
     "Viewers refused because of their token, or because the edge was full or draining."},
    {&S::evicted_viewers, "edge_evicted_viewers_total",
     "Viewers that were closed to admit others at a limit, or to end an overload."},
    {&S::refused_publishers, "edge_refused_publishers_total",
     "Publishers refused because of their token, or because the edge was full or draining."},
    {&S::revoked_clients, "edge_revoked_clients_total",
     "Viewers and publishers that were closed because their token was revoked."},
    {&S::protocol_errors, "edge_protocol_errors_total",
     "Connections closed because of invalid input or a handshake timeout."},
    {&S::skipped_messages, "edge_skipped_messages_total",
     "Media messages with an unsupported codec, packet type or track, and metadata items beyond a "
     "limit."},
    {&S::backlog_overflows, "edge_backlog_overflows_total",
     "Connections closed because they did not read their replies."},
    {&S::stalled_replays, "edge_stalled_replays_total",
     "Connections closed because they did not read a replay while others waited for memory."},
    {&S::paused_reads, "edge_paused_reads_total",
     "Socket reads postponed because the queue to the core was full."},
    {&S::throttled_connections, "edge_throttled_connections_total",
     "Times that a connection had more requests waiting than one read takes."},
    {&S::refused_keyframe_requests, "edge_refused_keyframe_requests_total",
     "Keyframe requests after a gap that exceeded the budget."},
    {&S::dropped_events, "edge_dropped_events_total",
     "Frames dropped because the queue to a worker was full."},
};

}  // namespace

void collect_edge_metrics(std::span<const EdgeStatistics* const> workers, MetricsSink& sink) {
  for (const Description& description : summed_statistics) {
    double sum = 0;
    for (const EdgeStatistics* worker : workers) {
      sum += static_cast<double>((worker->*description.member).get());
    }
    if (description.name.ends_with("_total")) {
      sink.add_counter(description.name, description.help, sum);
    } else {
      sink.add_gauge(description.name, description.help, sum);
    }
  }
  for (size_t index = 0; index < workers.size(); ++index) {
    const std::string label = std::to_string(index);
    sink.add_gauge("edge_utilization_ratio", "A worker's share of one core.",
                   static_cast<double>(workers[index]->utilization_permille.get()) / 1e3,
                   {{"worker", label}});
    sink.add_gauge(
        "edge_read_interval_seconds", "How often a worker reads an RTMP publisher; 0 if at once.",
        static_cast<double>(workers[index]->read_interval_us.get()) / 1e6, {{"worker", label}});
    sink.add_gauge("edge_write_delay_seconds", "A worker's write-coalescing delay.",
                   static_cast<double>(workers[index]->write_delay_us.get()) / 1e6,
                   {{"worker", label}});
  }
}

}  // namespace zephyr
