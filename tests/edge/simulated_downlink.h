#pragma once

#include <deque>
#include <map>
#include <random>

#include "edge/tcp_downlink_meter.h"
#include "edge/virtual_worker.h"

namespace zephyr {

/// A viewer behind a lossless FIFO path, which a `TcpDownlinkMeter` measures. It checks that every
/// sequence number is covered once, and that each video frame is decodable.
class ShapedViewer final : public WriteTarget, public ViewerEncoder {
 public:
  static constexpr size_t packet_bytes = 1448;

  struct Arrival {
    StreamFrame entry;
    Duration age;
  };

  using WriteTarget::WriteTarget;

  void flush_output(TimePoint now) override {
    now_ = now;
    for (; !acknowledgements_.empty() && acknowledgements_.front().first <= now;
         acknowledgements_.pop_front()) {
      acknowledged_bytes_ = acknowledgements_.front().second;
    }
    if (meter.is_sample_due(now) || is_pacing()) {
      ++sample_count;
      meter.record_sample({.delivered_bytes = acknowledged_bytes_,
                           .window_packets = 100,
                           .min_round_trip = round_trip,
                           .smoothed_round_trip =
                               round_trip + foreign_queue_delay + std::max(idle_time_ - now, 0us)},
                          now);
    }
    OutputBatch output;
    collect_output(output, SIZE_MAX, meter.get_estimate(), now);
    meter.record_write(written_bytes_, now);
  }

  void write_frame(const StreamFrame& entry, OutputBatch& /*output*/) override {
    const MediaFrame& media = entry.frame->media;
    cover_sequences(entry.frame->epoch, entry.frame->sequence, entry.frame->sequence);
    if (media.is_keyframe) {
      rendition_ = decoder_rendition_ = media.rendition;
    } else if (media.track == Track::video && !has_backbone_gap_) {
      EXPECT_EQ(rendition_, media.rendition) << "frame " << entry.frame->sequence.value;
    }
    if (rendition_) {
      decoder_sequence_ = entry.frame->sequence + 1;
    }
    has_backbone_gap_ &= !media.is_keyframe;
    arrivals.push_back({entry, transmit_bytes(media.payload.size()) - entry.frame->ingest_time});
  }

  void write_decode_only_frame(const StreamFrame& entry, OutputBatch& /*output*/) override {
    const Frame& frame = *entry.frame;
    ++decode_only_counts[frame.media.rendition];
    if (frame.media.is_keyframe) {
      decoder_rendition_ = frame.media.rendition;
    } else {
      EXPECT_EQ(frame.sequence, decoder_sequence_);
      EXPECT_EQ(frame.media.rendition, decoder_rendition_);
    }
    decoder_sequence_ = frame.sequence + 1;
    rendition_ = !next_ || decoder_sequence_ == next_->sequence ? std::optional(decoder_rendition_)
                                                                : std::nullopt;
    transmit_bytes(entry.frame->media.payload.size());
  }

  void write_gap(const Gap& gap, OutputBatch& /*output*/) override {
    cover_sequences(gap.epoch, gap.first, gap.last);
    gaps.push_back(gap);
    has_backbone_gap_ |= gap.reason != GapReason::slow_viewer;
    if (!gap.is_disposable) {
      rendition_.reset();
    } else if (rendition_) {
      decoder_sequence_ = gap.last + 1;
    }
  }

  void write_padding(size_t byte_count, OutputBatch& /*output*/) override {
    transmit_bytes(byte_count);
  }

  /// Of the frames of `track` that were ingested from `start_time` on.
  [[nodiscard]] size_t count_on_time(Track track, TimePoint start_time) const {
    return std::ranges::count_if(arrivals, [&](const Arrival& arrival) {
      return arrival.entry.frame->media.track == track &&
             arrival.entry.frame->ingest_time >= start_time && arrival.age <= frame_deadline;
    });
  }
  [[nodiscard]] size_t count_late(TimePoint start_time) const {
    return std::ranges::count_if(arrivals, [&](const Arrival& arrival) {
      return arrival.entry.frame->ingest_time >= start_time && arrival.age > frame_deadline;
    });
  }
  [[nodiscard]] RenditionIndex get_rendition() const {
    return arrivals.back().entry.frame->media.rendition;
  }

  /// The path sends nothing that is written from now on before `end_time`.
  void stall_path(TimePoint end_time) { idle_time_ = std::max(idle_time_, end_time); }
  /// When the path has sent what was written.
  [[nodiscard]] TimePoint get_idle_time() const { return idle_time_; }

  double rate_mbps = 100;
  Duration round_trip = 60ms;
  /// Of other traffic in the downlink.
  Duration foreign_queue_delay{};
  TcpDownlinkMeter meter;
  size_t sample_count = 0;
  std::vector<Arrival> arrivals;
  std::vector<Gap> gaps;
  /// By rendition.
  std::array<size_t, max_rendition_count> decode_only_counts{};
  std::unique_ptr<Subscription> subscription;

 private:
  /// Returns when the last byte arrives.
  TimePoint transmit_bytes(size_t byte_count) {
    idle_time_ = std::max(idle_time_, now_);
    for (size_t size = 0; byte_count > 0; byte_count -= size) {
      size = std::min(byte_count, packet_bytes);
      idle_time_ += from_seconds(static_cast<double>(size) * 8 / (rate_mbps * 1e6));
      acknowledgements_.emplace_back(idle_time_ + foreign_queue_delay + round_trip,
                                     written_bytes_ += size);
    }
    return idle_time_ + foreign_queue_delay + round_trip / 2;
  }

  void cover_sequences(const Epoch& epoch, FrameSequence first, FrameSequence last) {
    if (next_) {
      EXPECT_GE(epoch, next_->epoch);
      EXPECT_EQ(first.value, epoch == next_->epoch ? next_->sequence.value : 0);
    }
    next_ = {epoch, last + 1};
  }

  TimePoint now_;
  TimePoint idle_time_;
  uint64_t written_bytes_ = 0;
  uint64_t acknowledged_bytes_ = 0;
  std::deque<std::pair<TimePoint, uint64_t>> acknowledgements_;
  std::optional<FramePosition> next_;
  /// Empty while video is undecodable.
  std::optional<RenditionIndex> rendition_;
  /// The first frame that the decoder lacks, and the rendition of its keyframe.
  FrameSequence decoder_sequence_;
  RenditionIndex decoder_rendition_ = 0;
  /// The edge cannot tell whether such a gap held video, and so continues.
  bool has_backbone_gap_ = false;
};

/// A further subscription on the path of a `ShapedViewer`.
class SecondChannel final : public ViewerEncoder {
 public:
  SecondChannel(ShapedViewer& viewer, VirtualWorker& worker,
                const SubscriptionOptions& options = {})
      : viewer_(viewer),
        subscription_(worker.table.open_stream(worker.name), viewer, *this, options, worker.now) {
    viewer.subscription_count = 2;
  }

  void write_frame(const StreamFrame& entry, OutputBatch& output) override {
    write_padding(entry.frame->media.payload.size(), output);
    rendition = entry.frame->media.rendition;
    picture_count += entry.frame->media.track == Track::video ? 1 : 0;
  }
  void write_decode_only_frame(const StreamFrame& entry, OutputBatch& output) override {
    write_padding(entry.frame->media.payload.size(), output);
    ++decode_only_count;
  }
  void write_gap(const Gap& /*gap*/, OutputBatch& /*output*/) override { ++gap_count; }
  void write_padding(size_t byte_count, OutputBatch& output) override {
    viewer_.write_padding(byte_count, output);
  }

  /// Of the latest frame.
  std::optional<RenditionIndex> rendition;
  size_t picture_count = 0;
  size_t decode_only_count = 0;
  size_t gap_count = 0;

 private:
  ShapedViewer& viewer_;
  Subscription subscription_;
};

/// A broadcast of 3 Mbit/s with audio, and the core that passes its watched renditions to a worker.
class SimulatedBroadcast {
 public:
  static constexpr Duration frame_interval = 40ms;
  static constexpr uint64_t frames_per_keyframe = 50;
  static constexpr std::array rendition_ratios{1.0, 0.4, 0.15};

  ShapedViewer& add_viewer(double rate_mbps, const SubscriptionOptions& options = {}) {
    ShapedViewer& viewer = *viewers_.emplace_back(std::make_unique<ShapedViewer>(worker.scheduler));
    viewer.rate_mbps = rate_mbps;
    viewer.subscription = std::make_unique<Subscription>(worker.table.open_stream(worker.name),
                                                         viewer, viewer, options, worker.now);
    return viewer;
  }

  /// Each `frame_interval` has a video frame and then an audio frame.
  void run_for(Duration duration) {
    for (const TimePoint end_time = worker.now + duration; worker.now < end_time;) {
      const Duration step = 10ms;
      if (time_ % frame_interval == 0us) {
        publish_frame(Track::video);
      } else if (time_ % frame_interval == 2 * step) {
        publish_frame(Track::audio);
      }
      for (; !in_flight_.empty() && in_flight_.begin()->first <= worker.now;
           in_flight_.erase(in_flight_.begin())) {
        const FramePtr& frame = in_flight_.begin()->second;
        groups_[frame->media.rendition].append_frame(frame);
        if (LiveStream* stream = worker.table.find_stream(frame->stream, frame->epoch)) {
          stream->append_frame(frame, worker.now);
        }
      }
      if (answers_fetches) {
        answer_fetches();
      }
      worker.advance_time(step);
      time_ += step;
    }
  }

  /// Gives `viewer` a random round trip, and rates from 0.1 to 12.8 Mbit/s for up to 8 s each.
  void run_random_history(ShapedViewer& viewer, std::mt19937& random) {
    viewer.round_trip = (5 + random() % 100) * 1ms;
    for (int step = 0; step < 6; ++step) {
      viewer.rate_mbps = 0.1 * (1 << random() % 8);
      run_for(random() % 800 * 10ms);
    }
  }

  void start_session(RenditionIndex new_rendition_count) {
    rendition_count = new_rendition_count;
    ++epoch_.generation;
    sequence_ = {};
    time_ = {};
    for (RenditionIndex index = 0; index < max_rendition_count; ++index) {
      if (LiveStream* stream = find_stream(index)) {
        stream->set_state({stream->get_name().get_id(), epoch_, StreamState::live}, worker.now);
      }
    }
  }

  [[nodiscard]] LiveStream* find_stream(RenditionIndex index) const {
    return worker.table.find_stream(worker.name.derive_rendition_name(index));
  }

  VirtualWorker worker;
  RenditionIndex rendition_count = 1;
  bool has_disposable_frames = false;
  /// While it is false, the fetches wait.
  bool answers_fetches = true;
  /// The pictures after each keyframe that are presented before it.
  uint64_t leading_picture_count = 0;
  /// By rendition: the time in the backbone; empty if the rendition does not arrive.
  std::array<std::optional<Duration>, max_rendition_count> delays{20ms, 20ms, 20ms};

 private:
  void answer_fetches() {
    for (; command_cursor_ < worker.commands.size(); ++command_cursor_) {
      const auto* fetch = std::get_if<FetchReferenceFrames>(&worker.commands[command_cursor_]);
      LiveStream* const stream = fetch == nullptr ? nullptr : worker.table.find_stream(fetch->name);
      if (stream != nullptr && !groups_[stream->get_rendition()].get_frames().empty()) {
        stream->set_group_of_pictures(groups_[stream->get_rendition()].get_frames(), worker.now);
      }
    }
  }

  void publish_frame(Track track) {
    const uint64_t picture_index = time_ / frame_interval;
    const bool is_keyframe = track == Track::video && picture_index % frames_per_keyframe == 0;
    for (RenditionIndex index = 0; index < rendition_count; ++index) {
      const double size =
          track == Track::audio ? 400 : (is_keyframe ? 70'000 : 13'500) * rendition_ratios[index];
      MediaFrame media{
          .track = track,
          .is_keyframe = is_keyframe,
          .is_disposable = track == Track::video && has_disposable_frames && picture_index % 2 == 1,
          .rendition = index,
          .rendition_count = rendition_count,
          .decode_time = time_,
          .configuration = is_keyframe ? std::make_shared<CodecConfiguration>(
                                             CodecConfiguration{.video_record = {index}})
                                       : nullptr,
          .payload = payload_.get_slice(0, static_cast<size_t>(size))};
      if (track == Track::video && leading_picture_count > 0) {
        const uint64_t position = picture_index % frames_per_keyframe;
        media.composition_offset =
            frame_interval *
            (is_keyframe ? leading_picture_count + 1 : uint64_t{position > leading_picture_count});
      }
      if (delays[index]) {
        in_flight_.emplace(
            worker.now + *delays[index],
            std::make_shared<Frame>(Frame{get_rendition_id(worker.name.get_id(), index), epoch_,
                                          sequence_, worker.now, std::move(media)}));
      }
    }
    sequence_ = sequence_ + 1;
  }

  SharedBytes payload_{Bytes(70'000)};
  Epoch epoch_{1};
  FrameSequence sequence_;
  Duration time_{};
  std::multimap<TimePoint, FramePtr> in_flight_;
  std::array<GroupOfPictures, max_rendition_count> groups_;
  size_t command_cursor_ = 0;
  std::vector<std::unique_ptr<ShapedViewer>> viewers_;
};

}  // namespace zephyr
