#include "edge/replay_ranking.h"

namespace zephyr {
namespace {

/// The ranking applies for this long after a stall.
constexpr Duration stall_hold_time = 10s;
/// Beyond this, all addresses are discarded.
constexpr size_t max_stalled_address_count = 16384;

}  // namespace

void ReplayRanking::record_stall(ClientKey address, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (now >= end_time_ || stalled_addresses_.size() >= max_stalled_address_count) {
    stalled_addresses_.clear();
  }
  stalled_addresses_.insert(address);
  end_time_ = now + stall_hold_time;
}

bool ReplayRanking::is_active(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return now < end_time_;
}

ReplayRanking::Rank ReplayRanking::compute_rank(bool is_reader, ClientKey address,
                                                TimePoint wait_time) const {
  if (is_reader) {
    return {true, true, TimePoint() - wait_time};
  }
  const std::scoped_lock lock(mutex_);
  return {false, !stalled_addresses_.contains(address), wait_time - TimePoint()};
}

void ReplayRanking::set_blocked_request(const void* queue,
                                        const std::optional<BlockedRequest>& request) {
  const std::scoped_lock lock(mutex_);
  if (request) {
    blocked_requests_[queue] = *request;
  } else {
    blocked_requests_.erase(queue);
  }
}

std::optional<ReplayRanking::BlockedRequest> ReplayRanking::find_blocked_request(
    const void* queue) const {
  const std::scoped_lock lock(mutex_);
  std::optional<BlockedRequest> highest;
  for (const auto& [other_queue, request] : blocked_requests_) {
    if (other_queue != queue && (!highest || request.rank > highest->rank)) {
      highest = request;
    }
  }
  return highest;
}

}  // namespace zephyr
