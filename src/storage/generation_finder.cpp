#include "storage/generation_finder.h"

namespace zephyr::storage {
namespace {

/// Further lookups wait.
constexpr size_t max_call_count = 1024;

}  // namespace

void GenerationFinder::find_later_generation(const StreamName& name, uint64_t generation,
                                             Callback callback, TimePoint now) {
  queued_lookups_.push_back({name, generation, std::move(callback)});
  start_lookups(now);
}

void GenerationFinder::start_lookups(TimePoint now) {
  while (!queued_lookups_.empty() && call_count_ < max_call_count) {
    const auto lookup = std::make_shared<Lookup>(std::move(queued_lookups_.front()));
    queued_lookups_.pop_front();
    pb::Request request;
    to_proto({.stream = lookup->name.get_id(), .generation = lookup->generation + 1},
             request.mutable_list_segments()->mutable_first());
    request.mutable_list_segments()->set_stream_name(lookup->name.get_text());
    request.mutable_list_segments()->set_requests_incomplete_segments(true);
    const auto handle_reply = [this, lookup](const Reply& reply, TimePoint time) {
      for (const pb::ListedSegment& segment : reply.response.segments()) {
        lookup->generation = std::max(lookup->generation, segment.id().generation());
      }
      --call_count_;
      if (--lookup->pending_count == 0) {
        lookup->callback(lookup->generation);
      }
      start_lookups(time);
    };
    for (const NodeId node : context_.view.get_topology().list_nodes()) {
      if (!context_.peers.find_absence(node, now)) {
        ++call_count_;
        ++lookup->pending_count;
        context_.rpc.start_call(node, request, {}, {}, handle_reply, now);
      }
    }
  }
}

}  // namespace zephyr::storage
