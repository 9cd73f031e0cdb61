#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/datagram_protocol.hpp>
#include <vector>

#include "testbed/cluster_layout.h"

namespace zephyr {

/// Keeps blocks of free loopback ports away from other testbeds for its lifetime, also while a
/// node is down. The blocks lie below the kernel's ephemeral range, so no client takes them either.
class PortReservation {
 public:
  /// Puts every node on this machine. Throws if too few ports are free.
  ClusterLayout reserve_layout(const Scenario& scenario);

 private:
  bool try_reserve_block(uint16_t first_port);

  boost::asio::io_context context_;
  /// Each is bound to an abstract name, which the kernel releases when the process ends.
  std::vector<boost::asio::local::datagram_protocol::socket> locks_;
};

}  // namespace zephyr
