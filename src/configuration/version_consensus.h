#pragma once

#include <functional>
#include <map>
#include <random>

#include "base/message_sender.h"
#include "configuration/configuration_codec.h"

namespace zephyr {

/// Decides the successor of one version of the configuration, by Paxos among that version's voters.
///
/// A voter that has booted since the version was created may have lost its disk. It counts toward a
/// majority only once it has merged the state of enough other voters. A round also succeeds with
/// the answers of all voters that its document keeps, if these are a majority or it is forced.
class VersionConsensus {
 public:
  /// A phase ignores later replies.
  static constexpr Duration phase_timeout = 1500ms;
  /// A voter recovers no sooner after its boot, so that every phase with its earlier replies has
  /// ended. The excess over `phase_timeout` covers different clock rates.
  static constexpr Duration boot_silence = 2s;

  struct Callbacks {
    /// Stores `get_voter_state`, and then runs the argument unless that fails.
    std::function<void(std::function<void(TimePoint)>)> store_state;
    std::function<void(Bytes document, TimePoint now)> handle_decision;
  };

  /// `view` and `sender` outlive the object.
  VersionConsensus(BootId boot_id, const NetworkView& view, MessageSender& sender,
                   Callbacks callbacks, TimePoint now);

  /// Starts the decision on the successor of `configuration`, with a stored or an empty `state`.
  void set_configuration(const Configuration& configuration, configuration_proto::VoterState state);
  [[nodiscard]] const configuration_proto::VoterState& get_voter_state() const { return state_; }

  /// The node that proposes: the first live voter, or else this node.
  [[nodiscard]] NodeId find_proposer() const;
  /// Runs one round for `document`, unless one is running that needs no more voters. Another
  /// document may be decided instead.
  void propose_document(Bytes document, bool is_forced, TimePoint now);

  void handle_message(NodeId source, const configuration_proto::Message& message, TimePoint now);
  /// Call it at least once per `phase_timeout`.
  void recover_voter_state(TimePoint now);

 private:
  struct Phase {
    configuration_proto::Request request;
    TimePoint deadline = TimePoint::min();
    /// By voter that has granted the request: whether it had recovered.
    std::map<NodeId, bool> replies;
  };

  struct Proposal {
    std::string document;
    /// With which a voter had accepted `document`; 0 for the proposer's own.
    uint64_t accepted_ballot = 0;
    /// These voters suffice even if they have not recovered.
    std::vector<NodeId> sufficient_voters;
  };

  void start_phase(Phase& phase, uint64_t ballot, const std::string& document, TimePoint now);
  void handle_request(NodeId source, uint64_t version, const configuration_proto::Request& request,
                      TimePoint now);
  void handle_recovery_reply(NodeId source, const configuration_proto::Reply& reply);
  void handle_round_reply(NodeId source, const configuration_proto::Reply& reply, TimePoint now);
  void send_message(NodeId destination, uint64_t version, configuration_proto::Message message,
                    TimePoint now);
  [[nodiscard]] size_t get_majority_size() const { return voters_.size() / 2 + 1; }

  BootId boot_id_;
  const NetworkView& view_;
  MessageSender& sender_;
  Callbacks callbacks_;
  std::mt19937_64 random_;
  TimePoint silence_end_;
  uint64_t version_ = 0;
  std::vector<NodeId> voters_;
  /// Their backbone addresses in the document.
  std::map<NodeId, std::string> voter_addresses_;
  configuration_proto::VoterState state_;
  /// True on a node that is no voter.
  bool is_recovered_ = true;
  Phase recovery_;
  Phase round_;
  Proposal proposal_;
  uint64_t highest_ballot_ = 0;
};

}  // namespace zephyr
