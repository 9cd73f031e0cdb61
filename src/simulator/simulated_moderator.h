#pragma once

#include "simulator/random_source.h"
#include "simulator/safety_checker.h"
#include "simulator/simulation.h"

namespace zephyr {

/// An app's backend that stops and bans streams and revokes tokens at random nodes. It throws
/// `std::runtime_error` if a confirmed request does not hold.
class SimulatedModerator {
 public:
  SimulatedModerator(std::vector<NodeId> nodes, Simulation& simulation, SafetyChecker& checker,
                     RandomSource& random)
      : nodes_(std::move(nodes)), simulation_(simulation), checker_(checker), random_(random) {}

  void send_random_request(const StreamName& name);
  /// Lifts the bans that may be left. Returns what has not settled yet, or nothing.
  std::optional<std::string> settle_requests();

  void handle_core_event(const CoreEvent& event) const;
  void handle_node_exit(NodeId node);

  [[nodiscard]] uint64_t get_confirmed_count() const { return confirmed_count_; }

 private:
  struct BanState {
    StreamName name;
    /// The nodes of the open requests that change the ban.
    std::multiset<NodeId> writers;
    /// Rises when such a request starts.
    uint64_t version = 0;
    /// Empty unless the last such request has succeeded, and has overlapped no other.
    std::optional<uint64_t> end_time_s = 0;
  };

  void moderate_stream(const ModerateStream& command);
  void revoke_token();

  std::vector<NodeId> nodes_;
  Simulation& simulation_;
  SafetyChecker& checker_;
  RandomSource& random_;
  std::map<std::string, BanState> bans_;
  std::vector<RevocationKey> durable_keys_;
  uint64_t confirmed_count_ = 0;
};

}  // namespace zephyr
