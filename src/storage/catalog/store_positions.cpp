#include "storage/catalog/store_positions.h"

#include "wire/common_codec.h"

namespace zephyr::storage {
namespace {

/// A restart merges the segments of one to two such intervals.
constexpr Duration position_poll_interval = 10min;

}  // namespace

StorePositions::StorePositions(StorageContext& context, CatalogTable& table,
                               std::function<bool()> is_settled, TimePoint now)
    : context_(context), table_(table), is_settled_(std::move(is_settled)) {
  Bytes value;
  table.run_transaction(
      [&](RecordStore& records) {
        value = records.find_state(StateKind::store_positions).value_or(Bytes());
      },
      now);
  if (const auto saved = parse_message<catalog_pb::StorePositions>(value)) {
    for (const catalog_pb::StorePosition& position : saved->positions()) {
      saved_positions_[unpack_node_id(position.node())] = position;
    }
  }
  context.timers.schedule_timer(now + position_poll_interval,
                                std::bind_front(&StorePositions::poll_stores, this));
}

const catalog_pb::StorePosition* StorePositions::find_position(NodeId node) const {
  const auto position = saved_positions_.find(node);
  return position == saved_positions_.end() ? nullptr : &position->second;
}

void StorePositions::clear_positions(TimePoint now) {
  polled_positions_ = std::make_shared<Positions>();
  if (!std::exchange(saved_positions_, {}).empty()) {
    save_positions(now);
  }
}

void StorePositions::poll_stores(TimePoint now) {
  context_.timers.schedule_timer(now + position_poll_interval,
                                 std::bind_front(&StorePositions::poll_stores, this));
  const auto positions = std::exchange(polled_positions_, std::make_shared<Positions>());
  if (!is_settled_()) {
    return;
  }
  for (const auto& [node, position] : *positions) {
    saved_positions_[node] = position;
  }
  if (!positions->empty()) {
    save_positions(now);
  }
  pb::Request request;
  request.mutable_catalog()->mutable_get_store_position();
  for (const NodeId node : context_.view.get_topology().list_nodes()) {
    const auto record_position = [node, polled = polled_positions_](const Reply& reply, TimePoint) {
      if (reply.response.catalog().has_store_position()) {
        ((*polled)[node] = reply.response.catalog().store_position()).set_node(pack_node_id(node));
      }
    };
    context_.rpc.start_call(node, request, {}, {}, record_position, now);
  }
}

void StorePositions::save_positions(TimePoint now) {
  catalog_pb::StorePositions saved;
  for (const auto& [node, position] : saved_positions_) {
    *saved.add_positions() = position;
  }
  table_.write_state(StateKind::store_positions, serialize_message(saved), now);
}

}  // namespace zephyr::storage
