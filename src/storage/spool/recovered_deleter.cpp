#include "storage/spool/recovered_deleter.h"

#include <spdlog/spdlog.h>

#include <set>

namespace zephyr::storage {

void RecoveredDeleter::delete_recordings(const StreamName& name, uint64_t last_generation,
                                         Callback callback, TimePoint now) {
  struct Deletion {
    Callback callback;
    size_t pending_call_count = 0;
    std::set<std::string> unconfirmed_labels;
  };
  const auto deletion = std::make_shared<Deletion>(Deletion{std::move(callback)});
  pb::Request request;
  request.mutable_delete_recovered()->set_stream_name(name.get_text());
  request.mutable_delete_recovered()->set_last_generation(last_generation);
  const Topology& topology = context_.view.get_topology();
  for (const NodeId node : topology.list_nodes()) {
    const auto handle_reply = [deletion, name, label = topology.format_node(node)](
                                  const Reply& reply, TimePoint time) {
      if (!reply.is_ok()) {
        deletion->unconfirmed_labels.insert(label);
      }
      if (--deletion->pending_call_count != 0) {
        return;
      }
      deletion->callback(
          deletion->unconfirmed_labels.empty()
              ? Result<void>()
              : make_error("the replay of stream {} is deleted, but the deletion of its recovered "
                           "recordings is not confirmed by {}; repeat the request",
                           name.get_text(), fmt::join(deletion->unconfirmed_labels, " and ")),
          time);
    };
    ++deletion->pending_call_count;
    context_.rpc.start_call(node, request, {}, {}, handle_reply, now);
  }
}

void RecoveredDeleter::handle_request(const Caller& caller, const pb::DeleteRecovered& request,
                                      TimePoint now) {
  const auto name = StreamName::parse(request.stream_name());
  if (!name) {
    context_.rpc.send_status(caller, pb::STATUS_INVALID, now);
    return;
  }
  const auto handle_result = [this, caller](const Result<void>& result, TimePoint time) {
    if (!result) {
      spdlog::error("a recovered recording is not deleted: {}", result.error().message);
    }
    context_.rpc.send_status(caller, result ? pb::STATUS_OK : pb::STATUS_UNAVAILABLE, time);
  };
  disk_.delete_recovered(*name, request.last_generation(), handle_result);
}

}  // namespace zephyr::storage
