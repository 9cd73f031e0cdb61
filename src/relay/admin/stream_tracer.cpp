#include "relay/admin/stream_tracer.h"

#include "relay/admin/admin_json.h"
#include "relay/admin/metadata_api.h"
#include "wire/admin.pb.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

using nlohmann::json;

constexpr Duration query_timeout = 2s;
/// Beyond this many open queries a new trace is refused.
constexpr size_t max_query_count = 4096;

/// Orders the records of `describe_stream` like `StreamRecord`; a missing one is the lowest.
json get_record_order(json record) {
  if (!record.is_object()) {
    return json::array();
  }
  json& epoch = record["epoch"];
  return json::array({epoch["generation"], epoch["start_nonce"], epoch["attempt"],
                      epoch["connection_id"], record["state"] == "ended",
                      record["state"] == "live"});
}

}  // namespace

struct StreamTracer::Trace {
  StreamName name;
  Callback callback;
  json document;
  int open_destination_count = 0;
};

void StreamTracer::trace_stream(const StreamName& name, Callback callback, TimePoint now) {
  const Topology& topology = get_view().get_topology();
  const std::optional<NodeId> root = CellMap(topology).find_root(name, get_view());
  const auto trace = std::make_shared<Trace>(name, std::move(callback));
  trace->document = {{"stream", name.get_text()},
                     {"root", root ? topology.format_node(*root) : ""},
                     {"hops", json::array()},
                     {"deliveries", json::object()}};
  const auto handle_record = [this, trace](const Result<json>& record, TimePoint reply_time) {
    trace->document["record"] = record.value_or(json());
    if (!record) {
      trace->callback(record);
    } else if (const Result<NodeId> ingest_node = get_ingest_node(*record)) {
      query_ingest(trace, *ingest_node, reply_time);
    } else {
      trace->callback(trace->document);
    }
  };
  find_record(name, handle_record, now);
}

void StreamTracer::find_record(const StreamName& name, RecordCallback callback, TimePoint now) {
  if (queries_.size() >= max_query_count) {
    callback(make_error("{} queries are open; retry later", queries_.size()), now);
    return;
  }
  const CellMap cells(get_view().get_topology());
  // The root may have missed a broadcast, but every quorum has the newest record.
  const CellSpec& cell = cells.get_home_cell(name);
  std::vector<NodeId> registrars = cell.members;
  std::erase_if(registrars, [&](NodeId member) {
    return !cells.is_member_recovered(cell, member, get_view());
  });
  const Result<json> quorum_error =
      make_error("no quorum of the registrars of region \"{}\" answered", cell.region);
  if (registrars.size() < get_quorum_size(cell)) {
    callback(quorum_error, now);
    return;
  }
  struct Search {
    RecordCallback callback;
    size_t open_count = 0;
    size_t reply_count = 0;
    json record;
  };
  const auto handle_reply =
      [search = std::make_shared<Search>(std::move(callback), registrars.size()),
       quorum_size = get_quorum_size(cell), quorum_error](json reply, TimePoint reply_time) {
        --search->open_count;
        if (search->reply_count == quorum_size) {
          return;
        }
        if (!reply.is_null()) {
          ++search->reply_count;
          if (get_record_order(search->record) < get_record_order(reply["registrar"])) {
            search->record = reply["registrar"];
          }
        }
        if (search->reply_count == quorum_size) {
          search->callback(search->record, reply_time);
        } else if (search->open_count == 0) {
          search->callback(quorum_error, reply_time);
        }
      };
  for (const NodeId registrar : registrars) {
    query_node(registrar, name, handle_reply, now);
  }
}

Result<NodeId> StreamTracer::get_ingest_node(const json& record) const {
  const bool is_running = record.is_object() && record.value("state", "") != "ended";
  return get_view().get_topology().parse_node(is_running ? record.value("ingest_node", "") : "");
}

void StreamTracer::query_ingest(const TracePtr& trace, NodeId ingest_node, TimePoint now) {
  const auto handle_reply = [this, trace](json reply, TimePoint reply_time) {
    if (reply.is_null()) {
      trace->callback(make_error("ingest node {} did not answer",
                                 trace->document["record"]["ingest_node"].dump()));
      return;
    }
    trace->document["hops"] = reply.value("hops", json::array());
    const json& ingest = reply["watches"]["ingest"];
    for (const json& name : ingest.is_object() ? ingest["sites"] : json::array()) {
      const SiteSpec* site =
          name.is_string() ? get_view().get_topology().find_site(name.get<std::string>()) : nullptr;
      if (site == nullptr) {
        continue;
      }
      trace->document["deliveries"][site->name] = nullptr;
      if (const auto owner = get_view().find_stream_owner(site->id, trace->name.get_id())) {
        query_destination(trace, *owner, true, reply_time);
      }
    }
    if (trace->open_destination_count == 0) {
      trace->callback(trace->document);
    }
  };
  query_node(ingest_node, trace->name, handle_reply, now);
}

void StreamTracer::query_destination(const TracePtr& trace, NodeId node, bool is_owner,
                                     TimePoint now) {
  ++trace->open_destination_count;
  const auto handle_reply = [this, trace, node, is_owner](json reply, TimePoint reply_time) {
    const SiteSpec* site = get_view().get_topology().find_site(node.site);
    const json receiver = reply["watches"]["site"]["receivers"][0];
    if (site != nullptr && reply.contains("delivery")) {
      trace->document["deliveries"][site->name] = reply["delivery"];
    } else if (is_owner && receiver.is_number()) {
      query_destination(trace, {node.site, receiver.get<NodeIndex>()}, false, reply_time);
    }
    if (--trace->open_destination_count == 0) {
      trace->callback(trace->document);
    }
  };
  query_node(node, trace->name, handle_reply, now);
}

void StreamTracer::query_node(NodeId node, const StreamName& name, ReplyHandler handler,
                              TimePoint now, const MetadataItem* item) {
  proto::admin::StreamQuery query;
  query.set_query_id(next_query_id_++);
  query.set_stream_name(name.get_text());
  if (item != nullptr) {
    query.mutable_metadata()->set_name(item->name);
    query.mutable_metadata()->set_data(item->data);
    query.mutable_metadata()->set_id(item->id);
  }
  queries_[query.query_id()] = {now + query_timeout, std::move(handler)};
  core_.send_admin_message(node, serialize_message(query), now);
}

void StreamTracer::handle_message(NodeId source, ByteSpan payload, TimePoint now) {
  auto message = parse_message<proto::admin::StreamQuery>(payload);
  if (!message) {
    return;
  }
  if (message->has_reply_json()) {
    json reply = json::parse(message->reply_json(), nullptr, false);
    if (const auto query = queries_.extract(message->query_id())) {
      query.mapped().handler(reply.is_object() ? std::move(reply) : json(), now);
    }
  } else if (const Result<StreamName> name = StreamName::parse(message->stream_name())) {
    const proto::admin::Metadata& item = message->metadata();
    const json reply =
        message->has_metadata()
            ? apply_metadata(core_, *name, {item.name(), item.data(), item.id()}, now)
            : describe_stream(core_, *name);
    message->clear_metadata();
    message->set_reply_json(reply.dump());
    core_.send_admin_message(source, serialize_message(*message), now);
  }
}

void StreamTracer::advance_time(TimePoint now) {
  while (!queries_.empty() && queries_.begin()->second.deadline <= now) {
    queries_.extract(queries_.begin()).mapped().handler(nullptr, now);
  }
}

}  // namespace zephyr
