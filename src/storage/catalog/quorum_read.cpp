#include "storage/catalog/quorum_read.h"

#include <absl/container/flat_hash_map.h>

#include "storage/catalog/catalog_codec.h"
#include "storage/catalog/entry_codec.h"
#include "wire/common_codec.h"

namespace zephyr::storage {
namespace {

/// Outlasts the recovery of a member that has just started, which answers no read until then.
constexpr Duration page_timeout = 5s;

/// Of the ids and their bytes. The digests of disjoint pages add up.
uint64_t compute_entry_digest(const CatalogEntries& entries) {
  uint64_t digest = 0;
  for (const auto& [id, entry] : entries) {
    digest += mix_bits(mix_bits(mix_bits(id.generation) + id.start_nonce + id.index) +
                       (uint64_t{entry.size_bytes} << 32 | entry.checksum));
  }
  return digest;
}

using SegmentsByExtentId = absl::flat_hash_map<ExtentId, SegmentSet>;

void add_segments_with_bytes(const CatalogEntries& entries, SegmentsByExtentId& segments) {
  for (auto entry = entries.begin(); entry != entries.end();) {
    const ExtentId id = get_extent_id(entry->first);
    SegmentSet& offsets = segments[id];
    for (; entry != entries.end() && get_extent_id(entry->first) == id; ++entry) {
      offsets.set(get_segment_offset(entry->first.index), entry->second.has_bytes());
    }
  }
}

/// The part that its writer does not repeat once one member has it.
Broadcast get_broadcast_description(const Broadcast& broadcast) {
  return {.start_time = broadcast.start_time,
          .end_time = broadcast.end_time,
          .nodes = broadcast.nodes,
          .regions = broadcast.regions,
          .is_sealed = broadcast.is_sealed,
          .sealed_id = broadcast.sealed_id};
}

class QuorumRead : public std::enable_shared_from_this<QuorumRead> {
 public:
  QuorumRead(RpcEndpoint& rpc, pb::Request request, StreamId stream, CatalogRange range,
             CatalogClient::ReadCallback callback)
      : rpc_(rpc),
        request_(std::move(request)),
        stream_(stream),
        range_(std::move(range)),
        callback_(std::move(callback)) {}

  void start_members(const HolderSet& members, HolderSet required_voters, TimePoint now) {
    required_voters_ = std::move(required_voters);
    for (const NodeId member : members) {
      members_[member].range_count = 1;
      request_page(member, range_.first, range_.end, range_.includes_order, now);
    }
  }

 private:
  struct Member {
    size_t range_count = 0;
    uint64_t entry_digest = 0;
    /// With `includes_order`: its entries with bytes.
    SegmentsByExtentId segments;
    /// In a shard of two members: by generation.
    std::map<uint64_t, Broadcast> broadcasts;
    /// Pages from two boots are not one consistent read.
    std::optional<BootId> boot_id;
    bool has_answered = true;
    bool is_voter = true;
    bool is_older_release = false;
    bool is_synced = true;
    bool has_history = true;
    bool is_verified = true;
    /// Of the accepted order; empty while a higher ballot is promised.
    std::optional<Ballot> order_ballot;
  };

  struct MergedExtent {
    uint64_t entry_digest = 0;
    SegmentsByExtentId segments;
  };

  void request_page(NodeId member, const SegmentId& first, const std::optional<SegmentId>& end,
                    bool includes_order, TimePoint now) {
    pb::Request request = request_;
    catalog_pb::Read& read = *request.mutable_catalog()->mutable_read();
    encode_key(first, read.mutable_first());
    if (end) {
      encode_key(*end, read.mutable_end());
    }
    read.set_includes_order(includes_order);
    rpc_.start_call(
        member, std::move(request), {}, {.timeout = page_timeout},
        std::bind_front(&QuorumRead::handle_page, shared_from_this(), member, end, includes_order),
        now);
  }

  void handle_page(NodeId node, const std::optional<SegmentId>& end, bool includes_order,
                   const Reply& reply, TimePoint now) {
    if (!callback_) {
      return;
    }
    const catalog_pb::Response& page = reply.response.catalog();
    Member& member = members_.at(node);
    member.is_voter &= reply.is_ok() && page.is_recovered() &&
                       member.boot_id.value_or(reply.boot_id) == reply.boot_id;
    member.has_answered &= reply.is_ok();
    member.boot_id = reply.boot_id;
    member.is_synced &= page.is_synced();
    member.has_history &= page.has_history();
    member.is_verified &= !page.is_unverified();
    needs_write_quorum_ |= page.needs_write_quorum();
    member.is_older_release = is_older_release(reply);
    result_.has_older_release |= page.has_older_release() || member.is_older_release;
    result_.entry_count = std::max<size_t>(result_.entry_count, page.entry_count());
    result_.reachable_holders.insert_all(decode_nodes(page.reachable_holders()));
    for (const catalog_pb::Record& encoded : page.records()) {
      merge_page(member, decode_record(encoded), includes_order);
    }
    for (const catalog_pb::StoredExtent& extent : page.extents()) {
      merge_extent(member, extent, decode_duration(page.age_offset_us()));
    }
    if (result_.entry_count > range_.max_entry_count ||
        (range_.is_cancelled && range_.is_cancelled())) {
      std::exchange(callback_, {})(std::move(result_), now);
      return;
    }
    if (page.has_next()) {
      SegmentId first = decode_key(stream_, page.next());
      for (const catalog_pb::Key& key : page.split_points()) {
        const SegmentId split_point = decode_key(stream_, key);
        ++member.range_count;
        request_page(node, std::exchange(first, split_point), split_point, false, now);
      }
      request_page(node, first, end, false, now);
    } else if (--member.range_count == 0) {
      try_finish(now);
    }
  }

  void merge_page(Member& member, const CatalogRecord& page, bool includes_order) {
    member.entry_digest += compute_entry_digest(page.entries);
    if (members_.size() == 2) {
      for (const auto& [generation, broadcast] : page.broadcasts) {
        member.broadcasts[generation] = get_broadcast_description(broadcast);
      }
    }
    if (range_.includes_order) {
      add_segments_with_bytes(page.entries, member.segments);
    }
    if (includes_order) {
      // Without any accepted order, a promise cannot hide a committed one.
      if (page.order_promise == page.order_ballot || page.order_ballot == Ballot::none) {
        member.order_ballot = page.order_ballot;
      }
    } else if (page.compaction_point > result_.record.compaction_point) {
      is_order_stale_ = true;
    }
    result_.record.merge_record(page);
  }

  void merge_extent(Member& member, const catalog_pb::StoredExtent& extent, Duration age_offset) {
    const auto [merged, is_new] = merged_extents_.try_emplace(extent.digest());
    // A listing needs only some lower bound of each age, so one member's copy suffices.
    if (is_new || !range_.includes_order || range_.end) {
      auto encoded = parse_message<catalog_pb::Record>(to_byte_span(extent.record()));
      if (!encoded) {
        member.is_voter = false;
        merged_extents_.erase(merged);
        return;
      }
      encoded->set_stream(std::to_underlying(stream_));
      const CatalogRecord values = decode_record(*encoded, age_offset);
      merged->second.entry_digest = compute_entry_digest(values.entries);
      if (range_.includes_order) {
        add_segments_with_bytes(values.entries, merged->second.segments);
      }
      result_.record.merge_record(values);
    }
    member.entry_digest += merged->second.entry_digest;
    for (const auto& [id, segments] : merged->second.segments) {
      member.segments[id] |= segments;
    }
  }

  /// An unsynced entry counts, because a member that restarts catches up before it votes.
  [[nodiscard]] SegmentSet find_confirmed_segments(const ExtentId& id, size_t quorum_size) const {
    // By count: the segments that at least that many voters have.
    std::vector<SegmentSet> segments(quorum_size + 1);
    segments.front().set();
    for (const NodeId voter : result_.voters) {
      const SegmentsByExtentId& extents = members_.at(voter).segments;
      if (const auto extent = extents.find(id); extent != extents.end()) {
        for (size_t count = quorum_size; count > 0; --count) {
          segments[count] |= segments[count - 1] & extent->second;
        }
      }
    }
    return segments.back();
  }

  void list_unconfirmed_ids(size_t write_quorum_size) {
    std::optional<ExtentId> extent_id;
    SegmentSet confirmed_segments;
    for (const auto& [id, entry] : result_.record.entries) {
      if (std::exchange(extent_id, get_extent_id(id)) != get_extent_id(id)) {
        confirmed_segments = find_confirmed_segments(*extent_id, write_quorum_size);
      }
      if (entry.has_bytes() && !confirmed_segments.test(get_segment_offset(id.index))) {
        result_.unconfirmed_ids.insert(result_.unconfirmed_ids.end(), id);
      }
    }
  }

  void list_unconfirmed_broadcasts() {
    auto& unconfirmed = result_.unconfirmed_broadcasts.broadcasts;
    for (const auto& [generation, broadcast] : result_.record.broadcasts) {
      const Broadcast description = get_broadcast_description(broadcast);
      const auto lacks_description = [&](auto& member) {
        return member.second.broadcasts[generation] != description;
      };
      if (unconfirmed.size() < max_page_value_count &&
          std::ranges::any_of(members_, lacks_description)) {
        unconfirmed[generation] = description;
      }
    }
  }

  void try_finish(TimePoint now) {
    size_t finished_count = 0;
    size_t answer_count = 0;
    size_t older_count = 0;
    size_t order_vote_count = 0;
    size_t entry_vote_count = 0;
    size_t history_count = 0;
    result_.is_verified = false;
    const uint64_t entry_digest = compute_entry_digest(result_.record.entries);
    for (const auto& [node, member] : members_) {
      finished_count += member.range_count == 0 ? 1 : 0;
      answer_count += member.range_count == 0 && member.has_answered ? 1 : 0;
      older_count += member.is_older_release ? 1 : 0;
      if (member.range_count == 0 && member.is_voter) {
        result_.voters.insert(node);
        history_count += member.has_history ? 1 : 0;
        result_.is_verified |= member.is_verified;
        if (member.is_synced) {
          order_vote_count += member.order_ballot == result_.record.order_ballot ? 1 : 0;
          entry_vote_count += member.entry_digest == entry_digest ? 1 : 0;
        }
      }
    }
    const size_t write_quorum_size =
        exclude_older_members(get_write_quorum_size(members_.size()), members_.size(), older_count);
    const size_t intersection_size =
        std::min(write_quorum_size, get_read_quorum_size(members_.size()));
    // A member with the history can have missed any commit, and one without it can have lost that.
    const bool has_history = history_count >= intersection_size;
    const bool has_required_voter =
        required_voters_.empty() || std::ranges::any_of(result_.voters, [&](NodeId node) {
          return required_voters_.contains(node);
        });
    if (finished_count < members_.size() &&
        (result_.voters.size() < write_quorum_size || !has_history || !result_.is_verified ||
         !has_required_voter)) {
      return;
    }
    const size_t read_quorum_size = needs_write_quorum_ ? write_quorum_size : intersection_size;
    result_.has_quorum =
        has_history && has_required_voter && result_.voters.size() >= read_quorum_size;
    result_.has_deletions = answer_count >= read_quorum_size;
    result_.is_order_committed = order_vote_count >= write_quorum_size && !is_order_stale_;
    result_.are_entries_committed = entry_vote_count >= write_quorum_size;
    if (range_.includes_order && !result_.are_entries_committed) {
      list_unconfirmed_ids(write_quorum_size);
    }
    if (members_.size() == 2 && result_.voters.size() == 2) {
      list_unconfirmed_broadcasts();
    }
    std::exchange(callback_, {})(std::move(result_), now);
  }

  RpcEndpoint& rpc_;
  pb::Request request_;
  StreamId stream_;
  CatalogRange range_;
  /// Empty after the result.
  CatalogClient::ReadCallback callback_;
  std::map<NodeId, Member> members_;
  HolderSet required_voters_;
  CatalogRead result_;
  /// By stored digest.
  absl::flat_hash_map<uint64_t, MergedExtent> merged_extents_;
  /// A trim has erased entries since the order was read.
  bool is_order_stale_ = false;
  bool needs_write_quorum_ = false;
};

}  // namespace

void start_quorum_read(RpcEndpoint& rpc, pb::Request request, StreamId stream,
                       const HolderSet& members, HolderSet required_voters, CatalogRange range,
                       CatalogClient::ReadCallback callback, TimePoint now) {
  std::make_shared<QuorumRead>(rpc, std::move(request), stream, std::move(range),
                               std::move(callback))
      ->start_members(members, std::move(required_voters), now);
}

}  // namespace zephyr::storage
