#include "storage/retention_policies.h"

#include "wire/common_codec.h"

namespace zephyr::storage {
namespace {

constexpr std::string_view policy_key_prefix = "storage/1/retention_policy/";
constexpr Duration policy_retry_delay = 1s;
/// When a deployment starts, every node lacks every policy. These keep its request rate independent
/// of the number of nodes; the replies to one batch share a few commits.
constexpr Duration policy_request_interval = 20ms;
constexpr Duration policy_batch_interval = 1s;

RetentionPolicy decode_policy(const pb::RetentionPolicy& policy) {
  return {Duration(policy.retention_age_us()), policy.has_size_limit()};
}

}  // namespace

RetentionPolicies::RetentionPolicies(StorageContext& context, TimePoint now) : context_(context) {
  context_.metadata.scan_prefix(policy_key_prefix, [this](std::string_view, ByteSpan value) {
    if (const auto policy = parse_message<pb::RetentionPolicy>(value)) {
      policies_[unpack_node_id(policy->node())] = *policy;
    }
  });
  context_.timers.schedule_timer(now, [this](TimePoint time) {
    for (const NodeId node : context_.view.get_topology().list_nodes()) {
      enqueue_request(node, time);
    }
  });
}

void RetentionPolicies::handle_arrivals(const HolderSet& nodes, TimePoint now) {
  for (const NodeId node : nodes) {
    enqueue_request(node, now);
  }
}

void RetentionPolicies::enqueue_request(NodeId node, TimePoint now) {
  if (find_policy(node) || !asked_nodes_.insert(node).second) {
    return;
  }
  const uint64_t local_node = pack_node_id(context_.view.get_local_node());
  queued_nodes_.emplace(mix_bits(local_node << 32 | pack_node_id(node)), node);
  if (queued_nodes_.size() == 1) {
    send_requests(now);
  }
}

void RetentionPolicies::send_requests(TimePoint now) {
  while (!queued_nodes_.empty() && request_budget_.get_debt(now) < policy_batch_interval) {
    request_budget_.consume_tokens(policy_request_interval, now);
    request_policy(queued_nodes_.extract(queued_nodes_.begin()).value().second, now);
  }
  if (!queued_nodes_.empty()) {
    context_.timers.schedule_timer(request_budget_.get_ready_time(0us),
                                   std::bind_front(&RetentionPolicies::send_requests, this));
  }
}

void RetentionPolicies::request_policy(NodeId node, TimePoint now) {
  const auto handle_reply = [this, node](const Reply& reply, TimePoint time) {
    asked_nodes_.erase(node);
    if (reply.is_ok()) {
      pb::RetentionPolicy& policy = policies_[node] = reply.response.retention_policy();
      policy.set_node(pack_node_id(node));
      policy.set_boot_id(std::to_underlying(reply.boot_id));
      context_.metadata.commit_writes(
          {{fmt::format("{}{}", policy_key_prefix, policy.node()), serialize_message(policy)}},
          [](const Result<void>&, TimePoint) {});
    }
    if (const auto status = context_.view.find_node_status(node);
        status && status->boot_id != reply.boot_id) {
      context_.timers.schedule_timer(
          time + policy_retry_delay,
          std::bind_front(&RetentionPolicies::enqueue_request, this, node));
    }
  };
  pb::Request request;
  request.mutable_get_retention_policy();
  context_.rpc.start_call(node, std::move(request), {}, {}, handle_reply, now);
}

pb::RetentionPolicy RetentionPolicies::get_local_policy() const {
  pb::RetentionPolicy policy;
  policy.set_retention_age_us(context_.config.retention_age.count());
  policy.set_has_size_limit(context_.config.retention_bytes != 0);
  return policy;
}

void RetentionPolicies::handle_request(const Caller& caller, TimePoint now) const {
  pb::Response response;
  response.set_status(pb::STATUS_OK);
  *response.mutable_retention_policy() = get_local_policy();
  context_.rpc.send_response(caller, std::move(response), {}, now);
}

std::optional<RetentionPolicy> RetentionPolicies::find_policy(NodeId node) const {
  if (node == context_.view.get_local_node()) {
    return decode_policy(get_local_policy());
  }
  const auto status = context_.view.find_node_status(node);
  const auto policy = policies_.find(node);
  if (policy != policies_.end() &&
      (!status || policy->second.boot_id() == std::to_underlying(status->boot_id))) {
    return decode_policy(policy->second);
  }
  return status ? std::nullopt
                : std::optional(RetentionPolicy{
                      std::max(context_.config.retention_age, default_retention_age)});
}

std::vector<NodeId> RetentionPolicies::list_unlimited_stores(Duration age) const {
  std::vector<NodeId> stores;
  for (const auto& [node, policy] : policies_) {
    if (!policy.has_size_limit() && age < decode_policy(policy).retention_age &&
        context_.find_region(node)) {
      stores.push_back(node);
    }
  }
  return stores;
}

}  // namespace zephyr::storage
