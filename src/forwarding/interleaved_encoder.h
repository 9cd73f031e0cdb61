#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "base/ewma.h"
#include "forwarding/path_code_model.h"
#include "forwarding/sliding_window_code.h"

namespace zephyr {

/// Divides the packets for one decoder among sliding-window codes, and each code's symbols among
/// the paths. A code takes packets of similar sizes, since a parity symbol is as long as its
/// longest source, and few of them, since each parity symbol costs a pass over its window.
class InterleavedEncoder {
 public:
  struct Source {
    uint64_t code_id = 0;
    uint64_t sequence = 0;
    size_t path_index = 0;
  };

  struct Parity {
    uint64_t code_id = 0;
    ParityWindow window;
    size_t path_index = 0;
    /// The latest of its sources.
    TimePoint deadline;
    ByteSpan symbol;
  };

  /// The codes get consecutive ids from `first_code_id` on.
  InterleavedEncoder(uint64_t first_code_id, TimePoint now)
      : next_code_id_(first_code_id), parity_time_(now) {}

  /// The source is in the parity that is sent until `end_time`, which is after `now`.
  Source add_source(ByteSpan head, ByteSpan body, TimePoint deadline, TimePoint end_time,
                    const PathAllocation& allocation, TimePoint now);

  /// Emits the parity for the time since the last call. Each source earns its share evenly until
  /// its `end_time`, so that parity is spread over time even if the sources are not.
  void emit_parity(const PathAllocation& allocation, TimePoint now,
                   absl::FunctionRef<void(const Parity&)> send_parity);

  [[nodiscard]] bool is_empty() const { return source_count_ == 0; }

 private:
  struct Lifetime {
    TimePoint start_time;
    TimePoint end_time;
    TimePoint deadline;
  };

  struct Code {
    uint64_t id = 0;
    SlidingWindowEncoder encoder;
    /// Of the sources in the window, oldest first.
    std::deque<Lifetime> lifetimes;
    /// From half a symbol, so that a single source gets its parity well before its end.
    double parity_credit = 0.5;
    /// The last elements of two sequences that are evenly distributed from 0 to 1.
    double source_draw = 0;
    double parity_draw = 0;

    size_t select_path(const PathAllocation& allocation, bool is_source);
  };

  struct SizeClass {
    std::vector<Code> codes;
    size_t next_index = 0;
    size_t source_count = 0;
    /// Determines the number of codes, since the last sources of a code get half the protection.
    Ewma mean_source_count;
  };

  Code& select_code(SizeClass& size_class);
  void remove_oldest_source(SizeClass& size_class, Code& code);

  uint64_t next_code_id_;
  TimePoint parity_time_;
  /// By the logarithm of their largest size.
  std::map<double, SizeClass> size_classes_;
  size_t source_count_ = 0;
  /// Reused for each parity symbol.
  Bytes parity_;
};

}  // namespace zephyr
