#include "link/parity_sizing.h"

#include <algorithm>
#include <cmath>

namespace zephyr {

// A block decodes if at most `parity_count` datagrams are lost before `source_count` arrive. Each
// arrival is preceded, with probability `start`, by a geometric run of losses, so the number of
// losses has the generating function ((a + b z) / (1 - c z))^source_count. Its coefficients obey
// the three-term recurrence below.
size_t compute_parity_count(const LossModel& model, size_t source_count,
                            double target_residual_loss, size_t max_parity_count) {
  const double loss = std::min(model.loss_ratio, 0.6);
  const double end = std::min(1 / model.burst_length, 1 - loss);
  const double start = loss * end / (1 - loss);
  const double a = 1 - start;
  const double c = 1 - end;
  const double b = start * end - a * c;
  const auto sources = static_cast<double>(source_count);

  double previous_probability = 0;
  double probability = std::pow(a, sources);
  double failure_probability = 1 - probability;
  for (size_t parity_count = 0; parity_count < max_parity_count; ++parity_count) {
    const auto losses = static_cast<double>(parity_count);
    // A block that fails has lost more than `parity_count` symbols, by about one burst.
    const double lost_share = std::min((losses + 1 / end) / (sources + losses), 1.0);
    if (failure_probability * lost_share <= target_residual_loss) {
      return parity_count;
    }
    const double next_probability = ((sources * start * end - (b - a * c) * losses) * probability +
                                     b * c * (losses - 1) * previous_probability) /
                                    (a * (losses + 1));
    previous_probability = probability;
    probability = next_probability;
    failure_probability -= probability;
  }
  return max_parity_count;
}

LossModel sample_loss_model(const LossModel& model, double spacing) {
  const double received_ratio = std::max(1 - model.loss_ratio, 0.01);
  const double correlation = std::max(1 - 1 / (model.burst_length * received_ratio), 0.0);
  return {model.loss_ratio, 1 / (received_ratio * (1 - std::pow(correlation, spacing)))};
}

}  // namespace zephyr
