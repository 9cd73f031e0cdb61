#include "storage/listing_check.h"

namespace zephyr::storage {
namespace {

/// True if repair cannot have started between the two departures. The margin allows for the
/// different times at which two nodes detect one departure.
bool have_departed_together(const StorageContext& context, NodeId first, NodeId second,
                            TimePoint now) {
  const Duration interval = context.config.replacement_delay * 3 / 4;
  return context.peers.have_departed_together(first, second, interval, now);
}

/// True if this node has not seen `node`, and started less than `replacement_delay` ago.
bool may_be_restarting(const StorageContext& context, NodeId node, TimePoint now) {
  return !context.peers.has_seen_node(node) &&
         context.peers.find_absence(node, now) < context.config.replacement_delay;
}

/// Returns the first two of `stores` that are in different regions and satisfy `is_match`.
HolderSet find_store_pair(const StorageContext& context, const HolderSet& stores,
                          const std::function<bool(NodeId, NodeId)>& is_match) {
  for (const NodeId first : stores) {
    for (const NodeId second : stores) {
      if (is_match(first, second) && context.are_in_different_regions(first, second)) {
        return {first, second};
      }
    }
  }
  return {};
}

HolderSet find_hiding_holders(const StorageContext& context, const ExtentId& id,
                              const ExtentRecord& record, const StoreAnswers& answers) {
  HolderSet silent_holders;
  for (const NodeId holder : record.holders) {
    if (answers.silent_stores.contains(holder) && context.find_region(holder)) {
      silent_holders.insert(holder);
    }
  }
  // Not even a segment with one copy may be reported as "no recording".
  if (answers.listed_segments.empty() && silent_holders == record.holders) {
    return silent_holders;
  }
  const auto listed = answers.listed_segments.find(id);
  const SegmentSet unlisted_segments =
      listed == answers.listed_segments.end() ? ~SegmentSet() : ~listed->second;
  const bool lacks_marked_segment =
      !record.durable_segments || (*record.durable_segments & unlisted_segments).any();
  // One silent site must not hide the other segments of a stream that has lost one for good.
  return find_store_pair(context, silent_holders,
                         [&](NodeId, NodeId) { return lacks_marked_segment; });
}

}  // namespace

HolderSet find_departed_pair(const StorageContext& context, TimePoint now) {
  HolderSet absent_stores;
  for (const NodeId node : context.view.get_topology().list_nodes()) {
    if (context.peers.has_seen_node(node) && context.peers.find_absence(node, now)) {
      absent_stores.insert(node);
    }
  }
  return find_store_pair(context, absent_stores, [&](NodeId first, NodeId second) {
    return have_departed_together(context, first, second, now);
  });
}

HolderSet find_hiding_stores(const StorageContext& context, const ExtentLookup& lookup,
                             const StoreAnswers& answers, TimePoint now) {
  if (answers.silent_stores.empty()) {
    return {};
  }
  for (const auto& [id, record] : lookup.value) {
    if (record.is_expired) {
      continue;
    }
    if (HolderSet holders = find_hiding_holders(context, id, record, answers); !holders.empty()) {
      return holders;
    }
  }
  if (lookup.has_quorum) {
    return {};
  }
  // Any two stores may share an extent that `lookup` lacks. If they failed one after the other,
  // repair has copied it; if they left together, they may even be recording beyond a partition.
  // A store that this node has not seen since a recent start has an unknown departure time.
  const auto is_reported = [&](NodeId node) {
    return answers.departed_stores.contains(node) && !context.peers.has_seen_node(node);
  };
  return find_store_pair(context, answers.silent_stores, [&](NodeId first, NodeId second) {
    return answers.listed_segments.empty() || (is_reported(first) && is_reported(second)) ||
           have_departed_together(context, first, second, now) ||
           may_be_restarting(context, first, now);
  });
}

}  // namespace zephyr::storage
