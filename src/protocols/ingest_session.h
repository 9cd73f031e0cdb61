#pragma once

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <vector>

#include "base/publisher_timeline.h"
#include "edge/worker.h"
#include "media/frame_builder.h"
#include "media/metadata_writer.h"

namespace zephyr {

/// Runs the ticket and claim steps for a publisher whose protocol has neither, such as RTMP.
///
/// The claim waits for a round trip with the client. It shows that the client was still connected
/// after the ticket was read, so an edge that resumes from a pause cannot take a stream back for an
/// abandoned connection. The round trip is a ping where the protocol has one: the client is then
/// told to start only once the claim is accepted, and its first keyframe cannot expire during the
/// claim. Otherwise it is the first frame that arrives after the client was told to start. A client
/// that has connected after `TicketIssued::last_contention_time` needs no round trip.
class IngestSession final : private PublicationListener,
                            public std::enable_shared_from_this<IngestSession> {
 public:
  /// The limit on frames that wait for the claim; a publisher that exceeds it is closed.
  static constexpr size_t max_pending_bytes = size_t{64} << 20;

  struct Callbacks {
    /// Tells the client to send media.
    std::function<void()> confirm_start;
    /// Closes the client's connection. No call follows.
    std::function<void(const PublisherClosed&)> close;
    /// Unset if the protocol cannot ask for a keyframe.
    std::function<void()> request_keyframe;
    /// Unset if the protocol has no ping. `handle_ping_reply` or `handle_ping_timeout` follows.
    std::function<void()> send_ping;
    /// Optional. Returns a time after which the client has sent a packet, if it still waits for
    /// `confirm_start`.
    std::function<std::optional<TimePoint>()> get_connection_time;
    /// See `PublishOptions`.
    bool has_unconfirmed_end = false;
  };

  static std::expected<std::shared_ptr<IngestSession>, PublisherClosed> start_session(
      Worker& worker, const StreamName& name, std::string_view token, Callbacks callbacks);

  IngestSession(Worker& worker, Callbacks callbacks)
      : worker_(worker), callbacks_(std::move(callbacks)), hold_timer_(worker.get_io_context()) {}

  /// These are ignored unless a ping is outstanding.
  void handle_ping_reply();
  void handle_ping_timeout();

  /// Tells a client that cannot wait any longer to start. Its frames wait for the acceptance.
  /// Requires `Callbacks::get_connection_time`, and that `confirm_start` has not been called.
  void start_without_registrars();

  /// Viewers get `frame.lost_frame_count` frames as a gap before it. An error ends the session.
  Result<void> publish_frame(BuiltFrame frame, TimePoint ingest_time);
  /// Adds `item` to the next video frame, or counts it as skipped.
  void publish_metadata(const MetadataItem& item);
  /// Viewers get `frame_count` lost frames as a gap, without waiting for the next frame.
  void skip_frames(uint64_t frame_count);
  /// See `ClosePublisher`. Only the first call has an effect, and no callback follows. If a
  /// broadcast ends before its acceptance, the session outlives its owner to publish its frames.
  void close_session(bool ends_stream, uint64_t lost_frame_count = 0, bool has_unknown_end = false);

  [[nodiscard]] const StreamName& get_name() const { return publication_->get_name(); }
  [[nodiscard]] bool has_lease_lapsed() const { return publication_->has_lease_lapsed(); }
  /// See `IngestBudget::get_resume_time`.
  [[nodiscard]] TimePoint get_resume_time() const { return publication_->get_resume_time(); }

 private:
  struct PendingEnd {
    std::shared_ptr<IngestSession> self;
    uint64_t lost_frame_count = 0;
  };

  void handle_overdue_ticket(const TicketIssued& event);
  void start_before_claim();
  void claim_before_start();
  void claim_stream();
  /// Publishes the frames that `timeline_` releases at `now`, or queues them for the acceptance.
  void release_frames(TimePoint now);
  void forward_frame(TimelineFrame frame);
  void discard_pending_frames(std::string_view reason);

  void handle_ticket(const TicketIssued& event) override;
  void handle_claim_accepted(const ClaimAccepted& event) override;
  void handle_closed(const PublisherClosed& event) override;
  void handle_keyframe_request(const KeyframeRequested& event) override;
  void handle_metadata(const MetadataSubmitted& event) override;

  Worker& worker_;
  Callbacks callbacks_;
  std::unique_ptr<Publication> publication_;
  Bytes ticket_;
  PublisherTimeline timeline_;
  MetadataWriter metadata_;
  boost::asio::steady_timer hold_timer_;
  /// The ticket's round trip to the quorum predicts that of the claim.
  TimePoint ticket_request_time_ = worker_.get_time();
  /// The client has started before the ticket, which has not arrived yet.
  bool is_ticket_overdue_ = false;
  /// The result of `Callbacks::get_connection_time` at that start.
  std::optional<TimePoint> early_connection_time_;
  bool is_ping_outstanding_ = false;
  /// The client is told to start once the claim is accepted.
  bool is_confirmation_pending_ = false;
  /// When the client was told to start; `never` before that, and after the claim or the close.
  TimePoint confirmation_time_ = never;
  /// Frames that have left `timeline_` before the acceptance.
  std::vector<TimelineFrame> pending_frames_;
  size_t pending_bytes_ = 0;
  FrameSequence next_sequence_;
  /// Skipped frames that follow pending or held ones, and have no sequence numbers yet.
  uint64_t unreported_frame_count_ = 0;
  /// From the claim until its answer or `close_session`.
  bool is_claiming_ = false;
  std::optional<PendingEnd> pending_end_;
};

}  // namespace zephyr
