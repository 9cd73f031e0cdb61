#pragma once

#include <boost/intrusive/list.hpp>

#include "base/time.h"

namespace zephyr {

class CoalescedReader : public boost::intrusive::list_base_hook<> {
 public:
  virtual ~CoalescedReader() = default;

  /// While `is_coalesced`, the reader ignores its socket's readiness.
  virtual void set_coalesced(bool is_coalesced) = 0;
  /// Reads what has accumulated. Must not add or remove readers.
  virtual void read_coalesced_input() = 0;
};

/// Reads the publishers of a busy worker in turn, several frames at a time, instead of at each
/// frame. Their phases are spread evenly, and so are the writes to their viewers.
class ReadCoalescer {
 public:
  /// With fewer readers, the saving does not justify the delay.
  static constexpr size_t min_reader_count = 50;

  void add_reader(CoalescedReader& reader);
  void remove_reader(CoalescedReader& reader) { readers_.erase(readers_.iterator_to(reader)); }

  /// Reads the readers that are due, given the worker's current write-coalescing delay.
  void advance_time(TimePoint now, Duration write_delay);

  /// The time between two reads of one reader; 0 while reads are not coalesced.
  [[nodiscard]] Duration get_interval() const { return interval_; }

 private:
  boost::intrusive::list<CoalescedReader> readers_;
  Duration interval_{};
  TimePoint previous_time_;
  /// The number of reads that are due, with its fraction.
  double due_count_ = 0;
};

}  // namespace zephyr
