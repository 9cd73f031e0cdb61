#include "storage/listing_result.h"

#include <fmt/format.h>

#include "storage/node_loss.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

/// Two independent ones of `nodes`, which may have both copies of a segment; or else none.
HolderSet find_pair_of_regions(const StorageContext& context, const HolderSet& nodes,
                               const RegionLimit& limit = {}) {
  for (const NodeId first : nodes) {
    for (const NodeId second : nodes) {
      if (context.are_independent(limit, first, second)) {
        return {first, second};
      }
    }
  }
  return {};
}

bool is_being_recorded(const ListingState& listing, uint64_t generation) {
  const StoreAnswers& answers = listing.answers;
  const auto is_uncommitted = [&](const SegmentId& id) {
    const CatalogEntry* entry = listing.catalog.record.find_entry(id);
    return id.generation == generation && (entry == nullptr || !entry->has_bytes());
  };
  // The held frames of a sealed broadcast are pending until the cell returns, which may be never.
  const bool awaits_cell = listing.is_partial && !listing.catalog.has_quorum &&
                           !listing.session.has_quorum &&
                           answers.sealed_generations.contains(generation);
  return answers.recording_generations.contains(generation) ||
         (!awaits_cell && std::ranges::any_of(answers.pending_ids, is_uncommitted));
}

/// Whether a session runs whose broadcast the catalog does not know yet.
bool has_unknown_session(const ListingState& listing) {
  const auto is_unknown = [&](uint64_t generation) {
    return generation != 0 && !listing.catalog.record.broadcasts.contains(generation);
  };
  return is_unknown(listing.session.live_generation) ||
         std::ranges::any_of(listing.answers.recording_generations, is_unknown);
}

class ResultBuilder {
 public:
  ResultBuilder(const StorageContext& context, const ListingState& listing, TimePoint now)
      : context_(context), listing_(listing), record_(listing.catalog.record), now_(now) {}

  SegmentsListed build_result() && {
    event_.has_catalog_quorum = listing_.catalog.has_quorum;
    event_.is_partial = listing_.is_partial;
    event_.trim_cursor = record_.order.trim_cursor;
    event_.timeline = build_timeline(record_);
    event_.trim_point = record_.order.trim_point;
    add_broadcasts();
    event_.waiting_entries = list_waiting_entries(record_, finished_generation_end_);
    add_segments();
    add_uncommitted_gaps();
    mark_lost_entries(event_.timeline);
    mark_lost_entries(event_.waiting_entries);
    const StreamName& name = listing_.request.name;
    // Not even a segment with one copy may be reported as "no recording".
    if (event_.segments->empty() && listing_.answers.copies.empty() && hiding_stores_.empty()) {
      hiding_stores_ = silent_holders_;
    }
    if (!hiding_stores_.empty() && !listing_.request.allows_partial) {
      return {event_.request,
              std::unexpected(describe_silent_nodes(context_, name, hiding_stores_))};
    }
    if (!awaited_stores_.empty()) {
      event_.unavailability = describe_silent_nodes(context_, name, awaited_stores_);
    }
    return std::move(event_);
  }

 private:
  /// Another listing's order can have positions whose entries this one has not read. The timeline
  /// ends before them. Returns the first generation of which it lacks one.
  [[nodiscard]] uint64_t find_unread_generation() const {
    size_t position_count = 0;
    for (const SegmentOrder::Run& run : record_.order.runs) {
      position_count += run.count;
      if (position_count > event_.timeline.size() && !run.is_late) {
        return run.first.generation;
      }
    }
    return UINT64_MAX;
  }

  void add_broadcasts() {
    const uint64_t end = std::min(find_unread_generation(), listing_.sealed_generation_end);
    event_.is_finished = !has_unknown_session(listing_);
    bool follows_finished_broadcasts = true;
    for (auto broadcast = record_.broadcasts.lower_bound(record_.trim_point.generation);
         broadcast != record_.broadcasts.end(); ++broadcast) {
      const uint64_t generation = broadcast->first;
      BroadcastInfo info{generation, broadcast->second.start_time, broadcast->second.end_time};
      if (generation < std::min(end, record_.order.next_id.generation)) {
        info.is_resuming = generation == listing_.hints.live_generation;
        info.is_finished = !info.is_resuming;
        if (generation + 1 == record_.order.next_id.generation) {
          info.sealed_resumption = record_.order.sealed_resumption;
        }
      } else if (generation < end && follows_finished_broadcasts &&
                 listing_.hints.ended_generations.contains(generation)) {
        info.is_finished = info.is_awaiting_seal = true;
        finished_generation_end_ = generation + 1;
      } else {
        follows_finished_broadcasts = false;
      }
      if (!broadcast->second.is_deleted) {
        event_.broadcasts.push_back(info);
      }
      event_.is_finished &= info.is_finished;
    }
  }

  /// Whether stores in two regions have listed the bytes of `id`; empty if none has.
  [[nodiscard]] std::optional<bool> find_durability(const SegmentId& id) const {
    const StoreAnswers& answers = listing_.answers;
    if (answers.copies.contains(id)) {
      return answers.copies.is_durable(id);
    }
    const auto copy = answers.uncommitted_copies.find(id);
    return copy == answers.uncommitted_copies.end() ? std::nullopt
                                                    : std::optional(copy->second.is_durable);
  }

  /// Whether every later listing will find the entry. The stores' answers take the catalog's role
  /// in a provisional listing, and beside an older release.
  [[nodiscard]] bool is_entry_confirmed(const SegmentId& id) const {
    return listing_.is_provisional || listing_.catalog.has_older_release ||
           !listing_.catalog.unconfirmed_ids.contains(id);
  }

  void add_segments() {
    event_.segments->reserve(record_.entries.size());
    for (const auto* version : list_current_versions(record_)) {
      const auto& [stored_id, entry] = *version;
      const SegmentId id = get_complete_id(stored_id);
      const std::optional<bool> is_durable = find_durability(stored_id);
      if (!entry.has_bytes() || (!is_durable && !listing_.later_ids.contains(stored_id))) {
        add_missing_segment(stored_id, entry);
      } else if (id == stored_id ||
                 !listing_.answers.recording_generations.contains(id.generation) ||
                 id < record_.order.next_id) {
        // Otherwise the publisher of the open session will upload the complete segment.
        SegmentInfo& info = event_.segments->emplace_back(describe_entry(stored_id, entry));
        info.is_durable = is_durable.value_or(info.is_durable) && id == stored_id &&
                          is_entry_confirmed(id) &&
                          !is_single_region(record_.get_region_limit(id.generation));
      }
    }
  }

  void add_missing_segment(const SegmentId& id, const CatalogEntry& entry) {
    event_.missing_segments.push_back(get_complete_id(id));
    HolderSet silent_holders;
    bool is_awaited = false;
    for (const NodeId holder : entry.holders) {
      if (!listing_.answers.silent_nodes.contains(holder)) {
        continue;
      }
      silent_holders.insert(holder);
      // A reload that this node has missed may have added the holder.
      if (!is_node_lost(context_, holder, now_) ||
          (!context_.find_region(holder) && listing_.catalog.reachable_holders.contains(holder))) {
        awaited_stores_.insert(holder);
        is_awaited = true;
      }
    }
    silent_holders_.insert_all(silent_holders);
    if (hiding_stores_.empty()) {
      hiding_stores_ =
          find_pair_of_regions(context_, silent_holders, record_.get_region_limit(id.generation));
    }
    if (!is_awaited) {
      lost_ids_.insert(id);
    }
  }

  /// The catalog cannot accept a gap while its own disks are full, and gets none for a doubtful id.
  void add_uncommitted_gaps() {
    std::vector<SegmentId> gap_ids = list_doubtful_ids(listing_);
    if (!gap_ids.empty()) {
      event_.unavailability = Error{fmt::format(
          "stream {} has {} segments from a damaged log file that the catalog cannot verify; "
          "replay them with --allow-partial or partial=1",
          listing_.request.name.get_text(), gap_ids.size())};
    }
    const auto& refused_ids = listing_.answers.uncommitted_gap_ids;
    gap_ids.insert(gap_ids.end(), refused_ids.begin(), refused_ids.end());
    std::erase_if(gap_ids, [this](const SegmentId& id) {
      return is_incomplete_id(id) || record_.entries.contains(id) || record_.is_trimmed(id);
    });
    if (std::vector<SegmentId>& ids = event_.missing_segments; !gap_ids.empty()) {
      ids.insert(ids.end(), gap_ids.begin(), gap_ids.end());
      std::ranges::sort(ids);
      ids.erase(std::ranges::unique(ids).begin(), ids.end());
    }
  }

  void mark_lost_entries(std::vector<TimelineEntry>& entries) const {
    for (TimelineEntry& entry : entries) {
      SegmentId id = entry.info.id;
      id.index = entry.info.is_incomplete ? find_incomplete_index(id.index).value_or(0) : id.index;
      if (entry.state != SegmentState::deleted && lost_ids_.contains(id)) {
        entry.state = SegmentState::lost;
      }
    }
  }

  const StorageContext& context_;
  const ListingState& listing_;
  const CatalogRecord& record_;
  TimePoint now_;
  SegmentsListed event_{listing_.request.request};
  /// After the last broadcast that is finished but not closed.
  uint64_t finished_generation_end_ = 0;
  /// By stored id.
  absl::btree_set<SegmentId> lost_ids_;
  /// Of the missing segments: all, those that are expected back, and a pair in different regions.
  HolderSet silent_holders_;
  HolderSet awaited_stores_;
  HolderSet hiding_stores_;
};

}  // namespace

bool has_node_before_release_0_5(const StorageContext& context) {
  return std::ranges::any_of(context.view.get_topology().list_nodes(), [&](NodeId node) {
    const std::optional<ProtocolVersion> version = context.view.find_protocol_version(node);
    return version && *version < ProtocolVersion::release_0_5;
  });
}

OrderHints derive_order_hints(const StorageContext& context, const ListingState& listing) {
  OrderHints hints{.pending_ids = listing.answers.pending_ids,
                   .first_unstored_id = listing.answers.first_unstored_id,
                   .hole_timeout = listing.is_partial ? 0s : context.config.replacement_delay};
  // Between two sessions, the publisher will either resume and state its uploads, or be sealed.
  if (listing.session.has_quorum && listing.answers.recording_generations.empty() &&
      !listing.is_partial) {
    hints.hole_timeout = Duration::max();
  }
  const SessionLookup& session = listing.session;
  const bool has_older_node = has_node_before_release_0_5(context);
  // Without a quorum, or beside an older release, no monitor can be expected to seal a broadcast.
  const bool needs_seal =
      !has_older_node && !listing.is_provisional && !listing.catalog.has_older_release;
  const auto& broadcasts = listing.catalog.record.broadcasts;
  for (const auto& [generation, broadcast] : broadcasts) {
    const bool is_live = generation == session.live_generation;
    const bool is_last = generation == broadcasts.rbegin()->first;
    if (is_live && is_last && session.has_quorum && !broadcast.has_final_seal() &&
        !has_older_node) {
      hints.live_generation = generation;
      continue;
    }
    const bool is_denied = !is_live && (session.has_quorum || !is_last);
    // An f418d12 node reports segments that it cannot register as being recorded until its upgrade.
    const bool is_superseded = listing.catalog.has_older_release && !is_last;
    if ((broadcast.has_current_seal() || is_denied) &&
        (is_superseded || !is_being_recorded(listing, generation))) {
      hints.ended_generations.insert(generation);
      // An imported broadcast has no nodes, and no monitor knows it.
      if (broadcast.has_current_seal() || broadcast.nodes.empty() || !is_last ||
          session.live_generation > generation || !needs_seal) {
        hints.sealed_generations.insert(generation);
      }
    }
  }
  return hints;
}

SegmentsListed build_listing_result(const StorageContext& context, ListingState& listing,
                                    TimePoint now) {
  // A trim commits the order first. Its trim point may then reach only a minority, which an earlier
  // listing has read.
  if (CatalogRecord& record = listing.catalog.record; record.order.trim_point > record.trim_point) {
    const StreamName& name = listing.request.name;
    // Of two members, the proposer commits an order alone.
    if (!listing.catalog.is_order_committed && !listing.request.allows_partial &&
        context.catalog.get_shard_map().get_members(name).size() > 2) {
      return {listing.request.request,
              std::unexpected(Error{fmt::format("the catalog of stream {} could not commit the "
                                                "deletion of its first segments; retry later",
                                                name.get_text()),
                                    /*is_temporary=*/true})};
    }
    record.trim_point = record.order.trim_point;
  }
  return ResultBuilder(context, listing, now).build_result();
}

HolderSet find_hiding_stores(const StorageContext& context, const ListingState& listing) {
  const CatalogRecord& record = listing.catalog.record;
  const HolderSet& silent_nodes = listing.answers.silent_nodes;
  HolderSet stores = listing.is_provisional || listing.catalog.has_older_release
                         ? find_pair_of_regions(context, silent_nodes)
                         : HolderSet();
  for (auto broadcast = record.broadcasts.lower_bound(record.trim_point.generation);
       broadcast != record.broadcasts.end() && stores.empty(); ++broadcast) {
    const HolderSet& holders = broadcast->second.unverified_holders;
    // The catalog has read the inventory of a store that holds one of the entries.
    const auto is_read = [&](NodeId holder) {
      return std::ranges::any_of(record.entries, [&](const auto& entry) {
        return entry.first.generation == broadcast->first && entry.second.has_bytes() &&
               entry.second.holders.contains(holder);
      });
    };
    for (const NodeId holder : holders) {
      if (silent_nodes.contains(holder) && !is_read(holder)) {
        stores.insert(holder);
      }
    }
    if (context.has_two_regions() && stores != holders) {
      stores = find_pair_of_regions(context, stores);
    }
  }
  return stores;
}

std::vector<SegmentId> list_doubtful_ids(const ListingState& listing) {
  std::vector<SegmentId> ids;
  if (listing.is_provisional) {
    return ids;
  }
  const auto& broadcasts = listing.catalog.record.broadcasts;
  const auto first_announced = std::ranges::find_if(
      broadcasts, [](const auto& broadcast) { return !broadcast.second.nodes.empty(); });
  for (const SegmentId& id : listing.answers.salvaged_ids) {
    if (first_announced == broadcasts.end() || id.generation < first_announced->first) {
      ids.push_back(id);
    }
  }
  return ids;
}

Error describe_unknown_deletions(const StreamName& name) {
  return {fmt::format(
      "this edge reaches too few members of the catalog of stream {} to know whether its recording "
      "has been deleted; retry later or at another edge, or use a token from `zephyr token "
      "--replay "
      "{} --without-quorum`",
      name.get_text(), name.get_text())};
}

Error describe_silent_nodes(const StorageContext& context, const StreamName& name,
                            const HolderSet& nodes) {
  std::vector<std::string> labels;
  for (const NodeId node : nodes) {
    labels.push_back(context.view.get_topology().format_node(node));
  }
  return {fmt::format(
      "the segment list of stream {} could be incomplete because {} did not answer; retry later, "
      "or accept a partial replay with --allow-partial or partial=1",
      name.get_text(), fmt::join(labels, " and "))};
}

}  // namespace zephyr::storage
