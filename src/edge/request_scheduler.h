#pragma once

#include <boost/intrusive/list.hpp>

#include "base/clock.h"

namespace zephyr {

using RequestReaderHook =
    boost::intrusive::list_base_hook<boost::intrusive::tag<struct RequestReaderTag>,
                                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

/// A connection that carries requests, and no media.
class RequestReader : public RequestReaderHook {
 public:
  /// Hundreds of the smallest requests, or one ordinary request of any protocol.
  static constexpr size_t max_read_bytes = size_t{4} << 10;

  virtual ~RequestReader() = default;

  /// Reads and handles up to `max_read_bytes`. Returns true if more may be waiting.
  virtual bool read_requests() = 0;
  /// While throttled, the reader is not polled; the scheduler calls `read_requests`.
  virtual void set_throttled(bool is_throttled) = 0;
};

/// Bounds the time that a worker spends on requests between two rounds of writing frames. Readers
/// with a backlog take turns in a fixed share of the time, and TCP holds back the rest.
class RequestScheduler {
 public:
  explicit RequestScheduler(const Clock& clock) : clock_(clock) {}

  /// Returns false if this iteration's time is used up, so `reader` has to be polled again.
  bool try_read_requests(RequestReader& reader);
  /// Call once per event loop iteration.
  void serve_backlogs();
  [[nodiscard]] TimePoint get_next_wakeup() const {
    return throttled_readers_.empty() ? never : next_backlog_time_;
  }

 private:
  using ReaderList =
      boost::intrusive::list<RequestReader, boost::intrusive::base_hook<RequestReaderHook>,
                             boost::intrusive::constant_time_size<false>>;

  const Clock& clock_;
  ReaderList throttled_readers_;
  TimePoint next_backlog_time_ = TimePoint::min();
  /// Spent in `try_read_requests` during this iteration.
  Duration request_time_{};
};

}  // namespace zephyr
