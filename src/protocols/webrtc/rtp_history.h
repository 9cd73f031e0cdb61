#pragma once

#include <deque>

#include "last_mile/ring_queue.h"
#include "protocols/webrtc/rtp_packet.h"

namespace zephyr {

/// The payloads of one frame, which a worker's viewers share.
struct RtpPacketization {
  /// These own the payloads' bytes.
  FramePtr frame;
  std::shared_ptr<const CodecConfiguration> configuration;
  std::vector<RtpPayload> payloads;
  /// `payloads` is then empty.
  bool has_too_many_units = false;
};

/// The packets of one frame for one viewer.
struct RtpFrame {
  explicit RtpFrame(std::shared_ptr<const RtpPacketization> packetization)
      : owner(std::move(packetization)),
        payloads(owner->payloads),
        ingest_time(owner->frame->ingest_time),
        track(owner->frame->media.track),
        is_keyframe(owner->frame->media.is_keyframe) {}

  std::shared_ptr<const RtpPacketization> owner;
  /// Some or all of those of `owner`.
  std::span<const RtpPayload> payloads;
  TimePoint ingest_time;
  /// Of the first packet; set by `RtpHistory`.
  int64_t first_sequence = 0;
  Track track;
  bool is_keyframe;
  /// Lacks the marker and the sequence numbers.
  RtpHeader header;
};

/// A track's packets from their creation to their deadline, by extended sequence number.
class RtpHistory {
 public:
  /// Well under half of the sequence number space, so that a packet's SRTP index is unambiguous.
  static constexpr size_t max_packet_count = 1 << 14;

  struct Packet {
    /// Null for a skipped sequence number.
    const RtpFrame* frame = nullptr;
    uint16_t index_in_frame = 0;
    /// Of the first transmission. A repetition reuses the SRTP nonce, so its bytes must not change.
    uint16_t transport_sequence = 0;
    uint8_t transmission_count = 0;
    /// Transmissions that are queued, or that no report has called lost.
    uint8_t outstanding_count = 0;
    bool is_received = false;
    TimePoint send_time;

    [[nodiscard]] const RtpPayload& get_payload() const { return frame->payloads[index_in_frame]; }
    [[nodiscard]] bool ends_frame() const { return index_in_frame + 1U == frame->payloads.size(); }
    [[nodiscard]] TimePoint get_ingest_time() const { return frame->ingest_time; }
  };

  void add_frame(RtpFrame frame) {
    frame.first_sequence = get_end_sequence();
    const RtpFrame& stored = frames_.emplace_back(std::move(frame));
    for (size_t index = 0; index < stored.payloads.size(); ++index) {
      packets_.push_back({&stored, static_cast<uint16_t>(index)});
    }
  }

  void skip_sequence() { packets_.push_back({}); }

  /// Removes the frames that are past their deadline, and the oldest beyond `max_packet_count`.
  /// It reads no packet, since those have left the cache.
  void evict_frames(TimePoint now) {
    while (
        !frames_.empty() &&
        (now - frames_.front().ingest_time > relay_frame_deadline ||
         std::cmp_greater(get_end_sequence() - frames_.front().first_sequence, max_packet_count))) {
      frames_.pop_front();
    }
    packets_.pop_until(frames_.empty() ? get_end_sequence() : frames_.front().first_sequence);
  }

  /// Starts loading what a write of about `packet_count` packets in `frame_count` frames uses.
  void prefetch_for_sending(size_t frame_count, size_t packet_count) const {
    for (size_t index = 0; index < std::min(frame_count + 1, frames_.size()); ++index) {
      prefetch_bytes(&frames_[index], sizeof(RtpFrame) - sizeof(RtpHeader));
    }
    packets_.prefetch_slots(packets_.get_end(), packet_count);
  }
  void prefetch_newest_packets(size_t count) const {
    count = std::min(count, packets_.size());
    packets_.prefetch_slots(packets_.get_end() - count, count);
  }

  /// Null unless the history has the packet.
  [[nodiscard]] Packet* find_packet(int64_t sequence) {
    const bool is_in_range = get_begin_sequence() <= sequence && sequence < get_end_sequence();
    Packet* packet = is_in_range ? &packets_[sequence] : nullptr;
    return packet != nullptr && packet->frame != nullptr ? packet : nullptr;
  }

  [[nodiscard]] int64_t get_begin_sequence() const {
    return static_cast<int64_t>(packets_.get_begin());
  }
  [[nodiscard]] int64_t get_end_sequence() const {
    return static_cast<int64_t>(packets_.get_end());
  }

 private:
  std::deque<RtpFrame> frames_;
  last_mile::RingQueue<Packet> packets_;
};

}  // namespace zephyr
