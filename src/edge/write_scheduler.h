#pragma once

#include <boost/intrusive/list.hpp>
#include <map>

#include "base/prefetch.h"
#include "edge/bandwidth_prober.h"
#include "edge/client_key.h"
#include "edge/edge_config.h"
#include "edge/subscription.h"
#include "edge/viewer_limit.h"

namespace zephyr {

class WriteScheduler;

/// A client transport that carries subscriptions.
class WriteTarget : public boost::intrusive::list_base_hook<
                        boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  /// `is_session` marks a native UDP session; see `compute_write_time`.
  explicit WriteTarget(WriteScheduler& scheduler, bool is_session = false)
      : scheduler_(scheduler), is_session_(is_session) {}
  virtual ~WriteTarget() = default;

  /// Called by the scheduler. Implementations call `collect_output`.
  virtual void flush_output(TimePoint now) = 0;

  /// Ends the transport and its subscriptions, from a later event loop iteration.
  virtual void close_target(const std::string& /*reason*/) {}
  /// Exempts the transport of an authorized publisher from the limits of the `RequestScheduler`.
  virtual void allow_media_input() {}
  /// Count the viewers and replays that protect the transport from eviction at the connection
  /// limit.
  virtual void add_admission() {}
  virtual void remove_admission() {}
  /// Never changes.
  [[nodiscard]] virtual ClientKey get_client_key() { return {}; }

  /// One of `viewer_cost`, or 0 while the transport takes no frames.
  [[nodiscard]] virtual double get_viewer_cost() const { return viewer_cost::tcp; }
  /// Sets `reservation`, once.
  void reserve_viewer_cost(ViewerLimit& limit) {
    if (!reservation && get_viewer_cost() > 0) {
      reservation.emplace(limit.reserve_connection(get_viewer_cost()));
    }
  }

  /// Queues `subscription` for the next flush, which occurs no later than `time`.
  void add_ready_subscription(Subscription& subscription, TimePoint time);

  /// The same from within a write, for a subscription that waits for a shorter queue.
  void add_paced_subscription(Subscription& subscription, TimePoint time);

  /// Returns when to write a frame of `stream` that has reached the worker, and those that follow
  /// it. A session writes at intervals, from the subscription's `last_delivery_time` on, so the
  /// first frame after a join or a stall does not wait.
  [[nodiscard]] TimePoint compute_write_time(LiveStream& stream, TimePoint ingest_time,
                                             TimePoint last_delivery_time, TimePoint now);

  /// The last write left frames waiting for a shorter queue, so the next needs a current estimate.
  [[nodiscard]] bool is_pacing() const { return is_pacing_; }

  /// Set from the first viewer's admission on.
  std::optional<ViewerLimit::Reservation> reservation;
  /// Maintained by `ViewerQuota`.
  size_t subscription_count = 0;
  /// The sum over the subscriptions, which maintain it.
  DownlinkLoad load;
  /// The subscriptions share it, since each probe occupies their whole downlink.
  BandwidthProber prober;
  /// The lowest rendition of the last stream whose top one was too much for a fast start, or 0.
  RenditionIndex anticipated_rendition = 0;

 protected:
  /// Encodes the ready subscriptions' frames that `downlink` can deliver in time, round-robin,
  /// until `output` holds `max_byte_count`.
  void collect_output(OutputBatch& output, size_t max_byte_count, const DownlinkEstimate& downlink,
                      TimePoint now);
  [[nodiscard]] bool has_ready_subscriptions() const { return !ready_subscriptions_.empty(); }
  void prefetch_subscription() const {
    if (has_ready_subscriptions()) {
      prefetch_object(ready_subscriptions_.front());
    }
  }

  /// For a session: from the last delivery to the latest result of `compute_write_time`.
  [[nodiscard]] Duration get_write_interval() const { return write_interval_; }

  /// Schedules `flush_output` for `time`, unless it is already scheduled earlier.
  void schedule_flush(TimePoint time);
  /// For a session's timer, which its next write usually precedes. Returns true if `flush_output`
  /// runs by `time`, and schedules that if it shortens no interval.
  bool try_flush_by(TimePoint time, TimePoint now);

 private:
  friend class WriteScheduler;

  void resume_paced_subscriptions() {
    ready_subscriptions_.splice(ready_subscriptions_.end(), paced_subscriptions_);
  }

  /// Starts loading the state of the first ready subscriptions, which are probably at `addresses`.
  void prefetch_ready_subscriptions(std::span<const void* const> addresses) const;

  WriteScheduler& scheduler_;
  SubscriptionList ready_subscriptions_;
  /// On a transport with several subscriptions: the addresses of those that have become ready since
  /// the last write. Following the list's links would take one cache miss after another. Only for
  /// prefetches, since a subscription may have been destroyed.
  std::vector<const void*> ready_addresses_;
  SubscriptionList paced_subscriptions_;
  TimePoint flush_time_;
  bool is_session_;
  bool is_pacing_ = false;
  /// From a write until the viewer has a frame, as of the last write: with one repair, and a round
  /// trip for the transmission of a keyframe.
  Duration downlink_delay_{};
  double downlink_bytes_per_second_ = 0;
  Duration write_interval_{};
};

/// Orders a worker's socket writes, and chooses how long frames wait to share one write.
class WriteScheduler {
 public:
  explicit WriteScheduler(const EdgeConfig& config);

  /// Adapts the delay to the worker's busy share, from 0 to 1, and to the rate of the frames that
  /// it took from publishers and from the core, in the last sampling interval.
  void record_utilization(double utilization, double frames_per_second = 0,
                          size_t stream_count = 0);

  /// Adapts the interval of the sessions' writes to the number of viewers with a session, over all
  /// workers of the edge.
  void record_session_count(size_t viewer_count);

  /// Sets how long a frame may have waited in a publisher's socket, which counts toward its delay.
  void set_read_interval(Duration interval) { read_interval_ = interval; }
  /// Returns when to write a frame that has reached the worker, and those that follow it.
  /// `downlink_delay` is what the frame needs from the write to the viewer.
  [[nodiscard]] TimePoint compute_flush_time(TimePoint ingest_time, TimePoint now,
                                             Duration downlink_delay = {}) const;

  /// Flushes the earliest target if it is due within `lookahead`. Returns false if none is.
  bool flush_next(TimePoint now, Duration lookahead = {});

  /// Registers a socket whose send batch collects the datagrams of several targets.
  void add_send_batch(std::function<void()> flush_batch) {
    batch_flushers_.push_back(std::move(flush_batch));
  }
  /// Call it after a series of `flush_next`.
  void flush_send_batches() const {
    for (const std::function<void()>& flush_batch : batch_flushers_) {
      flush_batch();
    }
  }

  [[nodiscard]] TimePoint get_next_wakeup() const;
  [[nodiscard]] Duration get_delay() const { return delay_; }
  [[nodiscard]] Duration get_session_interval() const {
    return std::max(delay_, session_interval_);
  }
  /// The time between two iterations of the event loop; 0 if it runs at every event.
  [[nodiscard]] Duration get_batch_interval() const;

 private:
  friend class WriteTarget;

  using TargetList =
      boost::intrusive::list<WriteTarget, boost::intrusive::constant_time_size<false>>;

  /// The targets that are due in one millisecond, in the order of their arrival, which keeps a
  /// stream's viewers together.
  struct Slot {
    TargetList targets;
    size_t added_count = 0;
  };

  void add_target(WriteTarget& target);

  bool is_adaptive_;
  bool has_high_frame_rate_ = false;
  Duration max_delay_;
  Duration delay_;
  Duration session_interval_{};
  Duration read_interval_{};
  std::map<TimePoint, Slot> slots_;
  std::vector<std::function<void()>> batch_flushers_;
};

}  // namespace zephyr
