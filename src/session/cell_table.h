#pragma once

#include <functional>

#include "session/session_context.h"

namespace zephyr {

/// Keeps the cells that this node uses: the newest that its configuration or a session message has.
/// A message can be ahead of the configuration, and its cell is just as committed.
class CellTable {
 public:
  /// `is_single_step` is false unless the members that stay can keep voting.
  using ChangeCallback =
      std::function<void(const CellSpec& cell, bool is_single_step, TimePoint now)>;

  /// `cell_map` is that of `context`. `handle_change` runs after a cell has changed or been added.
  CellTable(SessionContext& context, CellMap& cell_map, ChangeCallback handle_change)
      : context_(context), cell_map_(cell_map), handle_change_(std::move(handle_change)) {}

  /// Call it before `topology` is in the view.
  void merge_topology(const Topology& topology, TimePoint now);
  /// Adopts the cell of `message` if it is newer. Returns false if the body must be ignored.
  bool merge_message(const session_proto::Message& message, TimePoint now);

 private:
  [[nodiscard]] const CellSpec* find_cell(const std::string& region) const;
  void set_cell(const CellSpec& cell, bool is_single_step, TimePoint now);

  SessionContext& context_;
  CellMap& cell_map_;
  ChangeCallback handle_change_;
};

}  // namespace zephyr
