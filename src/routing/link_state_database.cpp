#include "routing/link_state_database.h"

#include "wire/common_codec.h"

namespace zephyr {
namespace {

constexpr uint32_t protocol_version = 1;

/// Advertisements that are not urgent wait this long for others to share their message.
constexpr Duration flood_batch_delay = 10ms;

/// An advertisement of 128 nodes and 254 links takes under 16 KB, so this many fit one message.
constexpr int max_advertisements_per_message = 16;

}  // namespace

LinkStateDatabase::LinkStateDatabase(const RouterConfig& config, NodeId local_node,
                                     MessageSender& sender, TimePoint first_digest_time)
    : config_(config), local_node_(local_node), sender_(sender), digest_time_(first_digest_time) {}

DatabaseChange LinkStateDatabase::originate_advertisement(Advertisement advertisement,
                                                          TimePoint now) {
  const Advertisement* previous = find_advertisement(advertisement.site);
  advertisement.stamp.sequence = previous == nullptr ? 1 : previous->stamp.sequence + 1;
  ++originated_count_;
  return install_advertisement(std::move(advertisement), local_node_, now);
}

DatabaseChange LinkStateDatabase::store_provisional_advertisement(Advertisement advertisement) {
  const Advertisement* previous = find_advertisement(advertisement.site);
  advertisement.stamp = {.sequence = previous == nullptr ? 0 : previous->stamp.sequence,
                         .boot_id = provisional_boot_id};
  return store_advertisement(std::move(advertisement));
}

void LinkStateDatabase::handle_peer_state(NodeId peer, bool is_up, TimePoint now) {
  if (!is_up) {
    up_peers_.erase(peer);
  } else if (up_peers_.insert(peer).second) {
    send_digest(peer, now);
  }
}

DatabaseChange LinkStateDatabase::handle_message(NodeId source, ByteSpan payload, TimePoint now) {
  const auto update = parse_message<proto::link_state::Update>(payload);
  if (!update || update->version() != protocol_version) {
    ++invalid_message_count_;
    return DatabaseChange::none;
  }
  DatabaseChange change = DatabaseChange::none;
  for (const proto::link_state::Advertisement& encoded : update->advertisements()) {
    if (std::optional<Advertisement> advertisement = from_proto(encoded)) {
      change = std::max(change, install_advertisement(std::move(*advertisement), source, now));
    } else {
      ++invalid_message_count_;
    }
  }
  if (update->has_digest()) {
    answer_digest(source, update->digest(), now);
  }
  return change;
}

void LinkStateDatabase::advance_time(TimePoint now) {
  if (now >= flood_time_) {
    flood_pending(now);
  }
  if (now >= digest_time_) {
    digest_time_ = now + config_.digest_interval;
    if (!up_peers_.empty()) {
      const auto next_peer = up_peers_.upper_bound(last_digest_peer_);
      last_digest_peer_ = next_peer == up_peers_.end() ? *up_peers_.begin() : *next_peer;
      send_digest(last_digest_peer_, now);
    }
  }
}

const Advertisement* LinkStateDatabase::find_advertisement(SiteId site) const {
  const auto entry = advertisements_.find(site);
  return entry == advertisements_.end() ? nullptr : &entry->second;
}

void LinkStateDatabase::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("link_state_originated_total", "Advertisements that this node originated.",
                   originated_count_);
  sink.add_counter("link_state_sent_bytes_total", "Payload bytes of link-state messages sent.",
                   sent_bytes_);
  sink.add_counter("link_state_invalid_total", "Malformed link-state messages and advertisements.",
                   invalid_message_count_);
}

DatabaseChange LinkStateDatabase::install_advertisement(Advertisement advertisement, NodeId source,
                                                        TimePoint now) {
  const SiteId site = advertisement.site;
  Advertisement& stored = advertisements_.try_emplace(site, Advertisement{site}).first->second;
  if (advertisement.stamp <= stored.stamp) {
    const auto pending = pending_floods_.find(site);
    if (advertisement.stamp == stored.stamp && pending != pending_floods_.end() &&
        source.site != local_node_.site) {
      pending->second.insert(source.site);
    }
    return DatabaseChange::none;
  }
  // A node of this site floods to all the others, but the copies of a slow one arrive far apart.
  const auto source_status = advertisement.nodes.find(source.index);
  const bool is_source_slow = site == source.site && source_status != advertisement.nodes.end() &&
                              source_status->second.is_slow;
  if (source.site != local_node_.site || source == local_node_ || is_source_slow) {
    pending_floods_[site] = source.site == local_node_.site ? SiteSet{} : SiteSet{source.site};
    const bool is_immediate = source == local_node_ || is_urgent_change(stored, advertisement);
    flood_time_ = std::min(flood_time_, is_immediate ? now : now + flood_batch_delay);
  }
  return store_advertisement(std::move(advertisement));
}

DatabaseChange LinkStateDatabase::store_advertisement(Advertisement advertisement) {
  Advertisement& stored = advertisements_[advertisement.site];
  const bool is_structural = has_structural_difference(stored, advertisement);
  priority_histogram_.add_histogram(stored.priority_histogram, -1);
  priority_histogram_.add_histogram(advertisement.priority_histogram);
  stored = std::move(advertisement);
  return is_structural ? DatabaseChange::structure : DatabaseChange::measurements;
}

void LinkStateDatabase::flood_pending(TimePoint now) {
  SiteSet served_sites;
  for (const NodeId peer : up_peers_) {
    if (peer.site != local_node_.site && served_sites.contains(peer.site)) {
      continue;
    }
    served_sites.insert(peer.site);
    proto::link_state::Update update;
    for (const auto& [site, holders] : pending_floods_) {
      if (!holders.contains(peer.site)) {
        to_proto(advertisements_.at(site), update.add_advertisements());
      }
      if (update.advertisements_size() == max_advertisements_per_message) {
        send_update(peer, update, now);
      }
    }
    send_update(peer, update, now);
  }
  pending_floods_.clear();
  flood_time_ = never;
}

void LinkStateDatabase::answer_digest(NodeId source, const proto::link_state::Digest& digest,
                                      TimePoint now) {
  std::map<SiteId, AdvertisementStamp> peer_stamps;
  bool is_peer_ahead = false;
  for (const proto::link_state::Stamp& encoded : digest.stamps()) {
    const auto site = static_cast<SiteId>(encoded.site());
    const Advertisement* stored = find_advertisement(site);
    peer_stamps[site] = from_proto(encoded);
    is_peer_ahead |= stored == nullptr || stored->stamp < peer_stamps[site];
  }
  proto::link_state::Update update;
  for (const auto& [site, advertisement] : advertisements_) {
    if (peer_stamps[site] < advertisement.stamp) {
      to_proto(advertisement, update.add_advertisements());
    }
    if (update.advertisements_size() == max_advertisements_per_message) {
      send_update(source, update, now);
    }
  }
  if (is_peer_ahead && !digest.is_reply()) {
    write_digest(update.mutable_digest());
    update.mutable_digest()->set_is_reply(true);
  }
  send_update(source, update, now);
}

void LinkStateDatabase::send_digest(NodeId peer, TimePoint now) {
  proto::link_state::Update update;
  write_digest(update.mutable_digest());
  send_update(peer, update, now);
}

void LinkStateDatabase::write_digest(proto::link_state::Digest* digest) const {
  for (const auto& [site, advertisement] : advertisements_) {
    to_proto(site, advertisement.stamp, digest->add_stamps());
  }
}

/// Sends `update` unless it is empty, and clears it.
void LinkStateDatabase::send_update(NodeId peer, proto::link_state::Update& update, TimePoint now) {
  if (update.advertisements().empty() && !update.has_digest()) {
    return;
  }
  update.set_version(protocol_version);
  Bytes payload = serialize_message(update);
  update.Clear();
  sent_bytes_ += payload.size();
  sender_.send_message(peer, Service::link_state, std::move(payload), {}, now);
}

}  // namespace zephyr
