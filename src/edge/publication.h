#pragma once

#include "auth/publish_token.h"
#include "base/edge_messages.h"
#include "edge/ingest_budget.h"
#include "edge/revocation_monitor.h"

namespace zephyr {

class Worker;

/// For each worker. Only one can be accepted; without a limit, the unaccepted connections of one
/// token could fill the edge's limits on publishers and on SRT connections.
inline constexpr size_t max_stream_publication_count = 16;

/// Receives the core's answers, on the worker thread. Each function may destroy the publication.
class PublicationListener {
 public:
  virtual ~PublicationListener() = default;

  virtual void handle_ticket(const TicketIssued& event) = 0;
  virtual void handle_claim_accepted(const ClaimAccepted& event) = 0;
  /// The last call, unless `event.void_epoch` is set. The publication ignores whatever it is given
  /// afterwards.
  virtual void handle_closed(const PublisherClosed& event) = 0;
  virtual void handle_keyframe_request(const KeyframeRequested& /*event*/) {}
  virtual void handle_metadata(const MetadataSubmitted& /*event*/) {}
  virtual void handle_segment_acknowledged(const SegmentAcknowledged& /*event*/) {}
};

/// An authorized publisher of one stream. Destruction releases it as a lost connection would.
class Publication {
 public:
  /// Adapters call `Worker::open_publication`. For `is_resume_only`, see `ClaimStream`.
  Publication(Worker& worker, PublisherId id, StreamName name, std::string_view token,
              PublicationListener& listener, bool is_resume_only);
  ~Publication();
  Publication(const Publication&) = delete;
  Publication& operator=(const Publication&) = delete;

  /// Starts a new generation. Ignored after an earlier `request_ticket` or `claim_stream`.
  void request_ticket();
  /// `ticket` comes from `handle_ticket`, at any edge. Ignored after an earlier `claim_stream`.
  /// A publication outlives its token's expiry, but starts no broadcast after the removal of its
  /// key, unless `new_token` is valid. A revocation of either token closes the publisher.
  /// After an error the caller closes the publisher.
  Result<void> claim_stream(Bytes ticket, uint32_t attempt, PublishOptions options,
                            std::string_view new_token = {});

  /// Adapters charge each frame as soon as it exists; see `IngestBudget::charge_frame`.
  Result<void> charge_frame(const MediaFrame& frame, size_t input_bytes,
                            const std::optional<SegmentPosition>& segment = std::nullopt);
  Result<void> charge_overhead(int64_t overhead_bytes, size_t input_bytes);
  /// See `IngestBudget::get_resume_time`.
  [[nodiscard]] TimePoint get_resume_time() const { return budget_.get_resume_time(); }

  /// These are ignored unless `is_accepted`. `sequence` rises from 0; a hole becomes a gap.
  void publish_frame(FrameSequence sequence, TimePoint ingest_time, MediaFrame media,
                     std::optional<SegmentPosition> segment = std::nullopt);
  void keep_unclaimed_frame(MediaFrame media);
  void drop_frame(FrameSequence sequence);
  void upload_segment(uint32_t index, SharedBytes bytes);

  /// See `ClosePublisher`. No call to the listener follows.
  void close_publisher(bool ends_stream, uint64_t lost_frame_count = 0,
                       bool has_unknown_end = false);

  /// Called by the worker with the events that carry this publication's id.
  void handle_event(const CoreEvent& event);

  [[nodiscard]] bool is_accepted() const { return state_ == State::accepted; }
  /// Also with a void ticket, when only `upload_segment` has an effect.
  [[nodiscard]] bool accepts_media() const { return is_accepted() || state_ == State::void_ticket; }
  /// See `LeaseChanged`.
  [[nodiscard]] bool has_lease_lapsed() const { return has_lease_lapsed_; }
  [[nodiscard]] const StreamName& get_name() const { return name_; }

 private:
  enum class State : uint8_t { idle, ticket_requested, claiming, accepted, void_ticket, closed };

  [[nodiscard]] Result<void> verify_token_again(std::string_view new_token) const;
  Result<void> add_new_token(std::string_view new_token);
  void handle_revocation();

  Worker& worker_;
  PublisherId id_;
  StreamName name_;
  PublicationListener& listener_;
  bool is_resume_only_;
  RecordingClaims recording_claims_;
  /// Empty after the claim.
  std::string token_;
  IngestBudget budget_;
  State state_ = State::idle;
  bool has_lease_lapsed_ = false;
  RevocationWatch revocation_watch_;
  /// Of the `new_token` of `claim_stream`.
  RevocationWatch new_token_watch_;
};

}  // namespace zephyr
