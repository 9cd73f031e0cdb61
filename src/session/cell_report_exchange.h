#pragma once

#include <map>

#include "session/session_context.h"

namespace zephyr {

/// See `session_proto::CellReport`.
struct CellReport {
  std::vector<CellState> cells;
  std::vector<CellState> former_cells;
  bool is_stored = false;
  std::vector<CellState> activated_cells;
  /// The sender takes no part in the agreement, and `cells` are those of its messages.
  bool is_from_older_release = false;
};

void to_proto(const CellReport& report, session_proto::CellReport* output);

/// Delivers this node's latest report to every boot of its peers, and keeps theirs. The peers of a
/// member of a current or former cell are all nodes; those of another node are these members.
class CellReportExchange {
 public:
  explicit CellReportExchange(SessionContext& context) : context_(context) {}

  void set_local_report(CellReport report);
  /// Returns the report in `input`, or null if a later one has overtaken it.
  const CellReport* handle_report(NodeId source, const session_proto::CellReport& input,
                                  TimePoint now);
  /// Records the cell of a message from a release up to 0.3.0 as that node's report.
  void handle_older_release_cell(NodeId source, const CellState& cell);
  /// The latest report of `node`, which may be this one.
  [[nodiscard]] const CellReport* find_report(NodeId node) const;
  /// `node` is live, and its current boot has sent no report: it may run a release up to 0.3.0.
  [[nodiscard]] bool is_report_missing(NodeId node) const;
  void handle_network_change() { needs_poll_ = true; }

  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const { return needs_poll_ ? next_poll_ : never; }

 private:
  struct Peer {
    std::optional<CellReport> report;
    /// Of `report`.
    BootId boot_id{};
    uint64_t sequence = 0;
    /// The last local report that this boot of the peer has received.
    uint64_t acknowledged_sequence = 0;
    TimePoint next_send = immediately;
    Duration retry_delay{};
  };

  [[nodiscard]] std::vector<NodeId> list_peers() const;
  /// An `acknowledged` report makes it a reply.
  void send_report(NodeId destination, const session_proto::CellReport* acknowledged,
                   TimePoint now);

  SessionContext& context_;
  CellReport local_report_;
  uint64_t sequence_ = 0;
  std::map<NodeId, Peer> peers_;
  bool needs_poll_ = true;
  TimePoint next_poll_ = immediately;
};

}  // namespace zephyr
