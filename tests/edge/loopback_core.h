#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "edge/edge_server.h"
#include "metric_sum.h"
#include "timeline_builder.h"

namespace zephyr {

/// Polls `predicate` until it holds, for 20 s at most.
template <typename Predicate>
bool wait_until(Predicate predicate) {
  const auto end_time = std::chrono::steady_clock::now() + 20s;
  while (!predicate()) {
    if (std::chrono::steady_clock::now() > end_time) {
      return false;
    }
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

/// An `EdgeServer` with a stand-in core that accepts every claim, closes the claim before it, and
/// delivers frames to the workers that subscribed.
class LoopbackCore {
 public:
  explicit LoopbackCore(EdgeConfig config) : server_(std::move(config), clock_, [] {}) {}

  /// Add the listeners before `start_threads`.
  EdgeServer& get_server() { return server_; }
  const Clock& get_clock() { return clock_; }

  void start_threads() {
    server_.start_workers();
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        std::this_thread::sleep_for(500us);
        const std::lock_guard lock(mutex_);
        if (!is_paused_) {
          server_.read_inline_input();
          server_.consume_commands([this](WorkerIndex worker, std::span<EdgeCommand> commands) {
            for (EdgeCommand& command : commands) {
              std::visit([&](auto& content) { handle_command(worker, content); }, command);
              if (!holds_alternative<PublishFrame>(command)) {
                commands_.push_back(std::move(command));
              }
            }
          });
          server_.flush_events();
          server_.write_inline_output();
        }
      }
    });
  }

  void set_inline(bool is_inline) {
    const std::lock_guard lock(mutex_);
    server_.set_inline(is_inline);
  }

  void set_paused(bool is_paused) {
    const std::lock_guard lock(mutex_);
    is_paused_ = is_paused;
  }

  /// Sets the result of every listing.
  void set_listing(SegmentsListed listing) {
    const std::lock_guard lock(mutex_);
    listing_ = std::move(listing);
  }
  void set_segments(const std::vector<SegmentInfo>& segments) {
    set_listing(create_listing(create_timeline(segments)));
  }

  /// Sets the result of every fetch of `id`. A fetch of another segment gets no answer.
  void set_segment_bytes(const SegmentId& id, Result<SharedBytes> bytes) {
    const std::lock_guard lock(mutex_);
    segment_bytes_[id] = std::move(bytes);
  }

  /// The commands of one type so far, except frames.
  template <typename Command>
  std::vector<Command> get_commands() {
    const std::lock_guard lock(mutex_);
    std::vector<Command> matches;
    for (const EdgeCommand& command : commands_) {
      if (const auto* match = std::get_if<Command>(&command)) {
        matches.push_back(*match);
      }
    }
    return matches;
  }

  size_t get_subscribed_worker_count(const std::string& name) {
    const std::lock_guard lock(mutex_);
    return streams_[StreamName::parse(name)->get_id()].workers.size();
  }

  /// The sum of the server's metrics that are called `name`.
  double get_metric(std::string_view name) { return sum_metric(server_, name); }

 private:
  struct Stream {
    std::set<WorkerIndex> workers;
    Epoch epoch;
    FrameSequence end;
    PublisherId publisher{};
    WorkerIndex publisher_worker = 0;
  };

  void handle_command(WorkerIndex worker, SetViewerCount& command) {
    std::set<WorkerIndex>& workers = streams_[command.name.get_id()].workers;
    if (command.viewer_count > 0) {
      workers.insert(worker);
    } else {
      workers.erase(worker);
    }
  }

  void handle_command(WorkerIndex worker, RequestTicket& command) {
    server_.post_event(worker, TicketIssued{command.publisher, {1}});
  }

  void handle_command(WorkerIndex worker, ClaimStream& command) {
    Stream& stream = streams_[command.name.get_id()];
    if (publishers_.erase(stream.publisher) > 0) {
      server_.post_event(stream.publisher_worker,
                         PublisherClosed{stream.publisher, CloseReason::superseded,
                                         "a newer session holds the stream"});
      const Watermark watermark{stream.epoch, stream.end, stream.end, GapReason::expired,
                                SessionState::closed};
      for (const WorkerIndex subscriber : stream.workers) {
        server_.post_event(subscriber, WatermarkReached{{command.name.get_id(), watermark}});
      }
    }
    stream.end = {};
    ++stream.epoch.generation;
    stream.publisher = command.publisher;
    stream.publisher_worker = worker;
    publishers_[command.publisher] = command.name.get_id();
    server_.post_event(worker, ClaimAccepted{command.publisher, stream.epoch});
  }

  void handle_command(WorkerIndex /*worker*/, PublishFrame& command) {
    if (const auto iterator = publishers_.find(command.publisher); iterator != publishers_.end()) {
      Stream& stream = streams_[iterator->second];
      stream.end = command.sequence + 1;
      const auto frame = std::make_shared<Frame>(Frame{
          iterator->second, stream.epoch, command.sequence, command.ingest_time, command.media});
      for (const WorkerIndex subscriber : stream.workers) {
        server_.post_event(subscriber, FrameDelivered{frame});
      }
    }
  }

  void handle_command(WorkerIndex /*worker*/, ClosePublisher& command) {
    publishers_.erase(command.publisher);
  }

  void handle_command(WorkerIndex worker, ListSegments& command) {
    const size_t count = listing_.timeline.size();
    SegmentsListed event =
        count <= command.max_segment_count
            ? listing_
            : SegmentsListed{.segments = make_error("too long"), .required_segment_count = count};
    event.request = command.request;
    server_.post_event(worker, std::move(event));
  }

  void handle_command(WorkerIndex worker, FetchSegment& command) {
    if (const auto entry = segment_bytes_.find(command.id); entry != segment_bytes_.end()) {
      server_.post_event(worker, SegmentFetched{command.request, entry->second});
    }
  }

  void handle_command(WorkerIndex /*worker*/, auto& /*command*/) {}

  Clock clock_;
  EdgeServer server_;
  std::mutex mutex_;
  bool is_paused_ = false;
  SegmentsListed listing_ = create_listing(create_timeline(std::vector<SegmentInfo>(2)));
  std::map<SegmentId, Result<SharedBytes>> segment_bytes_;
  std::vector<EdgeCommand> commands_;
  std::map<StreamId, Stream> streams_;
  std::map<PublisherId, StreamId> publishers_;
  std::jthread thread_;
};

}  // namespace zephyr
