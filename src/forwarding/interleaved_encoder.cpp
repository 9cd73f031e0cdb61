#include "forwarding/interleaved_encoder.h"

#include <algorithm>

namespace zephyr {
namespace {

/// Sources per window. More repair no more losses, and the work per byte is proportional to it.
constexpr size_t window_source_count = 32;
/// A size class spans a factor of two, or this part of it if there are sources for many codes.
constexpr int fine_classes_per_octave = 4;

}  // namespace

size_t InterleavedEncoder::Code::select_path(std::span<const double> path_weights) {
  if (path_credits.size() != path_weights.size()) {
    // Codes that start together start on different paths.
    path_credits.assign(path_weights.size(), 0);
    path_credits[id % path_credits.size()] = 0.1;
  }
  size_t best_index = 0;
  double best_credit = -HUGE_VAL;
  for (size_t index = 0; index < path_weights.size(); ++index) {
    path_credits[index] += path_weights[index];
    if (path_weights[index] > 0 && path_credits[index] > best_credit) {
      best_index = index;
      best_credit = path_credits[index];
    }
  }
  --path_credits[best_index];
  return best_index;
}

InterleavedEncoder::Source InterleavedEncoder::add_source(ByteSpan head, ByteSpan body,
                                                          TimePoint deadline, TimePoint end_time,
                                                          std::span<const double> path_weights,
                                                          TimePoint now) {
  const int class_width = source_count_ > 2 * fine_classes_per_octave * window_source_count
                              ? 1
                              : fine_classes_per_octave;
  const double level = fine_classes_per_octave * std::log2(head.size() + body.size());
  SizeClass& size_class =
      size_classes_[class_width * static_cast<int>(std::ceil(level / class_width))];
  Code& code = select_code(size_class);
  if (code.lifetimes.size() == max_window_symbols) {
    remove_oldest_source(size_class, code);
  }
  code.lifetimes.push_back({now, end_time, deadline});
  ++size_class.source_count;
  ++source_count_;
  return {code.id, code.encoder.add_source(head, body), code.select_path(path_weights)};
}

InterleavedEncoder::Code& InterleavedEncoder::select_code(SizeClass& size_class) {
  const size_t code_count =
      std::max(1UZ, (size_class.source_count + window_source_count / 2) / window_source_count);
  size_class.next_index = size_class.next_index < code_count ? size_class.next_index : 0;
  if (size_class.next_index >= size_class.codes.size()) {
    size_class.next_index = size_class.codes.size();
    size_class.codes.emplace_back().id = next_code_id_++;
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
  for (auto& [level, size_class] : size_classes_) {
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
        send_parity({code.id, window, code.select_path(allocation.weights), deadline, parity_});
      }
    }
    std::erase_if(size_class.codes, [](const Code& code) { return code.lifetimes.empty(); });
  }
}

}  // namespace zephyr
