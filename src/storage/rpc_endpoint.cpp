#include "storage/rpc_endpoint.h"

#include <numeric>

#include "base/byte_codec.h"
#include "wire/common_codec.h"

namespace zephyr::storage {
namespace {

constexpr uint32_t protocol_version = 1;

constexpr size_t min_window_bytes = size_t{256} << 10;
/// One chunk, since every node of the local site may have such a window on one link.
constexpr size_t min_site_window_bytes = size_t{64} << 10;
constexpr size_t initial_window_bytes = size_t{8} << 20;
constexpr size_t max_window_bytes = size_t{64} << 20;
/// Replay and repair start no chunk above this, so new segments never queue far behind them.
constexpr size_t background_window_bytes = size_t{4} << 20;
/// Each of them may always have a quarter of the window in flight, up to this, because recording
/// alone can exceed that limit for as long as its streams run.
constexpr size_t max_reserved_bytes = size_t{2} << 20;

/// A window's unfinished bytes are spread over this time. A segment sent at once would delay live
/// packets in each link's buffer and in each shard of its path.
constexpr Duration pacing_duration = 40ms;
/// The lowest rate, as bytes per `pacing_duration`.
constexpr size_t min_paced_bytes = size_t{1} << 20;
/// A late wake-up may use the sending time of this much of the past.
constexpr Duration max_pacing_credit = 2ms;

/// Covers the transmission of a chunk and its disk access without a queue.
constexpr Duration max_service_time = 100ms;

/// Up to this size, the retry interval of a window follows its replies. On a slow path the
/// transmission of a few chunks takes longer than the normal interval, and the window would stay at
/// one chunk, which leaves the path idle for most of each round trip.
constexpr size_t max_backoff_window_bytes = size_t{1} << 20;
constexpr Duration max_transfer_backoff = 1500ms;

/// Larger messages must not compete with live media.
constexpr size_t max_control_message_bytes = size_t{4} << 10;

/// A call without segment bytes waits this long for an unreachable node, because the view of a
/// node that has just started is incomplete.
constexpr Duration absence_timeout = 2s;

/// The retry interval doubles this often, from the third repetition of a request on.
constexpr uint32_t max_backoff_exponent = 3;

uint32_t get_request_kind(const pb::Request& request) {
  return static_cast<uint32_t>(request.kind_case()) << 16 |
         static_cast<uint32_t>(request.catalog().kind_case());
}

}  // namespace

RpcEndpoint::RpcEndpoint(BootId boot_id, const NetworkView& view, const PeerTracker& peers,
                         MessageSender& sender, TimerQueue& timers, RequestHandler handler)
    : boot_id_(boot_id),
      view_(view),
      peers_(peers),
      sender_(sender),
      timers_(timers),
      handler_(std::move(handler)),
      next_call_id_(mix_bits(std::to_underlying(boot_id)) >> 1) {}

CallId RpcEndpoint::start_call(NodeId destination, pb::Request request, SharedBytes attachment,
                               const CallOptions& options, ReplyCallback callback, TimePoint now) {
  const auto id = static_cast<CallId>(next_call_id_++);
  Call& call = calls_[id] = {.destination = destination,
                             .attachment = std::move(attachment),
                             .options = options,
                             .callback = std::move(callback)};
  call.retransmissions = &retransmission_windows_[{destination, get_request_kind(request)}];
  call.envelope.set_version(protocol_version);
  call.envelope.set_call_id(std::to_underlying(id));
  *call.envelope.mutable_request() = std::move(request);
  if (destination == view_.get_local_node()) {
    call.options.transfer_bytes = 0;
  }
  if (call.options.transfer_bytes == 0) {
    call.deadline = now + options.timeout;
    transmit_request(id, now);
  } else {
    Window& window = get_window(call);
    window.add_call(id, call);
    schedule_fill(window, now);
  }
  return id;
}

void RpcEndpoint::cancel_call(CallId id, TimePoint now) {
  const auto node = calls_.extract(id);
  if (node.empty()) {
    return;
  }
  const Call& call = node.mapped();
  timers_.cancel_timer(call.timer);
  call.retransmissions->erase_transmission(call.envelope.transmission_number());
  if (call.window != nullptr) {
    call.window->remove_call(call);
    schedule_fill(*call.window, now);
  }
}

void RpcEndpoint::send_response(const Caller& caller, pb::Response response, SharedBytes attachment,
                                TimePoint now) {
  active_requests_[caller.request_kind].erase_request(caller);
  if (caller.node == view_.get_local_node()) {
    timers_.schedule_timer(
        now, [this, id = caller.call, number = *caller.transmission_number,
              reply = Reply{std::move(response), std::move(attachment), boot_id_}](TimePoint time) {
          repeat_overtaken_requests(id, number, time);
          finish_call(id, reply, time);
        });
    return;
  }
  pb::Envelope envelope;
  envelope.set_version(protocol_version);
  envelope.set_call_id(std::to_underlying(caller.call));
  envelope.set_transmission_number(*caller.transmission_number);
  envelope.set_boot_id(std::to_underlying(boot_id_));
  *envelope.mutable_response() = std::move(response);
  send_envelope(caller.node, envelope, attachment.get_span(), now);
}

void RpcEndpoint::send_status(const Caller& caller, pb::Status status, TimePoint now) {
  pb::Response response;
  response.set_status(status);
  send_response(caller, std::move(response), {}, now);
}

void RpcEndpoint::handle_message(NodeId source, ByteSpan payload, TimePoint now) {
  ByteReader reader(payload);
  auto envelope = parse_message<pb::Envelope>(reader.read_length_prefixed());
  if (!envelope || envelope->version() != protocol_version) {
    ++invalid_message_count_;
    return;
  }
  const auto id = static_cast<CallId>(envelope->call_id());
  const SharedBytes attachment(nullptr, reader.get_remaining());
  if (envelope->has_request()) {
    handle_request(source, *envelope, attachment, now);
    return;
  }
  const auto call = calls_.find(id);
  if (call == calls_.end() || call->second.destination != source) {
    return;
  }
  if (const size_t bytes = call->second.options.transfer_bytes; bytes != 0) {
    // With a longer queue, a larger window would only cause timeouts.
    const TimePoint send_time = call->second.deadline.value_or(now) - call->second.options.timeout;
    Window& node_window = get_node_window(call->second);
    node_window.reply_time = now;
    node_window.reply_delay = now - send_time;
    update_repair_credit(call->second, now - send_time);
    if (call->second.transmission_count == 1 ||
        envelope->transmission_number() == call->second.first_transmission_number) {
      Duration& peak_delay = call->second.window->peak_reply_delay;
      peak_delay = std::max(now - send_time, peak_delay - peak_delay / 8);
    }
    const bool is_prompt = now - send_time < get_retry_interval(call->second) / 2;
    if (Window& window = *call->second.window;
        is_prompt && window.sum_in_flight_bytes() * 2 > window.limit_bytes) {
      window.limit_bytes = std::min(window.limit_bytes + bytes / 4, max_window_bytes);
    }
  }
  repeat_overtaken_requests(id, envelope->transmission_number(), now);
  finish_call(id,
              {std::move(*envelope->mutable_response()), attachment,
               static_cast<BootId>(envelope->boot_id())},
              now);
}

void RpcEndpoint::handle_request(NodeId source, const pb::Envelope& envelope,
                                 const SharedBytes& attachment, TimePoint now) {
  const Caller caller{source, static_cast<CallId>(envelope.call_id()),
                      std::make_shared<const uint64_t>(envelope.transmission_number()),
                      get_request_kind(envelope.request())};
  RequestTable& requests = active_requests_[caller.request_kind];
  if (requests.is_active(caller)) {
    return;
  }
  if (requests.try_add_request(caller)) {
    handler_(caller, envelope.request(), attachment, now);
  } else {
    ++dropped_request_count_;
  }
}

void RpcEndpoint::handle_departures(const HolderSet& nodes, TimePoint now) {
  for (const auto& [id, call] : calls_) {
    if (call.options.transfer_bytes != 0 && nodes.contains(call.destination)) {
      timers_.schedule_timer(now, [this, id](TimePoint time) { finish_call(id, {}, time); });
    }
  }
}

void RpcEndpoint::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("storage_calls", "Storage calls that await a response.", calls_.size());
  sink.add_counter("storage_call_retries_total", "Storage requests sent again.", retry_count_);
  sink.add_counter("storage_dropped_requests_total",
                   "Storage requests dropped because too many of their kind were in progress.",
                   dropped_request_count_);
  sink.add_counter("storage_invalid_messages_total",
                   "Storage messages that were malformed or of another version.",
                   invalid_message_count_);
}

RpcEndpoint::Window& RpcEndpoint::get_window(const Call& call) {
  if (const auto shared = site_windows_.find(call.get_path());
      shared != site_windows_.end() && shared->second.unfinished_bytes > 0 &&
      shared->second.limit_bytes < initial_window_bytes) {
    return shared->second;
  }
  return get_node_window(call);
}

RpcEndpoint::Window& RpcEndpoint::get_node_window(const Call& call) {
  return windows_[call.get_path()]
      .try_emplace(call.destination, initial_window_bytes, min_window_bytes)
      .first->second;
}

void RpcEndpoint::reduce_window(const Call& call, TimePoint now) {
  // Timeouts at several nodes of a site point to their common path, which even the minimum windows
  // of all pairs of nodes can overload.
  if (is_path_uncongested(call, now)) {
    split_windows(call.get_path(), now);
  } else if (std::ranges::any_of(windows_[call.get_path()], [&](const auto& entry) {
               return now < entry.second.next_reduction_time;
             })) {
    merge_windows(call.get_path(), now);
  }
  Window& window = *call.window;
  window.limit_bytes = std::max(window.limit_bytes / 2, window.min_limit_bytes);
  window.next_reduction_time = now + get_retry_interval(call);
}

void RpcEndpoint::merge_windows(TransferPath path, TimePoint now) {
  Window& shared =
      site_windows_.try_emplace(path, initial_window_bytes, min_site_window_bytes).first->second;
  for (auto& [id, call] : calls_) {
    if (call.get_path() == path && call.window != nullptr && call.window != &shared) {
      call.window->remove_call(call);
      shared.add_call(id, call);
    }
  }
  shared.limit_bytes = std::min(shared.sum_in_flight_bytes(), initial_window_bytes);
  schedule_fill(shared, now);
}

void RpcEndpoint::split_windows(TransferPath path, TimePoint now) {
  for (auto& [id, call] : calls_) {
    if (call.get_path() != path || call.window == nullptr) {
      continue;
    }
    if (Window& window = get_node_window(call); call.window != &window) {
      call.window->remove_call(call);
      window.add_call(id, call);
      schedule_fill(window, now);
    }
  }
}

bool RpcEndpoint::is_path_uncongested(const Call& call, TimePoint now) const {
  TimePoint reply_time = now - 2 * get_retry_interval(call.destination, true);
  Duration reply_delay = Duration::max();
  for (const auto& [node, window] : windows_.at(call.get_path())) {
    if (node != call.destination && window.reply_time > reply_time) {
      reply_time = window.reply_time;
      reply_delay = window.reply_delay;
    }
  }
  return reply_delay < get_max_unqueued_delay(call.destination);
}

Duration RpcEndpoint::get_max_unqueued_delay(NodeId destination) const {
  return 2 * view_.find_path_delay(destination.site).value_or(0ms) + max_service_time;
}

void RpcEndpoint::update_repair_credit(const Call& call, Duration reply_delay) {
  Window& window = *call.window;
  const size_t step_bytes = call.options.transfer_bytes / 2;
  if (reply_delay >= get_max_unqueued_delay(call.destination) ||
      window.queues[std::to_underlying(TransferPriority::repair)].empty()) {
    window.repair_credit_bytes -= std::min(window.repair_credit_bytes, step_bytes);
  } else if (background_window_bytes + window.repair_credit_bytes < window.limit_bytes) {
    window.repair_credit_bytes += step_bytes;
  }
}

// Deferred, so that a transfer queues or cancels all its chunks before any is transmitted.
void RpcEndpoint::schedule_fill(Window& window, TimePoint now) {
  if (!std::exchange(window.is_fill_scheduled, true)) {
    timers_.schedule_timer(std::max(now, window.next_send_time), [this, &window](TimePoint time) {
      window.is_fill_scheduled = false;
      fill_window(window, time);
    });
  }
}

void RpcEndpoint::Window::add_call(CallId id, Call& call) {
  const size_t priority = std::to_underlying(call.options.priority);
  call.window = this;
  unfinished_bytes += call.options.transfer_bytes;
  if (call.deadline) {
    in_flight_bytes[priority] += call.options.transfer_bytes;
  } else {
    queues[priority].push_back(id);
  }
}

void RpcEndpoint::Window::remove_call(const Call& call) {
  in_flight_bytes[std::to_underlying(call.options.priority)] -=
      call.deadline ? call.options.transfer_bytes : 0;
  unfinished_bytes -= call.options.transfer_bytes;
}

std::deque<CallId>* RpcEndpoint::Window::select_queue() {
  const size_t reserved_bytes = std::min(limit_bytes / 4, max_reserved_bytes);
  for (const TransferPriority priority : {TransferPriority::replay, TransferPriority::repair}) {
    const size_t index = std::to_underlying(priority);
    if (!queues[index].empty() && in_flight_bytes[index] < reserved_bytes) {
      return &queues[index];
    }
  }
  const std::array priority_limits{limit_bytes, background_window_bytes,
                                   background_window_bytes + repair_credit_bytes};
  for (size_t index = 0; index < queues.size(); ++index) {
    if (!queues[index].empty() &&
        sum_in_flight_bytes() < std::min(limit_bytes, priority_limits[index])) {
      return &queues[index];
    }
  }
  return nullptr;
}

size_t RpcEndpoint::Window::sum_in_flight_bytes() const {
  return std::reduce(in_flight_bytes.begin(), in_flight_bytes.end());
}

void RpcEndpoint::fill_window(Window& window, TimePoint now) {
  while (std::deque<CallId>* const queue = window.select_queue()) {
    if (window.next_send_time > now) {
      schedule_fill(window, now);
      return;
    }
    const auto call = calls_.find(queue->front());
    queue->pop_front();
    if (call != calls_.end() && call->second.window == &window && !call->second.deadline) {
      const CallOptions& options = call->second.options;
      window.in_flight_bytes[std::to_underlying(options.priority)] += options.transfer_bytes;
      window.next_send_time = std::max(window.next_send_time, now - max_pacing_credit) +
                              pacing_duration * options.transfer_bytes /
                                  std::max(window.unfinished_bytes, min_paced_bytes);
      call->second.deadline = now + options.timeout;
      transmit_request(call->first, now);
    }
  }
}

bool RpcEndpoint::is_unreachable(const Call& call, TimePoint now) const {
  const auto absence = peers_.find_absence(call.destination, now);
  return absence && (call.options.transfer_bytes != 0 || *absence >= absence_timeout);
}

void RpcEndpoint::transmit_request(CallId id, TimePoint now) {
  Call& call = calls_.at(id);
  call.retransmissions->erase_transmission(call.envelope.transmission_number());
  call.envelope.set_transmission_number(++last_transmission_number_);
  if (call.transmission_count++ == 0) {
    call.first_transmission_number = last_transmission_number_;
  } else {
    ++retry_count_;
  }
  call.backoff_end_time =
      now + get_retry_interval(call) *
                (1 << (std::clamp(call.transmission_count, 2U, 2 + max_backoff_exponent) - 2));
  if (is_unreachable(call, now)) {
    call.deadline = now;
  } else if (call.destination == view_.get_local_node()) {
    timers_.schedule_timer(now, std::bind_front(&RpcEndpoint::handle_request, this,
                                                call.destination, call.envelope, call.attachment));
  } else {
    send_envelope(call.destination, call.envelope, call.attachment.get_span(), now);
  }
  schedule_retry(id, call, now);
}

void RpcEndpoint::schedule_retry(CallId id, Call& call, TimePoint now) {
  const Duration interval = get_retry_interval(call);
  timers_.cancel_timer(call.timer);
  call.timer = timers_.schedule_timer(std::min(*call.deadline, now + interval),
                                      [this, id](TimePoint time) { retry_call(id, time); });
}

void RpcEndpoint::retry_call(CallId id, TimePoint now) {
  Call& call = calls_.at(id);
  if (now >= *call.deadline || is_unreachable(call, now)) {
    finish_call(id, {}, now);
    return;
  }
  if (call.window != nullptr && now >= call.window->next_reduction_time) {
    reduce_window(call, now);
  }
  if ((now >= call.backoff_end_time &&
       call.retransmissions->check_overtaken(call.envelope.transmission_number(), id)) ||
      call.retransmissions->try_start_probe(get_retry_interval(call), now)) {
    transmit_request(id, now);
  } else {
    schedule_retry(id, call, now);
  }
}

void RpcEndpoint::repeat_overtaken_requests(CallId id, uint64_t number, TimePoint now) {
  const auto entry = calls_.find(id);
  if (entry == calls_.end()) {
    return;
  }
  const Call& call = entry->second;
  for (const CallId overtaken_id : call.retransmissions->record_response(
           number != 0 ? number : call.envelope.transmission_number())) {
    if (now < calls_.at(overtaken_id).deadline) {
      transmit_request(overtaken_id, now);
    }
  }
}

void RpcEndpoint::finish_call(CallId id, const Reply& reply, TimePoint now) {
  if (const auto call = calls_.find(id); call != calls_.end()) {
    const ReplyCallback callback = std::move(call->second.callback);
    cancel_call(id, now);
    callback(reply, now);
  }
}

void RpcEndpoint::send_envelope(NodeId destination, const pb::Envelope& envelope,
                                ByteSpan attachment, TimePoint now) {
  const Bytes header = serialize_message(envelope);
  Bytes payload;
  payload.reserve(sizeof(uint64_t) + header.size() + attachment.size());
  ByteWriter writer(payload);
  writer.write_length_prefixed(header);
  writer.write_bytes(attachment);
  const bool is_bulk = !attachment.empty() || header.size() > max_control_message_bytes;
  sender_.send_message(
      destination, Service::storage, std::move(payload),
      {.traffic_class = is_bulk ? TrafficClass::storage : TrafficClass::control,
       .lifetime = get_retry_interval(destination, true) + (is_bulk ? max_transfer_backoff : 0s)},
      now);
}

Duration RpcEndpoint::get_retry_interval(const Call& call) const {
  const Duration interval = get_retry_interval(call.destination, call.window != nullptr);
  return call.window != nullptr && call.window->limit_bytes <= max_backoff_window_bytes
             ? std::clamp(3 * call.window->peak_reply_delay, interval,
                          interval + max_transfer_backoff)
             : interval;
}

Duration RpcEndpoint::get_retry_interval(NodeId destination, bool is_transfer) const {
  // The links repair packet loss, so a retry is needed only after a failure or an overflow.
  return (is_transfer ? 1s : 250ms) + 4 * view_.find_path_delay(destination.site).value_or(0ms);
}

}  // namespace zephyr::storage
