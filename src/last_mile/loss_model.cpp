#include "last_mile/loss_model.h"

#include <algorithm>
#include <utility>

#include "last_mile/packet_format.h"

namespace zephyr::last_mile {
namespace {

/// The lengths of the moving averages.
constexpr double max_packet_count = 1000;
constexpr double max_loss_count = 50;
/// A path that has shown no loss is still assumed to have this much.
constexpr double min_loss_ratio = 0.002;
constexpr double max_continuation_ratio = 0.9;
/// The tolerated probability of an unrecoverable block, per source symbol. A group of pictures of
/// 700 symbols that all depend on parity then fails once in 500.
constexpr double min_residual_loss_ratio = 3e-6;
/// The tolerance grows with the square of the loss ratio: lossy links are slow, and there more
/// parity makes more frames late than it recovers.
constexpr double residual_loss_factor = 0.1;
/// An unrecoverable block costs the rest of its group of pictures, about 50 packets under overload.
constexpr double overload_failure_probability = 1.0 / 50;

}  // namespace

void LossModel::record_loss(uint64_t packet_number) {
  add_samples(1, 1);
  loss_count_ = std::min(loss_count_ + 1, max_loss_count);
  continuation_ratio_.add_sample(packet_number == next_burst_number_ ? 1 : 0, 1 / loss_count_);
  next_burst_number_ = packet_number + 1;
}

void LossModel::add_samples(double sample, double count) {
  packet_count_ = std::min(packet_count_ + count, max_packet_count);
  loss_ratio_.add_sample(sample, count / packet_count_);
}

size_t LossModel::compute_parity_count(size_t source_count, bool displaces_video) const {
  const size_t max_count = std::min(source_count / 2 + 3, max_parity_count - 1);
  const auto sources = static_cast<double>(source_count);
  const double continuation = std::min(continuation_ratio_.get_mean(), max_continuation_ratio);
  // The parity packets, about a quarter as many, are lost too.
  const double burst_count = (1.25 * sources + 1) *
                             std::max(get_loss_ratio(), displaces_video ? 0 : min_loss_ratio) *
                             (1 - continuation);
  const double residual_loss_ratio =
      std::max(min_residual_loss_ratio, residual_loss_factor * get_loss_ratio() * get_loss_ratio());
  const double failure_probability =
      displaces_video ? overload_failure_probability : residual_loss_ratio * sources;
  // The number of losses has a Polya-Aeppli distribution, which has a three-term recurrence.
  double previous = 0;
  double probability = std::exp(-burst_count);
  double tail = 1 - probability;
  size_t count = 0;
  while (count < max_count && tail > failure_probability) {
    const auto losses = static_cast<double>(count++);
    const double next =
        ((2 * continuation * losses + burst_count * (1 - continuation)) * probability -
         continuation * continuation * (losses - 1) * previous) /
        (losses + 1);
    previous = std::exchange(probability, next);
    tail -= probability;
  }
  return count;
}

}  // namespace zephyr::last_mile
