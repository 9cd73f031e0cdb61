#include "session/survivor_survey.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace zephyr {
namespace {

/// Bounds the pages in flight.
constexpr size_t max_concurrent_transfer_count = 64;

}  // namespace

SurvivorSurvey::SurvivorSurvey(SessionContext& context, CellSpec cell,
                               std::span<const NodeId> lost_nodes, TimePoint now)
    : context_(context),
      cell_(std::move(cell)),
      nonce_(context.random()),
      progress_time_(now),
      next_poll_(now) {
  for (const NodeId node : context.view.get_topology().list_nodes()) {
    if (context.view.find_protocol_version(node) == ProtocolVersion::release_0_3_1) {
      abort_survey(node, "runs release 0.3.1");
      return;
    }
    if (!std::ranges::binary_search(lost_nodes, node)) {
      transfers_.try_emplace(node);
    }
  }
}

void SurvivorSurvey::abort_survey(NodeId node, std::string_view reason) {
  spdlog::warn("no broadcast of region \"{}\" continues after the reset, because {} {}",
               cell_.region, context_.view.get_topology().format_node(node), reason);
  transfers_.clear();
  is_aborted_ = true;
}

void SurvivorSurvey::handle_page(NodeId source, const session_proto::AcceptancePage& page,
                                 TimePoint now) {
  const auto transfer = transfers_.find(source);
  if (transfer == transfers_.end() || page.request().nonce() != nonce_ ||
      page.request().first().boot_id() != transfer->second.position.boot_id() ||
      page.request().first().sequence() != transfer->second.position.sequence()) {
    return;
  }
  progress_time_ = next_poll_ = now;
  if (page.is_incomplete() || candidates_.size() > context_.config.max_stream_count) {
    ++context_.counters.overflows;
    abort_survey(source, "has accepted more sessions than fit into the tables");
    return;
  }
  for (const session_proto::AcceptedSession& session : page.sessions()) {
    const StreamRecord record = from_proto(session.record());
    if (Candidate& candidate = candidates_[session.stream_name()]; record >= candidate.record) {
      candidate.is_running =
          session.running_us() > 0 || (record == candidate.record && candidate.is_running);
      candidate.record = record;
    }
  }
  if (page.is_last_page()) {
    transfers_.erase(transfer);
  } else {
    transfer->second = {page.next()};
  }
}

void SurvivorSurvey::advance_time(TimePoint now) {
  if (next_poll_ > now) {
    return;
  }
  next_poll_ = now + context_.config.heartbeat_interval;
  if (!is_complete() && now >= progress_time_ + context_.config.quorum_timeout) {
    abort_survey(transfers_.begin()->first, "has not listed its sessions");
  }
  for (auto& [node, transfer] : transfers_ | std::views::take(max_concurrent_transfer_count)) {
    if (transfer.next_request <= now) {
      const Duration delay = context_.view.find_path_delay(node.site).value_or(0ms);
      transfer.next_request = now + 2 * delay + context_.config.heartbeat_interval;
      session_proto::Message message;
      message.mutable_acceptance_request()->set_nonce(nonce_);
      *message.mutable_acceptance_request()->mutable_first() = transfer.position;
      context_.send_message(node, cell_, message, now);
    }
  }
}

std::vector<SurvivorSurvey::Survivor> SurvivorSurvey::take_survivors(size_t max_candidate_count) {
  std::vector<Survivor> survivors;
  for (size_t count = 0; count < max_candidate_count && has_candidates(); ++count) {
    const auto candidate = candidates_.extract(candidates_.begin());
    if (Result<StreamName> name = StreamName::parse(candidate.key());
        name && candidate.mapped().is_running && !is_aborted_) {
      survivors.push_back({std::move(*name), candidate.mapped().record});
    }
  }
  survivor_count_ += survivors.size();
  return survivors;
}

}  // namespace zephyr
