#include "edge/worker.h"

#include <pthread.h>
#include <unistd.h>

#include <boost/asio/post.hpp>

#include "base/arithmetic.h"
#include "base/overload_thresholds.h"
#include "base/prefetch.h"
#include "edge/exception_guard.h"
#include "edge/pipe_signal.h"
#include "edge/tls_addresses.h"

namespace zephyr {
namespace {

/// The event loop alternates between this long of I/O handlers, and this long of writing.
constexpr Duration max_handler_time_per_iteration = 1ms;
constexpr Duration max_write_time_per_iteration = 1ms;

/// While the `WatchPacer` holds commands, the worker runs at least this often.
constexpr Duration watch_poll_interval = 2ms;

/// The worker stops reading its sockets while this many commands wait for the core.
constexpr size_t max_queued_command_count = 100'000;
constexpr Duration read_pause = 2ms;
/// Frames beyond this many queued events are dropped, which viewers see as gaps.
constexpr size_t max_queued_event_count = 500'000;

/// A full worker with a higher mean makes room for further addresses.
constexpr size_t max_mean_connections_per_address = 4;

/// The maintenance timer keeps an idle worker active, so a longer inactivity is a pause.
constexpr Duration maintenance_interval = LoopMonitor::sample_interval;
constexpr Duration max_maintenance_delay = 10ms;
constexpr Duration eviction_interval = 5s;
/// The core reads `input_time_` in each iteration, and each change costs it a cache miss.
constexpr Duration input_time_resolution = 10ms;

Result<void> make_cpu_limit_error() {
  return make_error("this edge is at its CPU limit; connect to another edge");
}

/// If `callback` throws, calls it again with that error, so that its client gets a reply.
template <typename Value>
void deliver_result(const std::function<void(Result<Value>)>& callback, Result<Value> value) {
  if (const Result<void> result = run_client_task([&] { callback(std::move(value)); }); !result) {
    std::ignore = run_client_task([&] { callback(std::unexpected(result.error())); });
  }
}

}  // namespace

Worker::Worker(WorkerIndex index, const EdgeConfig& config, SharedEdgeState& shared_state,
               const Clock& clock, std::function<void()> notify_core)
    : index_(index),
      config_(config),
      clock_(clock),
      shared_state_(shared_state),
      notify_core_(std::move(notify_core)),
      scheduler_(config),
      request_scheduler_(clock),
      replay_queue_(io_context_, clock, shared_state.replay_memory, shared_state.replay_ranking,
                    config.max_replay_bytes, statistics_),
      viewer_quota_(config, statistics_, shared_state.waiting_stream_count),
      watch_pacer_(shared_state.watch_budget,
                   std::bind_front(&ViewerQuota::has_waiting_player, &viewer_quota_),
                   std::bind_front(&Worker::send_command, this)),
      streams_(statistics_, std::bind_front(&WatchPacer::submit_command, &watch_pacer_)) {}

Worker::~Worker() {
  stop_thread();
}

void Worker::start_thread() {
  thread_ = std::thread([this] { run_event_loop(); });
  pthread_setname_np(thread_.native_handle(), fmt::format("edge-{}", index_).c_str());
}

void Worker::stop_thread() {
  if (!thread_.joinable()) {
    return;
  }
  io_context_.stop();
  handover_.resume_thread();
  thread_.join();
  // Pending handlers own the connections, which must be destroyed before this object's members.
  io_context_.restart();
  maintenance_timer_.cancel();
  is_stopping_ = true;
  while (statistics_.connections.get() > 0) {
    for (const auto& [key, connection] : connections_) {
      connection->close_socket();
    }
    connections_with_messages_.clear();
    io_context_.poll();
  }
}

void Worker::post_connection(int descriptor, const HandlerFactory& create_handler,
                             TlsContext tls_context) {
  boost::asio::post(
      io_context_, [this, descriptor, &create_handler, tls_context = std::move(tls_context)] {
        if (is_stopping_ || !try_reserve_connection(descriptor)) {
          statistics_.refused_connections.add();
          ::close(descriptor);
          return;
        }
        const auto connection = std::make_shared<Connection>(*this, descriptor, tls_context);
        connections_.emplace(connection.get(), connection);
        connection->start_reading(create_handler);
      });
}

Connection* Worker::find_excess_connection(ClientKey newcomer) const {
  Connection* connection = viewer_connections_.find_largest_holder_item();
  if (connection == nullptr) {
    return nullptr;
  }
  const size_t count =
      viewer_connections_.get_share({connection->get_client_key(), connection}).address_count;
  // Each publisher counts as an address.
  const size_t address_count = viewer_connections_.get_address_count() + connections_.size() -
                               viewer_connections_.get_item_count();
  const size_t newcomer_count = viewer_connections_.get_share({newcomer}).address_count + 1;
  const bool is_concentrated =
      count > address_count ||
      connections_.size() > max_mean_connections_per_address * address_count;
  return is_concentrated && count > newcomer_count ? connection : nullptr;
}

bool Worker::try_reserve_connection(int descriptor) {
  if (connections_.size() < get_share(config_.max_connection_count)) {
    return true;
  }
  Connection* victim = idle_connections_.find_largest_holder_item();
  if (victim == nullptr) {
    victim = find_excess_connection(read_client_key(descriptor));
  }
  if (victim != nullptr) {
    statistics_.evicted_connections.add();
    victim->close_socket();
  }
  return victim != nullptr;
}

void Worker::post_events(std::vector<CoreEvent>& events) {
  if (events_.get_size() >= max_queued_event_count) {
    statistics_.dropped_events.add(static_cast<int64_t>(std::erase_if(
        events, [](const CoreEvent& event) { return holds_alternative<FrameDelivered>(event); })));
  }
  if (events_.push_all(events) && !handover_.is_suspended()) {
    boost::asio::post(io_context_, [] {});
  }
}

void Worker::post_drain(Duration timeout) {
  boost::asio::post(io_context_, [this, timeout] {
    // A repeated request ends the drain.
    const bool is_repeated = std::exchange(status_.is_draining, true);
    status_.drain_end_time = get_clock().get_time() + (is_repeated ? Duration::zero() : timeout);
    notify_status_change();
  });
}

void Worker::set_inline(bool is_inline) {
  if (is_inline) {
    handover_.request_suspension();
    boost::asio::post(io_context_, [] {});
  } else {
    handover_.resume_thread();
  }
}

void Worker::run_event_loop() {
  block_pipe_signal();
  next_eviction_time_ = get_time();
  run_maintenance();
  while (!io_context_.stopped()) {
    const TimePoint start_time = read_input();
    write_output();
    if (!handover_.suspend_if_requested()) {
      wait_for_work(start_time);
    }
  }
}

TimePoint Worker::read_input() {
  const TimePoint start_time = record_activity();
  run_handlers(start_time + max_handler_time_per_iteration);
  read_sockets();
  send_buffered_commands();
  if (!is_core_backlogged() &&
      input_time_.load(std::memory_order_relaxed) < start_time - input_time_resolution) {
    input_time_.store(start_time, std::memory_order_release);
  }
  input_duration_ += get_time() - start_time;
  return start_time;
}

bool Worker::write_output() {
  // An inline worker's iteration omits the control thread's work between its two halves.
  const TimePoint start_time = get_time() - std::exchange(input_duration_, {});
  process_events();
  flush_due_targets();
  send_buffered_commands();
  const TimePoint now = get_time();
  monitor_.record_iteration(start_time, now);
  // In an overload, the timer's handler waits behind all others.
  if (now >= monitor_.get_sample_time() + maintenance_interval + max_maintenance_delay) {
    sample_utilization(now);
  }
  return !has_unread_input_ && scheduler_.get_next_wakeup() > now;
}

void Worker::run_handlers(TimePoint end_time) {
  has_unread_input_ = false;
  while (!has_unread_input_ && io_context_.poll_one() > 0) {
    has_unread_input_ = get_time() >= end_time;
  }
}

void Worker::read_sockets() {
  if (is_core_backlogged()) {
    statistics_.paused_reads.add();
    std::this_thread::sleep_for(read_pause);
    return;
  }
  if (poller_.dispatch_events()) {
    has_unread_input_ = true;
  }
  request_scheduler_.serve_backlogs();
  read_coalescer_.advance_time(get_time(), scheduler_.get_delay());
  scheduler_.set_read_interval(read_coalescer_.get_interval());
}

void Worker::send_buffered_commands() {
  streams_.report_changes();
  watch_pacer_.send_due_commands(get_time());
  exchanged_message_count_ += buffered_commands_.size();
  if (!buffered_commands_.empty() && commands_.push_all(buffered_commands_)) {
    notify_core_();
  }
}

void Worker::wait_for_work(TimePoint iteration_start) {
  const TimePoint flush_time = scheduler_.get_next_wakeup();
  const TimePoint now = record_activity();
  const Duration interval = scheduler_.get_batch_interval();
  if (flush_time <= iteration_start + interval || flush_time <= now || has_unread_input_) {
    return;
  }
  if (interval > Duration::zero()) {
    std::this_thread::sleep_for(iteration_start + interval - now);
    return;
  }
  if (events_.get_size() > 0 || !connections_with_messages_.empty()) {
    return;
  }
  poller_.request_wakeup();
  const TimePoint wakeup_time =
      std::min({flush_time, streams_.get_next_wakeup(), request_scheduler_.get_next_wakeup(),
                watch_pacer_.has_queued_commands() ? now + watch_poll_interval : never});
  if (wakeup_time < flush_timer_time_) {
    flush_timer_time_ = wakeup_time;
    flush_timer_.expires_after(std::max(wakeup_time, now) - now);
    flush_timer_.async_wait([this](boost::system::error_code error) {
      if (!error) {
        flush_timer_time_ = never;
      }
    });
  }
  io_context_.run_one();
}

void Worker::flush_due_targets() {
  for (const auto& connection : connections_with_messages_) {
    connection->flush_messages();
  }
  connections_with_messages_.clear();
  TimePoint now = get_time();
  const TimePoint end_time = now + max_write_time_per_iteration;
  const Duration lookahead = scheduler_.get_batch_interval();
  while (now < end_time && scheduler_.flush_next(now, lookahead)) {
    now = get_time();
  }
  scheduler_.flush_send_batches();
  // A target that is due at once has a time in the distant past.
  if (const TimePoint due_time = scheduler_.get_next_wakeup();
      due_time < now && due_time > now - 1h) {
    monitor_.record_backlog(now - due_time);
  }
}

void Worker::process_events() {
  events_.pop_all(event_batch_);
  exchanged_message_count_ += event_batch_.size();
  const TimePoint now = get_time();
  visit_prefetch_groups(std::span(event_batch_), [&](std::span<CoreEvent> events) {
    streams_.prefetch_streams(events);
    for (CoreEvent& event : events) {
      handle_event(event, now);
    }
  });
  event_batch_.clear();
  streams_.advance_time(now);
}

void Worker::handle_event(CoreEvent& event, TimePoint now) {
  std::visit(
      [&]<typename Event>(Event& content) {
        if constexpr (std::is_same_v<Event, FrameDelivered>) {
          if (LiveStream* stream =
                  streams_.find_stream(content.frame->stream, content.frame->epoch)) {
            stream->append_frame(std::move(content.frame), now);
          }
        } else if constexpr (std::is_same_v<Event, GapReported>) {
          if (LiveStream* stream = streams_.find_stream(content.gap.stream, content.gap.epoch)) {
            stream->append_gap(content.gap, now);
          }
        } else if constexpr (std::is_same_v<Event, WatermarkReached>) {
          if (LiveStream* stream =
                  streams_.find_stream(content.received.stream, content.received.watermark.epoch)) {
            stream->set_watermark(content.received, now);
          }
        } else if constexpr (std::is_same_v<Event, ReferenceFramesFetched>) {
          const Frame& keyframe = *content.frames.front();
          if (LiveStream* stream = streams_.find_stream(keyframe.stream, keyframe.epoch)) {
            content.is_keyframe_only ? stream->set_latest_keyframe(content.frames.front())
                                     : stream->set_group_of_pictures(content.frames, now);
          }
        } else if constexpr (std::is_same_v<Event, StreamStateChanged>) {
          if (LiveStream* stream = streams_.find_stream(content.stream, content.epoch)) {
            // The epoch of an unknown state only identifies the name.
            content.epoch = content.state == StreamState::unknown ? Epoch{} : content.epoch;
            handle_stream_state(*stream, content, now);
          }
        } else if constexpr (std::is_same_v<Event, ConnectivityChanged>) {
          status_.is_isolated = content.is_isolated;
          notify_status_change();
        } else if constexpr (std::is_same_v<Event, TokensRevoked>) {
          statistics_.revoked_clients.add(
              static_cast<int64_t>(authorizer_.get_revocations().handle_revocations(content.keys)));
        } else if constexpr (requires { content.request; }) {
          complete_request(content.request, event);
        } else {
          notify_publication(content.publisher, event);
        }
      },
      event);
}

void Worker::notify_publication(PublisherId publisher, const CoreEvent& event) {
  const auto send_event = [&](const CoreEvent& next_event) {
    return run_client_task([&] {
      if (const auto iterator = publications_.find(publisher); iterator != publications_.end()) {
        iterator->second->handle_event(next_event);
      }
    });
  };
  if (const Result<void> result = send_event(event); !result) {
    statistics_.protocol_errors.add();
    send_command(ClosePublisher{publisher, /*ends_stream=*/false});
    std::ignore =
        send_event(PublisherClosed{publisher, CloseReason::unavailable, result.error().message});
  }
}

void Worker::handle_stream_state(LiveStream& stream, const StreamStateChanged& state,
                                 TimePoint now) {
  stream.set_state(state, now);
  watch_pacer_.handle_stream_state(stream.get_name(), state.state);
  if (has_publisher(state.state)) {
    viewer_quota_.handle_stream_start(stream.get_name());
  }
}

void Worker::notify_status_change() {
  for (const auto& [key, connection] : connections_) {
    connection->notify_status_change(status_);
  }
}

Result<void> Worker::check_availability(bool is_running) const {
  if (status_.is_draining) {
    return make_error("this edge is draining; connect to another edge");
  }
  if (is_core_saturated_ || (is_saturated_ && !is_running)) {
    return make_cpu_limit_error();
  }
  return {};
}

Result<void> Worker::admit_client(bool is_viewer, bool is_running) {
  if (Result<void> availability = check_availability(is_running); !availability) {
    return availability;
  }
  // Shedding bounds the cost of viewers, but not that of reading a publisher.
  if ((is_core_shedding_ && (!is_viewer || config_.find_alternate_edge())) ||
      !slow_start_.try_admit_client(statistics_.viewers.get() + statistics_.publishers.get(),
                                    get_time())) {
    return make_cpu_limit_error();
  }
  return {};
}

Result<void> Worker::check_limit(const Statistic& count, size_t edge_limit) const {
  if (static_cast<size_t>(count.get()) >= get_share(edge_limit)) {
    return make_error("this edge is at its limit of {}; connect to another edge", edge_limit);
  }
  return {};
}

Result<void> Worker::admit_viewer(WriteTarget& target, const StreamName& name, bool is_resuming) {
  // A player keeps its admission when it changes streams.
  const bool is_admitted = target.reservation.has_value() &&
                           target.subscription_count < ViewerQuota::max_player_subscription_count;
  if (!is_admitted && !status_.is_draining && viewer_limit_.is_reached(is_resuming)) {
    return make_cpu_limit_error();
  }
  if (Result<void> availability = admit_client(true, is_resuming || is_admitted); !availability) {
    return availability;
  }
  if (Result<void> limit = check_limit(statistics_.viewers, config_.max_viewer_count);
      !limit && !viewer_quota_.try_reserve_viewer(target)) {
    return limit;
  }
  return streams_.find_stream(name) == nullptr ? viewer_quota_.reserve_waiting_stream(target)
                                               : Result<void>();
}

Result<std::unique_ptr<Subscription>> Worker::open_subscription(WriteTarget& target,
                                                                const StreamName& name,
                                                                ViewerEncoder& encoder,
                                                                const SubscriptionOptions& options,
                                                                EvictionHandler evict) {
  if (const Result<void> admission = admit_viewer(target, name, options.resume_after.has_value());
      !admission) {
    statistics_.refused_viewers.add();
    return std::unexpected(admission.error());
  }
  target.reserve_viewer_cost(viewer_limit_);
  return viewer_quota_.create_subscription(streams_.open_stream(name), target, encoder, options,
                                           std::move(evict), get_time());
}

void Worker::record_view(Subscription& subscription, std::string_view transport,
                         std::string_view credential) {
  if (config_.are_views_recorded()) {
    ViewRecord record{subscription.get_stream().get_name().derive_rendition_name(0), transport};
    if (config_.token_verifier != nullptr) {
      record.user_id = config_.token_verifier->find_viewer_id(credential);
    }
    subscription.set_meter(std::make_unique<ViewMeter>(std::move(record), view_records_, clock_));
  }
}

void Worker::restart_subscription(std::unique_ptr<Subscription>& subscription, WriteTarget& target,
                                  ViewerEncoder& encoder, const SubscriptionOptions& options) {
  target.reserve_viewer_cost(viewer_limit_);
  subscription = viewer_quota_.create_subscription(subscription->get_stream(), target, encoder,
                                                   options, nullptr, get_time());
}

std::expected<std::unique_ptr<Publication>, PublisherClosed> Worker::open_publication(
    const StreamName& name, std::string_view token, PublicationListener& listener,
    bool has_ticket) {
  const auto refuse = [this](CloseReason reason, std::string detail) {
    statistics_.refused_publishers.add();
    return std::unexpected(PublisherClosed{.reason = reason, .detail = std::move(detail)});
  };
  if (!config_.authorize_publisher) {
    return refuse(CloseReason::rejected, "this edge accepts no publishers");
  }
  const Result<void> authorization = config_.authorize_publisher(name, token);
  const bool is_resume_only = !authorization && has_ticket && config_.token_verifier != nullptr &&
                              config_.token_verifier->has_only_expired(
                                  token, TokenScope::publish, name, clock_.get_wall_time());
  if (!authorization && !is_resume_only) {
    return refuse(get_refusal_reason(authorization.error()), authorization.error().message);
  }
  for (const Result<void>& admission :
       {admit_client(false), check_limit(statistics_.publishers, config_.max_publisher_count)}) {
    if (!admission) {
      return refuse(CloseReason::unavailable, admission.error().message);
    }
  }
  if (const auto entry = publication_counts_.find(name.get_id());
      entry != publication_counts_.end() && entry->second >= max_stream_publication_count) {
    return refuse(CloseReason::unavailable,
                  fmt::format("{} other connections to this edge are trying to publish stream {}",
                              entry->second, name.get_text()));
  }
  return std::make_unique<Publication>(*this, PublisherId{allocate_id()}, name, token, listener,
                                       is_resume_only);
}

NodeSpec Worker::find_alternate_edge(bool is_tls) const {
  const NodeSpec addresses = config_.find_alternate_edge().value_or(NodeSpec{});
  return is_tls ? select_tls_addresses(addresses) : addresses;
}

NodeSpec Worker::find_stream_edge(const StreamName& name, bool is_tls) const {
  if (streams_.find_stream(name) != nullptr) {
    return {};
  }
  const NodeSpec addresses = config_.find_stream_edge(name.get_id()).value_or(NodeSpec{});
  return is_tls ? select_tls_addresses(addresses) : addresses;
}

struct Worker::Listing {
  Connection* connection = nullptr;
  StreamName name;
  std::function<void(SegmentsListed)> callback;
  bool allows_partial = false;
  bool requires_deletion_check = true;
  RequestHandle queue_entry;
  RequestHandle storage_request;
};

RequestHandle Worker::list_segments(Connection* connection, const StreamName& name,
                                    std::function<void(SegmentsListed)> callback,
                                    bool allows_partial, bool requires_deletion_check) {
  const auto listing = std::make_shared<Listing>(connection, name, std::move(callback),
                                                 allows_partial, requires_deletion_check);
  enqueue_listing(*listing);
  return listing;
}

void Worker::enqueue_listing(Listing& listing) {
  const StreamId stream = listing.name.get_id();
  const auto handle_answer = [this, &listing, stream](CoreEvent& event) {
    auto& listed = std::get<SegmentsListed>(event);
    replay_queue_.record_listing(stream, listed);
    if (listed.required_segment_count == 0) {
      const auto callback = std::exchange(listing.callback, nullptr);
      deliver_result<SegmentsListed>(
          [&](Result<SegmentsListed> result) {
            callback(result ? std::move(*result)
                            : SegmentsListed{.segments = std::unexpected(result.error())});
          },
          std::move(listed));
    } else {
      listing.queue_entry.reset();
      enqueue_listing(listing);
    }
  };
  listing.queue_entry = replay_queue_.add_request(
      listing.connection, stream, 0, [this, &listing, stream, handle_answer] {
        const RequestId request{allocate_id()};
        send_command(ListSegments{request, listing.name, replay_queue_.get_listing_capacity(stream),
                                  listing.allows_partial, listing.requires_deletion_check});
        listing.storage_request = add_request(request, handle_answer);
      });
}

RequestHandle Worker::fetch_segment(FetchSegment command,
                                    std::function<void(Result<SharedBytes>)> callback) {
  const RequestId request{allocate_id()};
  const StreamId stream = command.name.get_id();
  command.request = request;
  send_command(std::move(command));
  return add_request(request, [this, stream, callback = std::move(callback)](CoreEvent& event) {
    auto& bytes = std::get<SegmentFetched>(event).bytes;
    if (bytes) {
      replay_queue_.record_segment_size(stream, bytes->size());
    }
    deliver_result(callback, std::move(bytes));
  });
}

RequestHandle Worker::add_request(RequestId request, std::function<void(CoreEvent&)> callback) {
  requests_[request] = std::move(callback);
  return {this, [request](Worker* worker) {
            if (worker->requests_.erase(request) > 0) {
              worker->send_command(CancelRequest{request});
            }
          }};
}

void Worker::complete_request(RequestId request, CoreEvent& event) {
  if (const auto node = requests_.extract(request)) {
    node.mapped()(event);
  }
}

void Worker::run_maintenance() {
  const TimePoint now = record_activity();
  if (now >= monitor_.get_sample_time() + maintenance_interval / 2) {
    sample_utilization(now);
  }
  if (!view_records_.empty()) {
    config_.report_views(std::exchange(view_records_, {}));
  }
  if (now >= next_eviction_time_) {
    next_eviction_time_ = now + eviction_interval;
    streams_.evict_expired_entries(now);
  }
  maintenance_timer_.expires_after(maintenance_interval);
  maintenance_timer_.async_wait([this](boost::system::error_code error) {
    if (!error) {
      run_maintenance();
    }
  });
}

void Worker::sample_utilization(TimePoint now) {
  const double elapsed_s =
      to_seconds(std::max(now - monitor_.get_sample_time(), maintenance_interval));
  const Duration datagram_delay = std::exchange(datagram_delay_, {});
  monitor_.record_backlog(datagram_delay);
  monitor_.take_sample(scheduler_clock_.read_times(), now);
  const LoopLoad load = monitor_.get_load();
  scheduler_.record_utilization(
      load.utilization, static_cast<double>(std::exchange(exchanged_message_count_, 0)) / elapsed_s,
      statistics_.streams.get() + statistics_.publishers.get());
  const int64_t session_viewer_count =
      std::min(statistics_.quic_connections.get(), statistics_.viewers.get());
  scheduler_.record_session_count(shared_state_.session_viewer_count +=
                                  session_viewer_count -
                                  std::exchange(session_viewer_count_, session_viewer_count));

  if (is_core_saturated_ || is_core_shedding_) {
    slow_start_.record_overload(now);
  }
  viewer_limit_.record_sample(load.utilization, datagram_delay, from_seconds(elapsed_s));
  is_saturated_ = load.is_saturated &&
                  viewer_limit_.get_serving_utilization() > overload::recovered_utilization;
  // The node sheds streams instead if the worker competes for its CPU.
  if (viewer_limit_.is_exceeded() && load.cpu_wait_ratio < overload::competition_cpu_wait_ratio) {
    viewer_quota_.evict_newest_udp_viewers(make_cpu_limit_error().error().message);
  }
  statistics_.utilization_permille.set(static_cast<int64_t>(load.utilization * 1000));
  statistics_.write_delay_us.set(scheduler_.get_delay().count());
  statistics_.read_interval_us.set(read_coalescer_.get_interval().count());
  const bool has_room =
      !viewer_limit_.is_reached() && (check_limit(statistics_.viewers, config_.max_viewer_count) ||
                                      viewer_quota_.has_evictable_viewer());
  // A full worker discards late resumptions, which would prolong a failover.
  const bool is_available =
      check_availability(/*is_running=*/true) && (!load.is_saturated || viewer_limit_.is_filling());
  statistics_.is_full.set(is_available && !is_core_shedding_ && has_room ? 0 : 1);
  const size_t active_connection_count = connections_.size() - idle_connections_.get_item_count();
  statistics_.is_at_connection_limit.set(
      active_connection_count < get_share(config_.max_connection_count) ? 0 : 1);
  statistics_.is_at_publisher_limit.set(
      check_limit(statistics_.publishers, config_.max_publisher_count) ? 0 : 1);
}

TimePoint Worker::record_activity() {
  const TimePoint now = get_time();
  monitor_.record_activity(now);
  return now;
}

uint64_t Worker::allocate_id() {
  return ++next_id_ << 16 | index_;
}

size_t Worker::get_share(size_t edge_limit) const {
  return divide_rounding_up(edge_limit, config_.worker_count);
}

bool Worker::is_core_backlogged() const {
  return commands_.get_size() >= max_queued_command_count;
}

}  // namespace zephyr
