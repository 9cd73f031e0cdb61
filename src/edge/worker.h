#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <thread>

#include "base/batch_queue.h"
#include "base/clock.h"
#include "base/loop_monitor.h"
#include "edge/connection.h"
#include "edge/live_stream.h"
#include "edge/publication.h"
#include "edge/replay_queue.h"
#include "edge/shared_edge_state.h"
#include "edge/slow_start.h"
#include "edge/thread_handover.h"
#include "edge/viewer_authorizer.h"
#include "edge/viewer_limit.h"
#include "edge/viewer_quota.h"
#include "edge/watch_pacer.h"

namespace zephyr {

/// Destroying the last copy cancels the request's work and its callback.
using RequestHandle = std::shared_ptr<void>;

/// One thread that serves clients, and the services that protocol adapters use on that thread.
class Worker {
 public:
  Worker(WorkerIndex index, const EdgeConfig& config, SharedEdgeState& shared_state,
         const Clock& clock, std::function<void()> notify_core);
  ~Worker();

  /// Adds a viewer to `target`, usually a `Connection`. The stream need not be live yet. Fails if
  /// the edge is full or draining. `encoder` outlives the subscription. If the viewer is
  /// evicted, `evict` is called, or without it `WriteTarget::close_target`.
  Result<std::unique_ptr<Subscription>> open_subscription(WriteTarget& target,
                                                          const StreamName& name,
                                                          ViewerEncoder& encoder,
                                                          const SubscriptionOptions& options = {},
                                                          EvictionHandler evict = nullptr);
  /// Replaces `subscription` by one that starts anew. The viewer stays admitted.
  void restart_subscription(std::unique_ptr<Subscription>& subscription, WriteTarget& target,
                            ViewerEncoder& encoder, const SubscriptionOptions& options);
  /// Adapters call it for the new `subscription` of a viewer that `credential` has authorized.
  /// `transport` is a string literal.
  void record_view(Subscription& subscription, std::string_view transport,
                   std::string_view credential);

  /// Verifies `token`. The error's reason is `rejected` for an invalid token, and `unavailable`
  /// if the edge is full or draining. `listener` outlives the publication.
  /// `has_ticket` says that `claim_stream` follows at once. An expired token then still resumes the
  /// ticket's broadcast.
  std::expected<std::unique_ptr<Publication>, PublisherClosed> open_publication(
      const StreamName& name, std::string_view token, PublicationListener& listener,
      bool has_ticket = false);

  /// Waits in `get_replay_queue` for the memory of the listing and its response, which the handle
  /// holds; see `ReplayQueue::add_request`. `callback` runs once, in a later event loop iteration,
  /// and may destroy the handle.
  [[nodiscard]] RequestHandle list_segments(Connection* connection, const StreamName& name,
                                            std::function<void(SegmentsListed)> callback,
                                            bool allows_partial = false,
                                            bool requires_deletion_check = true);
  /// Adapters call this from a request that `get_replay_queue` has started. Sets `command.request`.
  /// `callback` runs as above.
  [[nodiscard]] RequestHandle fetch_segment(FetchSegment command,
                                            std::function<void(Result<SharedBytes>)> callback);

  /// The addresses of the edge that a refused client is sent to; each may be empty. A client that
  /// came over TLS gets only TLS addresses.
  [[nodiscard]] NodeSpec find_alternate_edge(bool is_tls) const;
  /// The same for a node of this site that has `stream`; empty if this worker has it.
  [[nodiscard]] NodeSpec find_stream_edge(const StreamName& name, bool is_tls) const;

  /// A socket of native sessions has unread datagrams that have waited for up to `delay`.
  void record_datagram_backlog(Duration delay) {
    datagram_delay_ = std::max(datagram_delay_, delay);
  }

  [[nodiscard]] WorkerIndex get_index() const { return index_; }
  [[nodiscard]] TimePoint get_time() const { return clock_.get_time(); }
  [[nodiscard]] const Clock& get_clock() const { return clock_; }
  [[nodiscard]] const EdgeConfig& get_config() const { return config_; }
  [[nodiscard]] const EdgeStatus& get_status() const { return status_; }
  [[nodiscard]] ViewerAuthorizer& get_authorizer() { return authorizer_; }
  [[nodiscard]] EdgeStatistics& get_statistics() { return statistics_; }
  [[nodiscard]] WriteScheduler& get_write_scheduler() { return scheduler_; }
  [[nodiscard]] ReplayQueue& get_replay_queue() { return replay_queue_; }
  [[nodiscard]] boost::asio::io_context& get_io_context() { return io_context_; }

 private:
  friend class Connection;
  friend class EdgeServer;
  friend class Publication;

  // Called from other threads.
  void start_thread();
  void stop_thread();
  void post_connection(int descriptor, const HandlerFactory& create_handler,
                       TlsContext tls_context);
  void post_events(std::vector<CoreEvent>& events);
  void post_drain(Duration timeout);
  /// See `EdgeServer::set_inline`.
  void set_inline(bool is_inline);

  // The two halves of an iteration. The control thread calls them while `handover_` is suspended.
  /// Returns its start time.
  TimePoint read_input();
  /// Returns false if either half has left work undone.
  bool write_output();

  /// At the limit, evicts a connection in favor of `descriptor`. Returns false if none may be
  /// evicted.
  bool try_reserve_connection(int descriptor);
  /// Returns the oldest of `viewer_connections_` of the address that holds the most, if they
  /// outnumber what `newcomer` would hold, and either outnumber this worker's addresses or those
  /// are few for its connections. Otherwise null.
  [[nodiscard]] Connection* find_excess_connection(ClientKey newcomer) const;
  void run_event_loop();
  void run_handlers(TimePoint end_time);
  void read_sockets();
  void flush_due_targets();
  void wait_for_work(TimePoint iteration_start);
  void send_buffered_commands();
  void process_events();
  void handle_event(CoreEvent& event, TimePoint now);
  void notify_publication(PublisherId publisher, const CoreEvent& event);
  struct Listing;
  void enqueue_listing(Listing& listing);
  void complete_request(RequestId request, CoreEvent& event);
  RequestHandle add_request(RequestId request, std::function<void(CoreEvent&)> callback);
  void run_maintenance();
  void sample_utilization(TimePoint now);
  /// These explain why a client is refused, if it is.
  /// `is_running` marks a viewer that resumes or changes streams. A failover or a keyframe
  /// saturates a worker briefly, so `viewer_limit_` judges its load for those.
  [[nodiscard]] Result<void> check_availability(bool is_running = false) const;
  /// `check_availability`, and the limits that follow an overload.
  Result<void> admit_client(bool is_viewer, bool is_running = false);
  [[nodiscard]] Result<void> check_limit(const Statistic& count, size_t edge_limit) const;
  Result<void> admit_viewer(WriteTarget& target, const StreamName& name, bool is_resuming);
  void handle_stream_state(LiveStream& stream, const StreamStateChanged& state, TimePoint now);
  void notify_status_change();
  void send_command(EdgeCommand command) { buffered_commands_.push_back(std::move(command)); }
  /// Records that the thread is running, to detect pauses. Returns the time.
  TimePoint record_activity();
  /// Unique among the workers of a process.
  uint64_t allocate_id();
  [[nodiscard]] size_t get_share(size_t edge_limit) const;
  [[nodiscard]] bool is_core_backlogged() const;

  WorkerIndex index_;
  const EdgeConfig& config_;
  const Clock& clock_;
  SharedEdgeState& shared_state_;
  std::function<void()> notify_core_;
  EdgeStatus status_;
  EdgeStatistics statistics_;
  ViewerAuthorizer authorizer_{config_, clock_, statistics_};
  /// Since the last maintenance.
  std::vector<ViewRecord> view_records_;

  boost::asio::io_context io_context_{1};
  boost::asio::steady_timer maintenance_timer_{io_context_};
  boost::asio::steady_timer flush_timer_{io_context_};
  TimePoint flush_timer_time_ = never;
  SocketPoller poller_{io_context_};

  BatchQueue<EdgeCommand> commands_;
  BatchQueue<CoreEvent> events_;
  std::vector<EdgeCommand> buffered_commands_;
  std::vector<CoreEvent> event_batch_;

  WriteScheduler scheduler_;
  ReadCoalescer read_coalescer_;
  RequestScheduler request_scheduler_;
  ReplayQueue replay_queue_;
  ViewerQuota viewer_quota_;
  WatchPacer watch_pacer_;
  StreamTable streams_;
  absl::flat_hash_map<PublisherId, Publication*> publications_;
  /// Of `publications_`, by stream.
  absl::flat_hash_map<StreamId, size_t> publication_counts_;
  absl::flat_hash_map<RequestId, std::function<void(CoreEvent&)>> requests_;
  absl::flat_hash_map<Connection*, std::shared_ptr<Connection>> connections_;
  /// The connections without a viewer, a publisher or a replay request.
  FairShareIndex<Connection, IdleConnectionHook> idle_connections_;
  /// Those with a viewer, a replay request or a tunnel, and without a publisher.
  FairShareIndex<Connection, IdleConnectionHook> viewer_connections_;
  /// The connections that hold input beyond `Connection::unaccounted_input_bytes`, by that excess,
  /// and its sum.
  absl::btree_set<std::pair<size_t, Connection*>> input_holders_;
  size_t held_input_bytes_ = 0;
  std::vector<std::shared_ptr<Connection>> connections_with_messages_;
  uint64_t next_id_ = 0;

  ConnectionBuffers buffers_;
  /// A read filled the buffer, or not every ready socket was read.
  bool has_unread_input_ = false;

  LoopMonitor monitor_{clock_.get_time()};
  SchedulerClock scheduler_clock_;
  /// Of the current iteration.
  Duration input_duration_{};
  /// Commands and events since the last sample, nearly all of them frames.
  size_t exchanged_message_count_ = 0;
  /// This worker's part of `SharedEdgeState::session_viewer_count`.
  int64_t session_viewer_count_ = 0;
  /// The maximum since the last sample.
  Duration datagram_delay_{};
  TimePoint next_eviction_time_;
  ViewerLimit viewer_limit_;
  SlowStart slow_start_;
  bool is_saturated_ = false;
  /// Written by the control thread.
  std::atomic<bool> is_core_saturated_ = false;
  std::atomic<bool> is_core_shedding_ = false;
  bool is_stopping_ = false;

  /// Read by the control thread; see `EdgeServer::get_input_time`.
  alignas(64) std::atomic<TimePoint> input_time_ = TimePoint::min();
  ThreadHandover handover_;
  std::thread thread_;
};

}  // namespace zephyr
