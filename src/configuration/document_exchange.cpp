#include "configuration/document_exchange.h"

#include <spdlog/spdlog.h>

#include "topology/peer_nodes.h"

namespace zephyr {
namespace {

constexpr size_t queries_per_poll = 4;
constexpr size_t pushed_chunks_per_poll = 4;
/// Above the round trip of any link.
constexpr Duration request_timeout = 500ms;
/// Bounds the traffic that replayed requests can cause.
constexpr Duration min_request_interval = 10ms;

Digest derive_exchange_key(ByteSpan cluster_secret) {
  return derive_key(cluster_secret, "configuration exchange");
}

}  // namespace

DocumentExchange::DocumentExchange(Config config, const NetworkView& view, DatagramSink& sink)
    : config_(std::move(config)),
      view_(view),
      sink_(sink),
      key_(derive_exchange_key(config_.cluster_secret)),
      secondary_key_(config_.secondary_secret.transform(derive_exchange_key)) {}

void DocumentExchange::set_document(const Configuration& configuration, Bytes document) {
  header_ = {.deployment_id = configuration.deployment_id,
             .version = configuration.topology.version,
             .digest = compute_short_digest(document),
             .size = document.size()};
  for (const CellSpec& cell : configuration.topology.cells) {
    header_.cell_rank += (uint64_t{cell.term} << 32) + cell.version;
  }
  has_assumed_site_ids_ = configuration.has_assumed_site_ids;
  header_.cell_rank = has_assumed_site_ids_ ? 0 : header_.cell_rank;
  document_ = std::move(document);
  next_request_times_.clear();
  if (download_ && !download_->header.is_newer_than(header_)) {
    download_.reset();
  }
}

void DocumentExchange::notify_peers() {
  for (const NodeId peer : list_peer_nodes(view_.get_topology(), view_.get_local_node())) {
    send_datagram(peer, Kind::notice);
  }
}

void DocumentExchange::poll_peers(TimePoint now) {
  // The next answer to a query resumes the download, from any peer that has the document.
  if (download_ && now < download_->retry_time) {
    return;
  }
  std::vector<NodeId> peers = list_peer_nodes(view_.get_topology(), view_.get_local_node());
  push_chunks(peers);
  const bool has_live_peer = std::ranges::any_of(
      peers, [&](NodeId peer) { return view_.find_node_status(peer).has_value(); });
  // Advertisements show a newer version, but neither another deployment nor newer migrated cells.
  if (has_live_peer && header_.version != 0) {
    std::erase_if(peers, [&](NodeId peer) {
      const std::optional<NodeStatus> status = view_.find_node_status(peer);
      return !foreign_peers_.contains(peer) &&
             (!status ||
              (status->configuration_version <= header_.version && known_peers_.contains(peer)));
    });
  }
  std::erase_if(peers, [&](NodeId peer) {
    return view_.find_protocol_version(peer) == ProtocolVersion::release_0_3_1;
  });
  for (size_t count = std::min(queries_per_poll, peers.size()); count > 0; --count) {
    send_datagram(peers[next_peer_index_++ % peers.size()], Kind::query);
  }
}

void DocumentExchange::push_chunks(std::vector<NodeId> peers) {
  // The peers' topologies have every node of version 1.
  if (header_.version <= 1) {
    return;
  }
  std::erase_if(peers, [&](NodeId peer) {
    return view_.find_node_status(peer).value_or(NodeStatus{}).configuration_version >=
           header_.version;
  });
  const size_t chunk_count = (document_.size() + chunk_bytes - 1) / chunk_bytes;
  for (size_t count = std::min(pushed_chunks_per_poll, peers.size() * chunk_count); count > 0;
       --count, ++pushed_chunk_count_) {
    send_chunk(peers[pushed_chunk_count_ % peers.size()],
               pushed_chunk_count_ / peers.size() % chunk_count);
  }
}

std::optional<NodeId> DocumentExchange::find_peer(std::string_view label) const {
  const Topology& topology = view_.get_topology();
  const Result<NodeId> node = topology.parse_node(label);
  const SiteId local_site = view_.get_local_node().site;
  if (config_.contact || !node) {
    return config_.contact;
  }
  return node->site == local_site || topology.find_link(local_site, node->site)
             ? std::optional(*node)
             : std::nullopt;
}

void DocumentExchange::handle_datagram(ByteSpan datagram, TimePoint now) {
  const ByteSpan content =
      datagram.first(std::max(datagram.size(), sizeof(Digest)) - sizeof(Digest));
  const auto is_signed_with = [&](const Digest& key) {
    return is_equal_secret(compute_hmac_sha256(key, content), datagram.last(sizeof(Digest)));
  };
  if (content.empty() ||
      !(is_signed_with(key_) || (secondary_key_ && is_signed_with(*secondary_key_)))) {
    ++invalid_datagram_count_;
    return;
  }
  ByteReader reader(content.subspan(1));
  const auto kind = static_cast<Kind>(reader.read_uint<1>());
  const std::optional<NodeId> sender = find_peer(to_string_view(reader.read_length_prefixed()));
  const DocumentHeader header{reader.read_uint<8>(), reader.read_varint(), reader.read_varint(),
                              reader.read_uint<8>(), reader.read_varint()};
  if (!reader.is_valid() || header.size > max_document_bytes) {
    ++invalid_datagram_count_;
    return;
  }
  const bool is_foreign = header.deployment_id != header_.deployment_id &&
                          header.deployment_id != 0 && header_.deployment_id != 0;
  if (!sender) {
    if (kind == Kind::chunk && !is_foreign &&
        ((download_ && download_->header == header) || try_start_download(header, now))) {
      handle_chunk(header, reader, now);
    }
    return;
  }
  known_peers_.insert(*sender);
  if (kind == Kind::query) {
    send_datagram(*sender, Kind::notice);
  }
  if (is_foreign) {
    if (foreign_peers_.insert(*sender).second) {
      spdlog::error(
          "this node refuses to link to {}, which belongs to deployment {:016x} instead of "
          "{:016x}; "
          "start the node that differs from the rest with an empty data directory",
          view_.get_topology().format_node(*sender), header.deployment_id, header_.deployment_id);
    }
    return;
  }
  foreign_peers_.erase(*sender);
  if (kind == Kind::request) {
    handle_request(*sender, reader, now);
  } else if (kind == Kind::chunk && download_ && download_->header == header) {
    handle_chunk(header, reader, now);
  } else {
    handle_header(*sender, header, now);
  }
}

bool DocumentExchange::try_start_download(const DocumentHeader& header, TimePoint now) {
  const bool may_replace = header.is_newer_than(header_) ||
                           (has_assumed_site_ids_ && header.version == header_.version &&
                            header.digest != header_.digest);
  if (!may_replace || header.size == 0 || header.digest == handled_digest_ ||
      (download_ && now < download_->retry_time && !header.is_newer_than(download_->header))) {
    return false;
  }
  if (!download_ || download_->header != header) {
    download_ = {.header = header, .document = Bytes(header.size)};
    for (size_t index = 0; index * chunk_bytes < header.size; ++index) {
      download_->missing_chunks.set(index);
    }
  }
  return true;
}

void DocumentExchange::handle_header(NodeId sender, const DocumentHeader& header, TimePoint now) {
  if (try_start_download(header, now)) {
    download_.value().source = sender;
    request_chunks(*download_, now);
  }
}

void DocumentExchange::request_chunks(Download& download, TimePoint now) {
  Bytes content;
  ByteWriter(content).write_uint<8>(download.header.digest);
  const size_t bitmap_start = content.size();
  content.resize(bitmap_start + max_chunk_count / 8 + 1);
  for (size_t index = 0; index < max_chunk_count; ++index) {
    if (download.missing_chunks[index]) {
      content[bitmap_start + index / 8] |= 1 << index % 8;
      download.last_requested_index = index;
    }
  }
  download.retry_time = now + request_timeout;
  send_datagram(download.source.value(), Kind::request, content);
}

void DocumentExchange::handle_request(NodeId sender, ByteReader& reader, TimePoint now) {
  if (reader.read_uint<8>() != header_.digest) {
    send_datagram(sender, Kind::notice);
    return;
  }
  TimePoint& next_time = next_request_times_.try_emplace(sender, now).first->second;
  if (now < next_time) {
    return;
  }
  next_time = now + min_request_interval;
  const ByteSpan bitmap = reader.get_remaining();
  for (size_t index = 0; index / 8 < bitmap.size() && index * chunk_bytes < document_.size();
       ++index) {
    if ((bitmap[index / 8] >> index % 8 & 1) != 0) {
      send_chunk(sender, index);
    }
  }
}

void DocumentExchange::handle_chunk(const DocumentHeader& header, ByteReader& reader,
                                    TimePoint now) {
  Download& download = download_.value();
  const size_t index = reader.read_uint<1>();
  const ByteSpan chunk = reader.get_remaining();
  if (index >= max_chunk_count || !download.missing_chunks[index] ||
      chunk.size() != std::min(chunk_bytes, header.size - index * chunk_bytes)) {
    return;
  }
  std::ranges::copy(chunk, &download.document[index * chunk_bytes]);
  download.missing_chunks.reset(index);
  if (download.missing_chunks.none()) {
    Bytes document = std::move(download.document);
    download_.reset();
    if (compute_short_digest(document) == header.digest) {
      handled_digest_ = header.digest;
      config_.handle_document(std::move(document), now);
    }
  } else if (download.source && index == download.last_requested_index) {
    request_chunks(download, now);
  }
}

void DocumentExchange::send_chunk(NodeId destination, size_t index) {
  const ByteSpan rest = ByteSpan(document_).subspan(index * chunk_bytes);
  Bytes content{static_cast<uint8_t>(index)};
  ByteWriter(content).write_bytes(rest.first(std::min(rest.size(), chunk_bytes)));
  send_datagram(destination, Kind::chunk, content);
}

void DocumentExchange::send_datagram(NodeId destination, Kind kind, ByteSpan content) {
  Bytes datagram{datagram_type, std::to_underlying(kind)};
  ByteWriter writer(datagram);
  writer.write_length_prefixed(
      to_byte_span(view_.get_topology().format_node(view_.get_local_node())));
  writer.write_uint<8>(header_.deployment_id);
  writer.write_varint(header_.version);
  writer.write_varint(header_.cell_rank);
  writer.write_uint<8>(header_.digest);
  writer.write_varint(header_.size);
  writer.write_bytes(content);
  writer.write_bytes(compute_hmac_sha256(key_, datagram));
  std::ranges::copy(datagram, sink_.allocate_datagram(destination, datagram.size()).begin());
}

}  // namespace zephyr
