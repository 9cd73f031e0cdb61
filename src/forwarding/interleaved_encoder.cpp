#include "forwarding/interleaved_encoder.h"

#include <algorithm>
#include <bit>
#include <numbers>

#include "routing/path_split.h"

namespace zephyr {
namespace {

/// A factor of two in size is divided into one class for each this many sources of all windows, up
/// to the limit, which pads parity by 2%.
constexpr size_t sources_per_class = 4 * window_source_count;
constexpr size_t max_classes_per_octave = 16;
constexpr Duration source_count_time_constant = 1s;

}  // namespace

// Sources fill the fastest paths, on which they have the most time for a retransmission.
size_t InterleavedEncoder::Code::select_path(const PathAllocation& allocation, bool is_source) {
  double& draw = is_source ? source_draw : parity_draw;
  draw = std::fmod(draw + std::numbers::phi, 1);
  const double source_share = 1 / (1 + allocation.model.compute_parity_ratio(lifetimes.size()));
  return select_weighted_index(allocation.weights,
                               is_source ? draw * source_share : std::lerp(source_share, 1, draw))
      .value_or(0);
}

InterleavedEncoder::Source InterleavedEncoder::add_source(ByteSpan head, ByteSpan body,
                                                          TimePoint deadline, TimePoint end_time,
                                                          const PathAllocation& allocation,
                                                          TimePoint now) {
  const size_t class_count =
      std::bit_floor(std::clamp(source_count_ / sources_per_class, 1UZ, max_classes_per_octave));
  const double class_width = 1 / static_cast<double>(class_count);
  SizeClass& size_class =
      size_classes_[class_width * std::ceil(std::log2(head.size() + body.size()) / class_width)];
  Code& code = select_code(size_class);
  if (code.lifetimes.size() == max_window_symbols) {
    remove_oldest_source(size_class, code);
  }
  code.lifetimes.push_back({now, end_time, deadline});
  ++size_class.source_count;
  ++source_count_;
  return {code.id, code.encoder.add_source(head, body), code.select_path(allocation, true)};
}

InterleavedEncoder::Code& InterleavedEncoder::select_code(SizeClass& size_class) {
  const size_t source_count = std::max(static_cast<size_t>(size_class.mean_source_count.get_mean()),
                                       size_class.source_count / 2);
  const size_t code_count =
      std::max(1UZ, (source_count + window_source_count / 2) / window_source_count);
  size_class.next_index = size_class.next_index < code_count ? size_class.next_index : 0;
  if (size_class.next_index >= size_class.codes.size()) {
    size_class.next_index = size_class.codes.size();
    Code& code = size_class.codes.emplace_back();
    code.id = next_code_id_++;
    code.source_draw = code.parity_draw = to_unit_interval(code.id);
  }
  return size_class.codes[size_class.next_index++];
}

void InterleavedEncoder::remove_oldest_source(SizeClass& size_class, Code& code) {
  code.encoder.remove_oldest_source();
  code.lifetimes.pop_front();
  --size_class.source_count;
  --source_count_;
}

void InterleavedEncoder::emit_parity(const PathAllocation& allocation, TimePoint now,
                                     absl::FunctionRef<void(const Parity&)> send_parity) {
  const TimePoint previous_time = std::exchange(parity_time_, now);
  const double weight = Ewma::compute_weight(now - previous_time, source_count_time_constant);
  for (auto& [level, size_class] : size_classes_) {
    size_class.mean_source_count.add_sample(size_class.source_count, weight);
    for (Code& code : size_class.codes) {
      while (!code.lifetimes.empty() && code.lifetimes.front().end_time <= now) {
        remove_oldest_source(size_class, code);
      }
      if (code.lifetimes.empty() || allocation.coded_share == 0) {
        continue;
      }
      double earned_share = 0;
      TimePoint deadline = TimePoint::min();
      for (const Lifetime& lifetime : code.lifetimes) {
        const Duration elapsed =
            std::min(now, lifetime.end_time) - std::max(previous_time, lifetime.start_time);
        earned_share += std::max(to_seconds(elapsed), 0.0) /
                        to_seconds(lifetime.end_time - lifetime.start_time);
        deadline = std::max(deadline, lifetime.deadline);
      }
      code.parity_credit +=
          earned_share * allocation.model.compute_parity_ratio(code.lifetimes.size());
      for (; code.parity_credit >= 1; --code.parity_credit) {
        const ParityWindow window = code.encoder.encode_parity(parity_);
        send_parity({code.id, window, code.select_path(allocation, false), deadline, parity_});
      }
    }
    std::erase_if(size_class.codes, [](const Code& code) { return code.lifetimes.empty(); });
  }
  std::erase_if(size_classes_, [](const auto& entry) { return entry.second.codes.empty(); });
}

}  // namespace zephyr
