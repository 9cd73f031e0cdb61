#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/stop_epoch.h"
#include "edge/live_stream.h"
#include "edge/write_scheduler.h"

namespace zephyr {

/// Records a frame as `GENERATION:SEQUENCE` and a gap as `GENERATION:FIRST-LAST REASON`.
class RecordingViewer final : public WriteTarget, public ViewerEncoder {
 public:
  static constexpr std::array reasons{"expired", "overload", "slow", "failover"};

  using WriteTarget::WriteTarget;

  void flush_output(TimePoint now) override {
    if (!is_blocked) {
      flush_time = now;
      OutputBatch output;
      collect_output(output, SIZE_MAX, {.has_held_frames = std::exchange(is_congested, false)},
                     now);
    }
  }

  void unblock(TimePoint now) {
    is_blocked = false;
    is_congested = true;
    flush_output(now);
  }

  void write_frame(const StreamFrame& entry, OutputBatch& /*output*/) override {
    const Frame& frame = *entry.frame;
    EXPECT_LE(flush_time - frame.ingest_time, relay_frame_deadline);
    events.push_back(fmt::format("{}:{}", frame.epoch.generation, frame.sequence.value));
    frames.push_back(entry);
    covered_sequences.push_back(frame.sequence.value);
  }

  void write_decode_only_frame(const StreamFrame& entry, OutputBatch& /*output*/) override {
    events.push_back(fmt::format("decode {}", entry.frame->sequence.value));
  }

  void write_gap(const Gap& gap, OutputBatch& /*output*/) override {
    events.push_back(fmt::format("{}:{}-{} {}", gap.epoch.generation, gap.first.value,
                                 gap.last.value, reasons[std::to_underlying(gap.reason)]));
    for (uint64_t sequence = gap.first.value; sequence <= gap.last.value; ++sequence) {
      covered_sequences.push_back(sequence);
    }
  }

  void write_unknown_gap(const UnknownGap& gap, OutputBatch& /*output*/) override {
    events.push_back(fmt::format("{}:unknown {}", gap.epoch.generation,
                                 reasons[std::to_underlying(gap.reason)]));
  }

  void write_flow_state(FlowState state, OutputBatch& /*output*/) override {
    flow_states.push_back(state);
  }

  void write_stream_state(const Epoch& epoch, StreamState state, OutputBatch& /*output*/) override {
    events.emplace_back(is_stop_epoch(epoch)          ? "stopped"
                        : state == StreamState::ended ? "ended"
                                                      : "not ended");
  }

  bool is_blocked = false;
  bool is_congested = false;
  TimePoint flush_time;
  std::vector<std::string> events;
  std::vector<FlowState> flow_states;
  std::vector<StreamFrame> frames;
  std::vector<uint64_t> covered_sequences;
  std::unique_ptr<Subscription> subscription;
};

/// A worker's stream table and write scheduler in virtual time.
struct VirtualWorker {
  explicit VirtualWorker(std::optional<Duration> write_delay = std::nullopt)
      : scheduler(EdgeConfig{.write_delay = write_delay}) {}

  RecordingViewer& add_viewer(const SubscriptionOptions& options = {}) {
    RecordingViewer& viewer = *viewers.emplace_back(std::make_unique<RecordingViewer>(scheduler));
    viewer.subscription =
        std::make_unique<Subscription>(table.open_stream(name), viewer, viewer, options, now);
    advance_time({});
    return viewer;
  }

  [[nodiscard]] FramePtr make_frame(uint64_t generation, uint64_t sequence, MediaFrame media = {},
                                    Duration age = {}) const {
    return std::make_shared<Frame>(
        Frame{name.get_id(), {generation}, {sequence}, now - age, std::move(media)});
  }

  void deliver_frame(uint64_t generation, uint64_t sequence, MediaFrame media = {},
                     Duration age = {}) {
    get_stream().append_frame(make_frame(generation, sequence, std::move(media), age), now);
    advance_time({});
  }

  void deliver_gap(uint64_t generation, uint64_t first, uint64_t last, GapReason reason) {
    get_stream().append_gap({name.get_id(), {generation}, {first}, {last}, reason}, now);
    advance_time({});
  }

  void deliver_state(uint64_t generation, StreamState state, uint64_t end_sequence = 0,
                     bool is_interrupted = false) {
    get_stream().set_state({.stream = name.get_id(),
                            .epoch = {generation},
                            .state = state,
                            .end_sequence = {end_sequence},
                            .is_interrupted = is_interrupted},
                           now);
    advance_time({});
  }

  void deliver_watermark(uint64_t generation, uint64_t end, SessionState state,
                         Duration silence = {}) {
    get_stream().set_watermark(
        {name.get_id(), {{generation}, {end}, {end}, GapReason::expired, state, silence}, now},
        now);
    advance_time({});
  }

  void advance_time(Duration duration) {
    const TimePoint end_time = now + duration;
    const auto get_next_wakeup = [&] {
      return std::min(scheduler.get_next_wakeup(), table.get_next_wakeup());
    };
    while (get_next_wakeup() <= end_time) {
      now = std::max(now, get_next_wakeup());
      table.advance_time(now);
      scheduler.flush_next(now);
    }
    now = end_time;
    table.report_changes();
  }

  [[nodiscard]] LiveStream& get_stream() const { return *table.find_stream(name); }

  template <typename Command>
  [[nodiscard]] size_t count_commands() const {
    return std::ranges::count_if(
        commands, [](const EdgeCommand& command) { return holds_alternative<Command>(command); });
  }

  [[nodiscard]] size_t count_keyframe_requests() const { return count_commands<RequestKeyframe>(); }

  StreamName name = *StreamName::parse("stream");
  TimePoint now{1000s};
  EdgeStatistics statistics;
  std::vector<EdgeCommand> commands;
  StreamTable table{statistics,
                    [this](EdgeCommand command) { commands.push_back(std::move(command)); }};
  WriteScheduler scheduler;
  std::vector<std::unique_ptr<RecordingViewer>> viewers;
};

inline const MediaFrame keyframe{.is_keyframe = true};

}  // namespace zephyr
