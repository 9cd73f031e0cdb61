#include "testbed/run_record.h"

#include <bit>

#include "base/digest.h"
#include "base/file_io.h"
#include "testbed/element_sums.h"

namespace zephyr {
namespace {

/// The magic and the format version. The file ends with the SHA-256 digest of all that precedes it.
constexpr std::string_view file_header = "zephyr-history 6\n";
/// Version 5 lacks the hosts, the stalled clients and the egress counters at the end.
constexpr std::string_view version_5_header = "zephyr-history 5\n";
/// Version 4 lacks the captures and last miles that follow the `LinkTraffic`.
constexpr std::string_view version_4_header = "zephyr-history 4\n";
/// Version 3 lacks the `LinkTraffic` that follows the record. The viewer logs of version 2 also
/// have no unknown gaps and no flow states.
constexpr std::string_view version_3_header = "zephyr-history 3\n";
constexpr std::string_view version_2_header = "zephyr-history 2\n";

// Each overload lists a type's fields once, for both `RecordWriter` and `RecordReader`.
void visit_fields(auto& visit, NodeId& value) {
  visit(value.site, value.index);
}
void visit_fields(auto& visit, Epoch& value) {
  visit(value.generation, value.start_nonce, value.attempt, value.connection_id);
}
void visit_fields(auto& visit, SegmentId& value) {
  visit(value.stream, value.generation, value.start_nonce, value.index);
}
void visit_fields(auto& visit, SentSegment& value) {
  visit(value.id, value.checksum, value.send_time, value.acknowledge_time);
}
void visit_fields(auto& visit, SessionHistory& value) {
  visit(value.stream, value.edge, value.cause, value.connect_time, value.accept_time, value.epoch,
        value.is_recording, value.frames, value.segments);
}
void visit_fields(auto& visit, TimeRange& value) {
  visit(value.begin, value.end);
}
void visit_fields(auto& visit, ViewerHistory& value) {
  visit(value.viewer_id, value.stream, value.site, value.subscribe_time, value.leave_time,
        value.is_battle_viewer, value.read_pauses, value.log.get_bytes());
}
void visit_fields(auto& visit, ReplayedSegment& value) {
  visit(value.stream, value.id, value.checksum);
}
void visit_fields(auto& visit, ReplayHistory& value) {
  visit(value.group_index, value.site, value.start_time, value.end_time, value.segments);
}
void visit_fields(auto& visit, History& value) {
  visit(value.sessions, value.viewers, value.replays, value.connection_count,
        value.max_subscriptions_per_connection, value.saturation_reasons);
}
void visit_fields(auto& visit, LinkCounters& value) {
  visit(value.packet_count, value.ip_bytes, value.queue_drop_count, value.loss_drop_count,
        value.failure_drop_count);
}
void visit_fields(auto& visit, CaptureHistory& value) {
  visit(value.stream, value.frames);
}
void visit_fields(auto& visit, LastMileHistory& value) {
  visit(value.role, value.client_id, value.profile_index, value.site, value.counters.downlink,
        value.counters.uplink, value.counters.lagging_packet_count);
}
void visit_fields(auto& visit, EmulatorStatistics& value) {
  visit(value.directions, value.lagging_packet_count, value.max_lag_ms, value.overflow_drop_count);
}
void visit_fields(auto& visit, NodeHomeLoad& value) {
  visit(value.site, value.stream, value.peak_count, value.arrival_times, value.time_error);
}
void visit_fields(auto& visit, LinkTraffic& value) {
  visit(value.sent_bytes, value.media_bytes, value.storage_bytes, value.report_bytes,
        value.retransmitted_bytes, value.parity_bytes);
}
void visit_egress_fields(auto& visit, LinkTraffic& value) {
  visit(value.watched_bytes, value.lingering_bytes, value.unsubscribed_bytes);
}
void visit_fields(auto& visit, NodeTraffic& value) {
  visit(value.node, value.in_site_bytes, value.link_bytes, value.ingested_bytes,
        value.client_bytes);
}
void visit_fields(auto& visit, HostRecord& value) {
  visit(value.index, value.client_host_count, value.address, value.nodes, value.has_clients,
        value.processor_stalls, value.steal_stalls, value.load_stalls, value.network_stalls,
        value.sent_echo_count, value.timely_echo_count, value.busy_percent, value.steal_percent,
        value.sent_mbps, value.received_mbps);
}
void visit_fields(auto& visit, StalledClients& value) {
  visit(value.stalls, value.viewer_ids, value.streams);
}
void visit_fields(auto& visit, RunMeasurements& value) {
  visit(value.emulator, value.link_bytes_by_second, value.stream_count_by_path_changes,
        value.home_loads, value.relay_cpu_s_by_second, value.relay_wait_s_by_second,
        value.relay_max_rss_mb, value.relay_settings, value.relay_crashes, value.warnings,
        value.clock_error_bounds_ms);
}
void visit_fields(auto& visit, RunRecord& value) {
  visit(value.scenario_name, value.scenario_text, value.seed, value.start_time_s, value.nodes,
        value.history, value.measurements);
}

template <typename T>
concept Integer = std::is_integral_v<T> || std::is_enum_v<T>;

/// Eight bytes, stored as they are in memory.
template <typename T>
concept Word = std::same_as<T, double> || std::same_as<T, SentFrame>;

class RecordWriter {
 public:
  explicit RecordWriter(Bytes& output) : writer_(output) {}

  void operator()(auto&... values) { (write_value(values), ...); }

 private:
  template <typename T>
  void write_value(T& value) {
    if constexpr (Integer<T>) {
      writer_.write_varint(static_cast<uint64_t>(value));
    } else if constexpr (Word<T>) {
      writer_.write_uint<8>(std::bit_cast<uint64_t>(value));
    } else {
      visit_fields(*this, value);
    }
  }
  void write_value(Duration& value) { writer_.write_signed_varint(value.count()); }
  void write_value(Bytes& value) { writer_.write_length_prefixed(value); }
  void write_value(std::string& value) { writer_.write_length_prefixed(to_byte_span(value)); }
  void write_value(std::optional<Duration>& value) {
    writer_.write_varint(value.has_value());
    if (value) {
      write_value(*value);
    }
  }
  template <typename T>
  void write_value(std::vector<T>& values) {
    writer_.write_varint(values.size());
    for (T& value : values) {
      write_value(value);
    }
  }
  void write_value(std::map<uint32_t, uint64_t>& values) {
    writer_.write_varint(values.size());
    for (auto& [key, value] : values) {
      (*this)(key, value);
    }
  }

  ByteWriter writer_;
};

class RecordReader {
 public:
  explicit RecordReader(ByteSpan input) : reader_(input) {}

  void operator()(auto&... values) { (read_value(values), ...); }
  [[nodiscard]] bool is_complete() const {
    return reader_.is_valid() && reader_.get_remaining().empty();
  }

 private:
  template <typename T>
  void read_value(T& value) {
    if constexpr (Integer<T>) {
      value = static_cast<T>(reader_.read_varint());
    } else if constexpr (Word<T>) {
      value = std::bit_cast<T>(reader_.read_uint<8>());
    } else {
      visit_fields(*this, value);
    }
  }
  void read_value(Duration& value) { value = Duration(reader_.read_signed_varint()); }
  void read_value(Bytes& value) { value = to_bytes(reader_.read_length_prefixed()); }
  void read_value(std::string& value) { value = to_string_view(reader_.read_length_prefixed()); }
  void read_value(std::optional<Duration>& value) {
    if (reader_.read_varint() != 0) {
      read_value(value.emplace());
    }
  }
  template <typename T>
  void read_value(std::vector<T>& values) {
    for (uint64_t count = reader_.read_varint(); count > 0 && reader_.is_valid(); --count) {
      read_value(values.emplace_back());
    }
  }
  void read_value(std::map<uint32_t, uint64_t>& values) {
    for (uint64_t count = reader_.read_varint(); count > 0 && reader_.is_valid(); --count) {
      read_value(values[reader_.read_varint()]);
    }
  }

  ByteReader reader_;
};

template <typename T>
void append_elements(std::vector<T>& destination, std::vector<T>& source) {
  std::ranges::move(source, std::back_inserter(destination));
}

void merge_measurements(RunMeasurements& merged, RunMeasurements& other) {
  EmulatorStatistics& emulator = merged.emulator;
  add_elements(emulator.directions, other.emulator.directions);
  emulator.lagging_packet_count += other.emulator.lagging_packet_count;
  emulator.overflow_drop_count += other.emulator.overflow_drop_count;
  emulator.max_lag_ms = std::max(emulator.max_lag_ms, other.emulator.max_lag_ms);
  merged.link_bytes_by_second.resize(emulator.directions.size());
  for (size_t index = 0; index < other.link_bytes_by_second.size(); ++index) {
    add_elements(merged.link_bytes_by_second.at(index), other.link_bytes_by_second[index]);
  }
  for (const auto& [change_count, stream_count] : other.stream_count_by_path_changes) {
    merged.stream_count_by_path_changes[change_count] += stream_count;
  }
  merged.link_traffic += other.link_traffic;
  append_elements(merged.node_traffic, other.node_traffic);
  append_elements(merged.home_loads, other.home_loads);
  add_elements(merged.relay_cpu_s_by_second, other.relay_cpu_s_by_second);
  add_elements(merged.relay_wait_s_by_second, other.relay_wait_s_by_second);
  merged.relay_max_rss_mb = std::max(merged.relay_max_rss_mb, other.relay_max_rss_mb);
  append_elements(merged.relay_crashes, other.relay_crashes);
  append_elements(merged.warnings, other.warnings);
  append_elements(merged.clock_error_bounds_ms, other.clock_error_bounds_ms);
  append_elements(merged.hosts, other.hosts);
}

}  // namespace

void write_run_record(const std::filesystem::path& path, RunRecord& record) {
  Bytes bytes = to_bytes(to_byte_span(file_header));
  RecordWriter writer(bytes);
  writer(record, record.measurements.link_traffic, record.history.captures,
         record.history.last_miles, record.measurements.node_traffic, record.measurements.hosts,
         record.history.stalled_clients);
  visit_egress_fields(writer, record.measurements.link_traffic);
  ByteWriter(bytes).write_bytes(compute_sha256(bytes));
  write_file_atomically(path, to_string_view(bytes));
}

RunRecord read_run_record(const std::filesystem::path& path) {
  const std::string text = read_file(path);
  constexpr std::array headers{version_2_header, version_3_header, version_4_header,
                               version_5_header, file_header};
  const auto* const header = std::ranges::find(headers, text.substr(0, file_header.size()));
  const ptrdiff_t version = 2 + (header - headers.begin());
  if (header == headers.end() || text.size() < file_header.size() + sizeof(Digest)) {
    throw_error("{} is not a history file of version 2 to 6; write one with `zephyr run --history`",
                path.string());
  }
  const ByteSpan content = to_byte_span(text).first(text.size() - sizeof(Digest));
  if (!std::ranges::equal(compute_sha256(content), to_byte_span(text).last(sizeof(Digest)))) {
    throw_error("{} is truncated or corrupt: its checksum does not match", path.string());
  }
  RunRecord record;
  RecordReader reader(content.subspan(file_header.size()));
  reader(record);
  if (version >= 4) {
    reader(record.measurements.link_traffic);
  }
  if (version >= 5) {
    reader(record.history.captures, record.history.last_miles, record.measurements.node_traffic);
  }
  if (version >= 6) {
    reader(record.measurements.hosts, record.history.stalled_clients);
    visit_egress_fields(reader, record.measurements.link_traffic);
  }
  if (!reader.is_complete()) {
    throw_error("{} is malformed", path.string());
  }
  return record;
}

Result<void> merge_run_record(RunRecord& merged, RunRecord other) {
  if (other.scenario_text != merged.scenario_text || other.seed != merged.seed ||
      other.start_time_s != merged.start_time_s) {
    return make_error("it is from a run with another scenario, seed or start time");
  }
  if (std::ranges::find_first_of(merged.nodes, other.nodes) != merged.nodes.end()) {
    return make_error("an earlier file covers the same nodes");
  }
  for (const HostRecord& host : other.measurements.hosts) {
    if (std::ranges::count(merged.measurements.hosts, host.index, &HostRecord::index) != 0) {
      return make_error("an earlier file is from the same machine, {}", host.address);
    }
  }
  append_elements(merged.nodes, other.nodes);
  History& history = merged.history;
  append_elements(history.sessions, other.history.sessions);
  append_elements(history.viewers, other.history.viewers);
  append_elements(history.replays, other.history.replays);
  append_elements(history.captures, other.history.captures);
  append_elements(history.last_miles, other.history.last_miles);
  append_elements(history.stalled_clients, other.history.stalled_clients);
  append_elements(history.saturation_reasons, other.history.saturation_reasons);
  history.connection_count += other.history.connection_count;
  history.max_subscriptions_per_connection = std::max(
      history.max_subscriptions_per_connection, other.history.max_subscriptions_per_connection);
  merge_measurements(merged.measurements, other.measurements);
  return {};
}

}  // namespace zephyr
