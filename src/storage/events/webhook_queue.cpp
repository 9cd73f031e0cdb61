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

/// The sequence of a skipped position until the next read of that member's log to its end. A
/// member can log an event some time before the others know its position.
constexpr uint64_t unknown_skipped_sequence = UINT64_MAX;
/// After a full batch, the limit grows by this fraction. Each failure at a receiver's own limit
/// costs an attempt, and halves it.
constexpr size_t batch_growth_divisor = 8;
/// One of this many failures repeats its batch whole, which shows whether the size was the cause.
/// With fewer failures between two deliveries, one such repetition succeeds; with this many, the
/// batch reaches a single event, whose failure also resets the limit.
constexpr uint64_t whole_batch_retry_period = 5;

using PeerStatuses = std::vector<std::pair<NodeId, event_pb::WebhookStatus>>;

uint64_t resolve_own_position(const EventLog& log, const EventPositions& positions) {
  const event_pb::Position* position = find_position(positions, log.get_node());
  return position == nullptr ? 0 : log.resolve_position(*position).value_or(0);
}

/// Moves the position of `log` over the events that `peers` have delivered, and back over skipped
/// ones that are in a peer's backlog. Returns the peers that have skipped some of its own backlog.
std::vector<uint32_t> merge_peer_positions(EventLog& log, const PeerStatuses& peers) {
  event_pb::Head& head = log.get_head();
  for (const auto& [node, status] : peers) {
    if (std::ranges::count(status.skipping_members(), pack_node_id(log.get_node())) != 0 &&
        find_position(head.skipped_positions(), node) != nullptr) {
      head.set_delivered_sequence(resolve_own_position(log, status.delivered_positions()));
      head.clear_delivered_positions();
      *head.mutable_skipped_positions() = status.skipped_positions();
    }
  }
  const auto has_skipped_backlog = [&](const event_pb::WebhookStatus& status) {
    return resolve_own_position(log, status.skipped_positions()) >
           std::max(head.delivered_sequence(), head.trimmed_sequence());
  };
  for (const auto& [node, status] : peers) {
    if (!has_skipped_backlog(status)) {
      head.set_delivered_sequence(std::max(
          head.delivered_sequence(), resolve_own_position(log, status.delivered_positions())));
    }
  }
  std::vector<uint32_t> skipping_members;
  for (const auto& [node, status] : peers) {
    if (has_skipped_backlog(status)) {
      skipping_members.push_back(pack_node_id(node));
    }
  }
  return skipping_members;
}

struct BacklogRead {
  event_pb::Page page;
  uint64_t backlog_count = 0;
  event_pb::WebhookStatus positions;
};

}  // namespace

void bound_skipped_position(EventLog& log, const event_pb::Page& page) {
  for (event_pb::Position& position : *log.get_head().mutable_skipped_positions()) {
    if (page.is_last() && position.node() == page.position().node() &&
        position.sequence() == unknown_skipped_sequence) {
      position = page.position();
    }
  }
}

void WebhookQueue::set_target(std::optional<WebhookTarget> target, TimePoint now) {
  target_ = std::move(target);
  table_.start_transaction(
      [has_target = target_.has_value()](EventLog& log) {
        event_pb::Head& head = log.get_head();
        if (!has_target || !head.has_webhook()) {
          head.set_delivered_sequence(head.last_sequence());
          head.clear_delivered_positions();
          *head.mutable_skipped_positions() = head.peer_positions();
          for (event_pb::Position& position : *head.mutable_skipped_positions()) {
            position.set_sequence(unknown_skipped_sequence);
          }
          if (head.last_sequence() == 0) {
            head.clear_skipped_positions();
          }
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
    status = positions_;
    status.set_digest(target_->digest);
    status.set_is_posting(is_posting_);
    // The first failure may only have found the limit of the batch size.
    status.set_is_failing(retry_count_ > 1);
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

void WebhookQueue::read_page(const event_pb::Page& delivered_page, TimePoint now) {
  has_change_ = false;
  is_posting_ = should_post();
  is_busy_ = target_.has_value();
  if (!target_) {
    backlog_count_ = 0;
    return;
  }
  PeerStatuses peers;
  std::ranges::copy_if(peers_, std::back_inserter(peers),
                       [&](const auto& peer) { return peer.second.digest() == target_->digest; });
  const auto read_log = [delivered_page, peers = std::move(peers),
                         limit = is_posting_ ? batch_limit_ : 0,
                         erases_events = erases_delivered_events_](EventLog& log) {
    event_pb::Head& head = log.get_head();
    head.set_has_webhook(true);
    if (const std::optional<uint64_t> end = log.resolve_position(delivered_page.position())) {
      head.set_delivered_sequence(std::max(head.delivered_sequence(), *end));
      if (delivered_page.is_last()) {
        *head.mutable_delivered_positions() = delivered_page.peer_positions();
      }
    }
    BacklogRead read;
    for (const uint32_t member : merge_peer_positions(log, peers)) {
      read.positions.add_skipping_members(member);
    }
    const uint64_t sequence = std::max(head.delivered_sequence(), head.trimmed_sequence());
    if (erases_events && sequence > head.trimmed_sequence()) {
      log.trim_events([&](const event_pb::Event&, uint64_t other) { return other <= sequence; });
    }
    read.page = log.read_page(sequence, limit);
    read.backlog_count = head.last_sequence() - sequence;
    if (read.backlog_count == 0) {
      *head.mutable_delivered_positions() = head.peer_positions();
    }
    *read.positions.mutable_delivered_positions() = head.delivered_positions();
    *read.positions.mutable_skipped_positions() = head.skipped_positions();
    return read;
  };
  const auto handle_page = [this](std::optional<BacklogRead> result, TimePoint time) {
    if (!result) {
      schedule_retry(time);
      return;
    }
    backlog_count_ = result->backlog_count;
    positions_ = std::move(result->positions);
    post_page(std::move(result->page), time);
  };
  // A start that the receiver has seen must not be lost in a crash, or it would have no end.
  table_.start_transaction(read_log, handle_page, now,
                           erases_delivered_events_ ? SyncMode::skip : SyncMode::await);
}

void WebhookQueue::post_page(event_pb::Page page, TimePoint now) {
  if (page.events().empty() || !target_) {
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
  const auto page_size = static_cast<size_t>(page.events_size());
  page.clear_events();
  if (events.empty()) {
    read_page(page, now);
    return;
  }
  target_->post_events(
      std::move(events), [this, page, page_size](bool is_delivered, TimePoint time) {
        if (is_delivered) {
          const bool is_retry = std::exchange(retry_count_, 0) > 0;
          if (is_retry && failure_count_ % whole_batch_retry_period == 0) {
            batch_limit_ = EventLog::max_page_event_count;
          } else if (page_size == batch_limit_) {
            batch_limit_ += batch_limit_ / batch_growth_divisor + 1;
          }
          read_page(page, time);
        } else {
          // The batch may exceed the receiver's body limit, or what it handles within the timeout.
          // The failure of a single event has another cause.
          if (++failure_count_ % whole_batch_retry_period != 0) {
            batch_limit_ = page_size > 1 ? page_size / 2 : EventLog::max_page_event_count;
          }
          schedule_retry(time);
        }
      });
}

void WebhookQueue::schedule_retry(TimePoint now) {
  context_.timers.schedule_timer(now + first_webhook_retry_delay * (1 << retry_count_),
                                 [this](TimePoint time) { read_page({}, time); });
  retry_count_ = std::min(retry_count_ + 1, max_webhook_retry_exponent);
}

}  // namespace zephyr::storage
