#include "storage/session_lookup.h"

namespace zephyr::storage {
namespace {

/// Collects the members' answers until a quorum has voted with the same generation.
struct SessionRound {
  size_t quorum_size = 0;
  size_t missing_answer_count = 0;
  /// Empty after the result.
  std::function<void(const SessionLookup&, TimePoint)> callback;
  /// Ascending.
  std::vector<uint64_t> votes;

  void handle_reply(const Reply& reply, TimePoint now) {
    if (reply.is_ok() && (reply.response.is_recovered() || reply.response.is_rebuilding())) {
      const uint64_t generation = reply.response.live_generation();
      votes.insert(std::ranges::upper_bound(votes, generation), generation);
    }
    // Every quorum has a member that knows a running broadcast, but any member may have missed its
    // end. So the quorum with the lowest generations decides.
    const SessionLookup result{votes.empty() ? 0 : votes[std::min(votes.size(), quorum_size) - 1],
                               votes.size() >= quorum_size};
    const bool is_decided =
        std::cmp_greater_equal(std::ranges::count(votes, result.live_generation), quorum_size);
    if (callback && (--missing_answer_count == 0 || is_decided)) {
      std::exchange(callback, {})(result, now);
    }
  }
};

}  // namespace

void look_up_session(StorageContext& context, const StreamName& name,
                     std::function<void(const SessionLookup&, TimePoint)> callback, TimePoint now) {
  const CellSpec& cell = context.cells.get_home_cell(name);
  pb::Request request;
  pb::ScanExtents& scan = *request.mutable_scan_extents();
  scan.mutable_cell()->set_region(cell.region);
  scan.mutable_cell()->set_version(cell.version);
  scan.mutable_cell()->set_region_digest(context.cells.get_region_digest());
  to_proto({name.get_id(), UINT64_MAX}, scan.mutable_first());
  scan.set_stream_name(name.get_text());
  scan.set_is_single_stream(true);
  scan.set_is_session_lookup(true);
  const auto round = std::make_shared<SessionRound>(get_quorum_size(cell), cell.members.size(),
                                                    std::move(callback));
  for (const NodeId member : cell.members) {
    context.rpc.start_call(member, request, {}, {},
                           std::bind_front(&SessionRound::handle_reply, round), now);
  }
}

void answer_session_lookup(StorageContext& context, const Caller& caller,
                           const pb::ScanExtents& request, std::optional<uint64_t> live_generation,
                           TimePoint now) {
  const auto cells = context.cells.get_cells();
  const auto cell = std::ranges::find(cells, request.cell().region(), &CellSpec::region);
  const NodeId local_node = context.view.get_local_node();
  // An index member of f418d12 is not healthy until the others have answered. This is not a vote.
  if (!request.is_session_lookup()) {
    context.rpc.send_status(caller, pb::STATUS_OK, now);
    return;
  }
  // Quorums of two memberships need not intersect, so a member answers only for its own version.
  if (cell == cells.end() || !is_cell_member(*cell, local_node) ||
      cell->version != request.cell().version() ||
      request.cell().region_digest() != context.cells.get_region_digest()) {
    context.rpc.send_status(caller, pb::STATUS_UNAVAILABLE, now);
    return;
  }
  // The caller repeats its request.
  if (!context.cells.is_member_recovered(*cell, local_node, context.view)) {
    return;
  }
  pb::Response response;
  response.set_status(pb::STATUS_OK);
  response.set_is_recovered(true);
  response.set_live_generation(live_generation.value_or(0));
  context.rpc.send_response(caller, std::move(response), {}, now);
}

}  // namespace zephyr::storage
