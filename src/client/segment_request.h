#pragma once

#include "client/client.h"
#include "wire/segment_format.h"

namespace zephyr {

/// One attempt to fetch and verify a recorded segment at one edge. Without a listener, it keeps
/// the outcome.
class SegmentRequest final : private ChannelListener {
 public:
  /// Gets all events of the channel but its data, and a wrong segment as an edge failure. A
  /// callback may destroy the request.
  class Listener : public ChannelListener {
   public:
    virtual void handle_verified_segment(const SharedBytes& bytes, TimePoint now) = 0;
  };

  /// `message` is the request for the segment `info`.
  SegmentRequest(Client& client, std::string address, const SegmentInfo& info,
                 const proto::native::ClientMessage& message, TimePoint now);

  void set_listener(Listener& listener) { listener_ = &listener; }

  [[nodiscard]] bool is_pending() const { return channel_.has_value(); }
  /// Empty while the request is pending, and after a failure.
  [[nodiscard]] const std::optional<SharedBytes>& get_bytes() const { return bytes_; }
  [[nodiscard]] const std::string& get_address() const { return address_; }
  /// The request must be pending.
  [[nodiscard]] EdgeConnection& get_connection() { return channel_->get_connection(); }

 private:
  void handle_control(const proto::native::EdgeMessage& message, TimePoint now) override;
  Result<void> handle_data(const NativeMessage& message, TimePoint now) override;
  void handle_edge_failure(const Error& error, TimePoint now) override;
  void handle_edge_unavailable(const std::string& alternate_address, TimePoint now) override;

  [[nodiscard]] Result<void> verify_received_bytes() const;

  std::string address_;
  SegmentInfo info_;
  Listener* listener_ = nullptr;
  std::optional<EdgeChannel> channel_;
  Bytes received_;
  std::optional<SharedBytes> bytes_;
};

}  // namespace zephyr
