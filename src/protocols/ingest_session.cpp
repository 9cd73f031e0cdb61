#include "protocols/ingest_session.h"

#include <spdlog/spdlog.h>

#include "edge/client_log.h"

namespace zephyr {
namespace {

/// A shorter claim waits for a valid frame, so that unusable media supersedes no broadcast.
constexpr Duration min_anticipated_claim_duration = 100ms;

}  // namespace

std::expected<std::shared_ptr<IngestSession>, PublisherClosed> IngestSession::start_session(
    Worker& worker, const StreamName& name, std::string_view token, Callbacks callbacks) {
  auto session = std::make_shared<IngestSession>(worker, std::move(callbacks));
  auto publication = worker.open_publication(name, token, *session);
  if (!publication) {
    return std::unexpected(publication.error());
  }
  session->publication_ = std::move(*publication);
  session->publication_->request_ticket();
  return session;
}

void IngestSession::handle_ticket(const TicketIssued& event) {
  ticket_ = event.ticket;
  if (std::exchange(is_ticket_overdue_, false)) {
    handle_overdue_ticket(event);
    return;
  }
  const std::optional<TimePoint> connection_time =
      callbacks_.get_connection_time ? callbacks_.get_connection_time() : std::nullopt;
  if (callbacks_.send_ping) {
    is_ping_outstanding_ = true;
    callbacks_.send_ping();
  } else if (connection_time > event.last_contention_time &&
             worker_.get_time() - ticket_request_time_ >= min_anticipated_claim_duration) {
    claim_before_start();
  } else {
    start_before_claim();
  }
}

void IngestSession::start_without_registrars() {
  is_ticket_overdue_ = !std::exchange(is_confirmation_pending_, false);
  early_connection_time_ = callbacks_.get_connection_time();
  callbacks_.confirm_start();
}

void IngestSession::handle_overdue_ticket(const TicketIssued& event) {
  if (!pending_frames_.empty() && early_connection_time_ > event.last_contention_time) {
    claim_stream();
  } else if (const std::optional<PendingEnd> end = std::exchange(pending_end_, std::nullopt)) {
    close_session(/*ends_stream=*/true, end->lost_frame_count);
  } else {
    confirmation_time_ = worker_.get_time();
  }
}

void IngestSession::handle_ping_reply() {
  if (std::exchange(is_ping_outstanding_, false)) {
    claim_before_start();
  }
}

void IngestSession::handle_ping_timeout() {
  if (std::exchange(is_ping_outstanding_, false)) {
    start_before_claim();
  }
}

void IngestSession::start_before_claim() {
  confirmation_time_ = worker_.get_time();
  callbacks_.confirm_start();
}

void IngestSession::claim_before_start() {
  is_confirmation_pending_ = true;
  claim_stream();
}

void IngestSession::claim_stream() {
  confirmation_time_ = never;
  is_claiming_ = true;
  const Result<void> result = publication_->claim_stream(
      std::move(ticket_), 0,
      {.accepts_keyframe_requests = callbacks_.request_keyframe != nullptr,
       .has_timeline = true,
       .accepts_metadata = true,
       .has_unconfirmed_end = callbacks_.has_unconfirmed_end});
  if (!result) {
    publication_->close_publisher(/*ends_stream=*/false);
    handle_closed({.reason = get_refusal_reason(result.error()), .detail = result.error().message});
  }
}

Result<void> IngestSession::publish_frame(BuiltFrame frame, TimePoint ingest_time) {
  MediaFrame& media = frame.media;
  if (Result<void> result = publication_->charge_frame(media, media.count_payload_bytes());
      !result) {
    return result;
  }
  const FrameSequence sequence =
      next_sequence_ + frame.lost_frame_count + std::exchange(unreported_frame_count_, 0);
  next_sequence_ = sequence + 1;
  if (!publication_->is_accepted()) {
    if (ingest_time >= confirmation_time_) {
      claim_stream();
    }
    pending_bytes_ += sizeof(TimelineFrame) + media.payload.size();
    if (media.configuration) {
      pending_bytes_ +=
          media.configuration->video_record.size() + media.configuration->audio_record.size();
    }
    if (pending_bytes_ > max_pending_bytes) {
      return make_error(
          "more than {} bytes of media arrived before the claim was accepted; send in real time",
          max_pending_bytes);
    }
  }
  timeline_.add_frame({std::move(media), ingest_time, sequence});
  release_frames(ingest_time);
  return {};
}

void IngestSession::publish_metadata(const MetadataItem& item) {
  if (!metadata_.add_item(item, worker_.get_time())) {
    worker_.get_statistics().skipped_messages.add();
  }
}

void IngestSession::handle_metadata(const MetadataSubmitted& event) {
  if (!metadata_.add_admitted_item(event.item)) {
    worker_.get_statistics().skipped_messages.add();
  }
}

void IngestSession::skip_frames(uint64_t frame_count) {
  unreported_frame_count_ += frame_count;
  if (unreported_frame_count_ > 0 && publication_->is_accepted() && !timeline_.get_release_time()) {
    next_sequence_ = next_sequence_ + std::exchange(unreported_frame_count_, 0);
    publication_->drop_frame(next_sequence_ - 1);
  }
}

void IngestSession::release_frames(TimePoint now) {
  while (std::optional<TimelineFrame> frame = timeline_.take_frame(now)) {
    metadata_.write_items(frame->media);
    if (publication_->is_accepted()) {
      forward_frame(std::move(*frame));
    } else {
      publication_->keep_unclaimed_frame(frame->media);
      pending_frames_.push_back(std::move(*frame));
    }
  }
  if (const std::optional<TimePoint> release_time = timeline_.get_release_time()) {
    // After a pause of the edge, the frames that end the hold may still be unread.
    hold_timer_.expires_after(*release_time - now);
    hold_timer_.async_wait([weak_self = weak_from_this(), release_time](const auto& error) {
      if (const auto self = weak_self.lock(); self && !error) {
        self->release_frames(*release_time);
      }
    });
  }
}

void IngestSession::forward_frame(TimelineFrame frame) {
  publication_->publish_frame(frame.sequence, frame.arrival_time, std::move(frame.media));
}

void IngestSession::close_session(bool ends_stream, uint64_t lost_frame_count,
                                  bool has_unknown_end) {
  lost_frame_count += std::exchange(unreported_frame_count_, 0);
  release_frames(never);
  confirmation_time_ = never;
  if ((std::exchange(is_claiming_, false) || is_ticket_overdue_) && ends_stream &&
      !pending_frames_.empty()) {
    pending_end_ = {shared_from_this(), lost_frame_count};
  } else if (!pending_end_) {
    // Without the round trip, a claim could take the stream from a newer publisher.
    discard_pending_frames("the publisher left before its claim was accepted");
    publication_->close_publisher(ends_stream, lost_frame_count, has_unknown_end);
  }
}

void IngestSession::discard_pending_frames(std::string_view reason) {
  if (const size_t frame_count = std::exchange(pending_frames_, {}).size(); frame_count > 0) {
    spdlog::log(select_client_log_level(/*is_authorized_publisher=*/true, spdlog::level::warn),
                "discarding {} frames of stream {}: {}", frame_count, get_name().get_text(),
                reason);
  }
}

void IngestSession::handle_closed(const PublisherClosed& event) {
  is_claiming_ = false;
  is_ticket_overdue_ = false;
  confirmation_time_ = never;
  timeline_ = {};
  if (const std::optional<PendingEnd> end = std::exchange(pending_end_, std::nullopt)) {
    discard_pending_frames(event.detail);
  } else {
    callbacks_.close(event);
  }
}

void IngestSession::handle_claim_accepted(const ClaimAccepted& /*event*/) {
  is_claiming_ = false;
  for (TimelineFrame& frame : std::exchange(pending_frames_, {})) {
    forward_frame(std::move(frame));
  }
  if (const std::optional<PendingEnd> end = std::exchange(pending_end_, std::nullopt)) {
    publication_->close_publisher(/*ends_stream=*/true, end->lost_frame_count);
  } else if (is_confirmation_pending_) {
    callbacks_.confirm_start();
  }
}

void IngestSession::handle_keyframe_request(const KeyframeRequested& /*event*/) {
  if (callbacks_.request_keyframe && !pending_end_) {
    callbacks_.request_keyframe();
  }
}

}  // namespace zephyr
