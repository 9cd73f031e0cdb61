#include "testbed/load/load_replay.h"

#include <spdlog/spdlog.h>

namespace zephyr {
namespace {

constexpr size_t concurrent_stream_count = 48;

}  // namespace

LoadReplay::LoadReplay(LoadThread& thread, Client& client, const ScenarioEvent& event, NodeId edge)
    : thread_(thread),
      client_(client),
      edge_(edge),
      next_stream_(thread.get_context().scenario.publishers[event.group_index].first_stream),
      end_stream_(next_stream_ + thread.get_context().scenario.publishers[event.group_index].count),
      history_{.group_index = event.group_index, .site = edge.site, .start_time = event.time} {
  thread.schedule_task(event.time, [this](TimePoint now) {
    while (readers_.size() < concurrent_stream_count && next_stream_ < end_stream_) {
      start_next_stream(readers_.emplace_back(*this), now);
    }
  });
}

void LoadReplay::start_next_stream(Reader& reader, TimePoint now) {
  const LoadContext& context = thread_.get_context();
  if (next_stream_ == end_stream_) {
    readers_.remove_if([&](const Reader& entry) { return &entry == &reader; });
    if (readers_.empty()) {
      history_.end_time = context.to_run_time(now);
      --thread_.get_counters().unfinished_client_count;
    }
    return;
  }
  reader.stream = next_stream_++;
  const StreamName name = context.make_stream_name(reader.stream);
  reader.reader.emplace(client_, name, thread_.select_edges(edge_, name), reader,
                        ReplayConfig{.token = context.make_token(TokenScope::replay, name)});
  reader.reader->start_replay(now);
}

void LoadReplay::Reader::handle_segment(const SegmentInfo& info, const Result<SharedBytes>& bytes) {
  if (bytes) {
    replay.history_.segments.push_back({stream, info.id, read_segment_checksum(bytes->get_span())});
  } else {
    spdlog::warn("cannot replay segment {} of stream {}: {}", format_segment_id(info.id), stream,
                 bytes.error().message);
  }
}

void LoadReplay::Reader::handle_finish(const Result<void>& result) {
  if (!result) {
    spdlog::warn("{}", result.error().message);
  }
  // A listener must not destroy its reader.
  replay.thread_.schedule_task(replay.thread_.get_run_time(),
                               [this](TimePoint now) { replay.start_next_stream(*this, now); });
}

void LoadReplay::export_history(History& history) {
  if (!readers_.empty()) {
    history_.end_time = thread_.get_run_time();
    spdlog::warn("the replay of {:.1f} s was stopped with {} streams incomplete",
                 to_seconds(history_.start_time), end_stream_ - next_stream_ + readers_.size());
  }
  history.replays.push_back(std::move(history_));
}

}  // namespace zephyr
