#include "testbed/emulator/link_emulator.h"

#include <sys/epoll.h>

#include <algorithm>
#include <cassert>
#include <cstring>
#include <deque>
#include <map>
#include <mutex>
#include <numeric>
#include <thread>

#include "base/clock.h"
#include "base/file_descriptor.h"
#include "base/thread_priority.h"
#include "net/udp_socket.h"
#include "testbed/wildcard_address.h"

namespace zephyr {
namespace {

/// For each thread: 3 s of a 2.5 Gbit/s link. Further packets count as overflow drops.
constexpr size_t max_buffered_bytes = size_t{1} << 30;
constexpr size_t max_forwarded_datagram_bytes = 65'000;

struct Route {
  LinkModel* model = nullptr;
  UdpSocket* input = nullptr;
  UdpSocket* output = nullptr;
  SocketAddress target;
  /// If set, the route whose target is the latest sender on this one.
  Route* reply_route = nullptr;
  TimePoint last_receive_time = TimePoint::min();
  /// The datagrams that are due in each tick.
  std::map<TimePoint, std::vector<SharedBytes>> batches;
};

/// A `DatagramTrain` that has not entered its link model yet.
struct ReceivedTrain {
  Route* route = nullptr;
  TimePoint receive_time;
  size_t segment_size = 0;
  SharedBytes bytes;
};

}  // namespace

/// One thread. It sleeps between ticks instead of waiting on its sockets, so that senders wake
/// nobody and batches are full.
class EmulatorWorker {
 public:
  explicit EmulatorWorker(Duration tick_interval)
      : tick_interval_(tick_interval), epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)) {}

  UdpSocket& add_socket(const SocketAddress& address) { return sockets_.emplace_back(address); }

  Route& add_route(Route route) {
    Route& added = routes_.emplace_back(std::move(route));
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &added}};
    if (epoll_ctl(epoll_descriptor_.get_value(), EPOLL_CTL_ADD, added.input->get_descriptor(),
                  &event) != 0) {
      throw_error("cannot poll an emulator socket: {}", std::strerror(errno));
    }
    return added;
  }

  void start_thread() {
    ready_events_.resize(routes_.size() + 1);
    thread_ = std::jthread([this](const std::stop_token& stop) {
      raise_thread_priority();
      while (!stop.stop_requested()) {
        const TimePoint next_tick = round_up_to_tick(clock_.get_time() + 1us);
        run_tick();
        // Sleeping at least 1 us lets other threads take the mutex under overload.
        std::this_thread::sleep_for(std::max(next_tick - clock_.get_time(), Duration(1)));
      }
    });
  }

  std::mutex& get_mutex() { return mutex_; }

  /// The caller holds the mutex.
  void add_statistics(EmulatorStatistics& statistics) const {
    statistics.lagging_packet_count += lagging_packet_count_;
    statistics.max_lag_ms = std::max(statistics.max_lag_ms, to_milliseconds(max_lag_));
    statistics.overflow_drop_count += overflow_drop_count_;
    for (const UdpSocket& socket : sockets_) {
      statistics.overflow_drop_count +=
          socket.get_counters().receive_buffer_drops + socket.get_counters().unsent_datagrams;
    }
  }

 private:
  [[nodiscard]] TimePoint round_up_to_tick(TimePoint time) const {
    const Duration remainder = time.time_since_epoch() % tick_interval_;
    return remainder == Duration::zero() ? time : time - remainder + tick_interval_;
  }

  void run_tick() {
    const std::lock_guard lock(mutex_);
    const TimePoint start_time = clock_.get_time();
    const int count =
        epoll_wait(epoll_descriptor_.get_value(), ready_events_.data(), ready_events_.size(), 0);
    for (int index = 0; index < count; ++index) {
      Route& route = *static_cast<Route*>(ready_events_[index].data.ptr);
      const auto handle_train = [&](const DatagramTrain& train) { store_train(route, train); };
      while (route.input->receive_trains(handle_train) > 0 &&
             route.last_receive_time <= start_time) {
      }
    }
    transmit_trains(start_time);
    const TimePoint now = clock_.get_time();
    for (Route& route : routes_) {
      if (!route.batches.empty() && route.batches.begin()->first <= now) {
        send_due_batches(route);
      }
    }
  }

  void store_train(Route& route, const DatagramTrain& train) {
    if (route.reply_route != nullptr) {
      route.reply_route->target = train.source;
    }
    route.last_receive_time =
        std::max(route.last_receive_time, clock_.convert_kernel_timestamp(train.kernel_timestamp));
    if (buffered_bytes_ > max_buffered_bytes || train.segment_size > max_forwarded_datagram_bytes) {
      train.for_each_datagram([&](ByteSpan /*datagram*/) { ++overflow_drop_count_; });
      return;
    }
    received_trains_.push_back(
        {&route, route.last_receive_time, train.segment_size, SharedBytes(to_bytes(train.bytes))});
  }

  /// Passes the trains that were received by `end_time` to their models. The routes of a direction
  /// share its queue, in which an older packet that follows a newer one would seem to have waited.
  void transmit_trains(TimePoint end_time) {
    std::ranges::stable_sort(received_trains_, {}, &ReceivedTrain::receive_time);
    const auto end =
        std::ranges::upper_bound(received_trains_, end_time, {}, &ReceivedTrain::receive_time);
    for (const auto& [route, receive_time, segment_size, bytes] :
         std::span(received_trains_.begin(), end)) {
      for (size_t offset = 0; offset < bytes.size(); offset += segment_size) {
        const size_t size = std::min(segment_size, bytes.size() - offset);
        if (const auto arrival_time = route->model->transmit_packet(size, receive_time)) {
          route->batches[round_up_to_tick(*arrival_time)].push_back(bytes.get_slice(offset, size));
          buffered_bytes_ += size;
        }
      }
    }
    received_trains_.erase(received_trains_.begin(), end);
  }

  void send_due_batches(Route& route) {
    const TimePoint now = clock_.get_time();
    while (!route.batches.empty() && route.batches.begin()->first <= now) {
      const auto entry = route.batches.extract(route.batches.begin());
      max_lag_ = std::max(max_lag_, now - entry.key());
      if (now - entry.key() > LinkEmulator::max_send_lag) {
        lagging_packet_count_ += entry.mapped().size();
      }
      for (const SharedBytes& datagram : entry.mapped()) {
        route.output->queue_datagram(route.target, datagram.get_span());
        buffered_bytes_ -= datagram.size();
      }
    }
    route.output->flush_datagrams();
  }

  Clock clock_;
  Duration tick_interval_;
  FileDescriptor epoll_descriptor_;
  std::mutex mutex_;
  std::deque<UdpSocket> sockets_;
  std::deque<Route> routes_;
  std::vector<epoll_event> ready_events_;
  std::vector<ReceivedTrain> received_trains_;
  size_t buffered_bytes_ = 0;
  uint64_t lagging_packet_count_ = 0;
  uint64_t overflow_drop_count_ = 0;
  Duration max_lag_{};
  std::jthread thread_;
};

LinkEmulator::LinkEmulator(const std::vector<LinkConditions>& directions, uint64_t seed,
                           size_t thread_count, Duration tick_interval)
    : owners_(directions.size()) {
  for (size_t index = 0; index < directions.size(); ++index) {
    models_.emplace_back(directions[index], mix_bits(seed) + index);
  }
  while (workers_.size() < std::min(thread_count, directions.size())) {
    workers_.push_back(std::make_unique<EmulatorWorker>(tick_interval));
  }
  // Round robin in order of capacity, so that the largest links get different threads.
  std::vector<size_t> order(directions.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater{},
                           [&](size_t index) { return directions[index].capacity_mbps; });
  for (size_t rank = 0; rank < order.size(); ++rank) {
    owners_[order[rank]] = workers_[rank % workers_.size()].get();
  }
}

LinkEmulator::~LinkEmulator() = default;

SocketAddress LinkEmulator::add_route(DirectionIndex direction, const SocketAddress& target) {
  EmulatorWorker& worker = *owners_.at(direction);
  UdpSocket& input = worker.add_socket(get_value_or_throw(SocketAddress::resolve("127.0.0.1:0")));
  const bool can_send_from_input = target.is_loopback() && target.get_family() == AF_INET;
  UdpSocket& output = can_send_from_input ? input : worker.add_socket(get_wildcard_address(target));
  worker.add_route({&models_[direction], &input, &output, target});
  return input.get_local_address();
}

SocketAddress LinkEmulator::add_flow(const SocketAddress& listen_address,
                                     const SocketAddress& target) {
  assert(workers_.size() == 1 && models_.size() == 2);
  EmulatorWorker& worker = *workers_.front();
  UdpSocket& client_socket = worker.add_socket(listen_address);
  UdpSocket& target_socket = worker.add_socket(get_wildcard_address(target));
  Route& reply_route = worker.add_route({&models_[1], &target_socket, &client_socket});
  worker.add_route({&models_[0], &client_socket, &target_socket, target, &reply_route});
  return client_socket.get_local_address();
}

void LinkEmulator::start_forwarding() {
  for (const auto& worker : workers_) {
    worker->start_thread();
  }
}

void LinkEmulator::set_direction(DirectionIndex direction, const LinkConditions& conditions,
                                 bool is_failed) {
  const std::lock_guard lock(owners_.at(direction)->get_mutex());
  models_[direction].set_conditions(conditions);
  models_[direction].set_failed(is_failed);
}

void LinkEmulator::set_site_rate(DirectionIndex direction, double rate_mbps) {
  const std::lock_guard lock(owners_.at(direction)->get_mutex());
  models_[direction].set_site_rate(rate_mbps, Clock().get_time());
}

EmulatorStatistics LinkEmulator::get_statistics() const {
  EmulatorStatistics statistics{.directions = std::vector<LinkCounters>(models_.size())};
  for (const auto& worker : workers_) {
    const std::lock_guard lock(worker->get_mutex());
    worker->add_statistics(statistics);
    for (size_t index = 0; index < models_.size(); ++index) {
      if (owners_[index] == worker.get()) {
        statistics.directions[index] = models_[index].get_counters();
      }
    }
  }
  return statistics;
}

}  // namespace zephyr
