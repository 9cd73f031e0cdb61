#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>

#include "base/bytes.h"
#include "base/clock.h"
#include "testbed/last_mile/last_mile_counters.h"
#include "testbed/last_mile/last_mile_model.h"
#include "testbed/last_mile/network_namespace.h"

namespace zephyr {

/// Carries the IP packets between two TUN devices as a `LastMileModel` decides. If the devices have
/// addresses, it also translates the client's, as a carrier's NAT does.
class LastMileShaper {
 public:
  /// Packets whose arrival times fall within one tick share a wake-up.
  static constexpr Duration tick_interval = 500us;
  static constexpr Duration max_delivery_lag = 10ms;

  /// `model` gets the times of a default-constructed `Clock`. `context` must not run after this
  /// object's destruction.
  LastMileShaper(boost::asio::io_context& context, TunPair devices, LastMileModel model);
  ~LastMileShaper();

  [[nodiscard]] LastMileCounters get_counters() const;

 private:
  struct Packet {
    LastMileDirection direction;
    Bytes bytes;
  };

  void wait_for_input(LastMileDirection direction);
  void read_packets(LastMileDirection direction);
  void deliver_due_packets();
  void schedule_delivery(TimePoint now);
  /// Returns false if the NAT drops `packet`.
  bool translate_packet(Packet& packet, TimePoint now) const;
  boost::asio::posix::stream_descriptor& get_input(LastMileDirection direction) {
    return inputs_[std::to_underlying(direction)];
  }

  Clock clock_;
  TunPair devices_;
  LastMileModel model_;
  /// By `LastMileDirection`; `devices_` owns the descriptors.
  std::array<boost::asio::posix::stream_descriptor, 2> inputs_;
  boost::asio::steady_timer timer_;
  TimePoint delivery_time_ = never;
  /// By arrival time; the model's queue and delay bound its size.
  std::multimap<TimePoint, Packet> packets_;
  uint64_t lagging_packet_count_ = 0;
};

}  // namespace zephyr
