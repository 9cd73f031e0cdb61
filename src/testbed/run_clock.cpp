#include "testbed/run_clock.h"

#include <poll.h>

#include <bit>

#include "base/byte_codec.h"
#include "testbed/shutdown_signal.h"
#include "testbed/wildcard_address.h"

namespace zephyr {
namespace {

constexpr uint8_t protocol_version = 1;
constexpr Duration query_interval = 200ms;
/// The start time is fixed this long before the start, which leaves time to plan the workload.
constexpr Duration decision_lead_time = 3s;
/// A machine that has not reported running clients for this long has finished, or is lost.
constexpr Duration busy_timeout = 2s;

/// A reply is its query with `run_time` filled in, and has the same size.
struct TimeMessage {
  TimePoint send_time;
  Duration run_time{};
  /// In a query: the sender's clients are running. In a reply: those of any machine are.
  bool is_busy = false;
};

void send_message(UdpSocket& socket, const SocketAddress& destination, uint64_t run_id,
                  const TimeMessage& message) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_uint<1>(protocol_version);
  writer.write_uint<8>(run_id);
  writer.write_uint<8>(message.send_time.time_since_epoch().count());
  writer.write_uint<8>(message.run_time.count());
  writer.write_uint<1>(message.is_busy);
  socket.queue_datagram(destination, bytes);
  socket.flush_datagrams();
}

/// Waits up to `query_interval`, and passes each valid message and its source to `handle_message`.
void receive_messages(UdpSocket& socket, uint64_t run_id, auto handle_message) {
  pollfd request{.fd = socket.get_descriptor(), .events = POLLIN};
  poll(&request, 1, static_cast<int>(to_milliseconds(query_interval)));
  socket.receive_trains([&](const DatagramTrain& train) {
    ByteReader reader(train.bytes);
    const bool is_same_run =
        reader.read_uint<1>() == protocol_version && reader.read_uint<8>() == run_id;
    const TimeMessage message{TimePoint(Duration(reader.read_uint<8>())),
                              Duration(reader.read_uint<8>()), reader.read_uint<1>() != 0};
    if (is_same_run && reader.is_valid()) {
      handle_message(message, train.source);
    }
  });
}

}  // namespace

void RunClockEstimator::add_sample(TimePoint send_time, Duration run_time, TimePoint receive_time) {
  const Duration half_round_trip = (receive_time - send_time + 1us) / 2;
  const Sample sample{send_time + half_round_trip - run_time, half_round_trip};
  Sample& best =
      best_samples_.try_emplace(send_time.time_since_epoch() / window_length, sample).first->second;
  if (sample.uncertainty < best.uncertainty) {
    best = sample;
  }
}

std::optional<TimePoint> RunClockEstimator::find_start_time() const {
  const auto best = std::ranges::min_element(
      best_samples_, {}, [](const auto& entry) { return entry.second.uncertainty; });
  return best == best_samples_.end() ? std::nullopt : std::optional(best->second.start_time);
}

Duration RunClockEstimator::compute_error_bound(TimePoint start_time) const {
  Duration bound{};
  for (const auto& [window, sample] : best_samples_) {
    bound = std::max(bound, std::chrono::abs(sample.start_time - start_time) + sample.uncertainty);
  }
  return bound;
}

RunClock::RunClock(const std::string& server_host, const HostOptions& hosts, double start_time_s)
    : run_id_(std::bit_cast<uint64_t>(start_time_s)),
      planned_start_time_(clock_.get_time() + from_seconds(start_time_s) -
                          std::chrono::floor<Duration>(clock_.get_wall_time().time_since_epoch())),
      server_(hosts.resolve_address(server_host, RunnerPort::clock)),
      socket_(hosts.local_index == 0
                  ? hosts.resolve_address(get_listen_host(server_host), RunnerPort::clock)
                  : get_wildcard_address(server_)) {
  if (const Duration delay = planned_start_time_ - clock_.get_time(); delay < decision_lead_time) {
    throw_error("--start-time {} is {:.1f} s from now; allow time for every machine to start",
                start_time_s, to_seconds(delay));
  }
  const bool is_server = hosts.local_index == 0;
  if (is_server) {
    estimator_.add_sample(planned_start_time_, 0s, planned_start_time_);
  }
  thread_ = std::jthread([this, is_server](const std::stop_token& stop) {
    is_server ? answer_queries(stop) : send_queries(stop);
  });
}

TimePoint RunClock::wait_for_start_time() const {
  while (clock_.get_time() < find_start_time().value_or(planned_start_time_) - decision_lead_time) {
    if (is_shutdown_requested()) {
      throw_error("interrupted before --start-time");
    }
    std::this_thread::sleep_for(query_interval);
  }
  const std::optional<TimePoint> start_time = find_start_time();
  if (!start_time) {
    throw_error("the first host, {}, answered no time query; start it with the same --start-time",
                server_.to_string());
  }
  return *start_time;
}

Duration RunClock::compute_error_bound(TimePoint start_time) const {
  const std::lock_guard lock(mutex_);
  return estimator_.compute_error_bound(start_time);
}

void RunClock::wait_for_other_hosts() {
  is_busy_ = false;
  while (is_peer_busy() && !is_shutdown_requested()) {
    std::this_thread::sleep_for(query_interval);
  }
}

bool RunClock::is_peer_busy() const {
  return clock_.get_time() < peer_busy_time_.load() + busy_timeout;
}

std::optional<TimePoint> RunClock::find_start_time() const {
  const std::lock_guard lock(mutex_);
  return estimator_.find_start_time();
}

void RunClock::answer_queries(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    receive_messages(socket_, run_id_, [&](TimeMessage message, const SocketAddress& source) {
      message.run_time = clock_.get_time() - planned_start_time_;
      if (message.is_busy) {
        peer_busy_time_ = clock_.get_time();
      }
      message.is_busy = is_busy_ || is_peer_busy();
      send_message(socket_, source, run_id_, message);
    });
  }
}

void RunClock::send_queries(const std::stop_token& stop) {
  for (TimePoint query_time = clock_.get_time(); !stop.stop_requested();) {
    if (clock_.get_time() >= query_time) {
      query_time = clock_.get_time() + query_interval;
      send_message(socket_, server_, run_id_,
                   {.send_time = clock_.get_time(), .is_busy = is_busy_});
    }
    receive_messages(socket_, run_id_, [&](const TimeMessage& message, const SocketAddress&) {
      if (message.is_busy) {
        peer_busy_time_ = clock_.get_time();
      }
      const std::lock_guard lock(mutex_);
      estimator_.add_sample(message.send_time, message.run_time, clock_.get_time());
    });
  }
}

}  // namespace zephyr
