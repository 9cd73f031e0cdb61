#include "storage/catalog/catalog_client.h"

#include <set>

#include "storage/catalog/catalog_codec.h"
#include "storage/catalog/quorum_read.h"
#include "storage/catalog/segment_order.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

/// Of an operation that competes with those of other nodes.
constexpr size_t max_attempt_count = 5;
/// The third and later attempts wait for a random time up to this.
constexpr Duration max_backoff = 300ms;
/// A prepare phase and an accept phase.
constexpr Duration order_timeout = 2 * vote_timeout + 1s;
constexpr size_t max_parallel_page_count = 4;
constexpr int ballot_round_shift = 32;

/// Collects the votes for one merge.
struct MergeRound {
  CatalogRecord proposal;
  size_t member_count = 0;
  TimePoint deadline;
  /// Empty after the result.
  CatalogClient::WriteCallback callback;
  CatalogWrite result;
  /// See `CatalogClient::check_older_index`.
  bool allows_quorum = true;
  size_t answer_count = 0;
  std::map<NodeId, BootId> votes;
  std::map<NodeId, BootId> older_members;
  /// See `RecentBoots`.
  std::set<std::pair<NodeId, BootId>> recent_boots;

  [[nodiscard]] size_t count_current_boots(const std::map<NodeId, BootId>& boots) const {
    return std::ranges::count_if(boots, [&](const auto& vote) {
      return std::ranges::none_of(recent_boots, [&](const auto& boot) {
        return boot.first == vote.first && boot.second != vote.second;
      });
    });
  }

  void handle_reply(NodeId member, const Reply& reply, TimePoint now) {
    if (!callback) {
      return;
    }
    const catalog_pb::Response& response = reply.response.catalog();
    if (reply.is_ok() && response.records_size() == 1) {
      const CatalogRecord merged = decode_record(response.records(0));
      const bool is_accepted = merged.accepts_delta(proposal);
      result.is_refused |= !is_accepted;
      // A node that was paused reads replies after the deadline and before its timers fire.
      if (is_accepted && response.is_recovered() && response.is_synced() && now <= deadline) {
        votes[member] = reply.boot_id;
        result.voters.insert(member);
      }
      for (const catalog_pb::Boot& boot : response.recent_boots()) {
        recent_boots.emplace(unpack_node_id(boot.node()), BootId{boot.id()});
      }
      result.record.merge_record(merged);
    } else if (is_older_release(reply)) {
      older_members[member] = reply.boot_id;
    }
    const size_t vote_count = count_current_boots(votes);
    result.has_quorum = vote_count >= get_write_quorum_size(member_count);
    if (++answer_count == member_count || result.has_quorum) {
      result.is_refused &= !result.has_quorum;
      const auto has_votes = [&](size_t quorum_size) {
        return vote_count >=
               exclude_older_members(quorum_size, member_count, count_current_boots(older_members));
      };
      result.has_read_quorum = has_votes(get_read_quorum_size(member_count)) && !result.is_refused;
      result.is_visible = has_votes(get_write_quorum_size(member_count)) ||
                          (member_count == 2 && result.has_read_quorum);
      result.has_quorum &= allows_quorum;
      std::exchange(callback, {})(result, now);
    }
  }
};

}  // namespace

pb::Request CatalogClient::create_request(const StreamName& name) const {
  pb::Request request;
  request.mutable_catalog()->set_name(name.get_text());
  encode_nodes(shards_.get_members(name), request.mutable_catalog()->mutable_members());
  return request;
}

void CatalogClient::read_range(const StreamName& name, CatalogRange range, ReadCallback callback,
                               TimePoint now) {
  // The members that widen a small cell leave without a step, and never learn that they have left.
  HolderSet remaining_members;
  const Topology& topology = view_.get_topology();
  if (!topology.leaving_nodes.empty() &&
      shards_.get_cells().get_home_cell(name).members.size() < 3) {
    for (const NodeId member : shards_.get_members(name)) {
      if (!topology.is_leaving(member)) {
        remaining_members.insert(member);
      }
    }
  }
  // If the merge fails, the next read repeats it.
  auto handle_read = [this, name, callback = std::move(callback)](CatalogRead read,
                                                                  TimePoint time) {
    if (!read.unconfirmed_broadcasts.broadcasts.empty()) {
      merge_record(name, read.unconfirmed_broadcasts, [](const CatalogWrite&, TimePoint) {}, time);
    }
    callback(std::move(read), time);
  };
  start_quorum_read(rpc_, create_request(name), name.get_id(), shards_.get_members(name),
                    std::move(remaining_members), std::move(range), std::move(handle_read), now);
}

void CatalogClient::merge_record(const StreamName& name, const CatalogRecord& delta,
                                 WriteCallback callback, TimePoint now) {
  send_merge(name, delta, delta, std::move(callback), now);
}

void CatalogClient::send_merge(const StreamName& name, const CatalogRecord& delta,
                               CatalogRecord proposal, WriteCallback callback, TimePoint now) {
  pb::Request request = create_request(name);
  encode_record(name.get_id(), delta, request.mutable_catalog()->mutable_merge());
  const HolderSet& members = shards_.get_members(name);
  const auto round = std::make_shared<MergeRound>(std::move(proposal), members.size(),
                                                  now + vote_timeout, std::move(callback));
  round->allows_quorum = check_older_index(name, now);
  for (const NodeId member : members) {
    rpc_.start_call(member, request, {}, {.timeout = vote_timeout},
                    std::bind_front(&MergeRound::handle_reply, round, member), now);
  }
}

bool CatalogClient::check_older_index(const StreamName& name, TimePoint now) {
  const CellSpec& cell = shards_.get_cells().get_home_cell(name);
  const HolderSet& members = shards_.get_members(name);
  const auto is_upgraded = [&](NodeId node) {
    const std::optional<NodeStatus> status = view_.find_node_status(node);
    return view_.supports_protocol_version(node, ProtocolVersion::release_0_4) ||
           (status && upgraded_boots_.contains({node, status->boot_id}));
  };
  if (std::ranges::all_of(cell.members, [&](NodeId node) { return members.contains(node); }) ||
      std::cmp_greater_equal(std::ranges::count_if(cell.members, is_upgraded),
                             get_quorum_size(cell))) {
    return true;
  }
  // That release removes the versions from the advertisements that it forwards.
  pb::Request request;
  request.mutable_catalog()->mutable_get_store_position();
  for (const NodeId node : cell.members) {
    const auto record_reply = [this, node](const Reply& reply, TimePoint) {
      if (reply.response.has_catalog()) {
        upgraded_boots_.emplace(node, reply.boot_id);
      }
    };
    if (!is_upgraded(node) && view_.find_node_status(node)) {
      rpc_.start_call(node, request, {}, {}, record_reply, now);
    }
  }
  return false;
}

void CatalogClient::merge_entries(const StreamName& name, CatalogEntries entries,
                                  std::function<void(bool, TimePoint)> callback, TimePoint now) {
  std::vector<CatalogRecord> pages(
      std::clamp<size_t>(entries.size() / max_page_value_count, 1, max_parallel_page_count));
  for (CatalogRecord& page : pages) {
    while (!entries.empty() && page.entries.size() < max_page_value_count) {
      page.entries.insert(entries.extract(entries.begin()));
    }
  }
  struct Round {
    CatalogEntries remaining_entries;
    size_t pending_count = 0;
    bool is_visible = true;
  };
  const auto handle_result = [this, name, callback = std::move(callback),
                              round = std::make_shared<Round>(std::move(entries), pages.size())](
                                 const CatalogWrite& result, TimePoint time) {
    round->is_visible &= result.is_visible;
    if (--round->pending_count != 0) {
      return;
    }
    if (round->is_visible && !round->remaining_entries.empty()) {
      merge_entries(name, std::move(round->remaining_entries), callback, time);
    } else {
      callback(round->is_visible, time);
    }
  };
  for (const CatalogRecord& page : pages) {
    send_merge(name, page, {},
               std::bind_front(&CatalogClient::decide_contested_entries, this, name, page.entries,
                               handle_result),
               now);
  }
}

void CatalogClient::decide_contested_entries(const StreamName& name, CatalogEntries entries,
                                             const WriteCallback& callback, CatalogWrite merge,
                                             TimePoint now) {
  absl::erase_if(entries, [&](const auto& item) {
    const auto& [id, entry] = item;
    const CatalogEntry* merged = merge.record.find_entry(id);
    merge.is_visible &= merged == nullptr || !merged->conflicts_with(entry);
    return merged == nullptr || !entry.has_bytes() || !merge.record.promises.contains(id);
  });
  if (!merge.is_visible || entries.empty()) {
    callback(merge, now);
    return;
  }
  const auto handle_result = [callback](CatalogWrite result, TimePoint time) {
    result.is_visible &= result.conflicting_ids.empty();
    callback(result, time);
  };
  prepare_and_accept(name, std::move(entries), 0, handle_result, now);
}

void CatalogClient::prepare_ballot(const StreamName& name, DeltaFactory create_delta,
                                   Ballot known_ballot, size_t attempt, WriteCallback callback,
                                   TimePoint now) {
  const uint64_t round = (std::to_underlying(known_ballot) >> ballot_round_shift) + 1;
  const Ballot ballot{round << ballot_round_shift | random_() >> ballot_round_shift};
  CatalogRecord delta = create_delta(ballot);
  auto handle_result = [this, name, create_delta = std::move(create_delta), ballot, attempt,
                        callback = std::move(callback)](CatalogWrite result, TimePoint time) {
    if (!result.is_refused || attempt + 1 >= max_attempt_count) {
      result.ballot = ballot;
      callback(result, time);
      return;
    }
    const Duration backoff(attempt == 0 ? 0 : random_() % max_backoff.count());
    timers_.schedule_timer(
        time + backoff,
        std::bind_front(&CatalogClient::prepare_ballot, this, name, create_delta,
                        result.record.find_highest_ballot(), attempt + 1, callback));
  };
  merge_record(name, delta, std::move(handle_result), now);
}

void CatalogClient::prepare_entries(const StreamName& name, const std::vector<SegmentId>& ids,
                                    Ballot known_ballot, WriteCallback callback, TimePoint now) {
  const auto create_delta = [ids](Ballot ballot) {
    CatalogRecord delta;
    for (const SegmentId& id : ids) {
      delta.promises[id] = ballot;
    }
    return delta;
  };
  prepare_ballot(name, create_delta, known_ballot, 0, std::move(callback), now);
}

void CatalogClient::fence_broadcast(const StreamName& name, uint64_t generation,
                                    WriteCallback callback, TimePoint now) {
  const auto create_delta = [generation](Ballot ballot) {
    CatalogRecord delta;
    delta.broadcasts[generation].fence = ballot;
    return delta;
  };
  prepare_ballot(name, create_delta, Ballot::none, 0, std::move(callback), now);
}

void CatalogClient::prepare_order(const StreamName& name, Ballot known_ballot,
                                  WriteCallback callback, TimePoint now) {
  const auto create_delta = [](Ballot ballot) {
    CatalogRecord delta;
    delta.order_promise = ballot;
    return delta;
  };
  prepare_ballot(name, create_delta, known_ballot, 0, std::move(callback), now);
}

void CatalogClient::commit_entries(const StreamName& name, CatalogEntries entries,
                                   WriteCallback callback, TimePoint now) {
  if (std::ranges::any_of(entries, [](const auto& entry) {
        return entry.second.has_bytes() && entry.second.ballot == Ballot::none;
      })) {
    prepare_and_accept(name, std::move(entries), 0, std::move(callback), now);
    return;
  }
  CatalogRecord delta;
  delta.entries = entries;
  auto handle_result = [this, name, entries = std::move(entries), callback = std::move(callback)](
                           const CatalogWrite& result, TimePoint time) {
    if (result.is_refused) {
      prepare_and_accept(name, entries, 0, callback, time);
    } else {
      callback(result, time);
    }
  };
  merge_record(name, delta, std::move(handle_result), now);
}

void CatalogClient::prepare_and_accept(const StreamName& name, CatalogEntries entries,
                                       size_t attempt, WriteCallback callback, TimePoint now) {
  std::vector<SegmentId> ids;
  Ballot known_ballot{};
  for (const auto& [id, entry] : entries) {
    ids.push_back(id);
    known_ballot = std::max(known_ballot, entry.ballot);
  }
  auto accept_entries = [this, name, entries = std::move(entries), attempt,
                         callback = std::move(callback)](const CatalogWrite& promise,
                                                         TimePoint time) {
    if (!promise.has_read_quorum) {
      callback({.record = promise.record}, time);
      return;
    }
    CatalogRecord delta;
    std::vector<SegmentId> conflicting_ids;
    for (const auto& [id, entry] : entries) {
      const CatalogEntry* accepted = promise.record.find_entry(id);
      if (accepted != nullptr && accepted->conflicts_with(entry)) {
        conflicting_ids.push_back(id);
      } else {
        CatalogEntry& proposal = delta.entries[id] = entry;
        proposal.ballot = entry.has_bytes() ? promise.ballot : Ballot::none;
      }
    }
    const auto handle_result = [this, name, entries, attempt, callback, conflicting_ids,
                                accepted = promise.record](CatalogWrite result,
                                                           TimePoint end_time) {
      if (result.is_refused && attempt + 1 < max_attempt_count) {
        timers_.schedule_timer(end_time + Duration(random_() % max_backoff.count()),
                               std::bind_front(&CatalogClient::prepare_and_accept, this, name,
                                               entries, attempt + 1, callback));
        return;
      }
      result.record.merge_record(accepted);
      result.conflicting_ids = conflicting_ids;
      callback(result, end_time);
    };
    merge_record(name, delta, handle_result, time);
  };
  prepare_entries(name, ids, known_ballot, std::move(accept_entries), now);
}

void CatalogClient::replace_order(const StreamName& name, const SegmentOrder& base,
                                  const SegmentOrder& order, const HolderSet& voters,
                                  OrderCallback callback, TimePoint now) {
  propose_order(
      name, base, order, voters,
      [callback = std::move(callback)](const std::optional<SegmentOrder>& committed, bool,
                                       TimePoint time) { callback(committed, time); },
      now);
}

void CatalogClient::propose_order(const StreamName& name, const SegmentOrder& base,
                                  const SegmentOrder& order, const HolderSet& voters,
                                  ProposalCallback callback, TimePoint now) {
  pb::Request request = create_request(name);
  catalog_pb::ReplaceOrder& replacement = *request.mutable_catalog()->mutable_replace_order();
  replacement.set_base_digest(compute_order_digest(base));
  encode_order(order, replacement.mutable_order());
  // The voters of a read are its fastest members, which differ between edges. All edges must try
  // the members in one order, or their proposers would preempt each other.
  std::vector<NodeId> proposers;
  std::ranges::copy_if(shards_.get_members(name), std::back_inserter(proposers), [&](NodeId node) {
    return voters.contains(node) || view_.find_node_status(node);
  });
  send_order_request(std::move(request), name.get_id(), std::move(proposers), std::move(callback),
                     now);
}

void CatalogClient::send_order_request(pb::Request request, StreamId stream,
                                       std::vector<NodeId> proposers, ProposalCallback callback,
                                       TimePoint now) {
  if (proposers.empty()) {
    timers_.schedule_timer(
        now, std::bind_front(std::move(callback), std::nullopt, /*has_quorum=*/false));
    return;
  }
  const NodeId proposer = proposers.front();
  proposers.erase(proposers.begin());
  auto handle_reply = [this, request, stream, proposer, proposers = std::move(proposers),
                       callback = std::move(callback)](const Reply& reply, TimePoint time) mutable {
    // An earlier member that has returned since the first request preempts all later ones.
    const HolderSet members = decode_nodes(request.catalog().members());
    if (const auto first = std::ranges::find_if(
            members, [this](NodeId node) { return view_.find_node_status(node).has_value(); });
        reply.response.status() == pb::STATUS_CONFLICT && first != members.end() &&
        *first < proposer) {
      proposers.insert(proposers.begin(), *first);
    }
    if (const auto& records = reply.response.catalog().records();
        reply.is_ok() && records.size() == 1) {
      callback(decode_order(stream, records[0].order()), reply.response.catalog().is_synced(),
               time);
    } else {
      send_order_request(request, stream, proposers, callback, time);
    }
  };
  rpc_.start_call(proposer, std::move(request), {}, {.timeout = order_timeout},
                  std::move(handle_reply), now);
}

void CatalogClient::commit_trim_point(const StreamName& name, const SegmentId& point,
                                      WriteCallback callback, TimePoint now) {
  auto handle_read = [this, name, point, callback = std::move(callback)](CatalogRead read,
                                                                         TimePoint time) {
    trim_record(name, point, std::move(read), 0, callback, time);
  };
  // The positions below `point` may refer to the incomplete ids of its start, which follow it.
  const SegmentId incomplete_start{point.stream, point.generation, point.start_nonce,
                                   incomplete_index_bits};
  const SegmentId incomplete_end{point.stream, point.generation, point.start_nonce,
                                 find_incomplete_index(point.index).value_or(UINT32_MAX)};
  auto read_incomplete_ids = [this, name, range = CatalogRange{incomplete_start, incomplete_end},
                              handle_read = std::move(handle_read)](CatalogRead first,
                                                                    TimePoint time) {
    if (!first.has_quorum || std::ranges::none_of(first.record.order.runs, is_incomplete_id,
                                                  &SegmentOrder::Run::first)) {
      handle_read(std::move(first), time);
      return;
    }
    auto merge_reads = [first = std::move(first), handle_read](const CatalogRead& second,
                                                               TimePoint end_time) mutable {
      first.record.merge_record(second.record);
      first.has_quorum = second.has_quorum;
      handle_read(std::move(first), end_time);
    };
    read_range(name, range, std::move(merge_reads), time);
  };
  read_range(name, {.end = point, .includes_order = true}, std::move(read_incomplete_ids), now);
}

void CatalogClient::trim_record(const StreamName& name, const SegmentId& point, CatalogRead read,
                                size_t attempt, WriteCallback callback, TimePoint now) {
  if (!read.has_quorum || attempt >= max_attempt_count) {
    callback({.record = std::move(read.record)}, now);
    return;
  }
  const SegmentOrder order = trim_order(read.record, point);
  if (order == read.record.order && read.is_order_committed) {
    CatalogRecord delta;
    delta.trim_point = point;
    delta.compaction_point = get_compaction_point(order, point);
    merge_record(name, delta, std::move(callback), now);
    return;
  }
  auto handle_order = [this, name, point, read, attempt, callback = std::move(callback)](
                          const std::optional<SegmentOrder>& committed, TimePoint time) mutable {
    read.has_quorum = committed.has_value();
    read.is_order_committed = true;
    read.record.order = committed.value_or(read.record.order);
    trim_record(name, point, std::move(read), attempt + 1, std::move(callback), time);
  };
  replace_order(name, read.record.order, order, read.voters, std::move(handle_order), now);
}

}  // namespace zephyr::storage
