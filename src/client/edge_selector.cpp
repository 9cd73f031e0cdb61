#include "client/edge_selector.h"

namespace zephyr {
namespace {

/// A smaller difference of the round trips is not worth a handover.
constexpr Duration min_return_gain = 50ms;
constexpr Duration return_probe_interval = 500ms;
constexpr Duration min_return_hold_down = 2s;
/// The hold-down also ends after twice this time without a return.
constexpr Duration max_return_hold_down = 64s;

}  // namespace

EdgeSelector::EdgeSelector(Client& client, EdgeList edges, ConnectCallback connect)
    : client_(client),
      edges_(std::move(edges)),
      connect_(std::move(connect)),
      retry_timer_(client, std::bind_front(&EdgeSelector::retry_attempt, this)),
      probe_timer_(client, std::bind_front(&EdgeSelector::check_replies, this)),
      return_timer_(client, std::bind_front(&EdgeSelector::probe_nearer_edges, this)) {}

void EdgeSelector::connect_best_edge(TimePoint now) {
  cancel_retry();
  index_ = client_.find_healthy_edge(edges_, 0, now).value_or(0);
  start_attempt(now, now);
}

void EdgeSelector::connect_next_edge(TimePoint now) {
  refusal_count_ = 0;
  select_next_edge(client_.get_config().retry_delay, now);
}

void EdgeSelector::connect_after_refusal(TimePoint now) {
  const ClientConfig& config = client_.get_config();
  const Duration max_delay = std::min<Duration>(
      config.retry_delay * (1 << std::min<size_t>(refusal_count_, 16)), config.max_refusal_delay);
  // The jitter keeps the clients that were refused together from returning together.
  const Duration jitter(generate_random_uint64() % (max_delay.count() / 2 + 1));
  refusal_count_ += select_next_edge(std::max(max_delay - jitter, config.retry_delay), now) ? 1 : 0;
}

bool EdgeSelector::select_next_edge(Duration retry_delay, TimePoint now) {
  // An edge that refuses a return keeps answering the probes.
  has_lost_connection_ &= !std::exchange(is_returning_, has_nearer_edge(now));
  if (is_returning_) {
    return_hold_down_ =
        std::clamp(2 * return_hold_down_, min_return_hold_down, max_return_hold_down);
    last_return_time_ = now;
    // A still nearer edge may answer later than this one.
    has_lost_connection_ = true;
  }
  cancel_retry();
  const EdgeConnection::Health health = client_.get_edge_health((*edges_)[index_]);
  const bool has_just_failed = health.failure_time == now;
  const bool has_connection_failed =
      health.consecutive_failure_count > 0 || (has_just_failed && health.probe_start_time);
  // After a success the search restarts at the best rank, so a client does not drift away.
  std::optional<size_t> healthy = client_.find_healthy_edge(edges_, 0, now);
  if (failure_count_ > 0 || healthy == index_) {
    healthy = client_.find_healthy_edge(edges_, index_ + 1, now);
  }
  index_ = healthy.value_or((index_ + 1) % edges_->size());
  requires_reply_ = has_connection_failed;
  has_lost_connection_ |= has_connection_failed;
  if (++failure_count_ >= edges_->size() || !healthy) {
    retry_timer_.set_expiry(now + retry_delay);
    return true;
  }
  if (has_connection_failed) {
    client_.probe_edge((*edges_)[index_], now);
  }
  // The next edge may have been probed already, while the failed one was silent.
  start_attempt(has_just_failed ? health.probe_start_time.value_or(now) : now, now);
  return false;
}

void EdgeSelector::return_to_edge(const std::string& address) {
  cancel_retry();
  // `add_alternate_edge` can have removed it from a full list.
  index_ = (std::ranges::find(*edges_, address) - edges_->begin()) % edges_->size();
}

void EdgeSelector::cancel_return(const std::string& address) {
  return_to_edge(address);
  record_success();
  is_returning_ = has_lost_connection_ = false;
}

void EdgeSelector::cancel_retry() {
  retry_timer_.cancel_expiry();
  probe_timer_.cancel_expiry();
  return_timer_.cancel_expiry();
  return_probe_time_ = never;
  probed_indexes_.clear();
  requires_reply_ = false;
}

void EdgeSelector::start_return_probes(TimePoint now) {
  if (std::exchange(has_lost_connection_, false) && index_ > 0) {
    if (last_return_time_ < now - 2 * max_return_hold_down) {
      return_hold_down_ = {};
    }
    return_probe_time_ = now + return_hold_down_;
    return_timer_.set_expiry(return_probe_time_);
  }
}

bool EdgeSelector::is_nearer(size_t index) const {
  return client_.get_edge_health((*edges_)[index]).round_trip + min_return_gain <=
         client_.get_edge_health((*edges_)[index_]).round_trip;
}

void EdgeSelector::probe_nearer_edges(TimePoint now) {
  if (has_nearer_edge(now)) {
    return;
  }
  // The device's network works now, so a failed probe is the edge's fault. Once restarted, it would
  // answer for seconds before it knows whether its backbone works.
  const bool has_probe_failed =
      client_.get_edge_health(edges_->front()).failure_time > return_probe_time_;
  if (has_probe_failed || now - return_probe_time_ > client_.get_config().failure_hold_down) {
    return_probe_time_ = never;
    return;
  }
  for (size_t rank = 1; rank <= index_; rank *= 2) {
    if (is_nearer(rank - 1)) {
      client_.probe_edge((*edges_)[rank - 1], now);
    }
  }
  return_timer_.set_expiry(now + return_probe_interval);
}

bool EdgeSelector::has_nearer_edge(TimePoint now) const {
  if (now < return_probe_time_) {
    return false;
  }
  const size_t index = client_.find_healthy_edge(edges_, 0, now).value_or(index_);
  const EdgeConnection::Health health = client_.get_edge_health((*edges_)[index]);
  return index < index_ && !health.failure_time && health.last_receive_time >= return_probe_time_ &&
         health.round_trip > 0us && is_nearer(index);
}

void EdgeSelector::start_attempt(TimePoint probe_time, TimePoint now) {
  const ClientConfig& config = client_.get_config();
  probe_time_ = probe_time;
  probe_timer_.set_expiry(probe_time +
                          (requires_reply_ ? config.probe_delay : config.handshake_probe_delay));
  connect_current_edge(now);
}

void EdgeSelector::retry_attempt(TimePoint now) {
  start_attempt(now, now);
  if (!requires_reply_) {
    return;
  }
  // The turn in the list says nothing about an edge's distance, so the better ranks compete.
  for (size_t rank = 1; rank <= index_; rank *= 2) {
    probed_indexes_.push_back(rank - 1);
    client_.probe_edge((*edges_)[rank - 1], now);
  }
  probe_timer_.set_expiry(now + Duration(1));
}

void EdgeSelector::connect_current_edge(TimePoint now) {
  client_.get_access_monitor().set_alternate_edges((*edges_)[index_], edges_);
  connect_((*edges_)[index_], now);
}

void EdgeSelector::check_replies(TimePoint now) {
  const auto has_replied = [&](const std::string& address) {
    return client_.get_edge_health(address).last_receive_time >= probe_time_;
  };
  const EdgeConnection::Health health = client_.get_edge_health((*edges_)[index_]);
  if ((requires_reply_
           ? health.last_receive_time
           : std::max(health.last_receive_time, health.last_connect_time)) >= probe_time_) {
    return;
  }
  const auto replacement = std::ranges::find_if(probed_indexes_, [&](size_t index) {
    return has_replied((*edges_)[index]) && client_.is_edge_healthy((*edges_)[index], now);
  });
  if (replacement != probed_indexes_.end()) {
    index_ = *replacement;
    connect_current_edge(now);
    return;
  }
  if (probed_indexes_.empty()) {
    start_probes(now);
  }
  probe_timer_.set_expiry(now + Duration(1));
}

void EdgeSelector::start_probes(TimePoint now) {
  probed_indexes_ = select_probe_targets(client_, edges_, {(*edges_)[index_]}, now);
  for (const size_t index : probed_indexes_) {
    client_.probe_edge((*edges_)[index], now);
  }
  probe_time_ = now;
}

void EdgeSelector::add_alternate_edge(const std::string& address) {
  const bool is_downgrade =
      (*edges_)[index_].starts_with(tls_address_prefix) && !address.starts_with(tls_address_prefix);
  if (address.empty() || is_downgrade || std::ranges::count(*edges_, address) > 0) {
    return;
  }
  std::vector<std::string> addresses = *edges_;
  if (addresses.size() >= max_edge_count) {
    addresses.erase(addresses.end() - (index_ + 1 == addresses.size() ? 2 : 1));
    index_ = std::min(index_, addresses.size() - 1);
  }
  addresses.insert(addresses.begin() + static_cast<std::ptrdiff_t>(index_) + 1, address);
  edges_ = make_edge_list(std::move(addresses));
  probed_indexes_.clear();
}

void EdgeSelector::prepare_next_edge(TimePoint now) {
  if (const std::optional<size_t> index = client_.find_healthy_edge(edges_, 0, now)) {
    client_.probe_edge((*edges_)[*index], now);
  }
}

bool EdgeSelector::has_next_edge_answered(TimePoint start_time, TimePoint now) const {
  const std::optional<size_t> index = client_.find_healthy_edge(edges_, 0, now);
  return index && client_.get_edge_health((*edges_)[*index]).last_receive_time >= start_time;
}

const std::string* EdgeSelector::find_responsive_edge(TimePoint start_time, TimePoint now) const {
  const auto edge = std::ranges::find_if(*edges_, [&](const std::string& address) {
    const EdgeConnection::Health health = client_.get_edge_health(address);
    return address != (*edges_)[index_] && client_.is_edge_healthy(address, now) &&
           std::max(health.last_receive_time, health.last_connect_time) >= start_time;
  });
  return edge == edges_->end() ? nullptr : &*edge;
}

void EdgeSelector::set_edges(EdgeList edges) {
  cancel_retry();
  edges_ = std::move(edges);
  index_ = 0;
  is_returning_ = false;
  record_success();
}

bool EdgeSelector::has_healthy_alternative(TimePoint now) const {
  return client_.find_healthy_edge(edges_, index_ + 1, now).value_or(index_) != index_;
}

}  // namespace zephyr
