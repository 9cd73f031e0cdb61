#include "storage/catalog/order_proposer.h"

namespace zephyr::storage {
namespace {

/// A further request is dropped, and its caller repeats it.
constexpr size_t max_batch_size = 256;

}  // namespace

void OrderProposer::handle_request(const Caller& caller, const StreamName& name,
                                   const catalog_pb::ReplaceOrder& request, TimePoint now) {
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
    if (!promise.has_read_quorum) {
      finish_round(name, batch, nullptr, time);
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
    const auto send_result = [this, name, batch, delta](const CatalogWrite& result,
                                                        TimePoint end_time) {
      finish_round(name, batch, result.is_visible ? &delta : nullptr, end_time);
    };
    context_.catalog.merge_record(name, delta, send_result, time);
  };
  const CatalogTable::Row* row = table_.find_row(key, now);
  context_.catalog.prepare_order(name, row == nullptr ? Ballot::none : row->record.order_promise,
                                 std::move(propose_order), now);
}

void OrderProposer::finish_round(const StreamName& name, const Batch& batch,
                                 const CatalogRecord* committed, TimePoint now) {
  pb::Response response;
  catalog_pb::Response& result = *response.mutable_catalog();
  if (committed != nullptr) {
    response.set_status(pb::STATUS_OK);
    encode_record(name.get_id(), *committed, result.add_records());
  }
  for (const Proposal& proposal : batch) {
    context_.rpc.send_response(proposal.caller, response, {}, now);
  }
  if (const auto queue = queues_.find(get_record_key(name)); queue->second.empty()) {
    queues_.erase(queue);
  } else {
    start_round(name, now);
  }
}

}  // namespace zephyr::storage
