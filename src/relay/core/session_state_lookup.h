#pragma once

#include "base/edge_messages.h"
#include "directory/directory.h"
#include "relay/core/worker_fan_out.h"

namespace zephyr {

/// Marks the running generation in listings whose index runs release 0.2.0. Such registrars report
/// a session only to the directory's watchers.
class SessionStateLookup {
 public:
  SessionStateLookup(Directory& directory, WorkerFanOut& fan_out)
      : directory_(directory), fan_out_(fan_out) {}

  /// Requires `listing.stream_without_session_state`.
  void add_listing(SegmentsListed listing);
  /// Returns the listings whose record has arrived or timed out, with that field cleared.
  std::vector<SegmentsListed> take_finished_listings(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const { return next_poll_; }

 private:
  struct PendingListing {
    SegmentsListed listing;
    /// `never` until the watch has started.
    TimePoint deadline = never;
  };

  void start_watch(const StreamName& name, TimePoint now);

  Directory& directory_;
  WorkerFanOut& fan_out_;
  std::vector<PendingListing> listings_;
  TimePoint next_poll_ = never;
};

}  // namespace zephyr
