#pragma once

#include <map>

#include "base/key_value_store.h"
#include "session/entry_handover.h"

namespace zephyr {

/// Maintains `SessionContext::generation_floor`, which every new generation exceeds.
///
/// A cell that restarts as a whole may lack the entries of names that it now owns: the regions or
/// its members may have changed, or its disks may be damaged. Its members therefore survey all
/// nodes for the highest generation that they know, and raise the floor to it. Except at a first
/// boot in which every node has answered, they also raise it to the wall clock's reading.
class GenerationFloor {
 public:
  /// Loads the stored floor and starts the survey.
  GenerationFloor(SessionContext& context, KeyValueStore& store);

  void raise_floor(uint64_t floor, uint64_t deleted_generation = 0);
  /// Raises `SessionContext::deleted_generation`, and returns whether `generation` is on disk.
  bool try_store_deleted_generation(uint64_t generation);
  /// Raises the floor to what the survey has found so far.
  void apply_survey();
  /// Raises `deleted_generation` above every generation of the earlier boots.
  void delete_earlier_generations();
  void start_survey();
  void finish_survey();
  [[nodiscard]] bool is_surveying() const { return is_surveying_; }
  [[nodiscard]] bool has_all_answers() const { return next_requests_.empty(); }
  [[nodiscard]] bool awaits_answer(NodeId node) const { return next_requests_.contains(node); }
  /// A reachable node has sent only some of its moved entries.
  [[nodiscard]] bool is_receiving_entries() const;
  [[nodiscard]] EntryHandover& get_handover() { return handover_; }

  /// Handles a survey request or reply.
  void handle_message(NodeId source, const CellSpec& cell, const session_proto::Message& message,
                      TimePoint now);
  void handle_topology_change();
  /// Remembers the live registrars, so that one that returns with an empty disk can be told so.
  void record_registrar_boots();
  /// Asks the reachable nodes that have not answered, as a member of `cell`.
  void send_requests(const CellSpec& cell, TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const { return is_surveying_ ? next_poll_ : never; }

 private:
  struct PendingRequest {
    TimePoint send_time = immediately;
    uint64_t first_entry_index = 0;
  };

  void send_request(NodeId node, const CellSpec& cell, PendingRequest& request, TimePoint now);
  void send_reply(NodeId requester, const CellSpec& cell,
                  const session_proto::SurveyRequest& request, TimePoint now);
  void handle_reply(NodeId source, const CellSpec& cell, const session_proto::SurveyReply& reply,
                    TimePoint now);
  /// Accounts for the stored entries that no registrar loads.
  void scan_entries();
  [[nodiscard]] uint64_t get_highest_generation() const;
  void record_registrars();
  void save_state();

  SessionContext& context_;
  KeyValueStore& store_;
  session_proto::FloorState state_;
  EntryHandover handover_{context_};
  std::optional<uint64_t> recorded_view_version_;
  uint64_t stored_deleted_generation_ = 0;
  bool is_surveying_ = true;
  bool has_loss_key_ = false;
  /// This is not the registrar's first boot. Its disk may have been replaced, damaged or restored
  /// from a backup, so some generation may be unknown to every node.
  bool may_lack_entries_ = false;
  bool has_surveyed_self_ = false;
  uint64_t surveyed_generation_ = 0;
  /// By node that has not answered.
  std::map<NodeId, PendingRequest> next_requests_;
  TimePoint next_poll_ = immediately;
};

}  // namespace zephyr
