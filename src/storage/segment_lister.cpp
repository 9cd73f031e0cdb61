#include "storage/segment_lister.h"

#include <fmt/format.h>

namespace zephyr::storage {
namespace {

/// Further requests fail at once.
constexpr size_t max_active_listings = 1024;
/// Further listings wait for one lookup to end, and share the next.
constexpr size_t max_lookups_per_stream = 4;
/// Each failed attempt means that another listing or a trim has changed the order.
constexpr size_t max_order_attempt_count = 8;
/// A listing states a loss only if two probes in a row have found it, or after this many.
constexpr size_t max_probe_attempt_count = 4;
/// The order must fit in a message. The running playlists of a stream with more are partial.
constexpr size_t max_committed_run_count = 3000;

/// The committed segments that no store has listed, although one of their holders has answered.
std::vector<SegmentId> list_absent_ids(const ListingState& listing) {
  std::vector<SegmentId> ids;
  for (const auto& [id, entry] : listing.catalog.record.entries) {
    if (!listing.is_provisional && entry.has_bytes() && !listing.catalog.record.is_trimmed(id) &&
        !listing.answers.copies.contains(id) &&
        !std::ranges::includes(listing.answers.silent_nodes, entry.holders)) {
      ids.push_back(id);
    }
  }
  return ids;
}

HolderSet list_known_nodes(const ListingState& listing) {
  const CatalogRecord& record = listing.catalog.record;
  const absl::btree_set<uint64_t> unpositioned_generations = list_unpositioned_generations(record);
  HolderSet nodes;
  for (const auto& [id, entry] : record.entries) {
    nodes.insert_all(entry.holders);
  }
  for (const auto& [generation, broadcast] : record.broadcasts) {
    nodes.insert_all(broadcast.unverified_holders);
    if (generation >= record.order.next_id.generation ||
        generation == listing.session.live_generation ||
        unpositioned_generations.contains(generation)) {
      nodes.insert_all(broadcast.nodes);
    }
  }
  return nodes;
}

/// Records of release 0.2.0 have no `MediaInfo` until their store reads them. Returns the entries
/// that have gained it.
CatalogEntries add_media_info(const StoreAnswers& answers, CatalogRecord& record) {
  CatalogEntries completed_entries;
  for (const auto& [id, media_info] : answers.media_infos) {
    CatalogEntry& entry = record.entries.at(id);
    entry.media_info = media_info;
    completed_entries[id] = entry;
  }
  return completed_entries;
}

/// Gaps for the positions whose entries or bytes `record` lacks.
CatalogEntries list_unread_entries(const CatalogRecord& record) {
  CatalogEntries gaps;
  visit_positions(
      record, [&](const SegmentOrder::Run& run, const SegmentId& id, const CatalogEntry* entry) {
        if (entry == nullptr || (!run.gap_duration && !entry->has_bytes())) {
          gaps.try_emplace(id);
        }
        return true;
      });
  return gaps;
}

/// The copies that an f418d12 ingest node may have acknowledged, and that the catalog still lacks.
CatalogRecord list_unregistered_copies(const ListingState& listing) {
  CatalogRecord copies;
  for (const auto& [id, copy] : listing.answers.uncommitted_copies) {
    if (listing.catalog.has_older_release && !listing.answers.salvaged_ids.contains(id) &&
        !listing.catalog.record.has_bytes(id) && !listing.catalog.record.is_trimmed(id)) {
      copies.entries[id] = copy;
    }
  }
  return copies;
}

/// A copy whose commit has failed is no hole: its broadcast waits for it as for a pending segment.
void await_uncommitted_copies(ListingState& listing) {
  const CatalogRecord& record = listing.catalog.record;
  for (const auto& [id, copy] : listing.answers.uncommitted_copies) {
    if (!listing.answers.unverified_ids.contains(id) && !record.has_bytes(id) &&
        !record.is_trimmed(id)) {
      listing.hints.pending_ids.insert(get_complete_id(id));
      listing.hints.ended_generations.erase(id.generation);
      listing.hints.sealed_generations.erase(id.generation);
    }
  }
}

/// A write quorum of more than two members has each entry before its position is proposed.
void confirm_positioned_entries(const HolderSet& members, CatalogRead& read) {
  absl::btree_set<SegmentId>& ids = read.unconfirmed_ids;
  for (const SegmentOrder::Run& run : read.record.order.runs) {
    if (members.size() > 2 && !run.gap_duration) {
      ids.erase(ids.lower_bound(run.first), ids.upper_bound(run.get_id(run.count - 1)));
    }
  }
}

/// Another listing has closed the broadcast whose session `listing` has seen. Only a later lookup
/// tells whether that session is a resumption or has ended since.
bool has_closed_live_broadcast(const ListingState& listing, const SegmentOrder& order) {
  const uint64_t generation = listing.hints.live_generation;
  return generation != 0 && listing.catalog.record.order.next_id.generation <= generation &&
         order.next_id.generation > generation;
}

/// Whether the members know `generation` only from the data of an older release, which has no
/// seals.
bool is_imported_broadcast(const CatalogRecord& record, StreamId stream, uint64_t generation) {
  return record.broadcasts.at(generation).nodes.empty() &&
         std::all_of(record.entries.lower_bound(get_first_id(stream, generation)),
                     record.entries.lower_bound(get_first_id(stream, generation + 1)),
                     [](const auto& entry) { return entry.second.ballot == Ballot::none; });
}

/// A seal also ends the earlier broadcasts, and so does a position.
uint64_t find_sealed_generation_end(const CatalogRecord& record) {
  uint64_t end = record.order.next_id.generation;
  for (const auto& [generation, broadcast] : record.broadcasts) {
    end = broadcast.is_sealed ? std::max(end, generation + 1) : end;
  }
  return end;
}

}  // namespace

void SegmentLister::list_segments(const ListSegments& request, TimePoint now) {
  if (listings_.size() >= max_active_listings) {
    ++overflow_count_;
    sink_({request.request,
           make_error("this edge is serving its limit of {} segment listings; retry later",
                      max_active_listings)});
    return;
  }
  start_listing(request, now);
}

void SegmentLister::handle_topology_change(TimePoint now) {
  std::vector<ListSegments> requests;
  for (const auto& [id, listing] : listings_) {
    if (listing->members != context_.catalog.get_shard_map().get_members(listing->request.name)) {
      requests.push_back(listing->request);
    }
  }
  for (const ListSegments& request : requests) {
    start_listing(request, now);
  }
}

void SegmentLister::start_listing(const ListSegments& request, TimePoint now) {
  const ListingPtr listing = listings_[request.request] = std::make_shared<Listing>();
  listing->request = request;
  listing->members = context_.catalog.get_shard_map().get_members(request.name);
  await_lookup(listing, now);
}

void SegmentLister::await_lookup(const ListingPtr& listing, TimePoint now) {
  const StreamName name = listing->request.name;
  StreamLookups& lookups = lookups_[name.get_text()];
  std::erase_if(lookups.waiting_listings, std::mem_fn(&std::weak_ptr<Listing>::expired));
  lookups.waiting_listings.push_back(listing);
  if (lookups.active_count < max_lookups_per_stream) {
    start_lookup(name, now);
  }
}

void SegmentLister::start_lookup(const StreamName& name, TimePoint now) {
  StreamLookups& lookups = lookups_.at(name.get_text());
  ++lookups.active_count;
  const auto lookup = std::make_shared<Lookup>(std::exchange(lookups.waiting_listings, {}));
  CatalogRange range{.includes_order = true, .max_entry_count = 0, .is_cancelled = [lookup] {
                       return std::ranges::all_of(lookup->listings,
                                                  &std::weak_ptr<Listing>::expired);
                     }};
  for (const std::weak_ptr<Listing>& weak : lookup->listings) {
    if (const ListingPtr listing = weak.lock()) {
      range.max_entry_count = std::max(range.max_entry_count, listing->request.max_segment_count);
    }
  }
  const auto handle_read = [this, name, lookup](CatalogRead read, TimePoint time) {
    read.has_quorum &= read.is_verified || !serves_clients_;
    lookup->catalog = std::move(read);
    try_finish_lookup(name, *lookup, time);
  };
  const auto handle_session = [this, name, lookup](const SessionLookup& session, TimePoint time) {
    lookup->session = session;
    try_finish_lookup(name, *lookup, time);
  };
  context_.catalog.read_range(name, std::move(range), handle_read, now);
  look_up_session(context_, name, handle_session, now);
}

void SegmentLister::try_finish_lookup(const StreamName& name, Lookup& lookup, TimePoint now) {
  if (!lookup.catalog || !lookup.session) {
    return;
  }
  for (const std::weak_ptr<Listing>& weak : lookup.listings) {
    if (const ListingPtr listing = weak.lock()) {
      listing->catalog = &weak == &lookup.listings.back() ? std::move(*lookup.catalog)
                                                          : CatalogRead(*lookup.catalog);
      listing->session = *lookup.session;
      start_probe(listing, now);
    }
  }
  StreamLookups& lookups = lookups_.at(name.get_text());
  --lookups.active_count;
  if (!std::ranges::all_of(lookups.waiting_listings, &std::weak_ptr<Listing>::expired)) {
    start_lookup(name, now);
  } else if (lookups.active_count == 0) {
    lookups_.erase(name.get_text());
  }
}

void SegmentLister::start_probe(const ListingPtr& listing, TimePoint now) {
  if (try_refuse_size(*listing, listing->catalog.entry_count)) {
    return;
  }
  const CatalogRead& catalog = listing->catalog;
  missing_quorum_count_ += catalog.has_quorum ? 0 : 1;
  const std::optional<NodeId> proposer = context_.find_sole_proposer(listing->request.name);
  listing->is_provisional = !catalog.has_quorum || (catalog.has_older_release && proposer &&
                                                    !catalog.voters.contains(*proposer));
  listing->is_partial = !catalog.has_quorum && !catalog.has_older_release;
  if (listing->is_partial && !listing->request.allows_partial) {
    send_result({listing->request.request, std::unexpected(describe_missing_quorum(*listing))});
    return;
  }
  if (listing->is_partial && listing->request.requires_deletion_check && !catalog.has_deletions) {
    send_result({listing->request.request,
                 std::unexpected(describe_unknown_deletions(listing->request.name))});
    return;
  }
  HolderSet nodes = list_known_nodes(*listing);
  if (listing->is_provisional || catalog.has_older_release) {
    nodes.insert_all(context_.view.get_topology().list_nodes());
  }
  const auto should_continue = [this, weak = std::weak_ptr(listing)](const StoreAnswers& answers) {
    return !try_refuse_size(*weak.lock(),
                            answers.copies.size() + answers.uncommitted_copies.size());
  };
  probe_stores(context_, listing->request.name, nodes, /*needs_checksums=*/!listing->is_provisional,
               std::shared_ptr<const CatalogRecord>(listing, &catalog.record), should_continue,
               guard_callback(listing, std::bind_front(&SegmentLister::handle_answers, this)), now);
}

void SegmentLister::handle_answers(const ListingPtr& listing, StoreAnswers answers, TimePoint now) {
  const StreamName& name = listing->request.name;
  CatalogRecord& record = listing->catalog.record;
  listing->answers = std::move(answers);
  record.merge_deletions(listing->answers.deletions);
  confirm_positioned_entries(listing->members, listing->catalog);
  // A store that has moved a segment since the lookup has committed its new holder before.
  if (std::vector<SegmentId> ids = list_absent_ids(*listing);
      !std::ranges::includes(listing->absent_ids, ids) &&
      ++listing->probe_count < max_probe_attempt_count) {
    listing->absent_ids = std::move(ids);
    await_lookup(listing, now);
    return;
  }
  if (CatalogEntries entries = add_media_info(listing->answers, record); !entries.empty()) {
    context_.catalog.merge_entries(name, std::move(entries), [](bool, TimePoint) {}, now);
  }
  if (const HolderSet stores = find_hiding_stores(context_, *listing); !stores.empty()) {
    if (!listing->request.allows_partial) {
      send_result({listing->request.request,
                   std::unexpected(describe_silent_nodes(context_, name, stores))});
      return;
    }
    listing->is_partial = listing->is_provisional = true;
  }
  if (listing->request.allows_partial && !list_doubtful_ids(*listing).empty()) {
    listing->is_partial = listing->is_provisional = true;
  }
  if (listing->is_provisional) {
    finish_provisional_listing(*listing, now);
    return;
  }
  record.erase_index_only_broadcasts();
  listing->hints = derive_order_hints(context_, *listing);
  if (const std::optional<NodeId> proposer = context_.find_sole_proposer(name);
      proposer && !listing->catalog.voters.contains(*proposer)) {
    finish_without_proposer(*listing, now);
    return;
  }
  std::optional<SegmentId> first_id =
      extend_order(name.get_id(), record, listing->hints).first_excluded_id;
  // An f418d12 ingest node commits no entries.
  if (const CatalogEntries& copies = listing->answers.uncommitted_copies;
      (first_id || listing->catalog.has_older_release) && !copies.empty()) {
    first_id = std::min(first_id.value_or(copies.begin()->first), copies.begin()->first);
  }
  if (first_id) {
    listing->first_excluded_id = *first_id;
    commit_copies(listing, now);
  } else {
    commit_order(listing, now);
  }
}

void SegmentLister::finish_provisional_listing(Listing& listing, TimePoint now) {
  CatalogRecord& record = listing.catalog.record;
  CatalogRecord values;
  values.entries = listing.answers.uncommitted_copies;
  for (const SegmentId& id : listing.answers.suspect_ids) {
    values.entries.try_emplace(id);
  }
  for (const uint64_t generation : listing.answers.sealed_generations) {
    values.broadcasts[generation].is_sealed = true;
  }
  // No relay of that release runs, so the upgrade has ended those broadcasts.
  for (const auto& [generation, broadcast] : record.broadcasts) {
    if (listing.is_partial && !listing.catalog.has_quorum &&
        generation != listing.session.live_generation &&
        is_imported_broadcast(record, listing.request.name.get_id(), generation)) {
      values.broadcasts[generation].is_sealed = true;
    }
  }
  record.merge_record(values);
  record.erase_index_only_broadcasts();
  listing.hints = derive_order_hints(context_, listing);
  finish_without_commit(listing, now);
}

void SegmentLister::finish_without_proposer(Listing& listing, TimePoint now) {
  const CatalogRecord& record = listing.catalog.record;
  await_uncommitted_copies(listing);
  const OrderExtension extension =
      extend_order(listing.request.name.get_id(), record, listing.hints);
  const bool is_current = extension.order == record.order && extension.missing_gaps.empty();
  if (!list_unread_entries(record).empty() ||
      (!is_current && (listing.request.allows_partial || record.order.runs.empty()))) {
    finish_without_commit(listing, now);
    return;
  }
  // A gap entry decides nothing, so this listing states it without a commit.
  CatalogRecord gaps;
  gaps.entries = extension.missing_gaps;
  listing.catalog.record.merge_record(gaps);
  SegmentsListed event = build_listing_result(context_, listing, now);
  event.is_order_stale = true;
  send_result(std::move(event));
}

void SegmentLister::commit_copies(const ListingPtr& listing, TimePoint now) {
  const StreamName& name = listing->request.name;
  // After a failure, repair commits the copies.
  const auto finish_step = guard_callback(
      listing, [this](const ListingPtr& current, const CatalogWrite&, TimePoint time) {
        if (--current->pending_step_count == 0) {
          reread_catalog(current, time);
        }
      });
  std::vector<CatalogEntries> batches;
  for (const auto& [id, copy] : listing->answers.uncommitted_copies) {
    if (!listing->answers.unverified_ids.contains(id)) {
      if (batches.empty() || batches.back().size() == max_page_value_count) {
        batches.emplace_back();
      }
      batches.back()[id] = copy;
    }
  }
  for (CatalogEntries& batch : batches) {
    ++listing->pending_step_count;
    context_.catalog.commit_entries(name, std::move(batch), finish_step, now);
  }
  if (listing->pending_step_count == 0) {
    reread_catalog(listing, now);
  }
}

void SegmentLister::reread_catalog(const ListingPtr& listing, TimePoint now) {
  const auto handle_read = [this](const ListingPtr& current, const CatalogRead& read,
                                  TimePoint time) {
    CatalogRead& catalog = current->catalog;
    for (const auto& [id, entry] : read.record.entries) {
      if (const CatalogEntry* known = catalog.record.find_entry(id);
          known == nullptr || !known->has_bytes()) {
        current->later_ids.insert(id);
        if (!read.are_entries_committed) {
          catalog.unconfirmed_ids.insert(id);
        }
      }
    }
    // Compaction would erase entries to which the order of the first read refers.
    CatalogRecord values = read.record;
    values.compaction_point = {};
    catalog.record.merge_record(values);
    catalog.record.erase_index_only_broadcasts();
    const CatalogRecord copies = list_unregistered_copies(*current);
    if (read.has_quorum && copies.entries.empty()) {
      await_uncommitted_copies(*current);
      commit_order(current, time);
    } else {
      catalog.record.merge_record(copies);
      finish_without_commit(*current, time);
    }
  };
  context_.catalog.read_range(listing->request.name, {listing->first_excluded_id},
                              guard_callback(listing, handle_read), now);
}

void SegmentLister::commit_order(const ListingPtr& listing, TimePoint now) {
  const StreamName& name = listing->request.name;
  CatalogRead& catalog = listing->catalog;
  OrderExtension extension = extend_order(name.get_id(), catalog.record, listing->hints);
  const bool is_current = extension.order == catalog.record.order &&
                          extension.missing_gaps.empty() &&
                          (catalog.is_order_committed || extension.order == SegmentOrder());
  if (is_current) {
    if (!try_read_positions(listing, now)) {
      spread_unconfirmed_entries(*listing, now);
      send_result(build_listing_result(context_, *listing, now));
    }
    return;
  }
  if (extension.order.runs.size() > max_committed_run_count ||
      listing->order_attempt_count++ >= max_order_attempt_count) {
    finish_without_commit(*listing, now);
    return;
  }
  if (!extension.missing_gaps.empty()) {
    commit_gaps(listing, std::move(extension.missing_gaps), now);
    return;
  }
  const auto handle_order = [this](const ListingPtr& current,
                                   const std::optional<SegmentOrder>& order, TimePoint time) {
    if (order && has_closed_live_broadcast(*current, *order)) {
      start_listing(current->request, time);
    } else if (order) {
      current->catalog.record.order = *order;
      current->catalog.is_order_committed = true;
      current->has_read_positions = false;
      commit_order(current, time);
    } else {
      finish_without_commit(*current, time);
    }
  };
  const auto propose_order = [this, handle_order, order = std::move(extension.order)](
                                 const ListingPtr& current, bool is_visible, TimePoint time) {
    if (is_visible) {
      context_.catalog.replace_order(current->request.name, current->catalog.record.order, order,
                                     current->catalog.voters, guard_callback(current, handle_order),
                                     time);
    } else {
      finish_without_commit(*current, time);
    }
  };
  // Every later read must find the entries to which the order refers.
  CatalogEntries entries;
  for (const SegmentId& id : extension.added_ids) {
    if (!catalog.are_entries_committed || listing->later_ids.contains(id) ||
        catalog.record.promises.contains(id)) {
      entries[id] = catalog.record.entries.at(id);
    }
  }
  if (entries.empty()) {
    propose_order(listing, /*is_visible=*/true, now);
  } else {
    context_.catalog.merge_entries(name, std::move(entries), guard_callback(listing, propose_order),
                                   now);
  }
}

void SegmentLister::spread_unconfirmed_entries(Listing& listing, TimePoint now) {
  CatalogRead& catalog = listing.catalog;
  confirm_positioned_entries(listing.members, catalog);
  if (catalog.voters.size() < get_write_quorum_size(listing.members.size())) {
    return;
  }
  CatalogEntries entries;
  for (auto id = catalog.unconfirmed_ids.begin();
       id != catalog.unconfirmed_ids.end() && entries.size() < max_page_value_count; ++id) {
    if (const CatalogEntry* entry = catalog.record.find_entry(*id)) {
      entries[*id] = *entry;
    }
  }
  if (!entries.empty()) {
    context_.catalog.merge_entries(
        listing.request.name, std::move(entries), [](bool, TimePoint) {}, now);
  }
}

bool SegmentLister::try_read_positions(const ListingPtr& listing, TimePoint now) {
  const CatalogRecord& record = listing->catalog.record;
  CatalogEntries gaps = list_unread_entries(record);
  if (!gaps.empty() && !std::exchange(listing->has_read_positions, true)) {
    listing->first_excluded_id = gaps.begin()->first;
    reread_catalog(listing, now);
    return true;
  }
  absl::erase_if(gaps, [&](const auto& gap) { return record.entries.contains(gap.first); });
  if (gaps.empty()) {
    return false;
  }
  if (listing->order_attempt_count++ >= max_order_attempt_count) {
    finish_without_commit(*listing, now);
  } else if (record.is_trimmed(gaps.begin()->first) &&
             record.order.trim_point < record.trim_point) {
    // A trim has erased the entries since the order was read.
    listing->catalog.is_order_committed = false;
    commit_order(listing, now);
  } else {
    commit_gaps(listing, std::move(gaps), now);
  }
  return true;
}

void SegmentLister::commit_gaps(const ListingPtr& listing, CatalogEntries gaps, TimePoint now) {
  listing->first_excluded_id = gaps.begin()->first;
  const auto handle_result = [this](const ListingPtr& current, bool is_visible, TimePoint time) {
    if (is_visible) {
      reread_catalog(current, time);
    } else {
      finish_without_commit(*current, time);
    }
  };
  context_.catalog.merge_entries(listing->request.name, std::move(gaps),
                                 guard_callback(listing, handle_result), now);
}

void SegmentLister::finish_without_commit(Listing& listing, TimePoint now) {
  const StreamName& name = listing.request.name;
  CatalogRecord& record = listing.catalog.record;
  ++uncommitted_order_count_;
  // The registrars can have a quorum while the catalog has none.
  if (!listing.session.has_quorum) {
    listing.sealed_generation_end = find_sealed_generation_end(record);
  }
  CatalogRecord gaps;
  gaps.entries = extend_order(name.get_id(), record, listing.hints).missing_gaps;
  record.merge_record(gaps);
  record.order = extend_order(name.get_id(), record, listing.hints).order;
  SegmentsListed event = build_listing_result(context_, listing, now);
  if (!listing.is_provisional) {
    event.is_order_provisional = true;
    event.unavailability =
        record.order.runs.size() > max_committed_run_count
            ? Error{fmt::format(
                  "stream {} has over {} broadcasts and gaps, whose order the catalog "
                  "cannot commit for a running playlist; add partial=1, or delete its "
                  "earlier recordings with last_generation=",
                  name.get_text(), max_committed_run_count)}
            : Error{fmt::format("the catalog of stream {} could not commit the order of its "
                                "segments; retry later",
                                name.get_text()),
                    /*is_temporary=*/true};
  }
  send_result(std::move(event));
}

bool SegmentLister::try_refuse_size(const Listing& listing, size_t segment_count) {
  if (segment_count <= listing.request.max_segment_count) {
    return false;
  }
  // Doubling bounds the number of attempts if the stores have more than the catalog.
  const size_t estimate = segment_count == listing.catalog.entry_count
                              ? segment_count + segments_per_extent
                              : 2 * segment_count;
  listings_.erase(listing.request.request);
  sink_({.request = listing.request.request,
         .segments = make_error("stream {} has more than {} segments",
                                listing.request.name.get_text(), listing.request.max_segment_count),
         .required_segment_count = estimate});
  return true;
}

Error SegmentLister::describe_missing_quorum(const Listing& listing) const {
  const StreamName& name = listing.request.name;
  const HolderSet& members = context_.catalog.get_shard_map().get_members(name);
  const bool has_voters = listing.catalog.voters.size() >= get_read_quorum_size(members.size());
  // Members that vote but lack the history wait for the nodes that are absent.
  HolderSet nodes;
  for (const NodeId node : context_.view.get_topology().list_nodes()) {
    if (has_voters ? !context_.view.find_node_status(node)
                   : members.contains(node) && !listing.catalog.voters.contains(node)) {
      nodes.insert(node);
    }
  }
  return describe_silent_nodes(context_, name, nodes.empty() ? members : nodes);
}

void SegmentLister::send_result(SegmentsListed event) {
  failed_count_ += event.segments ? 0 : 1;
  listings_.erase(event.request);
  sink_(std::move(event));
}

}  // namespace zephyr::storage
