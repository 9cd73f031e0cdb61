#pragma once

#include <map>

#include "session/session_context.h"

namespace zephyr {

/// Reads the `AcceptanceLog` of every node for a cell that is being reset. A broadcast survives the
/// reset if one of its sessions is the highest of its name in all logs, and counts as running.
class SurvivorSurvey {
 public:
  struct Survivor {
    StreamName name;
    StreamRecord record;
  };

  /// Asks every node but `lost_nodes`, which are sorted.
  SurvivorSurvey(SessionContext& context, CellSpec cell, std::span<const NodeId> lost_nodes,
                 TimePoint now);

  void handle_page(NodeId source, const session_proto::AcceptancePage& page, TimePoint now);
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const {
    return is_complete() ? immediately : next_poll_;
  }

  [[nodiscard]] bool is_complete() const { return transfers_.empty(); }
  /// Requires `is_complete`. Removes up to `max_candidate_count` candidates, and returns the
  /// survivors among them. There are none if a log was incomplete, or if its node did not answer.
  std::vector<Survivor> take_survivors(size_t max_candidate_count);
  [[nodiscard]] bool has_candidates() const { return !candidates_.empty(); }
  /// Of all `take_survivors` so far.
  [[nodiscard]] size_t get_survivor_count() const { return survivor_count_; }

 private:
  struct Transfer {
    session_proto::AcceptancePosition position;
    TimePoint next_request = immediately;
  };

  struct Candidate {
    StreamRecord record;
    bool is_running = false;
  };

  void abort_survey(NodeId node, std::string_view reason);

  SessionContext& context_;
  CellSpec cell_;
  uint64_t nonce_;
  /// By node whose last page has not arrived.
  std::map<NodeId, Transfer> transfers_;
  /// By name.
  std::map<std::string, Candidate> candidates_;
  bool is_aborted_ = false;
  size_t survivor_count_ = 0;
  TimePoint progress_time_;
  TimePoint next_poll_;
};

}  // namespace zephyr
