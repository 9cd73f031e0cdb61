#include "storage/store_service.h"

#include "wire/segment_format.h"
#include "wire/segment_timeline.h"

namespace zephyr::storage {
namespace {

/// Requests beyond these two limits are refused.
constexpr uint64_t max_upload_bytes = uint64_t{512} << 20;
constexpr size_t max_load_count = 512;
/// An upload is dropped after this long without a chunk.
constexpr Duration upload_timeout = 10s;
constexpr Duration cache_lifetime = 3s;
/// An ingest node is forgotten after this long without a new segment.
constexpr Duration ingest_node_lifetime = 2min;
constexpr int page_segment_count = 2048;

/// Of a `WriteChunk` or a `GetInventory`.
RecordingAge get_age(const auto& request) {
  return {Duration(request.age_us()),
          Duration(std::max(request.age_us(), request.estimated_age_us()))};
}

/// Two names can have the same `StreamId`, and a token is valid for only one of them.
bool has_other_name(const StoredExtent& extent, const std::string& requested_name) {
  return !requested_name.empty() && extent.name.get_text() != requested_name;
}

}  // namespace

StoreService::StoreService(StorageContext& context, SegmentStore& store, TimePoint now)
    : context_(context),
      store_(store),
      boot_uptime_(context.uptime.get_uptime(now)),
      cache_(context.timers, cache_lifetime) {}

void StoreService::handle_write(const Caller& caller, const pb::WriteChunk& request,
                                const SharedBytes& chunk, TimePoint now) {
  const auto respond = [this, caller](pb::Status status, TimePoint time) {
    context_.rpc.send_status(caller, status, time);
  };
  const SegmentId id = from_proto(request.id());
  if (context_.deletion_fence.contains(request.stream_name(), id)) {
    // An ingest node learns of the deletion from the commit that follows.
    respond(get_age(request).estimate > 0s ? pb::STATUS_EXPIRED : pb::STATUS_OK, now);
    return;
  }
  context_.region_limits.merge_limit(id, {request.regions().begin(), request.regions().end()});
  if (const pb::Status status = store_.check_segment(id, request.size_bytes(), request.checksum());
      status != pb::STATUS_NOT_FOUND) {
    respond(status, now);
    return;
  }
  if (store_.try_join_write(id, request.checksum(), respond)) {
    return;
  }
  const RecordingAge age = get_age(request);
  if (age.estimate > 0s && !store_.can_retain(get_extent_id(id), age, request.size_bytes(), now)) {
    respond(pb::STATUS_EXPIRED, now);
    return;
  }
  const auto bytes =
      caller.node == context_.view.get_local_node()
          ? chunk
          : assemble_segment({caller.node, id, request.size_bytes(), request.checksum()},
                             request.offset(), chunk.get_span(), now);
  if (!bytes) {
    respond(bytes.error(), now);
    return;
  }
  auto segment = parse_segment(*bytes);
  const auto name = StreamName::parse(request.stream_name());
  if (!segment || segment->header.id != id || !name || name->get_id() != id.stream ||
      age.minimum < 0s) {
    respond(pb::STATUS_INVALID, now);
    return;
  }
  if (age.estimate == 0s) {
    record_ingest_node(id.stream, caller.node, now);
  }
  store_.write_segment({.name = *name,
                        .id = id,
                        .size_bytes = request.size_bytes(),
                        .checksum = segment->header.checksum,
                        .duration = segment->header.duration,
                        .media_info = compute_media_info(std::move(segment->frames))},
                       age, *bytes, respond, now);
}

std::expected<SharedBytes, pb::Status> StoreService::assemble_segment(const UploadKey& key,
                                                                      size_t offset, ByteSpan chunk,
                                                                      TimePoint now) {
  auto upload = uploads_.find(key);
  if (upload == uploads_.end()) {
    const size_t size = std::get<2>(key);
    if (size > max_segment_bytes) {
      return std::unexpected(pb::STATUS_INVALID);
    }
    if (!store_.is_writable() || upload_bytes_ + size > max_upload_bytes) {
      ++overflow_count_;
      return std::unexpected(pb::STATUS_UNAVAILABLE);
    }
    upload = uploads_.emplace(key, Upload{ChunkAssembly(size)}).first;
    upload_bytes_ += size;
  }
  auto& [assembly, expiry_timer] = upload->second;
  if (!assembly.try_add_chunk(offset, chunk)) {
    erase_upload(key);
    return std::unexpected(pb::STATUS_INVALID);
  }
  if (!assembly.is_complete()) {
    context_.timers.cancel_timer(expiry_timer);
    expiry_timer = context_.timers.schedule_timer(now + upload_timeout,
                                                  [this, key](TimePoint) { erase_upload(key); });
    return std::unexpected(pb::STATUS_INCOMPLETE);
  }
  SharedBytes bytes = assembly.get_bytes();
  erase_upload(key);
  return bytes;
}

void StoreService::record_ingest_node(StreamId stream, NodeId node, TimePoint now) {
  if (node == context_.view.get_local_node()) {
    return;
  }
  IngestNode& entry = ingest_nodes_[stream];
  context_.timers.cancel_timer(entry.expiry_timer);
  entry = {node,
           context_.timers.schedule_timer(now + ingest_node_lifetime, [this, stream](TimePoint) {
             ingest_nodes_.erase(stream);
           })};
}

void StoreService::erase_upload(const UploadKey& key) {
  const auto upload = uploads_.extract(key);
  context_.timers.cancel_timer(upload.mapped().expiry_timer);
  upload_bytes_ -= upload.mapped().assembly.get_size();
}

void StoreService::handle_read(const Caller& caller, const pb::ReadChunk& request, TimePoint now) {
  const SegmentId id = from_proto(request.id());
  if (const StoredExtent* extent = store_.find_extent(get_extent_id(id));
      (extent != nullptr && has_other_name(*extent, request.stream_name())) ||
      context_.deletion_fence.contains(request.stream_name(), id)) {
    context_.rpc.send_status(caller, pb::STATUS_NOT_FOUND, now);
  } else if (const SharedBytes* cached = cache_.find_segment(id)) {
    send_chunk({caller, request}, *cached, now);
  } else if (const auto load = loads_.find(id); load != loads_.end()) {
    load->second.emplace_back(caller, request);
  } else if (loads_.size() >= max_load_count) {
    ++overflow_count_;
    context_.rpc.send_status(caller, pb::STATUS_UNAVAILABLE, now);
  } else {
    loads_[id].emplace_back(caller, request);
    store_.load_segment(
        id,
        [this, id](pb::Status status, const SharedBytes& bytes, TimePoint time) {
          finish_load(id, status, bytes, time);
        },
        now);
  }
}

void StoreService::finish_load(const SegmentId& id, pb::Status status, const SharedBytes& bytes,
                               TimePoint now) {
  const auto load = loads_.extract(id);
  for (const Reader& reader : load.mapped()) {
    if (status == pb::STATUS_OK) {
      send_chunk(reader, bytes, now);
    } else {
      context_.rpc.send_status(reader.first, status, now);
    }
  }
  if (status == pb::STATUS_OK) {
    cache_.insert_segment(id, bytes, now);
  }
}

void StoreService::send_chunk(const Reader& reader, const SharedBytes& bytes, TimePoint now) const {
  const auto& [caller, request] = reader;
  const size_t limit =
      caller.node == context_.view.get_local_node() ? max_segment_bytes : chunk_bytes;
  const size_t offset = std::min<size_t>(request.offset(), bytes.size());
  pb::Response response;
  response.set_status(pb::STATUS_OK);
  response.set_size_bytes(bytes.size());
  context_.rpc.send_response(caller, std::move(response),
                             bytes.get_slice(offset, std::min(limit, bytes.size() - offset)), now);
}

void StoreService::handle_list(const Caller& caller, const pb::ListSegments& request,
                               std::optional<uint64_t> recording_generation, pb::Response response,
                               TimePoint now) const {
  const SegmentId first = from_proto(request.first());
  const auto& extents = store_.get_extents();
  const bool has_two_regions = context_.has_two_regions();
  response.set_status(pb::STATUS_OK);
  store_.add_deletions(request.stream_name(), response);
  if (recording_generation) {
    response.set_recording_generation(*recording_generation);
  }
  if (const std::optional<SegmentId> pending = store_.find_pending_segment(first.stream)) {
    to_proto(*pending, response.mutable_pending_segment());
  }
  if (const auto ingest = ingest_nodes_.find(first.stream); ingest != ingest_nodes_.end()) {
    response.set_ingest_node(pack_node_id(ingest->second.node));
  }
  for (auto extent = extents.lower_bound(get_extent_id(first));
       extent != extents.end() && extent->first.first_segment.stream == first.stream; ++extent) {
    if (response.segments_size() + response.suspect_ids_size() + response.extent_summaries_size() >=
        page_segment_count) {
      to_proto(extent->first.first_segment, response.mutable_next());
      break;
    }
    if (has_other_name(extent->second, request.stream_name())) {
      response.set_has_other_name(true);
      continue;
    }
    add_seal(extent->first, response);
    add_suspect_ids(extent->first, response);
    const int64_t age_us = (context_.uptime.get_uptime(now) - extent->second.newest_uptime).count();
    if (!response.has_newest_age_us() || age_us < response.newest_age_us()) {
      response.set_newest_age_us(age_us);
    }
    if (extent->first.first_segment < from_proto(request.summary_end())) {
      pb::ExtentSummary& summary = *response.add_extent_summaries();
      to_proto(extent->first.first_segment, summary.mutable_id());
      to_proto(extent->second.segments.get_offsets(), summary.mutable_segments());
      summary.set_digest(extent->second.segments.get_digest());
      continue;
    }
    for (const auto& [index, segment] : extent->second.segments.list_segments()) {
      pb::ListedSegment& listed = *response.add_segments();
      to_proto(extent->first.get_segment_id(index), listed.mutable_id());
      listed.set_duration_us(segment.duration.count());
      listed.set_size_bytes(segment.range.size_bytes);
      listed.set_checksum(segment.checksum);
      listed.set_is_salvaged(segment.is_salvaged);
      if (const Duration age = context_.uptime.get_uptime(now) - segment.recorded_uptime;
          request.requests_ages() || (!has_two_regions && segment.recorded_uptime > boot_uptime_ &&
                                      age < context_.config.replacement_delay)) {
        listed.set_age_us(age.count());
      }
      if (segment.media_info) {
        Bytes encoded;
        ByteWriter writer(encoded);
        write_media_info(writer, *segment.media_info);
        listed.set_media_info(encoded.data(), encoded.size());
      }
    }
  }
  context_.rpc.send_response(caller, std::move(response), {}, now);
}

void StoreService::add_suspect_ids(const ExtentId& id, pb::Response& page) const {
  const SegmentSet suspects = store_.get_suspect_segments(id);
  for (uint32_t offset = 0; suspects.any() && offset < segments_per_extent; ++offset) {
    if (suspects.test(offset)) {
      to_proto(id.get_segment_id(id.first_segment.index + offset), page.add_suspect_ids());
    }
  }
}

void StoreService::add_seal(const ExtentId& id, pb::Response& response) const {
  const auto& generations = response.sealed_generations();
  if (context_.seals.has_seal(id.first_segment) &&
      (generations.empty() || *generations.rbegin() != id.first_segment.generation)) {
    response.add_sealed_generations(id.first_segment.generation);
  }
}

bool StoreService::has_broadcast(const SegmentId& id) const {
  const auto extent = store_.get_extents().lower_bound({get_first_id(id.stream, id.generation)});
  return extent != store_.get_extents().end() && extent->first.first_segment.stream == id.stream &&
         extent->first.first_segment.generation == id.generation;
}

void StoreService::handle_seal(const Caller& caller, const pb::ApplySeal& request, TimePoint now) {
  if (const SegmentId id = from_proto(request.first()); has_broadcast(id)) {
    context_.seals.insert_seal(id);
  }
  context_.rpc.send_status(caller, pb::STATUS_OK, now);
}

void StoreService::handle_extent_change(const ExtentId& id) {
  if (!has_broadcast(id.first_segment)) {
    context_.seals.erase_seal(id.first_segment);
  }
}

void StoreService::handle_inventory(const Caller& caller, const pb::GetInventory& request,
                                    TimePoint now) const {
  pb::Response response;
  const ExtentId id = get_extent_id(from_proto(request.extent()));
  const StoredExtent* extent = store_.find_extent(id);
  const uint64_t added_bytes =
      request.size_bytes() -
      std::min(request.size_bytes(), extent != nullptr ? extent->size_bytes : 0);
  response.set_status((extent == nullptr || !extent->is_evicting) &&
                              store_.can_retain(id, get_age(request), added_bytes, now)
                          ? pb::STATUS_OK
                          : pb::STATUS_EXPIRED);
  store_.add_deletions(request.stream_name(), response);
  if (extent != nullptr && request.is_sealed()) {
    context_.seals.insert_seal(id.first_segment);
  }
  if (extent != nullptr) {
    response.set_estimated_age_us(store_.get_age(*extent, now).estimate.count());
    response.set_is_disk_hung(store_.is_hung());
    response.set_has_unreadable_copies(!store_.is_readable() ||
                                       store_.get_suspect_segments(id).any());
  }
  if (extent != nullptr && store_.is_readable()) {
    for (const auto& [index, segment] : extent->segments.list_segments()) {
      response.add_segment_indexes(index);
      response.add_segment_checksums(segment.checksum);
    }
  }
  context_.rpc.send_response(caller, std::move(response), {}, now);
}

void StoreService::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("storage_refused_chunks_total",
                   "Chunk requests refused because a buffer or the disk was full.",
                   overflow_count_);
}

}  // namespace zephyr::storage
