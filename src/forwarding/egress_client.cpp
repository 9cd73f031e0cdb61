#include "forwarding/egress_client.h"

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
                                                                             TimePoint /*now*/) {
    egress.set_site_receivers(stream, list);
  });
}

bool EgressClient::start_receiving(StreamId stream) {
  if (std::exchange(streams_[stream].is_receiving, true)) {
    return false;
  }
  post_command(
      stream, [stream](MediaEgress& egress, TimePoint /*now*/) { egress.start_receiving(stream); });
  return true;
}

void EgressClient::stop_receiving(StreamId stream) {
  const auto entry = streams_.find(stream);
  if (entry != streams_.end() && std::exchange(entry->second.is_receiving, false)) {
    ++pending_stop_counts_[stream];
    context_.outbox.post_to_stream(stream, ReceivingStop{stream});
    erase_if_unused(entry);
  }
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
  post_command(stream, [stream, child](MediaEgress& egress, TimePoint /*now*/) {
    egress.add_graft(stream, child);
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
    post_command(frame->stream, [frame](MediaEgress& egress, TimePoint now) {
      egress.handle_local_frame(frame, now);
    });
  }
}

void EgressClient::handle_local_watermark(StreamId stream, const Watermark& watermark) {
  if (is_receiving(stream)) {
    post_command(stream, [stream, watermark](MediaEgress& egress, TimePoint now) {
      egress.handle_local_watermark(stream, watermark, now);
    });
  }
}

void EgressClient::handle_source_change(const StreamSourceChange& change) {
  const auto entry = streams_.try_emplace(change.stream).first;
  entry->second.source = change.source;
  erase_if_unused(entry);
}

void EgressClient::confirm_stop(StreamId stream) {
  if (--pending_stop_counts_.at(stream) == 0) {
    pending_stop_counts_.erase(stream);
  }
}

bool EgressClient::is_receiving(StreamId stream) const {
  const auto entry = streams_.find(stream);
  return entry != streams_.end() && entry->second.is_receiving;
}

const StreamSource* EgressClient::find_source(StreamId stream) const {
  const auto entry = streams_.find(stream);
  return entry != streams_.end() && entry->second.source ? &*entry->second.source : nullptr;
}

void EgressClient::erase_if_unused(StreamMap::iterator entry) {
  if (!entry->second.is_receiving && !entry->second.source) {
    streams_.erase(entry);
  }
}

}  // namespace zephyr
