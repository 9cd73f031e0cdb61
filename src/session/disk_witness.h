#pragma once

#include <map>

#include "base/key_value_store.h"
#include "session/session_context.h"

namespace zephyr {

/// Stores the last disk counter that each registrar has announced to this node. A registrar that
/// boots with a lower counter has lost commits. One record per region and node of the topology.
class DiskWitness {
 public:
  DiskWitness(SessionContext& context, KeyValueStore& store);

  void handle_announcement(NodeId source, const std::string& region,
                           const session_proto::DiskCounter& counter);

  /// Appends the records of the present and former members of the cells that `member` belongs to.
  void write_records(NodeId member, session_proto::SurveyReply& reply) const;

  /// Commits changed records, at most once per second.
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const { return has_changed_ ? next_commit_ : never; }

 private:
  SessionContext& context_;
  KeyValueStore& store_;
  /// By region and registrar.
  std::map<std::pair<std::string, NodeId>, session_proto::DiskRecord> records_;
  bool has_changed_ = false;
  TimePoint next_commit_ = immediately;
};

}  // namespace zephyr
