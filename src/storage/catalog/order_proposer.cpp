#include "storage/catalog/order_proposer.h"

namespace zephyr::storage {
namespace {

/// A further request is dropped, and its caller repeats it.
constexpr size_t max_batch_size = 256;
/// Of one proposal, by the rounds of other members.
constexpr size_t max_preemption_count = 5;

}  // namespace

void OrderProposer::handle_request(const Caller& caller, const StreamName& name,
                                   const catalog_pb::ReplaceOrder& request, TimePoint now) {
  if (const NodeId local_node = context_.view.get_local_node();
      context_.find_sole_proposer(name).value_or(local_node) != local_node) {
    send_failure(caller, pb::STATUS_UNAVAILABLE, now);
    return;
  }
  const auto [queue, is_idle] = queues_.try_emplace(get_record_key(name));
  if (queue->second.size() < max_batch_size) {
    queue->second.push_back(
        {caller, request.base_digest(), decode_order(name.get_id(), request.order())});
  }
  if (is_idle) {
    start_round(name, now);
  }
}

void OrderProposer::start_round(const StreamName& name, TimePoint now) {
  const RecordKey key = get_record_key(name);
  auto propose_order = [this, name, batch = std::exchange(queues_.at(key), {})](
                           const CatalogWrite& promise, TimePoint time) {
    get_known_ballot(name) = std::max(get_known_ballot(name), promise.ballot);
    // Only the sole proposer has the orders that it has committed alone.
    const std::optional<NodeId> proposer = context_.find_sole_proposer(name);
    if (promise.is_refused) {
      repeat_proposals(name, batch, promise.record.order_promise, time);
      return;
    }
    if (!promise.has_read_quorum || (proposer && !promise.voters.contains(*proposer))) {
      finish_round(name, batch, time);
      return;
    }
    CatalogRecord delta;
    delta.order_promise = delta.order_ballot = promise.ballot;
    delta.order = promise.record.order;
    uint64_t digest = compute_order_digest(delta.order);
    for (const Proposal& proposal : batch) {
      if (proposal.base_digest == digest) {
        delta.order = proposal.order;
        digest = compute_order_digest(delta.order);
      }
    }
    accept_order(name, batch, delta, time);
  };
  context_.catalog.prepare_order(name, get_known_ballot(name), std::move(propose_order), now);
}

void OrderProposer::accept_order(const StreamName& name, const Batch& batch,
                                 const CatalogRecord& delta, TimePoint now) {
  const auto send_accept = [this, name, batch, delta](bool is_synced, TimePoint time) {
    if (!is_synced) {
      finish_round(name, batch, time);
      return;
    }
    const auto handle_result = [this, name, batch, delta](const CatalogWrite& result,
                                                          TimePoint end_time) {
      if (result.is_refused && !result.is_visible) {
        repeat_proposals(name, batch, result.record.order_promise, end_time);
      } else if (!result.is_visible) {
        finish_round(name, batch, end_time);
      } else {
        for (const Proposal& proposal : batch) {
          send_order(proposal.caller, name, delta, result.has_quorum, end_time);
        }
        finish_round(name, {}, end_time);
      }
    };
    context_.catalog.merge_record(name, delta, handle_result, time);
  };
  if (!context_.find_sole_proposer(name)) {
    send_accept(/*is_synced=*/true, now);
    return;
  }
  // The other member serves what it has accepted, so a later round without it must find that here.
  table_.merge_record(
      get_record_key(name), delta,
      [send_accept](const std::optional<CatalogRecord>&, bool is_synced, TimePoint time) {
        send_accept(is_synced, time);
      },
      now, SyncMode::await_group);
}

void OrderProposer::send_order(const Caller& caller, const StreamName& name,
                               const CatalogRecord& committed, bool has_quorum, TimePoint now) {
  pb::Response response;
  response.set_status(pb::STATUS_OK);
  encode_record(name.get_id(), committed, response.mutable_catalog()->add_records());
  response.mutable_catalog()->set_is_synced(has_quorum);
  context_.rpc.send_response(caller, std::move(response), {}, now);
}

void OrderProposer::send_failure(const Caller& caller, pb::Status status, TimePoint now) {
  pb::Response response;
  response.set_status(status);
  // Only a reply of release f418d12 lacks this field.
  response.mutable_catalog();
  context_.rpc.send_response(caller, std::move(response), {}, now);
}

void OrderProposer::repeat_proposals(const StreamName& name, Batch batch, Ballot higher_ballot,
                                     TimePoint now) {
  get_known_ballot(name) = std::max(get_known_ballot(name), higher_ballot);
  Batch& queue = queues_.at(get_record_key(name));
  for (Proposal& proposal : batch) {
    if (++proposal.preemption_count < max_preemption_count && queue.size() < max_batch_size) {
      queue.push_back(std::move(proposal));
    } else {
      send_failure(proposal.caller, pb::STATUS_CONFLICT, now);
    }
  }
  finish_round(name, {}, now);
}

void OrderProposer::finish_round(const StreamName& name, const Batch& failed_batch, TimePoint now) {
  for (const Proposal& proposal : failed_batch) {
    send_failure(proposal.caller, pb::STATUS_UNAVAILABLE, now);
  }
  if (const auto queue = queues_.find(get_record_key(name)); queue->second.empty()) {
    queues_.erase(queue);
  } else {
    start_round(name, now);
  }
}

}  // namespace zephyr::storage
