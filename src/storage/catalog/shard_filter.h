#pragma once

#include "storage/catalog/record_store.h"
#include "storage/catalog/shard_map.h"

namespace zephyr::storage {

/// Selects the streams of some shards. It owns a copy of the cells, so a transaction can use it.
class ShardFilter {
 public:
  /// Selects the shards of `request`.
  ShardFilter(const ShardMap& map, const catalog_pb::Pull& request) : cells_(map.get_cells()) {
    std::ranges::transform(request.shards(), std::back_inserter(shards_), decode_shard_id);
  }

  /// Selects the shards of which `member` is a member.
  ShardFilter(const ShardMap& map, NodeId member) : cells_(map.get_cells()) {
    for (const auto& [id, members] : map.get_shards()) {
      if (members.contains(member)) {
        shards_.push_back(id);
      }
    }
  }

  [[nodiscard]] const std::vector<ShardId>& get_shards() const { return shards_; }
  [[nodiscard]] bool contains(const StreamName& name) const {
    const std::string& region = cells_.get_home_cell(name).region;
    return std::ranges::any_of(shards_, [&](const ShardId& shard) {
      return shard.region == region && shard.contains(name.get_id());
    });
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
  CellMap cells_;
  std::vector<ShardId> shards_;
};

}  // namespace zephyr::storage
