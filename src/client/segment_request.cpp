#include "client/segment_request.h"

namespace zephyr {

SegmentRequest::SegmentRequest(Client& client, std::string address, const SegmentInfo& info,
                               const proto::native::ClientMessage& message, TimePoint now)
    : address_(std::move(address)), info_(info) {
  channel_.emplace(client, address_, static_cast<ChannelListener&>(*this), now,
                   ConnectionUse::replay);
  channel_->send_control(message);
}

void SegmentRequest::handle_control(const proto::native::EdgeMessage& message, TimePoint now) {
  if (listener_ != nullptr) {
    listener_->handle_control(message, now);
  } else if (message.has_closed()) {
    channel_.reset();
  }
}

Result<void> SegmentRequest::handle_data(const NativeMessage& message, TimePoint now) {
  if (message.type != NativeMessageType::segment) {
    return ChannelListener::handle_data(message, now);
  }
  const Result<std::optional<uint32_t>> index = assemble_segment(received_, message.body);
  if (!index) {
    return std::unexpected(index.error());
  }
  if (!index->has_value()) {
    return {};
  }
  if (const Result<void> verification = verify_received_bytes(); !verification) {
    handle_edge_failure(verification.error(), now);
  } else if (listener_ != nullptr) {
    listener_->handle_verified_segment(SharedBytes(std::move(received_)), now);
  } else {
    bytes_ = SharedBytes(std::move(received_));
    channel_.reset();
  }
  return {};
}

Result<void> SegmentRequest::verify_received_bytes() const {
  const Result<SegmentHeader> header = verify_segment(received_);
  if (!header) {
    return std::unexpected(header.error());
  }
  if (header->id != info_.id) {
    return make_error("received segment {} instead of {}", format_segment_id(header->id),
                      format_segment_id(info_.id));
  }
  if (received_.size() < info_.size_bytes) {
    // The store of the listed segment is down, and another one has its incomplete version.
    return make_error("received {} of the {} bytes of segment {}", received_.size(),
                      info_.size_bytes, format_segment_id(info_.id));
  }
  return {};
}

void SegmentRequest::handle_edge_failure(const Error& error, TimePoint now) {
  if (listener_ != nullptr) {
    listener_->handle_edge_failure(error, now);
  } else {
    channel_.reset();
  }
}

void SegmentRequest::handle_edge_unavailable(const std::string& alternate_address, TimePoint now) {
  if (listener_ != nullptr) {
    listener_->handle_edge_unavailable(alternate_address, now);
  }
}

}  // namespace zephyr
