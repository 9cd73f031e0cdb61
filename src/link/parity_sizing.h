#pragma once

#include <cstddef>

#include "link/loss_estimator.h"

namespace zephyr {

/// The smallest number of parity symbols with which a block of `source_count` sources leaves at
/// most `target_residual_loss` of them unrecovered on average, or `max_parity_count` if that is
/// less.
size_t compute_parity_count(const LossModel& model, size_t source_count,
                            double target_residual_loss, size_t max_parity_count);

/// The loss process that every `spacing`-th datagram of `model` experiences.
LossModel sample_loss_model(const LossModel& model, double spacing);

}  // namespace zephyr
