#include "configuration/version_consensus.h"

#include <ranges>

#include "wire/common_codec.h"

namespace zephyr {
namespace {

/// The low half of a ballot is random, since a proposer does not store the ballots that it has
/// used.
constexpr int ballot_counter_shift = 32;

size_t count_recovered_voters(const std::map<NodeId, bool>& replies) {
  return std::ranges::count(replies | std::views::values, true);
}

}  // namespace

VersionConsensus::VersionConsensus(BootId boot_id, const NetworkView& view, MessageSender& sender,
                                   Callbacks callbacks, TimePoint now)
    : boot_id_(boot_id),
      view_(view),
      sender_(sender),
      callbacks_(std::move(callbacks)),
      random_(std::to_underlying(boot_id)),
      silence_end_(now + boot_silence) {}

void VersionConsensus::set_configuration(const Configuration& configuration,
                                         configuration_proto::VoterState state) {
  version_ = configuration.topology.version;
  state_ = std::move(state);
  voters_.clear();
  voter_addresses_.clear();
  is_recovered_ = true;
  for (const Voter& voter : configuration.voters) {
    voters_.push_back(voter.node);
    const NodeSpec* spec = configuration.topology.find_node(voter.node);
    voter_addresses_[voter.node] = spec != nullptr ? spec->backbone_address : "";
    is_recovered_ &= voter.node != view_.get_local_node() || voter.boot_id == boot_id_;
  }
  recovery_ = {};
  round_ = {};
}

NodeId VersionConsensus::find_proposer() const {
  const auto voter = std::ranges::find_if(
      voters_, [&](NodeId node) { return view_.find_protocol_version(node).has_value(); });
  return voter == voters_.end() ? view_.get_local_node() : *voter;
}

void VersionConsensus::propose_document(Bytes document, bool is_forced, TimePoint now) {
  const Result<Configuration> next = decode_configuration(document);
  if (!next || next->topology.version != version_ + 1) {
    return;
  }
  std::vector<NodeId> sufficient_voters = voters_;
  std::erase_if(sufficient_voters, [&](NodeId voter) {
    const NodeSpec* spec = next->target.find_node(voter);
    // A forced change also declares the former host of a stopped voter lost.
    return spec == nullptr || (is_forced && spec->backbone_address != voter_addresses_.at(voter) &&
                               !view_.find_node_status(voter));
  });
  if (!is_forced && sufficient_voters.size() < get_majority_size()) {
    sufficient_voters = voters_;
  }
  // Rounds that wait for a dead voter must not starve the change that removes it.
  if (now < round_.deadline && sufficient_voters.size() >= proposal_.sufficient_voters.size()) {
    return;
  }
  proposal_ = {.document = std::string(to_string_view(document)),
               .sufficient_voters = std::move(sufficient_voters)};
  if (proposal_.sufficient_voters.empty()) {
    callbacks_.handle_decision(std::move(document), now);
    return;
  }
  const uint64_t counter =
      (std::max(highest_ballot_, state_.promised_ballot()) >> ballot_counter_shift) + 1;
  highest_ballot_ = counter << ballot_counter_shift | random_() >> ballot_counter_shift;
  start_phase(round_, highest_ballot_, {}, now);
}

void VersionConsensus::recover_voter_state(TimePoint now) {
  if (!is_recovered_ && now >= std::max(silence_end_, recovery_.deadline)) {
    is_recovered_ = voters_.size() == 1;
    start_phase(recovery_, 0, {}, now);
  }
}

void VersionConsensus::start_phase(Phase& phase, uint64_t ballot, const std::string& document,
                                   TimePoint now) {
  phase = {.deadline = now + phase_timeout};
  phase.request.set_nonce(random_());
  phase.request.set_ballot(ballot);
  phase.request.set_document(document);
  configuration_proto::Message message;
  *message.mutable_request() = phase.request;
  for (const NodeId voter : voters_) {
    if (view_.supports_protocol_version(voter, ProtocolVersion::release_0_4) &&
        (ballot != 0 || voter != view_.get_local_node())) {
      send_message(voter, version_, message, now);
    }
  }
}

void VersionConsensus::handle_message(NodeId source, const configuration_proto::Message& message,
                                      TimePoint now) {
  if (message.has_request()) {
    handle_request(source, message.version(), message.request(), now);
  }
  if (message.version() != version_) {
    return;
  }
  const auto is_reply_to = [&](const Phase& phase) {
    return message.has_reply() && now < phase.deadline &&
           message.reply().nonce() == phase.request.nonce();
  };
  if (message.has_submission()) {
    propose_document(to_bytes(to_byte_span(message.submission().document())),
                     message.submission().is_forced(), now);
  } else if (is_reply_to(recovery_)) {
    handle_recovery_reply(source, message.reply());
  } else if (is_reply_to(round_)) {
    handle_round_reply(source, message.reply(), now);
  }
}

void VersionConsensus::handle_request(NodeId source, uint64_t version,
                                      const configuration_proto::Request& request, TimePoint now) {
  // A voter that lags fetches the document first. The requester of one that leads does.
  if (version != version_) {
    return;
  }
  const bool is_granted = request.ballot() != 0 && request.ballot() >= state_.promised_ballot();
  if (is_granted) {
    state_.set_promised_ballot(request.ballot());
    if (!request.document().empty()) {
      state_.set_accepted_ballot(request.ballot());
      state_.set_accepted_document(request.document());
    }
  }
  configuration_proto::Message message;
  configuration_proto::Reply& reply = *message.mutable_reply();
  reply.set_nonce(request.nonce());
  reply.set_is_recovered(is_recovered_);
  *reply.mutable_state() = state_;
  if (!request.document().empty()) {
    reply.mutable_state()->clear_accepted_document();
  }
  if (is_granted) {
    callbacks_.store_state([this, source, version, message = std::move(message)](TimePoint time) {
      send_message(source, version, message, time);
    });
  } else {
    send_message(source, version, std::move(message), now);
  }
}

void VersionConsensus::handle_recovery_reply(NodeId source,
                                             const configuration_proto::Reply& reply) {
  const uint64_t promised_ballot =
      std::max(state_.promised_ballot(), reply.state().promised_ballot());
  if (reply.state().accepted_ballot() > state_.accepted_ballot()) {
    state_ = reply.state();
  }
  state_.set_promised_ballot(promised_ballot);
  recovery_.replies[source] = reply.is_recovered();
  // Every majority with this voter has one of those that have replied.
  is_recovered_ |= recovery_.replies.size() + 1 == voters_.size() ||
                   count_recovered_voters(recovery_.replies) + get_majority_size() > voters_.size();
}

void VersionConsensus::handle_round_reply(NodeId source, const configuration_proto::Reply& reply,
                                          TimePoint now) {
  const uint64_t ballot = round_.request.ballot();
  if (reply.state().promised_ballot() != ballot) {
    highest_ballot_ = std::max(highest_ballot_, reply.state().promised_ballot());
    return;
  }
  const bool is_accept_phase = !round_.request.document().empty();
  if (!is_accept_phase && reply.state().accepted_ballot() > proposal_.accepted_ballot) {
    proposal_.accepted_ballot = reply.state().accepted_ballot();
    proposal_.document = reply.state().accepted_document();
  }
  round_.replies[source] = reply.is_recovered();
  if (count_recovered_voters(round_.replies) < get_majority_size() &&
      !std::ranges::all_of(proposal_.sufficient_voters,
                           [&](NodeId voter) { return round_.replies.contains(voter); })) {
    return;
  }
  if (is_accept_phase) {
    round_ = {};
    callbacks_.handle_decision(to_bytes(to_byte_span(proposal_.document)), now);
  } else {
    start_phase(round_, ballot, proposal_.document, now);
  }
}

void VersionConsensus::send_message(NodeId destination, uint64_t version,
                                    configuration_proto::Message message, TimePoint now) {
  message.set_version(version);
  sender_.send_message(destination, Service::configuration, serialize_message(message), {}, now);
}

}  // namespace zephyr
