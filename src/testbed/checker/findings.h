#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/view_record.h"
#include "testbed/checker/interruption.h"
#include "testbed/checker/link_cost.h"
#include "testbed/checker/pair_latency.h"
#include "testbed/checker/view_figures.h"
#include "testbed/duration_histogram.h"
#include "testbed/scenario.h"

namespace zephyr {

enum class Promise : uint8_t { order, deadline, single_publisher, durability, stall };

inline constexpr std::array<std::string_view, 5> promise_names{
    "order", "deadline", "single_publisher", "durability", "stall"};

struct Violation {
  Duration time{};
  std::optional<StreamIndex> stream;
  std::optional<uint32_t> viewer_id;
  std::string detail;

  auto operator<=>(const Violation&) const = default;
};

/// The violations of one promise in one second of the run.
struct ViolationSample {
  static constexpr size_t max_example_count = 8;

  uint64_t count = 0;
  /// The earliest violation of each of the streams with the lowest hashes, by that hash.
  std::map<uint64_t, Violation> examples;

  void add_example(const Violation& violation);
};

/// Counts all violations of one promise, and keeps the earliest `max_listed_count` and a sample of
/// each second.
class ViolationList {
 public:
  static constexpr size_t max_listed_count = 1000;

  void add_violation(Violation violation);
  void merge_list(const ViolationList& other);

  [[nodiscard]] uint64_t get_count() const { return count_; }
  [[nodiscard]] std::vector<Violation> get_earliest() const;
  [[nodiscard]] const std::map<int64_t, ViolationSample>& get_samples() const { return samples_; }

 private:
  void keep_if_early(Violation violation);

  uint64_t count_ = 0;
  /// A max-heap.
  std::vector<Violation> earliest_;
  /// By second.
  std::map<int64_t, ViolationSample> samples_;
};

struct FrameCounts {
  uint64_t expected = 0;
  uint64_t on_time = 0;
  uint64_t decodable = 0;
  /// Reported as an `overload` gap.
  uint64_t shed = 0;
  /// Like `decodable`, but a requested keyframe or a catch-up ends the effect of a loss.
  uint64_t presentable = 0;

  FrameCounts& operator+=(const FrameCounts& other);
  /// These are 1 if no frame is expected.
  [[nodiscard]] double get_on_time_ratio() const;
  [[nodiscard]] double get_decodable_ratio() const;
  [[nodiscard]] double get_presentable_ratio() const;
};

/// The longest wait of one kind, and who waited.
struct LongestWait {
  Duration length{};
  Duration begin{};
  StreamIndex stream = 0;
  uint32_t viewer_id = 0;

  auto operator<=>(const LongestWait&) const = default;
};

/// What the checker measures; docs/testing/report.md defines each quantity.
struct Findings {
  static constexpr Duration timeline_step = 100ms;

  /// Indexed by `Promise`.
  std::array<ViolationList, promise_names.size()> violations;

  FrameCounts frames;
  /// By the viewer's site.
  std::map<SiteId, FrameCounts> frames_by_site;
  /// By the name of the stream's publisher group.
  std::map<std::string, FrameCounts> frames_by_group;
  /// By send time, in steps of `timeline_step`.
  std::vector<FrameCounts> frames_by_time;
  uint64_t excused_frame_count = 0;
  uint64_t late_frame_count = 0;
  uint64_t unreported_frame_count = 0;
  /// Expected frames that a gap report covers, indexed by `GapReason`.
  std::array<uint64_t, 4> gap_frame_counts{};
  uint64_t delivered_bytes = 0;
  RequiredBytes required_bytes;

  PairLatencies latency_by_pair;
  DurationHistogram latency;
  DurationHistogram join;
  DurationHistogram early_join;
  DurationHistogram reconnect;
  DurationHistogram battle_skew;
  DurationHistogram acknowledgement;
  /// They refer to the checked `History`.
  std::vector<View> views;
  std::vector<Interruption> interruptions;

  LongestWait stall;
  LongestWait edge_failover_stall;
  LongestWait freeze;
  LongestWait picture_freeze;

  uint64_t acknowledged_segment_count = 0;
  uint64_t unacknowledged_segment_count = 0;
  uint64_t replayed_segment_count = 0;
  uint64_t missing_segment_count = 0;

  void add_violation(Promise promise, Violation violation) {
    violations[std::to_underlying(promise)].add_violation(std::move(violation));
  }
  [[nodiscard]] const ViolationList& get_violations(Promise promise) const {
    return violations[std::to_underlying(promise)];
  }
  void merge_findings(const Findings& other);

  /// The lowest on-time ratio of any 1 s window of `frames_by_time`.
  [[nodiscard]] double compute_worst_second_ratio() const;
};

}  // namespace zephyr
