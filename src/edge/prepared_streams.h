#pragma once

#include <deque>

#include "edge/live_stream.h"

namespace zephyr {

/// Watches streams for viewers whose edge has fallen silent, so that the frames are here when those
/// viewers resume. Sans-I/O.
class PreparedStreams {
 public:
  /// Exceeds a client's wait for a silent edge.
  static constexpr Duration hold_time = 1s;
  /// Further requests are ignored, and their viewers wait for the stream after they resume.
  static constexpr size_t max_stream_count = 8192;

  /// `streams` outlives this object.
  PreparedStreams(StreamTable& streams, EdgeStatistics& statistics)
      : streams_(streams), statistics_(statistics) {}

  /// Does nothing if the worker has the stream.
  void prepare_stream(const StreamName& name, TimePoint now) {
    if (streams_.find_stream(name) != nullptr) {
      return;
    }
    if (entries_.size() == max_stream_count) {
      statistics_.unprepared_streams.add();
      return;
    }
    statistics_.prepared_streams.add();
    entries_.emplace_back(&streams_.open_stream(name), now + hold_time);
    entries_.back().stream->add_viewer(/*is_resuming=*/true, now);
  }

  void release_expired_streams(TimePoint now) {
    for (; !entries_.empty() && entries_.front().expiry_time <= now; entries_.pop_front()) {
      entries_.front().stream->remove_viewer();
    }
  }

 private:
  struct Entry {
    LiveStream* stream = nullptr;
    TimePoint expiry_time;
  };

  StreamTable& streams_;
  EdgeStatistics& statistics_;
  std::deque<Entry> entries_;
};

}  // namespace zephyr
