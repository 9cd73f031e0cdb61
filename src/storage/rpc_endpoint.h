#pragma once

#include <array>
#include <deque>
#include <map>

#include "base/message_sender.h"
#include "base/metrics.h"
#include "storage/peer_tracker.h"
#include "storage/request_table.h"
#include "storage/timer_queue.h"

namespace zephyr::storage {

/// The order in which transfers to one node get its window.
enum class TransferPriority : uint8_t { recording, replay, repair };

struct CallOptions {
  /// From the first transmission.
  Duration timeout = 3s;
  /// The segment bytes that the request or its response carries. A call with a nonzero value waits
  /// for room in the destination's window, and fails as soon as the destination is unreachable.
  size_t transfer_bytes = 0;
  TransferPriority priority = TransferPriority::recording;
};

/// A call that fails gets the default value, whose status is `STATUS_UNAVAILABLE`.
/// A remote reply's attachment is valid only while the callback runs.
struct Reply {
  pb::Response response;
  SharedBytes attachment;
  BootId boot_id{};

  [[nodiscard]] bool is_ok() const { return response.status() == pb::STATUS_OK; }
};

/// Request-response calls over unreliable messages, with a `RetransmissionWindow` and a paced
/// congestion window for each destination. No handler gets the repetition of a request whose
/// `Caller` it still keeps for the response. It can get one later, so every handler is idempotent.
/// Calls to the local node share their attachments instead of copying them. Callers bound their own
/// calls.
class RpcEndpoint {
 public:
  using ReplyCallback = std::function<void(const Reply& reply, TimePoint now)>;
  using RequestHandler = std::function<void(const Caller& caller, const pb::Request& request,
                                            const SharedBytes& attachment, TimePoint now)>;

  RpcEndpoint(BootId boot_id, const NetworkView& view, const PeerTracker& peers,
              MessageSender& sender, TimerQueue& timers, RequestHandler handler);

  /// `callback` runs once, after this function has returned, unless the call is cancelled.
  CallId start_call(NodeId destination, pb::Request request, SharedBytes attachment,
                    const CallOptions& options, ReplyCallback callback, TimePoint now);
  /// Does nothing if the call has finished.
  void cancel_call(CallId id, TimePoint now);
  /// True while the call waits for room in its destination's window.
  [[nodiscard]] bool is_queued(CallId id) const {
    const auto call = calls_.find(id);
    return call != calls_.end() && !call->second.deadline;
  }

  void send_response(const Caller& caller, pb::Response response, SharedBytes attachment,
                     TimePoint now);
  void send_status(const Caller& caller, pb::Status status, TimePoint now);

  /// A remote request's attachment is valid only while its handler runs.
  void handle_message(NodeId source, ByteSpan payload, TimePoint now);
  void handle_departures(const HolderSet& nodes, TimePoint now);
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Window;

  /// Requests of one kind wait for the same resource, so a stalled disk affects no other kind.
  using RequestKind = uint32_t;

  /// A site, and whether the segment bytes come from it. The two directions share no capacity.
  using TransferPath = std::pair<SiteId, bool>;

  struct Call {
    [[nodiscard]] TransferPath get_path() const { return {destination.site, attachment.empty()}; }

    NodeId destination;
    pb::Envelope envelope;
    SharedBytes attachment;
    CallOptions options;
    ReplyCallback callback;
    /// Empty while the call waits for the window.
    std::optional<TimePoint> deadline;
    TimerQueue::TimerId timer;
    /// Null without `transfer_bytes`.
    Window* window = nullptr;
    RetransmissionWindow* retransmissions = nullptr;
    uint64_t first_transmission_number = 0;
    uint32_t transmission_count = 0;
    /// Until then, only a probe repeats the request.
    TimePoint backoff_end_time;
  };

  struct Window {
    /// The queue whose first call may start, if any.
    std::deque<CallId>* select_queue();
    [[nodiscard]] size_t sum_in_flight_bytes() const;
    void add_call(CallId id, Call& call);
    void remove_call(const Call& call);

    size_t limit_bytes;
    size_t min_limit_bytes;
    /// What repair may add to the common limit of replay and repair, while it meets no queue.
    size_t repair_credit_bytes = 0;
    /// Indexed by `TransferPriority`.
    std::array<size_t, 3> in_flight_bytes{};
    /// In flight or queued.
    size_t unfinished_bytes = 0;
    TimePoint next_send_time = TimePoint::min();
    TimePoint next_reduction_time = TimePoint::min();
    /// Only in a node's window: its last reply to a transfer, in whichever window.
    TimePoint reply_time = TimePoint::min();
    Duration reply_delay{};
    /// A decaying maximum over the replies to first transmissions, which include no loss.
    Duration peak_reply_delay{};
    bool is_fill_scheduled = false;
    /// Indexed by `TransferPriority`; may hold cancelled and moved calls.
    std::array<std::deque<CallId>, 3> queues;
  };

  /// Returns the window of the destination's site while that has a backlog, and otherwise the
  /// destination's own, with which a slow store delays no other.
  Window& get_window(const Call& call);
  Window& get_node_window(const Call& call);
  void update_repair_credit(const Call& call, Duration reply_delay);
  /// A longer time from a chunk to its reply means that it has waited in a queue.
  [[nodiscard]] Duration get_max_unqueued_delay(NodeId destination) const;
  void reduce_window(const Call& call, TimePoint now);
  /// Moves all transfers on `path` into one window.
  void merge_windows(TransferPath path, TimePoint now);
  void split_windows(TransferPath path, TimePoint now);
  /// The newest reply from another node on the path of `call` is recent, and met no queue.
  [[nodiscard]] bool is_path_uncongested(const Call& call, TimePoint now) const;
  void schedule_fill(Window& window, TimePoint now);
  void fill_window(Window& window, TimePoint now);
  void handle_request(NodeId source, const pb::Envelope& envelope, const SharedBytes& attachment,
                      TimePoint now);
  [[nodiscard]] bool is_unreachable(const Call& call, TimePoint now) const;
  void transmit_request(CallId id, TimePoint now);
  void schedule_retry(CallId id, Call& call, TimePoint now);
  void retry_call(CallId id, TimePoint now);
  /// The call `id` has got the response to the transmission `number`, or to its last one for 0.
  void repeat_overtaken_requests(CallId id, uint64_t number, TimePoint now);
  void finish_call(CallId id, const Reply& reply, TimePoint now);
  void send_envelope(NodeId destination, const pb::Envelope& envelope, ByteSpan attachment,
                     TimePoint now);
  [[nodiscard]] Duration get_retry_interval(const Call& call) const;
  [[nodiscard]] Duration get_retry_interval(NodeId destination, bool is_transfer) const;

  BootId boot_id_;
  const NetworkView& view_;
  const PeerTracker& peers_;
  MessageSender& sender_;
  TimerQueue& timers_;
  RequestHandler handler_;
  /// Starts at a value derived from the boot id, so a reply to an earlier boot matches no call.
  uint64_t next_call_id_;
  std::map<CallId, Call> calls_;
  /// No window is ever erased.
  std::map<TransferPath, std::map<NodeId, Window>> windows_;
  std::map<TransferPath, Window> site_windows_;
  /// No element of these two is ever erased.
  std::map<std::pair<NodeId, RequestKind>, RetransmissionWindow> retransmission_windows_;
  std::map<RequestKind, RequestTable> active_requests_;
  uint64_t last_transmission_number_ = 0;
  uint64_t retry_count_ = 0;
  uint64_t dropped_request_count_ = 0;
  uint64_t invalid_message_count_ = 0;
};

}  // namespace zephyr::storage
