#include "relay/admin/live_list_collection.h"

#include <ranges>
#include <set>

#include "base/name_checksum.h"
#include "session/session_config.h"
#include "topology/cell_map.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

/// Bounds the replies that converge on this node at one time.
constexpr size_t max_open_live_queries = 1024;
/// Bounds the time that the control thread spends on one `take_queries`.
constexpr size_t max_live_query_batch_size = 128;
constexpr uint64_t max_range_split_count = 256;
/// In addition to the round trip; a node paces its replies.
constexpr Duration live_query_retry_delay = 800ms;
/// Instead, for a node that is absent from the view: a query is lost until the node returns.
constexpr Duration absent_node_retry_delay = 100ms;
/// A node that its site omits renews its leases until it has confirmed that, after 250 ms.
constexpr Duration max_exclusion_delay = 400ms;
/// The nodes whose pages exceed it count as unreachable.
constexpr size_t max_listed_stream_count = 2'000'000;

}  // namespace

LiveListCollection::LiveListCollection(const NetworkView& view, const DepartureTracker& departures,
                                       uint64_t first_query_id, TimePoint now)
    : coverage_{.start_time = now}, next_query_id_(first_query_id) {
  const Topology& topology = view.get_topology();
  const CellMap cells(topology);
  for (const CellSpec& cell : cells.get_cells()) {
    if (!cells.has_quorum(cell, view)) {
      coverage_.unreachable_cells.push_back(cell.region);
      coverage_.is_complete = false;
    }
  }
  const Duration lease_duration = max_exclusion_delay + SessionConfig().max_lease;
  for (const NodeId node : topology.list_nodes()) {
    std::optional<ProtocolVersion> version = view.find_protocol_version(node);
    TimePoint lease_end_time = never;
    if (!version) {
      const DepartureTracker::Departure departure = departures.get_departure(node, now);
      version = departure.version;
      lease_end_time = departure.time + lease_duration;
    }
    if (now < lease_end_time && version >= ProtocolVersion::release_0_4) {
      unsent_queries_.push_back({static_cast<uint32_t>(nodes_.size())});
      nodes_.push_back({node, 2 * view.find_path_delay(node.site).value_or(0ms), lease_end_time});
      coverage_.node_names.push_back(topology.format_node(node));
    } else {
      coverage_.unreachable_nodes.push_back(topology.format_node(node));
      coverage_.is_complete &= now >= lease_end_time;
    }
  }
  // The most distant nodes are asked first.
  std::ranges::stable_sort(unsent_queries_, std::greater{}, [this](const Query& query) {
    return nodes_[query.node_index].round_trip;
  });
}

std::vector<LiveListCollection::OutgoingQuery> LiveListCollection::take_queries(TimePoint now) {
  for (; !unsent_queries_.empty() && open_queries_.size() < max_open_live_queries;
       unsent_queries_.pop_front()) {
    open_queries_.emplace(next_query_id_++, unsent_queries_.front());
  }
  remove_expired_queries(now);
  std::vector<OutgoingQuery> messages;
  for (auto& [id, query] : open_queries_) {
    if (query.retry_time <= now && messages.size() < max_live_query_batch_size) {
      const Node& node = nodes_[query.node_index];
      query.retry_time =
          now + (node.lease_end_time == never ? node.round_trip + live_query_retry_delay
                                              : absent_node_retry_delay);
      proto::live_list::Query message;
      message.set_id(id);
      message.set_first_stream(query.first_stream);
      message.set_last_stream(query.last_stream);
      message.set_collection_age_ms((now - coverage_.start_time + node.round_trip) / 1ms);
      messages.push_back({node.id, serialize_message(message)});
    }
  }
  return messages;
}

void LiveListCollection::remove_expired_queries(TimePoint now) {
  std::erase_if(open_queries_, [&](const auto& item) {
    const Node& node = nodes_[item.second.node_index];
    if (now - node.round_trip < node.lease_end_time) {
      return false;
    }
    coverage_.unreachable_nodes.push_back(coverage_.node_names[item.second.node_index]);
    return true;
  });
}

void LiveListCollection::handle_page(ByteSpan payload) {
  auto page = parse_message<proto::live_list::Page>(payload);
  const auto found = page ? open_queries_.find(page->query_id()) : open_queries_.end();
  if (!page || found == open_queries_.end() ||
      std::max(streams_.size(), viewer_counts_.size()) >= max_listed_stream_count) {
    return;
  }
  const Query query = open_queries_.extract(found).mapped();
  nodes_[query.node_index].lease_end_time = never;
  for (proto::live_list::Stream& stream : *page->mutable_streams()) {
    if (const Result<StreamName> name = StreamName::parse(stream.name())) {
      name_keys_.emplace_back(name->get_id(), compute_name_checksum(*name));
      streams_.push_back(
          {std::move(*stream.mutable_name()), stream.generation(), stream.start_time_s(),
           stream.bitrate_bps(), stream.attempt(), /*viewer_count=*/0, query.node_index,
           static_cast<Codec>(stream.video_codec()), static_cast<Codec>(stream.audio_codec())});
    }
  }
  for (const auto index :
       std::views::iota(0, std::min({page->watched_streams_size(), page->name_checksums_size(),
                                     page->viewer_counts_size()}))) {
    viewer_counts_[{StreamId{page->watched_streams(index)}, page->name_checksums(index)}] +=
        page->viewer_counts(index);
  }
  if (page->next_stream() > query.first_stream && page->next_stream() <= query.last_stream) {
    add_remaining_queries(query, page->next_stream());
  }
}

// Stream ids are uniform, so the width of one page predicts that of the others.
void LiveListCollection::add_remaining_queries(const Query& query, uint64_t next_stream) {
  const uint64_t width = std::max((next_stream - query.first_stream) / 4 * 3,
                                  (query.last_stream - next_stream) / max_range_split_count);
  for (uint64_t first = next_stream;; first += width + 1) {
    const uint64_t last = first + std::min(width, query.last_stream - first);
    unsent_queries_.push_back({query.node_index, first, last});
    if (last == query.last_stream) {
      return;
    }
  }
}

bool LiveListCollection::is_finished(TimePoint now) const {
  return (open_queries_.empty() && unsent_queries_.empty()) ||
         now >= coverage_.start_time + timeout;
}

LiveList LiveListCollection::take_list() {
  std::set<uint32_t> silent_indexes;
  for (const Query& query : unsent_queries_) {
    silent_indexes.insert(query.node_index);
  }
  for (const auto& [id, query] : open_queries_) {
    silent_indexes.insert(query.node_index);
  }
  for (const uint32_t index : silent_indexes) {
    coverage_.unreachable_nodes.push_back(coverage_.node_names[index]);
    coverage_.is_complete = false;
  }
  std::ranges::sort(coverage_.unreachable_nodes);
  for (size_t index = 0; index < streams_.size(); ++index) {
    streams_[index].viewer_count = viewer_counts_[name_keys_[index]];
  }
  return {std::move(coverage_), std::move(streams_)};
}

}  // namespace zephyr
