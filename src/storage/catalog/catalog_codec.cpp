#include "storage/catalog/catalog_codec.h"

#include "base/byte_codec.h"
#include "base/digest.h"
#include "storage/catalog/entry_codec.h"
#include "wire/common_codec.h"

namespace zephyr::storage {
namespace {

/// The lowest id of a stream is decoded as the default id, so that both mean "no point".
SegmentId decode_point(StreamId stream, const catalog_pb::Key& key) {
  const SegmentId id = decode_key(stream, key);
  return id == SegmentId{stream} ? SegmentId{} : id;
}

void encode_broadcast(uint64_t generation, const Broadcast& broadcast,
                      catalog_pb::Broadcast* output) {
  output->set_generation(generation);
  output->set_start_time_us(broadcast.start_time.count());
  output->set_end_time_us(broadcast.end_time.count());
  encode_nodes(broadcast.nodes, output->mutable_nodes());
  encode_nodes(broadcast.unverified_holders, output->mutable_unverified_holders());
  output->set_fence(std::to_underlying(broadcast.fence));
  output->set_is_sealed(broadcast.is_sealed);
  output->mutable_regions()->Add(broadcast.regions.begin(), broadcast.regions.end());
  output->set_is_deleted(broadcast.is_deleted);
  encode_key(broadcast.last_id, output->mutable_last_id());
  // Other broadcasts keep the digests of release 0.4.0.
  if (broadcast.sealed_id != SegmentId()) {
    encode_key(broadcast.sealed_id, output->mutable_sealed_id());
  }
  output->set_sealed_resumption(broadcast.sealed_resumption);
}

Broadcast decode_broadcast(StreamId stream, const catalog_pb::Broadcast& broadcast) {
  return {.start_time = decode_duration(broadcast.start_time_us()),
          .end_time = decode_duration(broadcast.end_time_us()),
          .nodes = decode_nodes(broadcast.nodes()),
          .regions = {broadcast.regions().begin(), broadcast.regions().end()},
          .unverified_holders = decode_nodes(broadcast.unverified_holders()),
          .fence = Ballot{broadcast.fence()},
          .is_sealed = broadcast.is_sealed(),
          .is_deleted = broadcast.is_deleted(),
          .last_id = decode_point(stream, broadcast.last_id()),
          .sealed_id = decode_point(stream, broadcast.sealed_id()),
          .sealed_resumption = broadcast.sealed_resumption()};
}

}  // namespace

void encode_key(const SegmentId& id, catalog_pb::Key* output) {
  output->set_generation(id.generation);
  output->set_start_nonce(id.start_nonce);
  output->set_index(id.index);
}

SegmentId decode_key(StreamId stream, const catalog_pb::Key& key) {
  return {stream, key.generation(), key.start_nonce(), key.index()};
}

void encode_order(const SegmentOrder& order, catalog_pb::Order* output) {
  output->set_first_position(order.first_position);
  output->set_trim_cursor(order.trim_cursor);
  for (const SegmentOrder::Run& run : order.runs) {
    catalog_pb::Order::Run& encoded = *output->add_runs();
    encode_key(run.first, encoded.mutable_first());
    encoded.set_count(run.count);
    if (run.gap_duration) {
      encoded.set_gap_duration_us(run.gap_duration->count());
    }
    encoded.set_is_late(run.is_late);
    encoded.set_sealed_resumption(run.sealed_resumption);
  }
  encode_key(order.next_id, output->mutable_next_id());
  encode_key(order.trim_point, output->mutable_trim_point());
  output->set_sealed_resumption(order.sealed_resumption);
}

SegmentOrder decode_order(StreamId stream, const catalog_pb::Order& order) {
  SegmentOrder decoded{.first_position = order.first_position(),
                       .trim_cursor = order.trim_cursor(),
                       .next_id = decode_point(stream, order.next_id()),
                       .trim_point = decode_point(stream, order.trim_point()),
                       .sealed_resumption = order.sealed_resumption()};
  for (const catalog_pb::Order::Run& run : order.runs()) {
    if (run.count() == 0) {
      continue;
    }
    decoded.runs.push_back({.first = decode_key(stream, run.first()),
                            .count = run.count(),
                            .is_late = run.is_late(),
                            .sealed_resumption = run.sealed_resumption()});
    if (run.has_gap_duration_us()) {
      decoded.runs.back().gap_duration = decode_duration(run.gap_duration_us());
    }
  }
  return decoded;
}

uint64_t compute_order_digest(const SegmentOrder& order) {
  catalog_pb::Order encoded;
  encode_order(order, &encoded);
  const Digest digest = compute_sha256(serialize_message(encoded));
  return ByteReader(digest).read_uint<8>();
}

void encode_record(StreamId stream, const CatalogRecord& record, catalog_pb::Record* output,
                   Duration age_offset) {
  output->set_stream(std::to_underlying(stream));
  if (record.trim_point != SegmentId{}) {
    encode_key(record.trim_point, output->mutable_trim_point());
    encode_key(record.compaction_point, output->mutable_compaction_point());
  }
  output->set_deleted_generation_end(record.deleted_generation_end);
  output->set_order_promise(std::to_underlying(record.order_promise));
  if (record.order_ballot != Ballot::none) {
    output->set_order_ballot(std::to_underlying(record.order_ballot));
    encode_order(record.order, output->mutable_order());
  }
  if (!record.entries.empty()) {
    output->set_entries(std::string(to_string_view(pack_entries(record.entries))));
    output->set_ages(std::string(to_string_view(pack_ages(record.entries, age_offset))));
  }
  for (const auto& [id, ballot] : record.promises) {
    catalog_pb::Promise& promise = *output->add_promises();
    encode_key(id, promise.mutable_id());
    promise.set_ballot(std::to_underlying(ballot));
  }
  for (const auto& [generation, broadcast] : record.broadcasts) {
    encode_broadcast(generation, broadcast, output->add_broadcasts());
  }
}

CatalogRecord decode_record(const catalog_pb::Record& record, Duration age_offset) {
  const StreamId stream{record.stream()};
  CatalogRecord decoded;
  decoded.trim_point = decode_point(stream, record.trim_point());
  decoded.compaction_point =
      std::min(decoded.trim_point, decode_point(stream, record.compaction_point()));
  decoded.deleted_generation_end = record.deleted_generation_end();
  decoded.order_promise = Ballot{record.order_promise()};
  decoded.order_ballot = Ballot{record.order_ballot()};
  decoded.order = decode_order(stream, record.order());
  decoded.entries = unpack_entries(stream, to_byte_span(record.entries()),
                                   to_byte_span(record.ages()), age_offset);
  for (const catalog_pb::Promise& promise : record.promises()) {
    decoded.promises[decode_key(stream, promise.id())] = Ballot{promise.ballot()};
  }
  for (const catalog_pb::Broadcast& broadcast : record.broadcasts()) {
    decoded.broadcasts[broadcast.generation()] = decode_broadcast(stream, broadcast);
  }
  return decoded;
}

void encode_nodes(const HolderSet& nodes, PackedNodes* output) {
  for (const NodeId node : nodes) {
    output->Add(pack_node_id(node));
  }
}

HolderSet decode_nodes(const PackedNodes& nodes) {
  HolderSet decoded;
  for (const uint32_t node : nodes) {
    decoded.insert(unpack_node_id(node));
  }
  return decoded;
}

}  // namespace zephyr::storage
