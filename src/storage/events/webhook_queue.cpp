#include "storage/events/webhook_queue.h"

namespace zephyr::storage {
namespace {

/// Doubles with each failure, up to 4 s.
constexpr Duration first_webhook_retry_delay = 250ms;
constexpr int max_webhook_retry_exponent = 4;

/// The member with the highest rank posts. One that posts keeps that role, so that a member with an
/// old or empty disk has the current position before it takes over.
auto get_poster_rank(NodeId node, const event_pb::WebhookStatus& status) {
  return std::tuple(!status.is_failing(), status.is_posting(), ~pack_node_id(node));
}

}  // namespace

void WebhookQueue::set_target(std::optional<WebhookTarget> target, TimePoint now) {
  target_ = std::move(target);
  table_.start_transaction(
      [has_target = target_.has_value()](EventLog& log) {
        event_pb::Head& head = log.get_head();
        if (!has_target || !head.has_webhook()) {
          head.set_delivered_sequence(head.last_sequence());
        }
        head.set_has_webhook(has_target);
        return true;
      },
      [](std::optional<bool>, TimePoint) {}, now);
  deliver_events(now);
}

void WebhookQueue::set_peer_status(NodeId node, const event_pb::WebhookStatus& status) {
  peers_[node] = status;
}

event_pb::WebhookStatus WebhookQueue::get_status() const {
  event_pb::WebhookStatus status;
  if (target_ && is_enabled_) {
    status.set_digest(target_->digest);
    status.set_is_posting(is_posting_);
    status.set_is_failing(retry_count_ > 0);
    *status.mutable_delivered_positions() = delivered_positions_;
  }
  return status;
}

bool WebhookQueue::should_post() const {
  const auto rank = get_poster_rank(context_.view.get_local_node(), get_status());
  // While all fail, all retry: any of them may reach the receiver first.
  return target_ && is_enabled_ && std::ranges::none_of(peers_, [&](const auto& peer) {
           return peer.second.digest() == target_->digest && !peer.second.is_failing() &&
                  get_poster_rank(peer.first, peer.second) > rank;
         });
}

void WebhookQueue::deliver_events(TimePoint now) {
  has_change_ = true;
  if (!is_busy_) {
    read_page({}, now);
  }
}

void WebhookQueue::read_page(const event_pb::Position& delivered_position, TimePoint now) {
  has_change_ = false;
  is_posting_ = should_post();
  is_busy_ = target_.has_value();
  if (!target_) {
    backlog_count_ = 0;
    return;
  }
  std::vector positions{delivered_position};
  for (const auto& [node, status] : peers_) {
    const event_pb::Position* position =
        find_position(status.delivered_positions(), context_.view.get_local_node());
    if (position != nullptr && status.digest() == target_->digest) {
      positions.push_back(*position);
    }
  }
  const auto read_log = [positions, is_posting = is_posting_,
                         erases_events = erases_delivered_events_](EventLog& log) {
    event_pb::Head& head = log.get_head();
    head.set_has_webhook(true);
    for (const event_pb::Position& position : positions) {
      head.set_delivered_sequence(
          std::max(head.delivered_sequence(), log.resolve_position(position).value_or(0)));
    }
    const uint64_t sequence = std::max(head.delivered_sequence(), head.trimmed_sequence());
    if (erases_events && sequence > head.trimmed_sequence()) {
      log.trim_events([&](const event_pb::Event&, uint64_t other) { return other <= sequence; });
    }
    return std::pair(log.read_page(sequence, is_posting ? SIZE_MAX : 0),
                     head.last_sequence() - sequence);
  };
  const auto handle_page = [this](auto result, TimePoint time) {
    if (!result) {
      schedule_retry(time);
      return;
    }
    backlog_count_ = result->second;
    post_page(std::move(result->first), time);
  };
  // A start that the receiver has seen must not be lost in a crash, or it would have no end.
  table_.start_transaction(read_log, handle_page, now,
                           erases_delivered_events_ ? SyncMode::skip : SyncMode::await);
}

void WebhookQueue::post_page(event_pb::Page page, TimePoint now) {
  if (page.events().empty() || !target_) {
    if (page.is_last()) {
      delivered_positions_ = page.peer_positions();
    }
    if (has_change_) {
      read_page({}, now);
    } else {
      is_busy_ = false;
    }
    return;
  }
  std::vector<event_pb::Event> events;
  for (event_pb::Event& event : *page.mutable_events()) {
    if (target_->types[event.type()]) {
      events.push_back(std::move(event));
    }
  }
  page.clear_events();
  if (events.empty()) {
    finish_page(page, now);
    return;
  }
  target_->post_events(std::move(events), [this, page](bool is_delivered, TimePoint time) {
    if (is_delivered) {
      retry_count_ = 0;
      finish_page(page, time);
    } else {
      ++failure_count_;
      schedule_retry(time);
    }
  });
}

void WebhookQueue::finish_page(const event_pb::Page& page, TimePoint now) {
  if (page.is_last()) {
    delivered_positions_ = page.peer_positions();
  }
  read_page(page.position(), now);
}

void WebhookQueue::schedule_retry(TimePoint now) {
  context_.timers.schedule_timer(now + first_webhook_retry_delay * (1 << retry_count_),
                                 [this](TimePoint time) { read_page({}, time); });
  retry_count_ = std::min(retry_count_ + 1, max_webhook_retry_exponent);
}

}  // namespace zephyr::storage
