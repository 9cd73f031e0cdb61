#include "testbed/checker/findings.h"

#include <algorithm>
#include <cmath>

#include "testbed/element_sums.h"

namespace zephyr {
namespace {

double compute_frame_ratio(uint64_t count, uint64_t expected_count) {
  return expected_count == 0 ? 1 : static_cast<double>(count) / static_cast<double>(expected_count);
}

}  // namespace

void ViolationSample::add_example(const Violation& violation) {
  Violation& example =
      examples.try_emplace(mix_bits(violation.stream.value_or(0)), violation).first->second;
  example = std::min(example, violation);
  if (examples.size() > max_example_count) {
    examples.erase(std::prev(examples.end()));
  }
}

void ViolationList::add_violation(Violation violation) {
  ++count_;
  ViolationSample& sample = samples_[violation.time / 1s];
  ++sample.count;
  sample.add_example(violation);
  keep_if_early(std::move(violation));
}

void ViolationList::keep_if_early(Violation violation) {
  earliest_.push_back(std::move(violation));
  std::ranges::push_heap(earliest_);
  if (earliest_.size() > max_listed_count) {
    std::ranges::pop_heap(earliest_);
    earliest_.pop_back();
  }
}

void ViolationList::merge_list(const ViolationList& other) {
  count_ += other.count_;
  for (const Violation& violation : other.earliest_) {
    keep_if_early(violation);
  }
  for (const auto& [second, sample] : other.samples_) {
    samples_[second].count += sample.count;
    for (const auto& [hash, violation] : sample.examples) {
      samples_[second].add_example(violation);
    }
  }
}

std::vector<Violation> ViolationList::get_earliest() const {
  std::vector<Violation> violations = earliest_;
  std::ranges::sort(violations);
  return violations;
}

FrameCounts& FrameCounts::operator+=(const FrameCounts& other) {
  expected += other.expected;
  on_time += other.on_time;
  decodable += other.decodable;
  presentable += other.presentable;
  shed += other.shed;
  return *this;
}

double FrameCounts::get_on_time_ratio() const {
  return compute_frame_ratio(on_time, expected);
}

double FrameCounts::get_decodable_ratio() const {
  return compute_frame_ratio(decodable, expected);
}

double FrameCounts::get_presentable_ratio() const {
  return compute_frame_ratio(presentable, expected);
}

void Findings::merge_findings(const Findings& other) {
  for (size_t index = 0; index < violations.size(); ++index) {
    violations[index].merge_list(other.violations[index]);
  }
  frames += other.frames;
  add_elements(frames_by_site, other.frames_by_site);
  add_elements(frames_by_group, other.frames_by_group);
  add_elements(frames_by_time, other.frames_by_time);
  add_elements(latency_by_pair, other.latency_by_pair);
  required_bytes += other.required_bytes;
  views.insert(views.end(), other.views.begin(), other.views.end());
  interruptions.insert(interruptions.end(), other.interruptions.begin(), other.interruptions.end());
  for (size_t index = 0; index < gap_frame_counts.size(); ++index) {
    gap_frame_counts[index] += other.gap_frame_counts[index];
  }
  for (const auto count :
       {&Findings::excused_frame_count, &Findings::late_frame_count,
        &Findings::unreported_frame_count, &Findings::delivered_bytes,
        &Findings::acknowledged_segment_count, &Findings::unacknowledged_segment_count,
        &Findings::replayed_segment_count, &Findings::missing_segment_count}) {
    this->*count += other.*count;
  }
  for (const auto histogram :
       {&Findings::latency, &Findings::join, &Findings::early_join, &Findings::reconnect,
        &Findings::battle_skew, &Findings::acknowledgement}) {
    (this->*histogram).merge_histogram(other.*histogram);
  }
  for (const auto wait : {&Findings::stall, &Findings::edge_failover_stall, &Findings::freeze,
                          &Findings::picture_freeze}) {
    this->*wait = std::max(this->*wait, other.*wait);
  }
}

double Findings::compute_worst_second_ratio() const {
  constexpr size_t steps_per_window = 1s / timeline_step;
  double worst_ratio = 1;
  for (size_t first = 0; first == 0 || first + steps_per_window <= frames_by_time.size(); ++first) {
    FrameCounts window;
    for (size_t step = first; step < std::min(first + steps_per_window, frames_by_time.size());
         ++step) {
      window += frames_by_time[step];
    }
    worst_ratio = std::min(worst_ratio, window.get_on_time_ratio());
  }
  return worst_ratio;
}

}  // namespace zephyr
