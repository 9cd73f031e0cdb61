#pragma once

#include <map>
#include <set>

#include "session/disk_witness.h"
#include "session/generation_floor.h"

namespace zephyr {

/// Asks every node, while a local registrar recovers, for the highest generation that it knows and
/// for the disk counters that it has witnessed. Also answers the surveys of other nodes.
class NodeSurvey {
 public:
  /// Starts the first survey.
  NodeSurvey(SessionContext& context, KeyValueStore& store, const GenerationFloor& floor,
             const DiskWitness& witness);

  void start_survey();
  void finish_survey();
  [[nodiscard]] bool is_running() const { return is_running_; }

  /// Another node has answered.
  [[nodiscard]] bool has_answer() const { return has_answer_; }
  [[nodiscard]] bool has_all_answers() const { return pending_requests_.empty(); }
  [[nodiscard]] bool awaits_answer(NodeId node) const { return pending_requests_.contains(node); }
  [[nodiscard]] std::vector<NodeId> list_silent_nodes() const;
  /// A reachable node has neither answered nor been asked for as long as `boot_silence`. While
  /// the links come up, every node counts as reachable.
  [[nodiscard]] bool awaits_reachable_node() const;

  /// Of the answers, the local entries and recordings, and the floor at the survey's start. Omits a
  /// floor that another member has raised since, so that the members agree on the next incarnation.
  [[nodiscard]] uint64_t get_highest_generation() const;
  /// The highest counter that a node has witnessed for a boot of `member` other than `boot_id`.
  [[nodiscard]] uint64_t get_witnessed_counter(const std::string& region, NodeId member,
                                               BootId boot_id) const;

  /// Handles a survey request or reply.
  void handle_message(NodeId source, const CellSpec& cell, const session_proto::Message& message,
                      TimePoint now);
  void handle_topology_change();
  /// Asks the reachable nodes that have not answered, as a member of `cell`.
  void send_requests(const CellSpec& cell, TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const { return is_running_ ? next_poll_ : never; }

 private:
  struct PendingRequest {
    TimePoint next_send_time = immediately;
    int send_count = 0;
  };

  void merge_reply(const session_proto::SurveyReply& reply);
  void handle_reply(NodeId source, const session_proto::SurveyReply& reply);
  /// Accounts for the stored entries that no registrar loads.
  void scan_entries(const KeyValueStore& store);

  SessionContext& context_;
  const GenerationFloor& floor_;
  const DiskWitness& witness_;
  bool is_running_ = false;
  bool has_answer_ = false;
  uint64_t highest_generation_ = 0;
  /// By region and member: the highest counter of each boot. Each answer adds one boot at most.
  std::map<std::pair<std::string, NodeId>, std::map<BootId, uint64_t>> witnessed_counters_;
  /// Have answered, or are pending.
  std::set<NodeId> surveyed_nodes_;
  /// By node that has not answered.
  std::map<NodeId, PendingRequest> pending_requests_;
  TimePoint next_poll_ = immediately;
  TimePoint first_poll_ = never;
  bool are_links_up_ = false;
};

}  // namespace zephyr
