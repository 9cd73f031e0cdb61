#include "testbed/load/load_publisher.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace zephyr {
namespace {

constexpr Duration min_requested_keyframe_interval = 500ms;
/// Sizes are uniform within this fraction of their mean.
constexpr double frame_size_variation = 0.25;
/// On a batching thread, the frames that are captured between two send times share a write.
constexpr int send_times_per_frame_interval = 5;
constexpr Duration audio_frame_interval = 20ms;

HandoverMode to_handover_mode(OldSession old_session) {
  switch (old_session) {
    case OldSession::sending:
      return HandoverMode::keep_sending;
    case OldSession::silent:
      return HandoverMode::abandon;
    case OldSession::closed:
      return HandoverMode::close;
  }
  std::unreachable();
}

}  // namespace

LoadPublisher::LoadPublisher(LoadThread& thread, Client& client, const PublisherPlan& plan)
    : thread_(thread),
      context_(thread.get_context()),
      client_(client),
      plan_(plan),
      group_(context_.scenario.get_stream_group(plan.stream)),
      random_(plan.random),
      video_kbps_(plan.bitrate_kbps),
      frames_per_keyframe_(
          std::max<int64_t>(1, std::lround(group_.fps * to_seconds(group_.keyframe_interval)))),
      configuration_(std::make_shared<const CodecConfiguration>(
          CodecConfiguration{.video_codec = Codec::opaque,
                             .audio_codec = group_.audio_kbps > 0 ? Codec::opaque : Codec::none})) {
  if (context_.scenario.has_last_mile()) {
    capture_ = {.stream = plan.stream};
  }
  thread.schedule_task(plan.start_time, [this](TimePoint now) { start_broadcast(now); });
  for (const PublisherSwitch& request : plan.switches) {
    thread.schedule_task(request.time,
                         [this, &request](TimePoint now) { switch_edge(request, now); });
  }
  // A publisher that is never accepted has no last frame to end it.
  thread.schedule_task(plan.stop_time, [this](TimePoint now) {
    if (std::exchange(is_generating_, false)) {
      publisher_->end_broadcast(now);
    }
  });
}

void LoadPublisher::start_broadcast(TimePoint now) {
  const StreamName name = context_.make_stream_name(plan_.stream);
  // The checker measures the deadline from the send time, so even the one-way delay counts.
  const Duration one_way_delay =
      group_.profile_index
          ? from_milliseconds(
                context_.scenario.profiles[*group_.profile_index].conditions.round_trip_ms / 2)
          : 0ms;
  const auto max_bitrate_bps = static_cast<uint64_t>(
      group_.follows_target_bitrate ? 1000 * (plan_.bitrate_kbps + group_.audio_kbps) : 0);
  publisher_.emplace(client_, name, thread_.select_edges(plan_.edge, name),
                     static_cast<PublisherListener&>(*this),
                     PublisherConfig{.token = context_.make_token(TokenScope::publish, name),
                                     .record = group_.record,
                                     .accepts_keyframe_requests = group_.honors_keyframe_requests,
                                     // A payload contains its sequence numbers.
                                     .changes_edge_at_keyframe = false,
                                     .prefers_low_delay = plan_.is_battle_host,
                                     .max_bitrate_bps = max_bitrate_bps,
                                     .uplink_allowance = -one_way_delay});
  ++thread_.get_counters().publisher_count;
  is_generating_ = true;
  publisher_->start_broadcast(now);
}

void LoadPublisher::switch_edge(const PublisherSwitch& request, TimePoint now) {
  if (is_generating_) {
    next_cause_ = SessionCause::network_switch;
    publisher_->switch_edge(
        thread_.select_edges(request.edge, context_.make_stream_name(plan_.stream)),
        to_handover_mode(request.old_session), now);
  }
}

Duration LoadPublisher::get_decode_time(uint64_t frame_index) const {
  return from_seconds(static_cast<double>(frame_index) / group_.fps);
}

void LoadPublisher::schedule_frame() {
  // The publishers of one thread and edge share connections, and therefore a phase.
  const Duration interval = get_decode_time(1) / send_times_per_frame_interval;
  const Duration phase(mix_bits(thread_.get_index() << 32 | pack_node_id(sessions_.back().edge)) %
                       interval.count());
  const TimePoint capture_time(*first_frame_time_ + get_decode_time(frame_index_));
  const Duration send_time =
      get_next_multiple(capture_time + phase, interval).time_since_epoch() - phase;
  const bool is_inner_frame = frame_index_ > 0 && send_time < plan_.stop_time;
  thread_.schedule_task(
      thread_.is_batching() && is_inner_frame ? send_time : capture_time.time_since_epoch(),
      [this](TimePoint now) { send_video_frame(now); });
}

FrameKind LoadPublisher::choose_frame_kind(TimePoint now) {
  const bool is_request_due = is_keyframe_requested_ && group_.honors_keyframe_requests &&
                              now >= next_requested_keyframe_time_;
  const bool is_scheduled = frame_index_ % frames_per_keyframe_ == 0;
  if (!is_scheduled && !is_request_due && !has_new_session_) {
    return FrameKind::delta;
  }
  is_keyframe_requested_ = false;
  has_new_session_ = false;
  if (is_scheduled) {
    return FrameKind::scheduled_keyframe;
  }
  next_requested_keyframe_time_ = now + min_requested_keyframe_interval;
  return FrameKind::requested_keyframe;
}

size_t LoadPublisher::draw_payload_bytes(FrameKind kind) {
  const auto frame_count = static_cast<double>(frames_per_keyframe_);
  const double bytes_per_keyframe_interval = video_kbps_ * 125 * frame_count / group_.fps;
  const double mean_bytes = bytes_per_keyframe_interval /
                            (frame_count - 1 + group_.keyframe_ratio) *
                            (kind == FrameKind::delta ? 1 : group_.keyframe_ratio);
  const double factor = random_.draw_real(1 - frame_size_variation, 1 + frame_size_variation);
  return std::min(static_cast<size_t>(mean_bytes * factor), max_frame_payload_bytes);
}

void LoadPublisher::send_video_frame(TimePoint now) {
  if (!is_generating_) {
    return;
  }
  const FrameKind kind = choose_frame_kind(now);
  MediaFrame frame{.is_keyframe = kind != FrameKind::delta,
                   .is_disposable = group_.has_disposable_frames && kind == FrameKind::delta &&
                                    frame_index_ % 2 == 1,
                   .decode_time = get_decode_time(frame_index_++)};
  frame.configuration = frame.is_keyframe ? configuration_ : nullptr;
  const bool is_last_frame = *first_frame_time_ + get_decode_time(frame_index_) >= plan_.stop_time;
  send_frame(std::move(frame), kind, draw_payload_bytes(kind), is_last_frame, now);
  if (!is_last_frame) {
    schedule_frame();
  }
}

void LoadPublisher::schedule_audio_frame() {
  // The last frame of a broadcast is a video frame, at most one frame interval before the stop.
  const Duration time = *first_frame_time_ + audio_frame_index_ * audio_frame_interval;
  if (group_.audio_kbps > 0 && time + get_decode_time(1) < plan_.stop_time) {
    thread_.schedule_task(time, [this](TimePoint now) { send_audio_frame(now); });
  }
}

void LoadPublisher::send_audio_frame(TimePoint now) {
  if (is_generating_) {
    send_frame({.track = Track::audio, .decode_time = audio_frame_index_++ * audio_frame_interval},
               FrameKind::audio,
               std::lround(group_.audio_kbps * 125 * to_seconds(audio_frame_interval)), false, now);
    schedule_audio_frame();
  }
}

void LoadPublisher::send_frame(MediaFrame frame, FrameKind kind, size_t payload_bytes,
                               bool is_last_frame, TimePoint now) {
  frame.payload = make_synthetic_payload(plan_.stream, frame, positions_, payload_bytes);
  if (frame.track == Track::video && !group_.rendition_ratios.empty()) {
    auto lower_frames =
        std::make_shared<std::vector<MediaFrame>>(group_.rendition_ratios.size(), frame);
    for (size_t index = 0; index < lower_frames->size(); ++index) {
      MediaFrame& lower = (*lower_frames)[index];
      lower.rendition = index + 1;
      lower.payload = make_synthetic_payload(
          plan_.stream, lower, positions_,
          static_cast<size_t>(static_cast<double>(payload_bytes) * group_.rendition_ratios[index]));
    }
    frame.lower_renditions = std::move(lower_frames);
  }
  current_frame_.is_disposable = frame.is_disposable;
  current_frame_.send_time_us = context_.to_run_time(now).count();
  current_frame_.payload_bytes = frame.payload.size();
  current_frame_.kind = kind;
  if (capture_) {
    capture_->frames.push_back(current_frame_);
  }
  get_value_or_throw(publisher_->send_frame(frame, now, is_last_frame));
}

void LoadPublisher::handle_accept(const Epoch& epoch, bool is_recording, TimePoint now) {
  SessionHistory& session = get_session(epoch.attempt);
  session.accept_time = context_.to_run_time(now);
  spdlog::debug("{:.3f} s: attempt {} of stream {} was accepted at {} after {:.0f} ms",
                to_seconds(*session.accept_time), epoch.attempt, plan_.stream,
                context_.scenario.get_site(session.edge.site).name,
                to_milliseconds(*session.accept_time - session.connect_time));
  session.epoch = epoch;
  session.is_recording = is_recording;
  positions_.push_back({.attempt = epoch.attempt});
  has_new_session_ = true;
  if (!first_frame_time_) {
    first_frame_time_ = session.accept_time;
    schedule_frame();
    schedule_audio_frame();
  }
}

void LoadPublisher::handle_target_bitrate(uint64_t bitrate_bps) {
  video_kbps_ = std::max(0.0, static_cast<double>(bitrate_bps) / 1000 - group_.audio_kbps);
}

void LoadPublisher::handle_finish(const Result<void>& result) {
  if (!result) {
    spdlog::warn("{}", result.error().message);
  }
  is_generating_ = false;
  --thread_.get_counters().publisher_count;
  --thread_.get_counters().unfinished_client_count;
}

void LoadPublisher::handle_segment_acknowledged(Attempt attempt, const SegmentId& id,
                                                TimePoint now) {
  for (SentSegment& record : std::views::reverse(get_session(attempt).segments)) {
    if (record.id == id) {
      record.acknowledge_time = record.acknowledge_time.value_or(context_.to_run_time(now));
      ++thread_.get_counters().acknowledged_segment_count;
      return;
    }
  }
  // Never sent on this session: the checker finds no matching content at the next replay.
  get_session(attempt).segments.push_back({.id = id,
                                           .send_time = context_.to_run_time(now),
                                           .acknowledge_time = context_.to_run_time(now)});
}

void LoadPublisher::handle_attempt_start(Attempt /*attempt*/, const std::string& address,
                                         TimePoint now) {
  sessions_.push_back({.stream = plan_.stream,
                       .edge = context_.get_node(address),
                       .cause = std::exchange(next_cause_, SessionCause::failover),
                       .connect_time = context_.to_run_time(now)});
}

void LoadPublisher::handle_attempt_end(Attempt attempt, const Error& cause) {
  spdlog::debug("{:.3f} s: attempt {} of stream {} ended: {}", to_seconds(thread_.get_run_time()),
                attempt, plan_.stream, cause.message);
  std::erase_if(positions_, [&](const SessionPosition& entry) { return entry.attempt == attempt; });
}

void LoadPublisher::handle_frame_sent(Attempt attempt) {
  get_session(attempt).frames.push_back(current_frame_);
  ++std::ranges::find(positions_, attempt, &SessionPosition::attempt)->sequence.value;
  ++thread_.get_counters().sent_frame_count;
}

void LoadPublisher::handle_segment_sent(Attempt attempt, const SegmentId& id,
                                        const SegmentBuilder& frames, TimePoint send_time) {
  get_session(attempt).segments.push_back(
      {.id = id,
       .checksum = read_segment_checksum(frames.encode_segment(id).get_span()),
       .send_time = context_.to_run_time(send_time)});
}

void LoadPublisher::export_history(History& history) {
  std::ranges::move(sessions_, std::back_inserter(history.sessions));
  if (capture_) {
    history.captures.push_back(std::move(*capture_));
  }
}

}  // namespace zephyr
