#include "storage/events/event_reader.h"

#include <absl/strings/escaping.h>

#include "storage/events/broadcast_ledger.h"

namespace zephyr {
namespace storage {
namespace {

struct ShardRead {
  event_pb::Cursor::Shard cursor;
  HolderSet members;
  /// Each is a member, and whether it must know its position in `cursor`.
  std::deque<std::pair<NodeId, bool>> attempts;
  std::optional<event_pb::Page> page;
  /// The member has answered with a fact that it cannot log yet.
  bool has_withheld_fact = false;
  /// Of `page`.
  int taken_count = 0;
};

struct EventRead {
  StorageContext& context;
  size_t limit = 0;
  EventListCallback callback;
  std::vector<ShardRead> shards;
  size_t open_count = 0;
};

/// A member without a known position starts over, so it is the last resort.
void plan_attempts(const NetworkView& view, ShardRead& shard) {
  std::vector<NodeId> nodes;
  std::ranges::copy_if(shard.members, std::back_inserter(nodes),
                       [&](NodeId node) { return view.find_node_status(node).has_value(); });
  const EventPositions& positions = shard.cursor.positions();
  std::ranges::stable_sort(nodes, {}, [&](NodeId node) {
    return std::pair(positions.empty() || positions[0].node() != pack_node_id(node),
                     view.find_path_delay(node.site));
  });
  for (const bool requires_position : {true, false}) {
    for (const NodeId node : nodes) {
      if (!requires_position || find_position(positions, node) != nullptr) {
        shard.attempts.emplace_back(node, requires_position);
      }
    }
  }
}

void advance_cursor(ShardRead& shard) {
  const event_pb::Page& page = shard.page.value();
  const int remaining_count = page.events_size() - shard.taken_count;
  EventPositions positions;
  *positions.Add() = page.position();
  positions[0].set_sequence(page.position().sequence() - static_cast<uint64_t>(remaining_count));
  for (const NodeId node : shard.members) {
    const event_pb::Position* position =
        remaining_count == 0 ? find_position(page.peer_positions(), node) : nullptr;
    position = position != nullptr ? position : find_position(shard.cursor.positions(), node);
    if (position != nullptr && position->node() != page.position().node()) {
      *positions.Add() = *position;
    }
  }
  *shard.cursor.mutable_positions() = std::move(positions);
}

/// Null if every page has been taken.
ShardRead* find_shard_of_oldest_event(std::vector<ShardRead>& shards) {
  ShardRead* oldest = nullptr;
  int64_t oldest_time_us = 0;
  for (ShardRead& shard : shards) {
    if (shard.page && shard.taken_count < shard.page->events_size()) {
      const int64_t time_us = shard.page->events(shard.taken_count).time_us();
      if (oldest == nullptr || time_us < oldest_time_us) {
        oldest = &shard;
        oldest_time_us = time_us;
      }
    }
  }
  return oldest;
}

void finish_event_read(EventRead& read) {
  EventList list;
  for (ShardRead* shard = nullptr; list.events.size() < read.limit &&
                                   (shard = find_shard_of_oldest_event(read.shards)) != nullptr;) {
    list.events.push_back(std::move(*shard->page.value().mutable_events(shard->taken_count++)));
  }
  for (ShardRead& shard : read.shards) {
    const auto live_count = std::ranges::count_if(shard.members, [&](NodeId node) {
      return read.context.view.find_node_status(node).has_value();
    });
    if (!shard.page || shard.has_withheld_fact ||
        std::cmp_less(live_count, get_read_quorum_size(shard.members.size()))) {
      list.unreachable_regions.push_back(shard.cursor.region());
    }
    if (shard.page) {
      list.has_more |= !shard.page->is_last() || shard.taken_count < shard.page->events_size();
      list.has_expired_events |=
          shard.page->has_expired_events() && !shard.cursor.positions().empty();
      advance_cursor(shard);
    }
    *list.next_cursor.add_shards() = std::move(shard.cursor);
  }
  read.callback(std::move(list));
}

void read_shard_page(const std::shared_ptr<EventRead>& read, ShardRead& shard, TimePoint now) {
  if (shard.page || shard.attempts.empty()) {
    if (--read->open_count == 0) {
      finish_event_read(*read);
    }
    return;
  }
  const auto [node, requires_position] = shard.attempts.front();
  shard.attempts.pop_front();
  pb::Request request;
  event_pb::Request& body = *request.mutable_events();
  body.set_region(shard.cursor.region());
  body.set_limit(static_cast<uint32_t>(read->limit));
  body.set_requires_position(requires_position);
  if (const event_pb::Position* position = find_position(shard.cursor.positions(), node)) {
    *body.mutable_position() = *position;
  }
  const auto handle_reply = [read, &shard, node](const Reply& reply, TimePoint time) {
    if (reply.is_ok() &&
        std::ranges::all_of(reply.response.events().page().events(), is_valid_shard_event)) {
      shard.page = reply.response.events().page();
      shard.has_withheld_fact = !reply.response.events().facts().empty();
    } else if (!reply.response.has_events()) {
      std::erase(shard.attempts, std::pair(node, false));
    }
    read_shard_page(read, shard, time);
  };
  read->context.rpc.start_call(node, std::move(request), {}, {}, handle_reply, now);
}

}  // namespace

void read_events(StorageContext& context, const event_pb::Cursor& cursor, size_t limit,
                 EventListCallback callback, TimePoint now) {
  const auto read = std::make_shared<EventRead>(context, limit, std::move(callback));
  for (const auto& [region, members] : context.catalog.get_shard_map().get_event_members()) {
    ShardRead& shard = read->shards.emplace_back(ShardRead{.members = members});
    if (const auto known =
            std::ranges::find(cursor.shards(), region, &event_pb::Cursor::Shard::region);
        known != cursor.shards().end()) {
      shard.cursor = *known;
    }
    shard.cursor.set_region(region);
    plan_attempts(context.view, shard);
  }
  read->open_count = read->shards.size();
  for (ShardRead& shard : read->shards) {
    read_shard_page(read, shard, now);
  }
}

}  // namespace storage

std::string format_event_cursor(const event_pb::Cursor& cursor) {
  return absl::WebSafeBase64Escape(cursor.SerializeAsString());
}

std::optional<event_pb::Cursor> parse_event_cursor(std::string_view text) {
  std::string bytes;
  if (!absl::WebSafeBase64Unescape({text.data(), text.size()}, &bytes)) {
    return std::nullopt;
  }
  std::optional<event_pb::Cursor> cursor = parse_message<event_pb::Cursor>(to_byte_span(bytes));
  return cursor && cursor->shards().empty() == text.empty() ? cursor : std::nullopt;
}

}  // namespace zephyr
