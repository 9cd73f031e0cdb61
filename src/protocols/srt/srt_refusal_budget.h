#pragma once

#include <array>

#include "base/token_bucket.h"
#include "net/socket_address.h"

namespace zephyr {

/// Bounds the time that one worker spends on conclusions that it refuses, whose signature check or
/// key derivation costs far more than their datagrams. UDP cannot hold a sender back, so further
/// conclusions are dropped, except those of a host or a socket without a recent refusal. Sans-I/O.
class SrtRefusalBudget {
 public:
  /// The shared budget, the hosts and the sockets each get this fraction of the worker.
  static constexpr int time_share_divisor = 20;

  /// `caller` has a verified cookie.
  [[nodiscard]] bool admits_caller(const SocketAddress& caller, TimePoint now) const;
  /// The refusal took `duration`.
  void record_refusal(const SocketAddress& caller, Duration duration, TimePoint now);

 private:
  static constexpr size_t slot_count = 1024;

  TokenBucket shared_budget_;
  /// By hash: when the next conclusion is admitted without `shared_budget_`.
  std::array<TokenBucket, slot_count> host_budgets_;
  std::array<TokenBucket, slot_count> socket_budgets_;
};

}  // namespace zephyr
