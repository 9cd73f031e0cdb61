#pragma once

#include <list>

#include "client/replay_reader.h"
#include "testbed/load/load_thread.h"

namespace zephyr {

/// One `replay` event at one edge: fetches every segment of the group's streams.
class LoadReplay final : public LoadClient {
 public:
  /// Schedules the replay for `event.time`.
  LoadReplay(LoadThread& thread, Client& client, const ScenarioEvent& event, NodeId edge);

  void export_history(History& history) override;

 private:
  /// Reads one stream after another.
  struct Reader final : ReplayListener {
    explicit Reader(LoadReplay& owner) : replay(owner) {}

    void handle_segment(const SegmentInfo& info, const Result<SharedBytes>& bytes) override;
    void handle_finish(const Result<void>& result) override;

    LoadReplay& replay;
    StreamIndex stream = 0;
    std::optional<ReplayReader> reader;
  };

  void start_next_stream(Reader& reader, TimePoint now);

  LoadThread& thread_;
  Client& client_;
  NodeId edge_;
  StreamIndex next_stream_;
  StreamIndex end_stream_;
  std::list<Reader> readers_;
  ReplayHistory history_;
};

}  // namespace zephyr
