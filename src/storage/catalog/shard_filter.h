#pragma once

#include <set>

#include "storage/catalog/record_store.h"
#include "storage/catalog/shard_map.h"

namespace zephyr::storage {

/// Selects the streams of some shards. It owns a copy of the map, so a transaction can use it.
class ShardFilter {
 public:
  /// Selects the shards of `request`.
  ShardFilter(ShardMap map, const catalog_pb::Pull& request) : map_(std::move(map)) {
    for (const catalog_pb::Shard& shard : request.shards()) {
      shards_.insert(shard.region());
    }
  }

  /// Selects the shards of which `member` is a member.
  ShardFilter(ShardMap map, NodeId member) : map_(std::move(map)) {
    for (const auto& [id, members] : map_.get_shards()) {
      if (members.contains(member)) {
        shards_.insert(id);
      }
    }
  }

  [[nodiscard]] bool contains(const StreamName& name) const {
    return shards_.contains(map_.get_shard(name));
  }
  /// A nameless record may belong to any shard.
  [[nodiscard]] bool may_contain(const RecordKey& key) const {
    return key.name.empty() || find_name(key);
  }
  /// Empty for a nameless record, and for one of another shard.
  [[nodiscard]] std::optional<StreamName> find_name(const RecordKey& key) const {
    const auto name = StreamName::parse(key.name);
    return name && contains(*name) ? std::optional(*name) : std::nullopt;
  }

 private:
  ShardMap map_;
  std::set<ShardId> shards_;
};

}  // namespace zephyr::storage
