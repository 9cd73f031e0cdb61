#include "testbed/run_clock.h"

#include <poll.h>

#include "base/byte_codec.h"
#include "testbed/wildcard_address.h"

namespace zephyr {
namespace {

constexpr uint8_t protocol_version = 1;
constexpr Duration query_interval = 50ms;

/// A reply is its query with `run_time` filled in, and has the same size.
struct TimeMessage {
  TimePoint send_time;
  Duration run_time{};
};

void send_message(UdpSocket& socket, const SocketAddress& destination, uint64_t run_id,
                  const TimeMessage& message) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_uint<1>(protocol_version);
  writer.write_uint<8>(run_id);
  writer.write_uint<8>(message.send_time.time_since_epoch().count());
  writer.write_uint<8>(message.run_time.count());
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
                              Duration(reader.read_uint<8>())};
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

RunClockServer::RunClockServer(const SocketAddress& address, uint64_t run_id, TimePoint start_time)
    : socket_(address), thread_([this, run_id, start_time](const std::stop_token& stop) {
        const Clock clock;
        while (!stop.stop_requested()) {
          receive_messages(socket_, run_id, [&](TimeMessage message, const SocketAddress& source) {
            message.run_time = clock.get_time() - start_time;
            send_message(socket_, source, run_id, message);
          });
        }
      }) {}

RunClockClient::RunClockClient(const SocketAddress& server, uint64_t run_id)
    : socket_(get_wildcard_address(server)),
      thread_([this, server, run_id](const std::stop_token& stop) {
        const Clock clock;
        for (TimePoint query_time = clock.get_time(); !stop.stop_requested();) {
          if (clock.get_time() >= query_time) {
            query_time = clock.get_time() + query_interval;
            send_message(socket_, server, run_id, {clock.get_time()});
          }
          receive_messages(socket_, run_id, [&](const TimeMessage& message, const SocketAddress&) {
            const std::lock_guard lock(mutex_);
            estimator_.add_sample(message.send_time, message.run_time, clock.get_time());
          });
        }
      }) {}

RunClockEstimator RunClockClient::get_estimator() const {
  const std::lock_guard lock(mutex_);
  return estimator_;
}

}  // namespace zephyr
