#pragma once

#include <deque>
#include <functional>

#include "edge/downlink_estimate.h"
#include "protocols/webrtc/rtp_history.h"
#include "protocols/webrtc/rtp_path_estimator.h"
#include "protocols/webrtc/sdp.h"

namespace zephyr {

/// Decides when a WHEP viewer's packets leave, and repairs their loss. Audio leaves at once;
/// repairs, video and padding are paced, in that order. A viewer that sends no transport-wide
/// feedback gets everything at once, and one retransmission for each NACK. Sans-I/O.
class RtpTransmitter {
 public:
  using PacketSender = std::function<void(const RtpHeader&, const RtpPayload&)>;

  struct TrackCounters {
    uint32_t packet_count = 0;
    uint32_t byte_count = 0;
  };

  struct RepairCounters {
    int64_t retransmitted_packets = 0;
    /// Requests for packets that were past their deadline or the retransmission budget.
    int64_t unrepaired_packets = 0;
    int64_t parity_packets = 0;
  };

  /// With `prefers_low_delay`, audio is sent twice on a lossy path instead of being repaired.
  RtpTransmitter(RtpFormats formats, PacketSender send_packet, bool prefers_low_delay = false)
      : formats_(std::move(formats)),
        send_packet_(std::move(send_packet)),
        prefers_low_delay_(prefers_low_delay) {}

  /// Call it before the first frame.
  void set_video_format(RtpFormat format) {
    formats_[std::to_underlying(Track::video)] = std::move(format);
  }
  [[nodiscard]] const std::optional<RtpFormat>& get_format(Track track) const {
    return formats_[std::to_underlying(track)];
  }

  /// Starts loading the state that a write uses outside this object.
  void prefetch_for_sending() const;

  /// Drops video that depends on a lost frame. `frame` has a payload, and its track has a format.
  void add_frame(RtpFrame frame, TimePoint now);
  /// Skips one video sequence number, so that the viewer counts a loss, and video up to the next
  /// keyframe, so that it shows no damaged picture.
  void interrupt_video();
  [[nodiscard]] bool needs_keyframe() const { return needs_keyframe_; }
  void add_padding(size_t byte_count);

  void handle_nack(uint16_t sequence, TimePoint now);
  void handle_report(const TransportReport& report, TimePoint now);

  /// Sends what the pacer allows, and returns when to call again; `never` if that needs a frame or
  /// a report.
  TimePoint send_due_packets(TimePoint now);
  /// Releases the frames that are past their deadline, sent or not.
  void evict_expired_frames(TimePoint now);

  [[nodiscard]] DownlinkEstimate estimate_downlink(TimePoint now) const;
  [[nodiscard]] Duration get_one_way_delay() const { return get_mean_round_trip() / 2; }
  [[nodiscard]] const TrackCounters& get_counters(Track track) const {
    return counters_[std::to_underlying(track)];
  }
  /// Since the last call.
  RepairCounters take_repair_counters() { return std::exchange(repair_counters_, {}); }

 private:
  struct Parity {
    uint32_t timestamp = 0;
    Bytes payload;
  };

  [[nodiscard]] bool has_feedback() const;
  [[nodiscard]] bool has_retransmission_stream() const;
  [[nodiscard]] bool has_queued_packets() const;
  /// When the congestion controller permits the next packet; `never` until a report arrives.
  [[nodiscard]] TimePoint get_send_time(TimePoint now) const;
  [[nodiscard]] const last_mile::DelayModel& get_delays() const {
    return path_.get_controller().delays;
  }
  /// These two are 0 until a report arrives.
  [[nodiscard]] Duration get_mean_round_trip() const {
    return path_.has_report() ? get_delays().get_smoothed_round_trip() : 0us;
  }
  [[nodiscard]] double get_loss_ratio() const {
    return path_.has_report() ? path_.get_controller().losses.get_loss_ratio() : 0;
  }
  /// From a transmission to that of its repair.
  [[nodiscard]] Duration get_repair_round_trip() const;
  /// How long before its deadline a packet that is sent at `now` arrives, without jitter.
  [[nodiscard]] Duration get_slack(TimePoint ingest_time, TimePoint now) const;
  /// How many further retransmissions can arrive in time if a transmission at `now` is lost.
  [[nodiscard]] int64_t count_repair_rounds(const RtpHistory::Packet& packet, TimePoint now) const;
  [[nodiscard]] int count_copies(const RtpHistory::Packet& packet, int64_t round_count) const;

  /// Also repeats the previous packet if a report of its loss would come too late.
  void add_audio_frame(RtpFrame frame, TimePoint now);
  void handle_outcome(const RtpPathEstimator::Transmission& transmission,
                      RtpPathEstimator::Outcome outcome, TimePoint now);
  void request_retransmission(int64_t sequence, RtpHistory::Packet& packet, TimePoint now);
  void discard_unsent_video();

  void send_next_packet(TimePoint now);
  void send_original(Track track, int64_t sequence, RtpHistory::Packet& packet, TimePoint now);
  void send_retransmission(Track track, int64_t sequence, TimePoint now);
  void send_padding(TimePoint now);
  void send_parity(TimePoint now);
  /// Protects the packets that no report has confirmed at the last time at which parity is of use.
  /// Returns when to call again.
  TimePoint queue_due_parity(TimePoint now);
  void queue_parity(std::span<const int64_t> sequences);
  /// Gives `header` its transport-wide sequence number, which it returns.
  uint16_t send_new_packet(RtpHeader header, const RtpPayload& payload,
                           RtpPathEstimator::Transmission transmission);

  RtpHistory& get_history(Track track) { return histories_[std::to_underlying(track)]; }
  [[nodiscard]] const RtpHistory& get_history(Track track) const {
    return histories_[std::to_underlying(track)];
  }

  RtpFormats formats_;
  PacketSender send_packet_;
  bool prefers_low_delay_;
  std::array<RtpHistory, 2> histories_;
  std::array<TrackCounters, 2> counters_;
  RepairCounters repair_counters_;
  RtpPathEstimator path_;

  /// The first video packet that has not been sent.
  int64_t unsent_sequence_ = 0;
  size_t unsent_bytes_ = 0;
  bool needs_keyframe_ = true;

  std::deque<int64_t> retransmissions_;
  /// Each video packet earns one retransmission, which bounds what a viewer's feedback costs.
  int64_t retransmission_budget_ = 0;
  uint16_t retransmission_sequence_ = 0;
  size_t padding_bytes_ = 0;

  /// The first video packet that may yet need parity.
  int64_t unprotected_sequence_ = 0;
  std::deque<Parity> parity_queue_;
  uint16_t parity_sequence_ = 0;
};

}  // namespace zephyr
