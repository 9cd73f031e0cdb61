#include "link/channel_metrics.h"

namespace zephyr {
namespace {

struct CounterDescription {
  std::string_view name;
  std::string_view help;
  uint64_t ChannelCounters::* field;
};

constexpr CounterDescription counter_descriptions[] = {
    {"channel_sessions_total", "Completed handshakes.", &ChannelCounters::sessions},
    {"channel_suspicions_total", "Changes to the suspect state.", &ChannelCounters::suspicions},
    {"channel_failures_total", "Changes to the down state.", &ChannelCounters::failures},
    {"channel_offered_bytes_total", "Control and media demand in IP bytes.",
     &ChannelCounters::offered_bytes},
    {"channel_sent_bytes_total", "IP bytes transmitted.", &ChannelCounters::sent_bytes},
    {"channel_retransmitted_bytes_total", "IP bytes of retransmissions.",
     &ChannelCounters::retransmitted_bytes},
    {"channel_parity_bytes_total", "IP bytes of parity.", &ChannelCounters::parity_bytes},
    {"channel_report_bytes_total", "IP bytes of reports and probes.",
     &ChannelCounters::report_bytes},
    {"channel_padding_bytes_total", "IP bytes that test the capacity estimate of a degraded link.",
     &ChannelCounters::padding_bytes},
    {"channel_media_bytes_total", "Bytes of media packets transmitted.",
     &ChannelCounters::media_bytes},
    {"channel_storage_bytes_total", "Bytes of storage packets transmitted.",
     &ChannelCounters::storage_bytes},
    {"channel_received_bytes_total", "IP bytes received.", &ChannelCounters::received_bytes},
    {"channel_overflowed_packets_total", "Packets dropped at a full queue.",
     &ChannelCounters::overflowed_packets},
    {"channel_expired_packets_total", "Packets that expired before their transmission.",
     &ChannelCounters::expired_packets},
    {"channel_shed_packets_total", "Packets that media of a higher priority displaced.",
     &ChannelCounters::shed_packets},
    {"channel_second_path_packets_total", "Packets offered to another path after a loss.",
     &ChannelCounters::second_path_packets},
    {"channel_expired_symbols_total", "Lost symbols that were not retransmitted.",
     &ChannelCounters::expired_symbols},
    {"channel_recovered_symbols_total", "Symbols recovered from parity.",
     &ChannelCounters::recovered_symbols},
    {"channel_duplicate_symbols_total", "Symbols received more than once.",
     &ChannelCounters::duplicate_symbols},
    {"channel_overflowed_symbols_total", "Symbols dropped at a full receive table.",
     &ChannelCounters::overflowed_symbols},
    {"channel_rejected_datagrams_total", "Forged, replayed, malformed or outdated datagrams.",
     &ChannelCounters::rejected_datagrams},
};

}  // namespace

void collect_channel_metrics(ChannelState state, const ChannelMeasurements& measurements,
                             const ChannelCounters& counters, MetricsSink& sink,
                             const MetricLabels& labels) {
  sink.add_gauge("channel_up", "1 if the neighbor acknowledges datagrams.",
                 state == ChannelState::up ? 1 : 0, labels);
  sink.add_gauge("channel_round_trip_seconds", "Smoothed round-trip time.",
                 to_seconds(measurements.round_trip_time), labels);
  sink.add_gauge("channel_delay_seconds", "Outgoing one-way delay.", to_seconds(measurements.delay),
                 labels);
  sink.add_gauge("channel_jitter_seconds", "Mean deviation of the outgoing delay.",
                 to_seconds(measurements.jitter), labels);
  sink.add_gauge("channel_loss_ratio", "Outgoing datagram loss before repair.",
                 measurements.loss_ratio, labels);
  sink.add_gauge("channel_burst_length", "Mean number of consecutive datagrams lost.",
                 measurements.burst_length, labels);
  sink.add_gauge("channel_capacity_bytes_per_second", "Pacing rate.", measurements.capacity_bps / 8,
                 labels);
  sink.add_gauge("channel_queue_delay_seconds",
                 "Time to transmit the queued control and media packets.",
                 to_seconds(measurements.queue_delay), labels);
  sink.add_gauge("channel_datagram_bytes", "Largest UDP payload sent, limited by the path MTU.",
                 static_cast<double>(measurements.datagram_bytes), labels);
  for (const auto& [name, help, field] : counter_descriptions) {
    sink.add_counter(name, help, static_cast<double>(counters.*field), labels);
  }
}

}  // namespace zephyr
