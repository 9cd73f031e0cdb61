#include "forwarding/egress_client.h"

#include "base/prefetch_group.h"
#include "forwarding/media_egress.h"

namespace zephyr {
namespace {

/// A graft needs a packet this recent as evidence that the stream arrives.
constexpr Duration max_graft_silence = 500ms;
static_assert(2 * MediaEgress::source_report_interval < max_graft_silence);
/// Time that a grafted path must leave for hop-by-hop repair.
constexpr Duration min_graft_slack = 50ms;

}  // namespace

void EgressClient::set_site_receivers(StreamId stream, std::span<const NodeIndex> nodes) {
  post_command(stream, [stream, list = NodeList(nodes.begin(), nodes.end())](MediaEgress& egress,
                                                                             TimePoint now) {
    egress.set_site_receivers(stream, list, now);
  });
}

void EgressClient::store_replicas(const proto::media_repair::RepairRequest& request) {
  for (const proto::media_repair::SiteReceivers& replica : request.replicas()) {
    const auto stream = static_cast<StreamId>(replica.stream());
    post_command(stream, [stream, list = NodeList(replica.nodes().begin(), replica.nodes().end())](
                             MediaEgress& egress, TimePoint now) {
      egress.store_replica(stream, list, now);
    });
  }
}

bool EgressClient::start_receiving(StreamId stream, const StreamName& name) {
  std::vector<StreamName>& names = streams_[stream].names;
  if (std::ranges::find(names, name) != names.end()) {
    return false;
  }
  names.push_back(name);
  post_command(stream, [stream, name](MediaEgress& egress, TimePoint now) {
    egress.start_receiving(stream, name, now);
  });
  return true;
}

void EgressClient::stop_receiving(StreamId stream, const StreamName& name) {
  const auto entry = streams_.find(stream);
  if (entry != streams_.end() && std::erase(entry->second.names, name) > 0) {
    pending_stops_[stream].push_back(name);
    context_.outbox.post_to_stream(stream, ReceivingStop{stream, name});
    erase_if_unused(entry);
  }
}

void EgressClient::end_join(StreamId stream) {
  post_command(stream,
               [stream](MediaEgress& egress, TimePoint /*now*/) { egress.end_join(stream); });
}

bool EgressClient::try_add_graft(StreamId stream, SiteId child, TimePoint now) {
  const StreamSource* const source = find_source(stream);
  const std::optional<Duration> delay = context_.routes->find_path_delay(child);
  const SiteId local_site = context_.local_node.site;
  if (source == nullptr || !delay || child == local_site ||
      source->ingest_node.site == local_site || now - source->arrival_time > max_graft_silence ||
      source->arrival_age + *delay + min_graft_slack > relay_frame_deadline) {
    return false;
  }
  post_command(stream, [stream, child](MediaEgress& egress, TimePoint shard_time) {
    egress.add_graft(stream, child, shard_time);
  });
  return true;
}

void EgressClient::remove_graft(StreamId stream, SiteId child) {
  post_command(stream, [stream, child](MediaEgress& egress, TimePoint /*now*/) {
    egress.remove_graft(stream, child);
  });
}

std::optional<NodeId> EgressClient::find_ingest_node(StreamId stream) const {
  const StreamSource* const source = find_source(stream);
  return source != nullptr ? std::optional(source->ingest_node) : std::nullopt;
}

void EgressClient::handle_local_frame(const FramePtr& frame) {
  if (is_receiving(frame->stream)) {
    context_.outbox.post_to_stream(frame->stream, LocalFrame{frame});
  }
}

void EgressClient::handle_local_watermark(StreamId stream, const Watermark& watermark) {
  if (is_receiving(stream)) {
    post_command(stream, [stream, watermark](MediaEgress& egress, TimePoint now) {
      egress.handle_local_watermark(stream, watermark, now);
    });
  }
}

void EgressClient::prefetch_streams(std::span<const StreamId> streams) const {
  for (const Stream* stream : find_group_values(streams_, streams)) {
    prefetch_object(*stream);
  }
}

void EgressClient::handle_source_change(const StreamSourceChange& change) {
  const auto entry = streams_.try_emplace(change.stream).first;
  entry->second.source = change.source;
  erase_if_unused(entry);
}

void EgressClient::confirm_stop(StreamId stream) {
  std::vector<StreamName>& names = pending_stops_.at(stream);
  names.erase(names.begin());
  if (names.empty()) {
    pending_stops_.erase(stream);
  }
}

bool EgressClient::accepts_event(const MediaEvent& event) const {
  if (pending_stops_.empty()) {
    return true;
  }
  const auto entry = pending_stops_.find(get_event_stream(event));
  return entry == pending_stops_.end() ||
         std::ranges::all_of(entry->second,
                             std::bind_front(has_tag_of_other_name, get_event_epoch(event)));
}

bool EgressClient::is_receiving(StreamId stream) const {
  const auto entry = streams_.find(stream);
  return entry != streams_.end() && !entry->second.names.empty();
}

const StreamSource* EgressClient::find_source(StreamId stream) const {
  const auto entry = streams_.find(stream);
  return entry != streams_.end() && entry->second.source ? &*entry->second.source : nullptr;
}

void EgressClient::erase_if_unused(StreamMap::iterator entry) {
  if (entry->second.names.empty() && !entry->second.source) {
    streams_.erase(entry);
  }
}

}  // namespace zephyr
