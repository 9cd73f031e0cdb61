#pragma once

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <vector>

#include "base/publisher_timeline.h"
#include "edge/worker.h"
#include "media/frame_builder.h"

namespace zephyr {

/// Runs the ticket and claim steps for a publisher whose protocol has neither, such as RTMP.
///
/// The claim waits for a round trip with the client. It shows that the client was still connected
/// after the ticket was read, so an edge that resumes from a pause cannot take a stream back for an
/// abandoned connection. The round trip is a ping where the protocol has one: the client is then
/// told to start only once the claim is accepted, and its first keyframe cannot expire during the
/// claim. Otherwise it is the first frame that arrives after the client was told to start, or, for
/// a client that is never told, any packet that it sent after the ticket was read or after
/// `TicketIssued::last_contention_time`.
class IngestSession final : private PublicationListener,
                            public std::enable_shared_from_this<IngestSession> {
 public:
  /// The limit on frames that wait for the claim; a publisher that exceeds it is closed.
  static constexpr size_t max_pending_bytes = size_t{64} << 20;

  struct SenderProgress {
    /// The client has sent a packet at this time or later.
    TimePoint last_send_time;
    /// When its first media leaves the protocol's receive buffer.
    TimePoint first_release_time;
  };

  struct Callbacks {
    /// Tells the client to send media. Unset with `read_sender_progress`.
    std::function<void()> confirm_start;
    /// Closes the client's connection. No call follows.
    std::function<void(const PublisherClosed&)> close;
    /// Unset if the protocol cannot ask for a keyframe.
    std::function<void()> request_keyframe;
    /// Unset if the protocol has no ping. `handle_ping_reply` or `handle_ping_timeout` follows.
    std::function<void()> send_ping;
    /// Set if the client sends without being told to. The result is empty until it has sent media.
    std::function<std::optional<SenderProgress>()> read_sender_progress;
  };

  static std::expected<std::shared_ptr<IngestSession>, PublisherClosed> start_session(
      Worker& worker, const StreamName& name, std::string_view token, Callbacks callbacks);

  IngestSession(Worker& worker, Callbacks callbacks)
      : worker_(worker),
        callbacks_(std::move(callbacks)),
        hold_timer_(worker.get_io_context()),
        progress_timer_(worker.get_io_context()) {}

  /// These are ignored unless a ping is outstanding.
  void handle_ping_reply();
  void handle_ping_timeout();

  /// Viewers get `frame.lost_frame_count` frames as a gap before it.
  Result<void> publish_frame(BuiltFrame frame, TimePoint ingest_time);
  /// Viewers get `frame_count` lost frames as a gap, without waiting for the next frame.
  void skip_frames(uint64_t frame_count);
  /// See `ClosePublisher`. Only the first call has an effect, and no callback follows. If a
  /// broadcast ends before its acceptance, the session outlives its owner to publish its frames.
  void close_session(bool ends_stream, uint64_t lost_frame_count = 0);

  [[nodiscard]] const StreamName& get_name() const { return publication_->get_name(); }

 private:
  struct PendingEnd {
    std::shared_ptr<IngestSession> self;
    uint64_t lost_frame_count = 0;
    /// Replaces `read_sender_progress` if the broadcast has ended before the ticket.
    std::optional<SenderProgress> progress;
  };

  enum class PingState : uint8_t { unused, outstanding, answered };

  void start_before_claim();
  void poll_sender_progress();
  /// Claims the stream if `read_sender_progress` shows the round trip, and media waits or is due.
  void check_sender_progress();
  void claim_stream();
  /// Publishes the frames that `timeline_` releases at `now`, or queues them for the acceptance.
  void release_frames(TimePoint now);
  void forward_frame(TimelineFrame frame);
  void discard_pending_frames(std::string_view reason);

  void handle_ticket(const TicketIssued& event) override;
  void handle_claim_accepted(const ClaimAccepted& event) override;
  void handle_closed(const PublisherClosed& event) override;
  void handle_keyframe_request(const KeyframeRequested& event) override;

  Worker& worker_;
  Callbacks callbacks_;
  std::unique_ptr<Publication> publication_;
  Bytes ticket_;
  PublisherTimeline timeline_;
  boost::asio::steady_timer hold_timer_;
  boost::asio::steady_timer progress_timer_;
  /// The ticket's round trip to the quorum predicts that of the claim.
  TimePoint ticket_request_time_ = worker_.get_time();
  /// The claim needs this `SenderProgress::last_send_time`; `never` until the ticket.
  TimePoint min_send_time_ = never;
  PingState ping_state_ = PingState::unused;
  /// When the client was told to start; `never` before that, and after the claim or the close.
  TimePoint confirmation_time_ = never;
  /// Frames that have left `timeline_` before the acceptance.
  std::vector<TimelineFrame> pending_frames_;
  size_t pending_bytes_ = 0;
  FrameSequence next_sequence_;
  /// Skipped frames that follow pending or held ones, and have no sequence numbers yet.
  uint64_t unreported_frame_count_ = 0;
  /// Until the ticket or the close.
  bool awaits_ticket_ = true;
  /// From the claim until its answer or `close_session`.
  bool is_claiming_ = false;
  std::optional<PendingEnd> pending_end_;
};

}  // namespace zephyr
