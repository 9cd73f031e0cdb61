#include "storage/events/event_service.h"

#include "base/byte_codec.h"

namespace zephyr {
namespace {

using storage::EventLog;

/// In the node's uptime, so that no clock step shortens it.
constexpr Duration event_retention = 48h;
constexpr uint64_t max_log_event_count = 100'000'000;
constexpr Duration event_trim_interval = 1min;
/// While the disk thread is stalled.
constexpr size_t max_unlogged_event_count = 100'000;
/// View records are best-effort, so they must not push other events out of the log.
constexpr uint64_t max_view_backlog_count = 1'000'000;

struct TrimResult {
  bool has_more = false;
  uint64_t undelivered_count = 0;
};

TrimResult trim_expired_events(EventLog& log) {
  const event_pb::Head& head = log.get_head();
  TrimResult result;
  const auto events = log.trim_events([&](const event_pb::Event& event, uint64_t sequence) {
    const bool is_expired = event.age_s() > event_retention / 1s ||
                            head.last_sequence() - sequence >= max_log_event_count;
    result.undelivered_count +=
        is_expired && head.has_webhook() && sequence > head.delivered_sequence() ? 1 : 0;
    return is_expired;
  });
  for (const event_pb::Event& event : events) {
    if (is_shard_event_type(event.type())) {
      storage::erase_event_indexes(log, event);
    }
  }
  result.has_more = events.size() == EventLog::max_page_event_count;
  return result;
}

event_pb::Event create_fact(const StreamName& name, const StreamRecord& record, int64_t time_us) {
  event_pb::Event fact;
  fact.set_type(record.state == StreamState::ended ? event_pb::BROADCAST_ENDED
                                                   : event_pb::BROADCAST_STARTED);
  fact.set_time_us(time_us);
  fact.set_stream(name.get_text());
  to_proto(record.epoch, fact.mutable_epoch());
  fact.set_stop_generation(record.stop_generation);
  fact.set_is_presumed(record.state == StreamState::claimed);
  if (record.state != StreamState::ended) {
    fact.add_ingest_nodes(pack_node_id(record.ingest_node));
  }
  return fact;
}

}  // namespace

EventService::EventService(storage::StorageContext& context, storage::CatalogTable& table,
                           BootId boot_id, const StorageListener& listener, TimePoint now)
    : context_(context), table_(table), boot_id_(boot_id), listener_(listener) {
  handle_network_change(now);
  context_.timers.schedule_timer(now + event_trim_interval,
                                 std::bind_front(&EventService::trim_logs, this));
}

void EventService::handle_network_change(TimePoint now) {
  for (const auto& [region, members] : context_.catalog.get_shard_map().get_event_members()) {
    if (members.contains(context_.view.get_local_node())) {
      const auto [shard, is_new] =
          shards_.try_emplace(region, context_, create_table(region), listener_, now);
      if (is_new && target_) {
        shard->second.replica.set_webhook(get_shard_target(), now);
      }
    }
  }
  for (auto& [region, shard] : shards_) {
    shard.replica.handle_network_change(now);
  }
}

void EventService::add_broadcast_fact(const StreamName& name, const StreamRecord& record,
                                      TimePoint now) {
  if (const auto shard = shards_.find(context_.cells.get_home_cell(name).region);
      shard != shards_.end()) {
    shard->second.replica.add_fact(
        create_fact(name, record, storage::get_wall_time_us(context_, now)), now);
  }
}

void EventService::copy_start(const StreamName& name, const Epoch& epoch,
                              std::function<void()> callback, TimePoint now) {
  const CellSpec& cell = context_.cells.get_home_cell(name);
  const storage::HolderSet& members =
      context_.catalog.get_shard_map().get_event_members().at(cell.region);
  const auto member = std::ranges::find_if(members, [&](NodeId node) {
    return !is_cell_member(cell, node) &&
           context_.view.supports_protocol_version(node, ProtocolVersion::release_0_4) &&
           context_.view.find_node_status(node);
  });
  if (member == members.end()) {
    callback();
    return;
  }
  storage::pb::Request request;
  event_pb::Request& copy = *request.mutable_events();
  copy.set_region(cell.region);
  copy.set_is_from_member(true);
  *copy.add_facts() = create_fact(name, {epoch, StreamState::live, context_.view.get_local_node()},
                                  storage::get_wall_time_us(context_, now));
  context_.rpc.start_call(
      *member, std::move(request), {}, {},
      [callback = std::move(callback)](const storage::Reply&, TimePoint) { callback(); }, now);
}

void EventService::handle_request(const storage::Caller& caller, const event_pb::Request& request,
                                  TimePoint now) {
  if (const auto shard = shards_.find(request.region()); shard != shards_.end()) {
    shard->second.replica.handle_request(caller, request, now);
  } else {
    context_.rpc.send_status(caller, storage::pb::STATUS_UNAVAILABLE, now);
  }
}

bool EventService::is_catching_up() const {
  return std::ranges::any_of(
      shards_, [](const auto& shard) { return shard.second.replica.is_catching_up(); });
}

bool EventService::is_backlog_full() const {
  return std::ranges::any_of(shards_, [this](const auto& shard) {
    return shard.second.replica.get_fact_count() >= context_.config.max_event_backlog_count;
  });
}

std::optional<WebhookTarget> EventService::get_shard_target() const {
  const EventTypeSet types = match_event_types("broadcast.*") | match_event_types("recording.*");
  return target_ && (target_->types & types).any() ? target_ : std::nullopt;
}

void EventService::set_webhook(const std::optional<WebhookTarget>& target, TimePoint now) {
  target_ = target;
  dropped_count_ += target ? 0 : node_webhooks_.get_backlog_count();
  node_webhooks_.set_target(target, now);
  for (auto& [region, shard] : shards_) {
    shard.replica.set_webhook(get_shard_target(), now);
  }
}

void EventService::add_node_event(event_pb::Event event, TimePoint now) {
  if (!target_ || !target_->types[event.type()]) {
    return;
  }
  if (unlogged_count_ >= max_unlogged_event_count ||
      (event.has_view() && node_webhooks_.get_backlog_count() >= max_view_backlog_count)) {
    ++dropped_count_;
    return;
  }
  Bytes id;
  ByteWriter writer(id);
  writer.write_uint<8>(std::to_underlying(boot_id_));
  writer.write_uint<8>(++node_event_count_);
  event.set_id(id.data(), id.size());
  if (node_events_.empty()) {
    context_.timers.schedule_timer(now, std::bind_front(&EventService::log_node_events, this));
  }
  ++unlogged_count_;
  node_events_.push_back(std::move(event));
}

void EventService::log_node_events(TimePoint now) {
  const size_t count = node_events_.size();
  context_.uptime.ensure_checkpoint(now);
  node_table_.start_transaction(
      [events = std::exchange(node_events_, {})](EventLog& log) {
        for (const event_pb::Event& event : events) {
          log.append_event(event);
        }
        return true;
      },
      [this, count](std::optional<bool> result, TimePoint time) {
        node_webhooks_.deliver_events(time);
        unlogged_count_ -= count;
        dropped_count_ += result ? 0 : count;
      },
      now);
}

void EventService::trim_logs(TimePoint now) {
  context_.timers.schedule_timer(now + event_trim_interval,
                                 std::bind_front(&EventService::trim_logs, this));
  trim_log(node_table_, now);
  // A former member has a log too.
  for (const auto& [region, members] : context_.catalog.get_shard_map().get_event_members()) {
    trim_log(create_table(region), now);
  }
}

void EventService::trim_log(const storage::EventTable& table, TimePoint now) {
  const auto handle_result = [this, table](std::optional<TrimResult> result, TimePoint time) {
    dropped_count_ += result ? result->undelivered_count : 0;
    if (result && result->has_more) {
      trim_log(table, time);
    }
  };
  table.start_transaction(&trim_expired_events, handle_result, now);
}

void EventService::collect_metrics(MetricsSink& sink) const {
  uint64_t fact_count = 0;
  uint64_t overflow_count = 0;
  uint64_t backlog_count = node_webhooks_.get_backlog_count();
  uint64_t failure_count = node_webhooks_.get_failure_count();
  for (const auto& [region, shard] : shards_) {
    fact_count += shard.replica.get_fact_count();
    overflow_count += shard.replica.get_overflow_count();
    backlog_count += shard.replica.get_webhooks().get_backlog_count();
    failure_count += shard.replica.get_webhooks().get_failure_count();
  }
  sink.add_gauge("event_unlogged_facts", "Starts and ends of broadcasts that wait for a quorum.",
                 static_cast<double>(fact_count));
  sink.add_counter("event_overflows_total", "Such facts that were merged at their limit.",
                   overflow_count);
  sink.add_gauge("webhook_backlog_events", "Logged events that the webhook has not taken.",
                 static_cast<double>(backlog_count));
  sink.add_counter("webhook_failures_total", "Webhook requests that have failed.", failure_count);
  sink.add_counter("webhook_events_dropped_total", "Webhook events that were not delivered.",
                   dropped_count_);
}

}  // namespace zephyr
