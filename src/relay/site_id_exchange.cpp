#include "relay/site_id_exchange.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "relay/backbone_address.h"

namespace zephyr {
namespace {

/// While the node has ids that are not stored, or a conflict.
constexpr size_t queries_per_poll = 4;
/// Otherwise. These queries only make up for lost notices.
constexpr size_t polls_per_routine_query = 5;
/// A node that has been healthy for this many polls has the ids that its peers have assigned.
constexpr size_t synchronization_poll_count = 10;
/// With names of 32 bytes, a part fits every path MTU.
constexpr size_t sites_per_part = 24;

Digest compute_digest(const SiteIdRecord& record) {
  Bytes bytes{static_cast<uint8_t>(record.is_provisional)};
  ByteWriter writer(bytes);
  for (const auto& [name, id] : record.ids) {
    writer.write_length_prefixed(to_byte_span(name));
    writer.write_uint<1>(std::to_underlying(id));
  }
  return compute_sha256(bytes);
}

/// Whether `ids` has a site of `other` under another id.
bool has_other_id(const SiteIds& ids, const SiteIds& other) {
  return std::ranges::any_of(other, [&](const auto& site) {
    const auto entry = ids.find(site.first);
    return entry != ids.end() && entry->second != site.second;
  });
}

/// Whether `next` gives an id of `topology_ids` to another site, unlike `previous`.
bool takes_assigned_id(const SiteIds& previous, const SiteIds& next, const SiteIds& topology_ids) {
  return std::ranges::any_of(next, [&](const auto& site) {
    const auto user = std::ranges::find(topology_ids, site.second, &SiteIds::value_type::second);
    return !previous.contains(site.first) && user != topology_ids.end() &&
           user->first != site.first;
  });
}

}  // namespace

SiteIdExchange::SiteIdExchange(Config config, const Topology& topology, DatagramSink& sink)
    : config_(std::move(config)),
      sink_(sink),
      key_(derive_key(config_.cluster_secret, "site id exchange 2")),
      record_(config_.stored_record),
      record_digest_(compute_digest(record_)),
      next_peer_index_(config_.nonce) {
  set_topology(topology);
}

void SiteIdExchange::set_topology(const Topology& topology) {
  topology_ = topology;
  topology_ids_ = collect_site_ids(topology);
  peers_ = list_peer_nodes(topology, config_.local_node);
  partial_replies_.clear();
  if (std::erase_if(conflicting_peers_,
                    [&](NodeId peer) { return std::ranges::count(peers_, peer) == 0; }) > 0) {
    config_.report_conflicts();
  }
  // The record can change while a reload reads the file.
  if (has_other_id(record_.ids, topology_ids_)) {
    has_adopted_ids_ = true;
    config_.adopt_ids(record_);
  } else if (healthy_poll_count_ >= synchronization_poll_count) {
    store_topology_ids();
  }
}

void SiteIdExchange::poll_peers(NodeState state) {
  if (peers_.empty() || has_adopted_ids_) {
    return;
  }
  healthy_poll_count_ = state.is_healthy ? healthy_poll_count_ + 1 : 0;
  if (state.is_healthy && state.reaches_every_site && record_.is_provisional) {
    store_record({collect_known_ids(), /*is_provisional=*/false});
  } else if (healthy_poll_count_ >= (record_.ids.empty() ? 1 : synchronization_poll_count)) {
    store_topology_ids();
  }
  size_t query_count = poll_count_++ % polls_per_routine_query == 0 ? 1 : 0;
  if (!has_stored_topology_ids() || !conflicting_peers_.empty()) {
    query_count = std::min(queries_per_poll, peers_.size());
  }
  for (; query_count > 0; --query_count) {
    send_datagram(peers_[next_peer_index_++ % peers_.size()], Kind::query, config_.nonce);
  }
}

SiteIds SiteIdExchange::collect_known_ids() const {
  SiteIdRecord record = record_;
  add_site_ids(record, topology_ids_);
  return record.ids;
}

void SiteIdExchange::handle_datagram(ByteSpan datagram) {
  if (has_adopted_ids_ || datagram.size() <= sizeof(Digest)) {
    return;
  }
  const ByteSpan content = datagram.first(datagram.size() - sizeof(Digest));
  if (!is_equal_secret(compute_hmac_sha256(key_, content), datagram.last(sizeof(Digest)))) {
    return;
  }
  ByteReader reader(content.subspan(1));
  const auto kind = static_cast<Kind>(reader.read_uint<1>());
  const uint64_t nonce = reader.read_uint<8>();
  const Result<NodeId> sender = topology_.parse_node(to_string_view(reader.read_length_prefixed()));
  Digest digest{};
  std::ranges::copy(reader.read_bytes(digest.size()), digest.begin());
  if (!sender || !reader.is_valid() || (kind == Kind::reply && nonce != config_.nonce)) {
    return;
  }
  if (kind == Kind::query) {
    send_reply(*sender, nonce, digest);
  }
  if (digest == record_digest_) {
    clear_conflict(*sender);
  } else if (kind == Kind::notice) {
    send_datagram(*sender, Kind::query, config_.nonce);
  } else if (kind == Kind::reply) {
    handle_reply_part(*sender, digest, reader);
  }
}

void SiteIdExchange::send_reply(NodeId destination, uint64_t nonce, const Digest& query_digest) {
  if (query_digest == record_digest_) {
    send_datagram(destination, Kind::reply, nonce);
    return;
  }
  const size_t part_count = record_.ids.size() / sites_per_part + 1;
  for (size_t index = 0; index < part_count; ++index) {
    Bytes content;
    ByteWriter writer(content);
    writer.write_uint<1>(index);
    writer.write_uint<1>(part_count);
    writer.write_uint<1>(record_.is_provisional ? 1 : 0);
    for (const auto& [name, id] : record_.ids | std::views::drop(index * sites_per_part) |
                                      std::views::take(sites_per_part)) {
      writer.write_length_prefixed(to_byte_span(name));
      writer.write_uint<1>(std::to_underlying(id));
      writer.write_uint<1>(topology_ids_.count(name));
    }
    send_datagram(destination, Kind::reply, nonce, content);
  }
}

void SiteIdExchange::handle_reply_part(NodeId sender, const Digest& digest, ByteReader& reader) {
  const size_t index = reader.read_uint<1>();
  const size_t part_count = reader.read_uint<1>();
  const bool is_provisional = reader.read_uint<1>() != 0;
  if (!reader.is_valid()) {
    return;  // The record has changed since the query.
  }
  PartialReply& reply = partial_replies_[sender];
  if (reply.digest != digest) {
    reply = {.digest = digest, .site_ids = {.record = {.is_provisional = is_provisional}}};
  }
  while (!reader.get_remaining().empty()) {
    const std::string name(to_string_view(reader.read_length_prefixed()));
    reply.site_ids.record.ids[name] = static_cast<SiteId>(reader.read_uint<1>());
    if (reader.read_uint<1>() != 0) {
      reply.site_ids.site_names.insert(name);
    }
  }
  reply.part_indexes.insert(index);
  if (reply.part_indexes.size() == part_count) {
    merge_peer_ids(sender, partial_replies_.extract(sender).mapped().site_ids);
  }
}

void SiteIdExchange::merge_peer_ids(NodeId sender, const NodeSiteIds& peer) {
  const auto site_names = topology_ids_ | std::views::keys;
  const Result<SiteIdRecord> merged =
      merge_site_ids({record_, {site_names.begin(), site_names.end()}}, peer);
  if (!merged) {
    if (conflicting_peers_.insert(sender).second) {
      spdlog::error(
          "this node refuses to link to {}, whose site ids differ: {}. If that lasts, start the "
          "node that differs from the rest with an empty data directory",
          topology_.format_node(sender), merged.error().message);
      config_.report_conflicts();
    }
    return;
  }
  clear_conflict(sender);
  if (has_other_id(merged->ids, topology_ids_) ||
      takes_assigned_id(record_.ids, merged->ids, topology_ids_)) {
    has_adopted_ids_ = true;
    config_.adopt_ids(*merged);
  } else {
    store_record(*merged);
  }
}

void SiteIdExchange::store_topology_ids() {
  if (!has_stored_topology_ids()) {
    store_record({collect_known_ids(), record_.is_provisional});
  }
}

void SiteIdExchange::store_record(const SiteIdRecord& record) {
  if (record == record_) {
    return;
  }
  record_ = record;
  record_digest_ = compute_digest(record_);
  config_.store_ids(record_);
  for (const NodeId peer : peers_) {
    send_datagram(peer, Kind::notice, config_.nonce);
  }
}

void SiteIdExchange::clear_conflict(NodeId peer) {
  if (conflicting_peers_.erase(peer) > 0) {
    spdlog::info("the site ids of {} no longer differ from this node's",
                 topology_.format_node(peer));
    config_.report_conflicts();
  }
}

void SiteIdExchange::send_datagram(NodeId destination, Kind kind, uint64_t nonce,
                                   ByteSpan content) {
  Bytes datagram{datagram_type, std::to_underlying(kind)};
  ByteWriter writer(datagram);
  writer.write_uint<8>(nonce);
  writer.write_length_prefixed(to_byte_span(topology_.format_node(config_.local_node)));
  writer.write_bytes(record_digest_);
  writer.write_bytes(content);
  writer.write_bytes(compute_hmac_sha256(key_, datagram));
  std::ranges::copy(datagram, sink_.allocate_datagram(destination, datagram.size()).begin());
}

bool SiteIdExchange::has_stored_topology_ids() const {
  return std::ranges::includes(record_.ids, topology_ids_);
}

}  // namespace zephyr
