#pragma once

#include "base/key_value_store.h"
#include "session/session_context.h"

namespace zephyr {

/// The cells that release 0.3.1 has last used with `store`; none if it has stored none.
std::vector<CellSpec> read_older_release_cells(const KeyValueStore& store);

/// Exchanges cells with nodes of release 0.3.1 during an upgrade. Such a node votes after a boot
/// only once a report has confirmed its cells, and has no configuration for a node that joins.
class OlderReleaseCells {
 public:
  OlderReleaseCells(SessionContext& context, KeyValueStore& store, TimePoint now);

  void handle_report(NodeId source, const session_proto::CellReport& report, TimePoint now);
  /// The cells that such a node uses, once one has reported them to this provisional node.
  std::optional<std::vector<CellSpec>> take_cells() { return std::exchange(cells_, std::nullopt); }

  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const { return next_poll_; }

 private:
  /// An `acknowledged` report makes it a reply.
  void send_report(NodeId destination, const session_proto::CellReport* acknowledged,
                   TimePoint now);

  SessionContext& context_;
  KeyValueStore& store_;
  std::optional<std::vector<CellSpec>> cells_;
  bool has_older_release_key_ = false;
  /// By then the other modules have stored what they conclude from `older_release_key`.
  TimePoint key_removal_time_;
  TimePoint next_poll_;
  size_t next_node_index_ = 0;
};

}  // namespace zephyr
