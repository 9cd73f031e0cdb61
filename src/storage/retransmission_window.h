#pragma once

#include <absl/container/btree_map.h>

#include "base/time.h"

namespace zephyr::storage {

enum class CallId : uint64_t {};

/// Decides which unanswered requests of one kind to one node are sent again. A slow node answers
/// such requests in order, so only one that a later transmission has overtaken counts as lost, as
/// in RFC 8985. A few *probes* in each interval repeat the others, and reveal the loss of all.
class RetransmissionWindow {
 public:
  /// Returns whether to repeat the transmission `number`, whose response is overdue, because it has
  /// been overtaken. Otherwise a later `record_response` can return `call`.
  bool check_overtaken(uint64_t number, CallId call);
  /// Returns false beyond the probes of this `interval`, whose number halves while all are used.
  bool try_start_probe(Duration interval, TimePoint now);
  /// Returns the overdue calls that the transmission `number` has overtaken.
  std::vector<CallId> record_response(uint64_t number);
  /// The transmission `number` has been repeated, or its call has ended.
  void erase_transmission(uint64_t number) { overdue_calls_.erase(number); }

 private:
  static constexpr size_t max_probe_limit = 8;

  uint64_t highest_answered_number_ = 0;
  /// By the number of the last transmission.
  absl::btree_map<uint64_t, CallId> overdue_calls_;
  TimePoint interval_end_time_ = TimePoint::min();
  size_t probe_limit_ = max_probe_limit;
  /// In the current interval, refused ones included.
  size_t requested_probe_count_ = 0;
};

}  // namespace zephyr::storage
