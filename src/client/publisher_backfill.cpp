// A `Publisher`'s uploads of unacknowledged segments, and the end that waits for them.

#include "client/publisher_session.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

/// One chunk per tick is 26 Mbit/s.
constexpr size_t max_backfill_chunk_bytes = size_t{32} << 10;
constexpr size_t min_backfill_chunk_bytes = 1200;

}  // namespace

bool Publisher::release_segment(uint32_t index, TimePoint now) {
  if (backlog_.find_segment(index) == nullptr) {
    return false;
  }
  next_repetition_time_ = TimePoint::min();
  upload_position_ = {};
  backfill_timer_.set_expiry(now);
  backlog_.remove_segment(index);
  return true;
}

void Publisher::complete_live_segment(Session& session, TimePoint now) {
  const std::optional<uint32_t> index = std::exchange(session.live_segment, std::nullopt);
  if (SegmentBacklog::Entry* entry = index ? backlog_.find_segment(*index) : nullptr) {
    if (&session == find_sending_session()) {
      entry->upload_time = now + config_.acknowledgement_timeout;
    }
    listener_.handle_segment_sent(session.attempt, session.get_segment_id(*index), entry->frames,
                                  session.last_frame_time);
  }
}

void Publisher::advance_backfill(TimePoint now) {
  Session* const session = find_sending_session();
  if (is_ending_ && !is_finished_ && backlog_.get_segment_count() == 0) {
    end_stream(now);
  } else if (session != nullptr && !session->takes_segments) {
    if (is_ending_ && session == current_ && !try_move_to_recording_edge(now)) {
      end_stream(now);
    }
  } else if (session != nullptr) {
    send_backfill_chunk(*session, now);
    const bool has_work = session->upload || (is_ending_ && backlog_.get_segment_count() == 0);
    backfill_timer_.set_expiry(
        std::max(now + Duration(1), has_work ? now : get_next_upload_time()));
  }
}

bool Publisher::try_move_to_recording_edge(TimePoint now) {
  if (std::ranges::count(non_recording_edges_, current_->edge_address) == 0) {
    non_recording_edges_.push_back(current_->edge_address);
  }
  std::vector<std::string> addresses = *selector_.get_edges();
  std::erase_if(addresses, [&](const std::string& address) {
    return std::ranges::count(non_recording_edges_, address) > 0;
  });
  if (addresses.empty() || current_->has_sent_end) {
    return false;
  }
  switch_edge(make_edge_list(std::move(addresses)), HandoverMode::close, now);
  return true;
}

void Publisher::handle_void_ticket(Session& session, const proto::native::VoidTicket& notice,
                                   TimePoint now) {
  if (&session != current_) {
    handle_session_failure(session, {notice.detail()}, now);
    return;
  }
  accept_timer_.cancel_expiry();
  // The pending frames join the backlog, and no session carries them.
  while (sessions_.size() > 1) {
    remove_session(*sessions_.front(), {notice.detail()});
  }
  session.epoch.reset();
  void_ticket_detail_ = notice.detail();
  end_broadcast(now);
  if (!is_finished_) {
    session.epoch = from_proto(notice.epoch());
    backlog_.reset_upload_times();
    backfill_timer_.set_expiry(now);
    report_upload_progress(now);
    update_state(now);
  }
}

void Publisher::report_upload_progress(TimePoint now) {
  if (void_ticket_detail_) {
    recovery_timer_.set_expiry(now + config_.acknowledgement_timeout + config_.accept_timeout);
  }
  listener_.handle_upload_progress();
}

void Publisher::finish_recovery(TimePoint /*now*/) {
  const size_t lost_count = backlog_.get_segment_count();
  finish_broadcast(make_error(
      "publisher of {} was rejected: {}{}", name_.get_text(), void_ticket_detail_.value(),
      lost_count == 0 ? "" : fmt::format("; {} segments could not be uploaded", lost_count)));
}

void Publisher::end_stream(TimePoint now) {
  if (void_ticket_detail_) {
    finish_recovery(now);
    return;
  }
  end_deadline_ = std::min(end_deadline_, now + config_.accept_timeout);
  Session* const session = find_sending_session();
  if (!was_accepted_ || (session == nullptr && now >= end_deadline_)) {
    finish_broadcast(!was_accepted_ || is_recording_
                         ? Result<void>()
                         : make_error("the broadcast of {} ended while no edge was connected",
                                      name_.get_text()));
    return;
  }
  // A pending claim may yet supersede `session`, and would then restart the broadcast.
  const bool has_pending_claim = current_ != nullptr && current_ != session && now < end_deadline_;
  if (session == nullptr || has_pending_claim ||
      session->get_uplink(now).has_queued_frames(session->channel.get_id())) {
    backfill_timer_.set_expiry(now + Duration(1));
  } else if (!std::exchange(session->has_sent_end, true)) {
    if (current_ != session) {
      retire_current_session(HandoverMode::close);
    }
    selector_.cancel_retry();
    proto::native::ClientMessage message;
    message.mutable_close()->set_ends_stream(true);
    session->channel.send_control(message);
  }
}

TimePoint Publisher::get_next_upload_time() const {
  const TimePoint time = backlog_.get_next_upload_time();
  return time == TimePoint::min() ? time : std::max(time, next_repetition_time_);
}

void Publisher::send_backfill_chunk(Session& session, TimePoint now) {
  std::optional<Upload>& upload = session.upload;
  if (policy_.is_backfill_paused(now) || (!upload && now < get_next_upload_time())) {
    return;
  }
  if (!upload) {
    const TimePoint due_time = backlog_.get_next_upload_time();
    if (due_time != TimePoint::min()) {
      next_repetition_time_ = now + config_.acknowledgement_timeout;
    }
    const uint32_t index = *backlog_.find_due_segment(due_time);
    upload = Upload{
        index, backlog_.find_segment(index)->frames.encode_segment(session.get_segment_id(index))};
  }
  const size_t allowance = session.get_uplink(now).request_backfill_allowance(now);
  if (allowance < min_backfill_chunk_bytes) {
    return;
  }
  const size_t size = std::min({allowance, max_backfill_chunk_bytes, upload->remaining.size()});
  const SegmentChunk chunk{upload->index, size == upload->remaining.size(),
                           upload->remaining.get_span().first(size)};
  append_segment_chunk(session.channel.get_stream().prepare_output(), session.channel.get_id(),
                       chunk);
  upload->remaining = upload->remaining.get_slice(size);
  upload->sent_bytes += size;
  if (const std::pair position(upload->index, upload->sent_bytes); position > upload_position_) {
    upload_position_ = position;
    report_upload_progress(now);
  }
  if (chunk.is_last) {
    upload.reset();
    if (SegmentBacklog::Entry* entry = backlog_.find_segment(chunk.index)) {
      entry->upload_time = now + config_.acknowledgement_timeout;
      listener_.handle_segment_sent(session.attempt, session.get_segment_id(chunk.index),
                                    entry->frames, now);
    }
  }
}

}  // namespace zephyr
