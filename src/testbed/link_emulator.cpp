#include "testbed/link_emulator.h"

#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <cassert>
#include <cstring>
#include <deque>
#include <map>
#include <mutex>
#include <numeric>
#include <thread>

#include "base/clock.h"
#include "base/udp_socket.h"
#include "testbed/wildcard_address.h"

namespace zephyr {
namespace {

/// For each thread: 3 s of a 2.5 Gbit/s link. Further packets count as overflow drops.
constexpr size_t max_buffered_bytes = size_t{1} << 30;
constexpr size_t max_forwarded_datagram_bytes = 65'000;
/// Bounds the time between two sends when one socket has a backlog.
constexpr size_t max_receive_calls_per_tick = 32;

/// The datagrams of one route that are due in one tick.
struct Batch {
  Bytes bytes;
  std::vector<uint16_t> sizes;
};

struct Route {
  LinkModel* model = nullptr;
  UdpSocket* input = nullptr;
  UdpSocket* output = nullptr;
  SocketAddress target;
  /// If set, the route whose target is the latest sender on this one.
  Route* reply_route = nullptr;
  /// By send time.
  std::map<TimePoint, Batch> batches;
};

}  // namespace

/// One thread. It sleeps between ticks instead of waiting on its sockets, so that senders wake
/// nobody and batches are full.
class EmulatorWorker {
 public:
  explicit EmulatorWorker(Duration tick_interval)
      : tick_interval_(tick_interval), epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)) {}
  ~EmulatorWorker() {
    thread_ = {};
    close(epoll_descriptor_);
  }

  UdpSocket& add_socket(const SocketAddress& address) { return sockets_.emplace_back(address); }

  Route& add_route(Route route) {
    Route& added = routes_.emplace_back(std::move(route));
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &added}};
    if (epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, added.input->get_descriptor(), &event) != 0) {
      throw_error("cannot poll an emulator socket: {}", std::strerror(errno));
    }
    return added;
  }

  void start() {
    ready_events_.resize(routes_.size() + 1);
    thread_ = std::jthread([this](const std::stop_token& stop) {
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
    const int count = epoll_wait(epoll_descriptor_, ready_events_.data(), ready_events_.size(), 0);
    for (int index = 0; index < count; ++index) {
      Route& route = *static_cast<Route*>(ready_events_[index].data.ptr);
      for (size_t call = 0; call < max_receive_calls_per_tick; ++call) {
        if (route.input->receive_trains(
                [&](const DatagramTrain& train) { queue_train(route, train); }) == 0) {
          break;
        }
      }
    }
    const TimePoint now = clock_.get_time();
    for (Route& route : routes_) {
      if (!route.batches.empty() && route.batches.begin()->first <= now) {
        send_due_batches(route);
      }
    }
  }

  void queue_train(Route& route, const DatagramTrain& train) {
    if (route.reply_route != nullptr) {
      route.reply_route->target = train.source;
    }
    const TimePoint receive_time = clock_.convert_kernel_timestamp(train.kernel_timestamp);
    train.for_each_datagram([&](ByteSpan datagram) {
      const std::optional<TimePoint> arrival =
          route.model->transmit_packet(datagram.size(), receive_time);
      if (!arrival) {
        return;
      }
      if (buffered_bytes_ > max_buffered_bytes || datagram.size() > max_forwarded_datagram_bytes) {
        ++overflow_drop_count_;
        return;
      }
      Batch& batch = get_batch(route, round_up_to_tick(*arrival));
      batch.bytes.insert(batch.bytes.end(), datagram.begin(), datagram.end());
      batch.sizes.push_back(datagram.size());
      buffered_bytes_ += datagram.size();
    });
  }

  Batch& get_batch(Route& route, TimePoint send_time) {
    if (!route.batches.empty() && route.batches.rbegin()->first == send_time) {
      return route.batches.rbegin()->second;
    }
    const auto [entry, is_new] = route.batches.try_emplace(send_time);
    if (is_new && !free_batches_.empty()) {
      entry->second = std::move(free_batches_.back());
      free_batches_.pop_back();
    }
    return entry->second;
  }

  void send_due_batches(Route& route) {
    const TimePoint now = clock_.get_time();
    while (!route.batches.empty() && route.batches.begin()->first <= now) {
      auto entry = route.batches.extract(route.batches.begin());
      Batch& batch = entry.mapped();
      max_lag_ = std::max(max_lag_, now - entry.key());
      if (now - entry.key() > LinkEmulator::max_send_lag) {
        lagging_packet_count_ += batch.sizes.size();
      }
      ByteSpan remaining = batch.bytes;
      for (const uint16_t size : batch.sizes) {
        route.output->queue_datagram(route.target, remaining.first(size));
        remaining = remaining.subspan(size);
      }
      buffered_bytes_ -= batch.bytes.size();
      batch.bytes.clear();
      batch.sizes.clear();
      free_batches_.push_back(std::move(batch));
    }
    route.output->flush_datagrams();
  }

  Clock clock_;
  Duration tick_interval_;
  int epoll_descriptor_;
  std::mutex mutex_;
  std::deque<UdpSocket> sockets_;
  std::deque<Route> routes_;
  std::vector<epoll_event> ready_events_;
  std::vector<Batch> free_batches_;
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

void LinkEmulator::start() {
  for (const auto& worker : workers_) {
    worker->start();
  }
}

void LinkEmulator::set_direction(DirectionIndex direction, const LinkConditions& conditions,
                                 bool is_failed) {
  const std::lock_guard lock(owners_.at(direction)->get_mutex());
  models_[direction].set_conditions(conditions);
  models_[direction].set_failed(is_failed);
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
