#include "edge/publication.h"

#include "edge/worker.h"

namespace zephyr {

Publication::Publication(Worker& worker, PublisherId id, StreamName name, std::string_view token,
                         PublicationListener& listener, bool is_resume_only)
    : worker_(worker),
      id_(id),
      name_(std::move(name)),
      listener_(listener),
      is_resume_only_(is_resume_only),
      recording_claims_(read_recording_claims(token)),
      token_(token),
      budget_(worker.shared_state_.ingest_debts, name_.get_id()),
      revocation_watch_(worker.get_authorizer().get_revocations().watch_credential(
          token, [this] { handle_revocation(); })) {
  budget_.inherit_debt(worker_.get_time());
  worker_.publications_.emplace(id_, this);
  ++worker_.publication_counts_[name_.get_id()];
  worker_.statistics_.publishers.add();
}

Publication::~Publication() {
  close_publisher(false);
  worker_.publications_.erase(id_);
  if (--worker_.publication_counts_.at(name_.get_id()) == 0) {
    worker_.publication_counts_.erase(name_.get_id());
  }
  worker_.statistics_.publishers.add(-1);
}

void Publication::request_ticket() {
  if (state_ == State::idle) {
    state_ = State::ticket_requested;
    worker_.send_command(RequestTicket{id_, name_});
  }
}

Result<void> Publication::claim_stream(Bytes ticket, uint32_t attempt, PublishOptions options,
                                       std::string_view new_token) {
  if (state_ == State::ticket_requested) {
    Result<void> authorization = verify_token_again(new_token);
    if (authorization) {
      authorization = add_new_token(new_token);
    }
    if (!authorization) {
      worker_.statistics_.refused_publishers.add();
      return authorization;
    }
  } else if (state_ != State::idle) {
    return {};
  }
  state_ = State::claiming;
  std::string().swap(token_);
  options.record &= recording_claims_.is_recorded;
  options.regions = recording_claims_.regions;
  worker_.send_command(
      ClaimStream{id_, name_, std::move(ticket), attempt, std::move(options), is_resume_only_});
  return {};
}

Result<void> Publication::verify_token_again(std::string_view new_token) const {
  const TokenVerifier* const verifier = worker_.config_.token_verifier;
  if (verifier == nullptr) {
    return {};
  }
  const WallTime now = worker_.clock_.get_wall_time();
  Result<void> authorization = verifier->verify_token(token_, TokenScope::publish, name_, now);
  if (!authorization && (verifier->has_only_expired(token_, TokenScope::publish, name_, now) ||
                         verifier->verify_token(new_token, TokenScope::publish, name_, now))) {
    return {};
  }
  return authorization;
}

Result<void> Publication::add_new_token(std::string_view new_token) {
  if (new_token.empty() || new_token == token_) {
    return {};
  }
  new_token_watch_ = worker_.get_authorizer().get_revocations().watch_credential(
      new_token, [this] { handle_revocation(); });
  RecordingClaims claims = read_recording_claims(new_token);
  recording_claims_.is_recorded &= claims.is_recorded;
  // `new_token` may be unverified, so it widens no limit.
  if (!recording_claims_.regions.empty()) {
    if (claims.regions.empty()) {
      return {};
    }
    std::erase_if(claims.regions, [&](const std::string& region) {
      return std::ranges::count(recording_claims_.regions, region) == 0;
    });
    if (claims.regions.empty() && recording_claims_.is_recorded) {
      return make_error(
          R"(the "record_regions" of the tokens for the ticket and for the claim have no region in common)");
    }
  }
  recording_claims_.regions = std::move(claims.regions);
  return {};
}

Result<void> Publication::charge_frame(const MediaFrame& frame, size_t input_bytes,
                                       const std::optional<SegmentPosition>& segment) {
  return budget_.charge_frame(frame, input_bytes, segment, worker_.get_time());
}

Result<void> Publication::charge_overhead(int64_t overhead_bytes, size_t input_bytes) {
  return budget_.charge_overhead(overhead_bytes, input_bytes, worker_.get_time());
}

void Publication::publish_frame(FrameSequence sequence, TimePoint ingest_time, MediaFrame media,
                                std::optional<SegmentPosition> segment) {
  if (is_accepted()) {
    worker_.statistics_.published_frames.add();
    worker_.send_command(PublishFrame{id_, sequence, ingest_time, std::move(media), segment});
  }
}

void Publication::keep_unclaimed_frame(MediaFrame media) {
  if (recording_claims_.is_recorded &&
      (state_ == State::ticket_requested || state_ == State::claiming)) {
    worker_.send_command(KeepUnclaimedFrame{id_, std::move(media)});
  }
}

void Publication::drop_frame(FrameSequence sequence) {
  if (is_accepted()) {
    worker_.send_command(DropFrame{id_, sequence});
  }
}

void Publication::upload_segment(uint32_t index, SharedBytes bytes) {
  if (accepts_media()) {
    worker_.send_command(UploadSegment{id_, index, std::move(bytes)});
  }
}

void Publication::close_publisher(bool ends_stream, uint64_t lost_frame_count,
                                  bool has_unknown_end) {
  if (state_ != State::idle && state_ != State::closed) {
    worker_.send_command(ClosePublisher{id_, ends_stream, lost_frame_count, has_unknown_end});
  }
  state_ = State::closed;
}

void Publication::handle_revocation() {
  if (state_ != State::closed) {
    close_publisher(/*ends_stream=*/is_accepted(), 0, /*has_unknown_end=*/true);
    listener_.handle_closed({id_, CloseReason::rejected, std::string(revoked_token_message)});
  }
}

void Publication::handle_event(const CoreEvent& event) {
  if (state_ == State::closed) {
    return;
  }
  if (const auto* ticket = std::get_if<TicketIssued>(&event)) {
    listener_.handle_ticket(*ticket);
  } else if (const auto* accepted = std::get_if<ClaimAccepted>(&event)) {
    state_ = State::accepted;
    budget_.inherit_debt(worker_.get_time());
    listener_.handle_claim_accepted(*accepted);
  } else if (const auto* closed = std::get_if<PublisherClosed>(&event)) {
    state_ = closed->void_epoch ? State::void_ticket : State::closed;
    listener_.handle_closed(*closed);
  } else if (const auto* request = std::get_if<KeyframeRequested>(&event)) {
    listener_.handle_keyframe_request(*request);
  } else if (const auto* metadata = std::get_if<MetadataSubmitted>(&event)) {
    listener_.handle_metadata(*metadata);
  } else if (const auto* lease = std::get_if<LeaseChanged>(&event)) {
    has_lease_lapsed_ = lease->has_lapsed;
  } else {
    listener_.handle_segment_acknowledged(std::get<SegmentAcknowledged>(event));
  }
}

}  // namespace zephyr
