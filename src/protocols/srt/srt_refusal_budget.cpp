#include "protocols/srt/srt_refusal_budget.h"

#include <absl/hash/hash.h>

#include "edge/client_key.h"

namespace zephyr {
namespace {

/// Allows 50 ms of refusals at once.
constexpr Duration shared_refusal_burst = 1s;
/// A pause of the worker during a refusal must not block its slots for hours.
constexpr Duration max_charged_refusal_time = 2ms;

}  // namespace

bool SrtRefusalBudget::admits_caller(const SocketAddress& caller, TimePoint now) const {
  return now >= shared_budget_.get_ready_time(shared_refusal_burst) ||
         host_budgets_[absl::HashOf(compute_client_key(caller)) % slot_count].get_debt(now) == 0s ||
         socket_budgets_[absl::HashOf(caller) % slot_count].get_debt(now) == 0s;
}

void SrtRefusalBudget::record_refusal(const SocketAddress& caller, Duration duration,
                                      TimePoint now) {
  const Duration cost =
      std::clamp<Duration>(duration, 1us, max_charged_refusal_time) * time_share_divisor;
  if (now >= shared_budget_.get_ready_time(shared_refusal_burst)) {
    shared_budget_.consume_tokens(cost, now);
    return;
  }
  for (TokenBucket* budget : {&host_budgets_[absl::HashOf(compute_client_key(caller)) % slot_count],
                              &socket_budgets_[absl::HashOf(caller) % slot_count]}) {
    if (budget->get_debt(now) == 0s) {
      budget->consume_tokens(cost * int64_t{slot_count}, now);
    }
  }
}

}  // namespace zephyr
