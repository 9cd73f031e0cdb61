#pragma once

#include <map>

#include "base/key_value_store.h"
#include "session/session_context.h"

namespace zephyr {

/// Maintains `SessionContext::generation_floor`, which every new generation exceeds.
///
/// A cell that restarts as a whole may lack the entries of names that it now owns: the regions or
/// its members may have changed, or its disks may be damaged. Its members therefore survey all
/// nodes for the highest generation that they know, and raise the floor to it. If a node has not
/// answered, or entries are known to be lost, they also raise it to the wall clock's reading.
class GenerationFloor {
 public:
  /// Loads the stored floor and starts the survey.
  GenerationFloor(SessionContext& context, KeyValueStore& store);

  void raise_floor(uint64_t floor);
  /// Raises the floor to what the survey has found so far.
  void apply_survey();
  void finish_survey();
  [[nodiscard]] bool is_surveying() const { return is_surveying_; }
  [[nodiscard]] bool has_all_answers() const { return next_requests_.empty(); }

  /// Handles a survey request or reply.
  void handle_message(NodeId source, const CellSpec& cell, const session_proto::Message& message,
                      TimePoint now);
  void handle_topology_change();
  /// Asks the reachable nodes that have not answered, as a member of `cell`.
  void send_requests(const CellSpec& cell, TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const { return is_surveying_ ? next_poll_ : never; }

 private:
  /// Accounts for the stored entries that no registrar loads. With `verifies_entries` it also looks
  /// for damage in all entries.
  void scan_entries(bool verifies_entries);
  [[nodiscard]] uint64_t get_highest_generation() const;
  void record_registrars();
  void save_state();

  SessionContext& context_;
  KeyValueStore& store_;
  session_proto::FloorState state_;
  bool is_surveying_ = true;
  bool has_loss_key_ = false;
  /// Some generation may be unknown to every node.
  bool has_lost_entries_ = false;
  bool has_surveyed_self_ = false;
  uint64_t surveyed_generation_ = 0;
  /// By node that has not answered.
  std::map<NodeId, TimePoint> next_requests_;
  TimePoint next_poll_ = immediately;
};

}  // namespace zephyr
