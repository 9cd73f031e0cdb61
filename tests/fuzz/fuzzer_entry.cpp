#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "base/thread_cpu_time.h"
#include "fuzz_input.h"

namespace zephyr {
namespace {

/// The CPU time that an input may take, with both sanitizers and coverage.
constexpr Duration max_fixed_time = 100ms;
constexpr Duration max_time_per_byte = 10us;
/// A first run also initializes libraries, and any run can meet a slow page fault.
constexpr int max_run_count = 3;

constexpr size_t size_class_count = 32;
constexpr size_t time_class_count = 64;
constexpr double time_classes_per_doubling = 2;

/// libFuzzer clears this section before each input, and keeps an input that sets a new counter as
/// it keeps one with new coverage. So it keeps, and then mutates, each that is slower than all of
/// its size.
[[gnu::used,
  gnu::section(
      "__libfuzzer_extra_counters")]] uint8_t time_counters[size_class_count][time_class_count];

Duration measure_run(ByteSpan input) {
  const Duration start_time = read_thread_cpu_time(pthread_self());
  run_fuzz_input(input);
  return read_thread_cpu_time(pthread_self()) - start_time;
}

void run_timed_input(ByteSpan input) {
  const Duration max_time = max_fixed_time + max_time_per_byte * std::ssize(input);
  const size_t size_class = std::min<size_t>(std::bit_width(input.size()), size_class_count - 1);
  static std::array<Duration, size_class_count> longest_times{};
  Duration time = measure_run(input);
  for (int count = 1; count < max_run_count && time > std::min(longest_times[size_class], max_time);
       ++count) {
    time = std::min(time, measure_run(input));
  }
  if (time > max_time) {
    std::fprintf(stderr, "%zu bytes took %.3f s; the limit is %.3f s\n", input.size(),
                 to_seconds(time), to_seconds(max_time));
  }
  require_property(time <= max_time, "the time is in proportion to the input's size");
  longest_times[size_class] = std::max(longest_times[size_class], time);
  const auto time_class =
      static_cast<size_t>(time_classes_per_doubling * std::log2(1 + time / 1us));
  // With all lower classes, so that a faster input is never new.
  std::fill_n(time_counters[size_class], std::min(time_class + 1, time_class_count), 1);
}

}  // namespace
}  // namespace zephyr

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's entry point.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  zephyr::run_timed_input({data, size});
  return 0;
}
