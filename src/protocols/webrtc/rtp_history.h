#pragma once

#include <deque>

#include "protocols/webrtc/rtp_packet.h"

namespace zephyr {

/// The packets of one frame for one viewer.
struct RtpFrame {
  /// These own the payloads' bytes.
  FramePtr frame;
  std::shared_ptr<const CodecConfiguration> configuration;
  /// Lacks the marker and the sequence numbers.
  RtpHeader header;
  std::vector<RtpPayload> payloads;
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
    [[nodiscard]] TimePoint get_ingest_time() const { return frame->frame->ingest_time; }
  };

  void add_frame(RtpFrame frame) {
    const RtpFrame& stored = frames_.emplace_back(std::move(frame));
    for (size_t index = 0; index < stored.payloads.size(); ++index) {
      packets_.push_back({&stored, static_cast<uint16_t>(index)});
    }
  }

  void skip_sequence() { packets_.emplace_back(); }

  /// Removes the frames that are past their deadline, and the oldest beyond `max_packet_count`.
  void evict_frames(TimePoint now) {
    while (!packets_.empty() &&
           (packets_.front().frame == nullptr || packets_.size() > max_packet_count ||
            now - packets_.front().get_ingest_time() > relay_frame_deadline)) {
      if (packets_.front().frame != nullptr && packets_.front().ends_frame()) {
        frames_.pop_front();
      }
      packets_.pop_front();
      ++begin_sequence_;
    }
  }

  /// Null unless the history has the packet.
  [[nodiscard]] Packet* find_packet(int64_t sequence) {
    const bool is_in_range = begin_sequence_ <= sequence && sequence < get_end_sequence();
    Packet* packet = is_in_range ? &packets_[sequence - begin_sequence_] : nullptr;
    return packet != nullptr && packet->frame != nullptr ? packet : nullptr;
  }

  [[nodiscard]] int64_t get_begin_sequence() const { return begin_sequence_; }
  [[nodiscard]] int64_t get_end_sequence() const { return begin_sequence_ + std::ssize(packets_); }

 private:
  std::deque<RtpFrame> frames_;
  std::deque<Packet> packets_;
  int64_t begin_sequence_ = 0;
};

}  // namespace zephyr
