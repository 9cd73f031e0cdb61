#include "testbed/hosts/host_probe.h"

#include <poll.h>
#include <sched.h>

#include "base/byte_codec.h"
#include "base/thread_priority.h"
#include "testbed/hosts/host_counters.h"

namespace zephyr {

HostProbe::HostProbe(const std::vector<HostSpec>& hosts, const HostOptions& options,
                     TimePoint start_time)
    : start_time_(start_time),
      socket_(options.resolve_address(get_listen_host(hosts[options.local_index].address),
                                      RunnerPort::echo)),
      record_{.index = static_cast<uint32_t>(options.local_index),
              .client_host_count = static_cast<uint32_t>(options.client_host_count),
              .address = hosts[options.local_index].address,
              .nodes = {hosts[options.local_index].nodes.begin(),
                        hosts[options.local_index].nodes.end()}},
      network_detector_(get_run_time()) {
  constexpr size_t max_peer_count = 3;
  const size_t peer_count = std::min(hosts.size() - 1, max_peer_count);
  for (size_t step = 1; step <= peer_count; ++step) {
    const size_t index = options.local_index + step * hosts.size() / (peer_count + 1);
    peers_.push_back(
        {options.resolve_address(hosts[index % hosts.size()].address, RunnerPort::echo)});
  }
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores)) {
      StallDetector& detector = core_detectors_.emplace_back(get_run_time());
      threads_.emplace_back([this, core, &detector](const std::stop_token& stop) {
        monitor_core(stop, core, detector);
      });
    }
  }
  threads_.emplace_back([this](const std::stop_token& stop) { monitor_steal(stop); });
  threads_.emplace_back([this](const std::stop_token& stop) { exchange_echoes(stop); });
}

HostRecord HostProbe::get_record(Duration end) const {
  const std::lock_guard lock(mutex_);
  const Duration now = get_run_time();
  HostRecord record = record_;
  for (const StallDetector& detector : core_detectors_) {
    std::ranges::copy(detector.list_stalls(now), std::back_inserter(record.processor_stalls));
  }
  record.processor_stalls = merge_time_ranges(record.processor_stalls, {0s, end});
  record.steal_stalls = merge_time_ranges(steal_detector_.get_stalls(), {0s, end});
  if (!peers_.empty()) {
    record.network_stalls = merge_time_ranges(network_detector_.list_stalls(now), {0s, end});
  }
  return record;
}

void HostProbe::monitor_core(const std::stop_token& stop, int core, StallDetector& detector) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  sched_setaffinity(0, sizeof(cores), &cores);
  raise_thread_priority();
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(StallDetector::heartbeat_interval);
    const std::lock_guard lock(mutex_);
    detector.record_heartbeat(get_run_time());
  }
}

void HostProbe::monitor_steal(const std::stop_token& stop) {
  raise_thread_priority();
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(StallDetector::heartbeat_interval);
    const ProcessorTicks ticks = read_processor_ticks();
    const std::lock_guard lock(mutex_);
    steal_detector_.add_sample(get_run_time(), ticks);
  }
}

void HostProbe::exchange_echoes(const std::stop_token& stop) {
  raise_thread_priority();
  Duration echo_time = get_run_time();
  Duration sample_time = 0s;
  HostCounters counters;
  while (!stop.stop_requested()) {
    if (get_run_time() >= echo_time) {
      for (size_t index = 0; index < peers_.size(); ++index) {
        send_echo(peers_[index].address, false, index, get_run_time());
      }
      echo_time = get_run_time() + StallDetector::heartbeat_interval;
      const std::lock_guard lock(mutex_);
      record_.sent_echo_count += get_run_time() >= 0s ? peers_.size() : 0;
    }
    if (get_run_time() >= sample_time) {
      const HostCounters previous = std::exchange(counters, read_host_counters());
      if (std::exchange(sample_time, sample_time + 1s) > 0s) {
        const std::lock_guard lock(mutex_);
        append_host_load(previous, counters, record_);
      }
    }
    pollfd request{.fd = socket_.get_descriptor(), .events = POLLIN};
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(echo_time - get_run_time());
    poll(&request, 1, std::max(static_cast<int>(timeout.count()), 0));
    socket_.receive_trains([&](const DatagramTrain& train) {
      train.for_each_datagram([&](ByteSpan datagram) { handle_echo(train.source, datagram); });
    });
  }
}

void HostProbe::send_echo(const SocketAddress& destination, bool is_reply, uint8_t peer_index,
                          Duration send_time) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_uint<1>(is_reply);
  writer.write_uint<1>(peer_index);
  writer.write_uint<8>(send_time.count());
  socket_.queue_datagram(destination, bytes);
  socket_.flush_datagrams();
}

void HostProbe::handle_echo(const SocketAddress& source, ByteSpan datagram) {
  ByteReader reader(datagram);
  const bool is_reply = reader.read_uint<1>() != 0;
  const uint8_t peer_index = reader.read_uint<1>();
  const Duration send_time(reader.read_uint<8>());
  if (!reader.is_valid()) {
    return;
  }
  if (!is_reply) {
    send_echo(source, true, peer_index, send_time);
    return;
  }
  const Duration now = get_run_time();
  if (peer_index >= peers_.size() || send_time > now || send_time < now - 1h) {
    return;
  }
  Duration& min_round_trip = peers_[peer_index].min_round_trip;
  min_round_trip = std::min(min_round_trip, now - send_time);
  if (now - send_time - min_round_trip <= max_echo_queue_delay) {
    const std::lock_guard lock(mutex_);
    network_detector_.record_heartbeat(now);
    record_.timely_echo_count += send_time >= 0s ? 1 : 0;
  }
}

}  // namespace zephyr
