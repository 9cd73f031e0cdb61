#pragma once

#include "storage/catalog/catalog_table.h"

namespace zephyr::storage {

/// How far each store had written some time before this member's disk last changed. That disk has
/// the commits of those segments even if it is a backup, so a restart merges only the later ones.
class StorePositions {
 public:
  /// Positions are only recorded while `is_settled` returns true.
  StorePositions(StorageContext& context, CatalogTable& table, std::function<bool()> is_settled,
                 TimePoint now);

  /// Null if the whole inventory of `node` is needed.
  [[nodiscard]] const catalog_pb::StorePosition* find_position(NodeId node) const;
  /// Call it when the member gains streams or loses its records.
  void clear_positions(TimePoint now);

 private:
  using Positions = std::map<NodeId, catalog_pb::StorePosition>;

  void poll_stores(TimePoint now);
  void save_positions(TimePoint now);

  StorageContext& context_;
  CatalogTable& table_;
  std::function<bool()> is_settled_;
  Positions saved_positions_;
  /// Of the last poll. They wait for the next, because their segments may be uncommitted.
  std::shared_ptr<Positions> polled_positions_ = std::make_shared<Positions>();
};

}  // namespace zephyr::storage
