#include "simulated_source.h"

#include <cmath>

namespace zephyr {
namespace {

constexpr Duration audio_frame_interval = 20ms;
constexpr double frame_size_variation = 0.25;

SharedBytes create_payload(double size_bytes) {
  static const SharedBytes zeros{Bytes(max_frame_payload_bytes)};
  return zeros.get_slice(0, static_cast<size_t>(size_bytes));
}

}  // namespace

SimulatedSource::SimulatedSource(Simulation& simulation, const PublisherGroup& group,
                                 const PublisherPlan& plan, StreamName name, Duration start_time)
    : simulation_(simulation),
      group_(group),
      plan_(plan),
      name_(std::move(name)),
      stop_time_(start_time + plan.stop_time) {
  simulation.schedule_action(start_time + plan.start_time, [this] {
    simulation_.submit_command(plan_.edge, RequestTicket{PublisherId{plan_.stream}, name_});
  });
}

void SimulatedSource::handle_ticket(const TicketIssued& event) {
  const PublishOptions options{.record = false,
                               .accepts_keyframe_requests = group_.honors_keyframe_requests,
                               .has_timeline = true};
  simulation_.submit_command(plan_.edge,
                             ClaimStream{event.publisher, name_, event.ticket, 0, options});
}

void SimulatedSource::handle_acceptance() {
  send_video_frame();
  if (group_.audio_kbps > 0) {
    send_audio_frame();
  }
}

void SimulatedSource::send_video_frame() {
  if (simulation_.get_time() >= stop_time_) {
    simulation_.submit_command(plan_.edge, ClosePublisher{PublisherId{plan_.stream}, true});
    return;
  }
  const double group_size = std::round(group_.fps * to_seconds(group_.keyframe_interval));
  MediaFrame frame{.is_keyframe = std::exchange(is_keyframe_requested_, false) ||
                                  picture_count_ % static_cast<int64_t>(group_size) == 0,
                   .decode_time = simulation_.get_time()};
  frame.configuration = frame.is_keyframe ? std::make_shared<CodecConfiguration>() : nullptr;
  ++picture_count_;
  const double size_bytes =
      plan_.bitrate_kbps * 125 * group_size / group_.fps /
      (group_size - 1 + group_.keyframe_ratio) * (frame.is_keyframe ? group_.keyframe_ratio : 1) *
      plan_.random.draw_real(1 - frame_size_variation, 1 + frame_size_variation);
  if (!group_.rendition_ratios.empty()) {
    std::vector<MediaFrame> lower_frames;
    for (const double ratio : group_.rendition_ratios) {
      lower_frames.emplace_back(frame).payload = create_payload(size_bytes * ratio);
    }
    frame.lower_renditions = std::make_shared<std::vector<MediaFrame>>(std::move(lower_frames));
  }
  frame.payload = create_payload(size_bytes);
  send_frame(std::move(frame));
  simulation_.schedule_action(simulation_.get_time() + from_seconds(1 / group_.fps),
                              [this] { send_video_frame(); });
}

void SimulatedSource::send_audio_frame() {
  if (simulation_.get_time() < stop_time_) {
    send_frame(
        {.track = Track::audio,
         .decode_time = simulation_.get_time(),
         .payload = create_payload(group_.audio_kbps * 125 * to_seconds(audio_frame_interval))});
    simulation_.schedule_action(simulation_.get_time() + audio_frame_interval,
                                [this] { send_audio_frame(); });
  }
}

void SimulatedSource::send_frame(MediaFrame frame) {
  const FrameSequence sequence{tracks_.size()};
  tracks_.push_back(frame.track);
  simulation_.submit_command(plan_.edge,
                             PublishFrame{PublisherId{plan_.stream}, sequence,
                                          simulation_.get_node_time(plan_.edge), std::move(frame)});
}

}  // namespace zephyr
