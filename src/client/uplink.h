#pragma once

#include "client/transport.h"
#include "wire/native_codec.h"

namespace zephyr {

struct UplinkFrame {
  PublishedFrame content;
  MessageTraits traits;

  [[nodiscard]] ChannelId get_channel() const { return ChannelId{traits.channel}; }
};

/// Schedules the media of all publishers of one connection: frames in publish order, then backfill.
/// A frame that cannot arrive by its deadline is dropped, and so is the video that depends on it.
/// Each drop is reported to `ByteStreamListener::handle_frame_drop`.
class Uplink {
 public:
  virtual ~Uplink() = default;

  virtual void send_frame(UplinkFrame frame, TimePoint now) = 0;
  /// The bytes of segment chunks that may be appended to the stream now.
  virtual size_t request_backfill_allowance(TimePoint now) = 0;

  [[nodiscard]] virtual PathEstimate estimate_path(TimePoint now) const = 0;
  /// Sends a short run of padding, so that the estimate can rise to `bits_per_second`.
  virtual void probe_rate(double bits_per_second, TimePoint now) = 0;

  /// True if a control message on `channel` would overtake a frame.
  [[nodiscard]] virtual bool has_queued_frames(ChannelId /*channel*/) const { return false; }
  virtual void remove_channel(ChannelId /*channel*/) {}
  virtual void advance_time(TimePoint /*now*/) {}
};

/// An `Uplink` on a stream that has a `PathEstimate`, and so schedules and drops frames itself.
class DatagramUplink final : public Uplink {
 public:
  explicit DatagramUplink(ByteStream& stream) : stream_(stream) {}

  void send_frame(UplinkFrame frame, TimePoint now) override;
  size_t request_backfill_allowance(TimePoint now) override;
  [[nodiscard]] PathEstimate estimate_path(TimePoint now) const override;
  void probe_rate(double bits_per_second, TimePoint now) override;

 private:
  ByteStream& stream_;
};

}  // namespace zephyr
