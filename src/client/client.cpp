#include "client/client.h"

#include <cassert>
#include <ranges>

namespace zephyr {

EdgeList make_edge_list(std::vector<std::string> addresses) {
  assert(!addresses.empty());
  return std::make_shared<const std::vector<std::string>>(std::move(addresses));
}

void Client::advance_time(TimePoint now) {
  for (auto& [address, edge] : edges_) {
    // A failover can append connections, which invalidates iterators.
    for (size_t index = edge.connections.size(); index-- > 0;) {
      edge.connections[index]->advance_time(now);
    }
    std::erase_if(edge.connections,
                  [&](const auto& connection) { return connection->is_expired(now); });
  }
  while (!timers_.empty() && timers_.begin()->first <= now) {
    ClientTimer& timer = *timers_.begin()->second;
    timer.cancel_expiry();
    timer.callback_(now);
  }
}

void Client::set_reading_paused(bool is_paused, TimePoint now) {
  is_reading_paused_ = is_paused;
  for (auto& [address, edge] : edges_) {
    for (const auto& connection : edge.connections) {
      connection->set_reading_paused(is_paused, now);
    }
  }
}

std::optional<size_t> Client::find_healthy_edge(const EdgeList& edges, size_t first_index,
                                                TimePoint now) const {
  for (size_t offset = 0; offset < edges->size(); ++offset) {
    const size_t index = (first_index + offset) % edges->size();
    if (is_edge_healthy((*edges)[index], now)) {
      return index;
    }
  }
  return std::nullopt;
}

bool Client::is_edge_healthy(const std::string& address, TimePoint now) const {
  const std::optional<TimePoint> failure_time = get_edge_health(address).failure_time;
  return !failure_time || now - *failure_time >= config_.failure_hold_down;
}

EdgeConnection::Health Client::get_edge_health(const std::string& address) const {
  const auto entry = edges_.find(address);
  return entry == edges_.end() ? EdgeConnection::Health() : entry->second.health;
}

EdgeConnection& Client::acquire_connection(const std::string& address, TimePoint now,
                                           ConnectionUse use) {
  Edge& edge = edges_[address];
  auto entry = std::ranges::find_if(edge.connections, [&](const auto& connection) {
    return !connection->has_failed() && !connection->is_suspected() &&
           connection->get_use() == use &&
           connection->get_channel_count() < config_.max_channels_per_connection;
  });
  if (entry == edge.connections.end()) {
    entry = edge.connections.insert(
        entry,
        std::make_unique<EdgeConnection>(transport_, address, config_.connection, edge.health,
                                         access_monitor_, now, use, find_resumption(address)));
    (*entry)->set_reading_paused(is_reading_paused_, now);
    ++statistics_.opened_connection_count;
  }
  statistics_.max_channels_per_connection =
      std::max(statistics_.max_channels_per_connection, (*entry)->get_channel_count() + 1);
  return **entry;
}

const ResumptionState* Client::find_resumption(const std::string& address) const {
  const EdgeConnection::Health* latest = nullptr;
  for (const EdgeList& list : std::views::values(access_monitor_.get_edge_lists())) {
    if (std::ranges::count(*list, address) == 0) {
      continue;
    }
    for (const std::string& issuer : *list) {
      const auto entry = edges_.find(issuer);
      if (entry != edges_.end() && entry->second.health.resumption &&
          (issuer.starts_with(tls_address_prefix) || !address.starts_with(tls_address_prefix)) &&
          (latest == nullptr ||
           entry->second.health.last_connect_time > latest->last_connect_time)) {
        latest = &entry->second.health;
      }
    }
  }
  return latest == nullptr ? nullptr : &*latest->resumption;
}

void ClientTimer::set_expiry(TimePoint time) {
  cancel_expiry();
  entry_ = client_.timers_.emplace(time, this);
}

void ClientTimer::cancel_expiry() {
  if (entry_) {
    client_.timers_.erase(*std::exchange(entry_, std::nullopt));
  }
}

EdgeChannel::~EdgeChannel() {
  proto::native::ClientMessage message;
  message.mutable_close();
  send_control(message);
  connection_.remove_channel(id_);
}

void EdgeChannel::send_control(const proto::native::ClientMessage& message) {
  append_control_message(get_stream().prepare_output(), id_, message);
}

}  // namespace zephyr
