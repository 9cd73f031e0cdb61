#include "relay/site_id_exchange.h"

#include "relay/backbone_address.h"

namespace zephyr {
namespace {

constexpr size_t header_bytes = 1 + sizeof(uint64_t);
constexpr size_t queries_per_poll = 4;

}  // namespace

SiteIdExchange::SiteIdExchange(Config config, const Topology& topology, DatagramSink& sink)
    : config_(std::move(config)), sink_(sink) {
  set_topology(topology);
}

void SiteIdExchange::set_topology(const Topology& topology) {
  topology_ = topology;
  peers_ = list_peer_nodes(topology, config_.local_node);
  const SiteIds previous_ids = std::exchange(ids_, collect_site_ids(topology));
  std::string purpose = "site ids";
  for (const auto& [name, id] : ids_) {
    purpose += " " + name;
  }
  key_ = derive_key(config_.cluster_secret, purpose);
  if (config_.is_confirmed && ids_ != previous_ids && !previous_ids.empty()) {
    config_.store_ids(ids_);
  }
}

void SiteIdExchange::poll_peers(bool is_healthy) {
  if (config_.is_confirmed || peers_.empty()) {
    return;
  }
  if (is_healthy) {
    confirm_ids();
    return;
  }
  const std::string label = topology_.format_node(config_.local_node);
  for (size_t count = 0; count < std::min(queries_per_poll, peers_.size()); ++count) {
    send_datagram(peers_[next_peer_index_++ % peers_.size()], query_type, config_.nonce,
                  to_byte_span(label));
  }
}

void SiteIdExchange::handle_datagram(ByteSpan datagram) {
  if (datagram.size() < header_bytes + sizeof(Digest)) {
    return;
  }
  const ByteSpan content = datagram.first(datagram.size() - sizeof(Digest));
  if (!is_equal_secret(compute_hmac_sha256(key_, content), datagram.last(sizeof(Digest)))) {
    return;
  }
  const uint64_t nonce = boost::endian::load_big_u64(&content[1]);
  const ByteSpan payload = content.subspan(header_bytes);
  if (content[0] == query_type && config_.is_confirmed) {
    handle_query(nonce, to_string_view(payload));
  } else if (content[0] == reply_type && !config_.is_confirmed && nonce == config_.nonce) {
    handle_reply(payload);
  }
}

void SiteIdExchange::handle_query(uint64_t nonce, std::string_view sender_label) {
  if (const Result<NodeId> sender = topology_.parse_node(sender_label)) {
    Bytes id_bytes;
    for (const auto& [name, id] : ids_) {
      id_bytes.push_back(std::to_underlying(id));
    }
    send_datagram(*sender, reply_type, nonce, id_bytes);
  }
}

void SiteIdExchange::handle_reply(ByteSpan id_bytes) {
  if (id_bytes.size() != ids_.size()) {
    return;
  }
  SiteIds deployment_ids = ids_;
  for (auto& [name, id] : deployment_ids) {
    id = static_cast<SiteId>(take_front(id_bytes, 1).front());
  }
  if (deployment_ids == ids_) {
    confirm_ids();
  } else {
    config_.adopt_ids(deployment_ids);
  }
}

void SiteIdExchange::confirm_ids() {
  config_.is_confirmed = true;
  config_.store_ids(ids_);
}

void SiteIdExchange::send_datagram(NodeId destination, uint8_t type, uint64_t nonce,
                                   ByteSpan payload) {
  const size_t content_size = header_bytes + payload.size();
  const MutableByteSpan datagram =
      sink_.allocate_datagram(destination, content_size + sizeof(Digest));
  datagram[0] = type;
  boost::endian::store_big_u64(&datagram[1], nonce);
  std::ranges::copy(payload, &datagram[header_bytes]);
  std::ranges::copy(compute_hmac_sha256(key_, datagram.first(content_size)),
                    &datagram[content_size]);
}

}  // namespace zephyr
