#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <boost/intrusive/list.hpp>

#include "edge/client_key.h"

namespace zephyr {

struct ShareOwner {
  ClientKey address{};
  const void* connection = nullptr;
};

/// Counts the items that each client address and each of its connections holds, and finds the
/// largest holder in logarithmic time. An item is linked through its base class `Hook`, and is
/// removed before its destruction, unless the index is destroyed first.
template <typename Item, typename Hook>
class FairShareIndex {
 public:
  struct Share {
    size_t address_count = 0;
    size_t connection_count = 0;

    auto operator<=>(const Share&) const = default;
  };

  void add_item(Item& item, const ShareOwner& owner) {
    const auto [entry, is_new] = connections_.try_emplace(owner.connection);
    if (is_new) {
      entry->second.age_rank = --last_age_rank_;
    }
    update_owner(owner, [&](ItemList& items) { items.push_back(item); });
    ++item_count_;
  }

  void remove_item(Item& item, const ShareOwner& owner) {
    update_owner(owner, [&](ItemList& items) { items.erase(items.iterator_to(item)); });
    --item_count_;
  }

  /// Returns the newest item of the largest connection of the largest address, or null. Among
  /// equal addresses and connections, the one that has held items longest is chosen.
  [[nodiscard]] Item* find_largest_holder_item() const {
    if (address_ranking_.empty()) {
      return nullptr;
    }
    const Address& address = addresses_.at(std::get<ClientKey>(*address_ranking_.rbegin()));
    return &std::get<Connection*>(*address.connection_ranking.rbegin())->items.back();
  }

  [[nodiscard]] Share get_share(const ShareOwner& owner) const {
    const auto address = addresses_.find(owner.address);
    const auto connection = connections_.find(owner.connection);
    return {address == addresses_.end() ? 0 : address->second.item_count,
            connection == connections_.end() ? 0 : connection->second.items.size()};
  }

  [[nodiscard]] size_t get_item_count() const { return item_count_; }
  [[nodiscard]] size_t get_address_count() const { return addresses_.size(); }

 private:
  using ItemList = boost::intrusive::list<Item, boost::intrusive::base_hook<Hook>>;

  struct Connection {
    ItemList items;
    /// Greater for an older connection.
    int64_t age_rank = 0;
  };

  struct Address {
    size_t item_count = 0;
    absl::btree_set<std::tuple<size_t, int64_t, Connection*>> connection_ranking;
  };

  void update_owner(const ShareOwner& owner, const auto& change_items) {
    Connection& connection = connections_.at(owner.connection);
    Address& address = addresses_[owner.address];
    const auto get_address_rank = [&] {
      return std::tuple(address.item_count, std::get<1>(*address.connection_ranking.rbegin()),
                        owner.address);
    };
    if (address.item_count > 0) {
      address_ranking_.erase(get_address_rank());
    }
    address.connection_ranking.erase({connection.items.size(), connection.age_rank, &connection});
    address.item_count -= connection.items.size();
    change_items(connection.items);
    address.item_count += connection.items.size();
    if (connection.items.empty()) {
      connections_.erase(owner.connection);
    } else {
      address.connection_ranking.emplace(connection.items.size(), connection.age_rank, &connection);
    }
    if (address.item_count == 0) {
      addresses_.erase(owner.address);
    } else {
      address_ranking_.insert(get_address_rank());
    }
  }

  absl::node_hash_map<const void*, Connection> connections_;
  absl::node_hash_map<ClientKey, Address> addresses_;
  absl::btree_set<std::tuple<size_t, int64_t, ClientKey>> address_ranking_;
  size_t item_count_ = 0;
  int64_t last_age_rank_ = 0;
};

}  // namespace zephyr
