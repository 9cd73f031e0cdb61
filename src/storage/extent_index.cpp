#include "storage/extent_index.h"

#include "storage/index_client.h"
#include "wire/common_codec.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

/// A registration that counted this node's vote before its restart has ended by then, so its other
/// voters have the entry when the recovery asks them. The margin covers clock drift.
constexpr Duration recovery_silence = registration_timeout + 500ms;
constexpr Duration recovery_retry_interval = 1s;

constexpr int page_entry_count = 1024;
/// About 8 GB of memory. Beyond it new extents are refused, which withholds acknowledgements.
constexpr size_t max_entry_count = 50'000'000;

constexpr Duration expiry_interval = 1s;
constexpr size_t expiry_batch_size = 4096;
constexpr size_t max_checked_stream_count = 64;

/// Holders register an extent at each verification, but that is written only once per interval.
Duration get_refresh_interval(const StorageConfig& config) {
  return std::min(config.retention_age, default_retention_age) / 4;
}

/// The longest retention of this node and the holders applies. Older holders do not report theirs,
/// so a short one applies only after a holder has reported the expiry, and a long one only until
/// then.
Duration get_entry_lifetime(StorageConfig config, const ExtentRecord& record) {
  config.retention_age = std::max(config.retention_age, record.retention_age);
  const auto [shorter_age, longer_age] = std::minmax(config.retention_age, default_retention_age);
  return (record.is_retained() ? longer_age : shorter_age) + get_refresh_interval(config) +
         2 * config.get_verification_interval();
}

std::string format_key_prefix(std::string_view table, const CellSpec& cell) {
  return fmt::format("storage/1/{}/{}:{}/", table, cell.region.size(), cell.region);
}

std::string format_key(const std::string& prefix, uint64_t serial_number) {
  Bytes suffix;
  ByteWriter(suffix).write_uint<8>(serial_number);
  return prefix + std::string(to_string_view(suffix));
}

/// Memory keeps the entries, and a peer or a holder restores what a failed write loses.
void ignore_commit_result(const Result<void>&, TimePoint) {}

}  // namespace

ExtentIndex::ExtentIndex(StorageContext& context, const RepairReports& reports, CellSpec cell,
                         TimePoint now)
    : context_(context),
      reports_(reports),
      cell_(std::move(cell)),
      holders_key_prefix_(format_key_prefix("extent", cell_)),
      marks_key_prefix_(format_key_prefix("extent_marks", cell_)),
      unreachable_segments_(std::make_shared<UnreachableSegmentCounter>(
          context, std::bind_front(&ExtentIndex::scan_records, this))) {
  load_entries(now);
}

void ExtentIndex::scan_records(const ExtentId& first,
                               const UnreachableSegmentCounter::RecordVisitor& visit) const {
  auto entry = entries_.lower_bound(first);
  while (entry != entries_.end() && visit(entry->first, entry->second.record)) {
    ++entry;
  }
}

void ExtentIndex::load_entries(TimePoint now) {
  context_.metadata.scan_prefix(holders_key_prefix_, [&](std::string_view key, ByteSpan value) {
    Entry& entry = entries_[parse_extent_key(holders_key_prefix_, key)];
    ByteReader reader(value);
    entry.registered_uptime =
        std::min(Duration(reader.read_signed_varint()), context_.uptime.get_uptime(now));
    while (!reader.get_remaining().empty()) {
      entry.record.holders.insert(unpack_node_id(reader.read_uint<2>()));
    }
  });
  context_.metadata.scan_prefix(marks_key_prefix_, [&](std::string_view key, ByteSpan value) {
    last_serial_number_ =
        ByteReader(to_byte_span(key.substr(marks_key_prefix_.size()))).read_uint<8>();
    if (const auto extent = parse_message<pb::Extent>(value)) {
      Entry& entry = entries_[get_extent_id(from_proto(extent->id()))];
      entry.record.merge_record(from_proto(*extent));
      entry.serial_number = last_serial_number_;
    }
  });
}

void ExtentIndex::start_replica(TimePoint now) {
  schedule_recovery(now + recovery_silence);
  expire_entries({}, now);
  handle_network_change(now);
}

void ExtentIndex::change_cell(CellSpec cell, TimePoint now) {
  // One member changes at a time, so a quorum of the members that stay intersects every old quorum.
  is_recovered_ &= cell_.members.size() >= min_trusted_cell_size && is_single_step(cell_, cell);
  cell_ = std::move(cell);
  if (!is_recovered_) {
    schedule_recovery(now + recovery_silence);
  }
}

void ExtentIndex::handle_register(const Caller& caller, const pb::RegisterExtent& request,
                                  TimePoint now) {
  const ExtentId id = get_extent_id(from_proto(request.extent().id()));
  if (entries_.size() >= max_entry_count && !entries_.contains(id)) {
    ++overflow_count_;
    context_.rpc.send_status(caller, pb::STATUS_UNAVAILABLE, now);
    return;
  }
  // An unrecovered member does not vote, but what it knows serves callers that get no quorum.
  Entry& entry = entries_[id];
  const bool was_synced = entry.synced_revision == entry.revision;
  const Change change = merge_extent(entry, request.extent(), now);
  if (change != Change::none) {
    unreachable_segments_->handle_record_change(id, entry.record, now);
  }
  entry.is_confirmed = false;
  deleting_holders_.erase(id);
  pb::Response response;
  response.set_status(is_recovered_ ? pb::STATUS_OK : pb::STATUS_UNAVAILABLE);
  to_proto(id, entry.record, response.add_extents());
  // Stands in for a holder that has not registered yet, as it does for the entry's lifetime.
  response.mutable_extents(0)->set_retention_age_us(
      std::max(entry.record.retention_age, context_.config.retention_age).count());
  if (change == Change::none && was_synced) {
    context_.rpc.send_response(caller, std::move(response), {}, now);
    return;
  }
  const auto send_vote = [this, caller, id, response, revision = entry.revision](
                             const Result<void>& result, TimePoint time) {
    const auto synced = entries_.find(id);
    if (!result || synced == entries_.end()) {
      context_.rpc.send_status(caller, pb::STATUS_UNAVAILABLE, time);
      return;
    }
    synced->second.synced_revision = revision;
    context_.rpc.send_response(caller, response, {}, time);
  };
  std::vector writes{encode_marks(id, entry)};
  if (change == Change::entry || !was_synced) {
    writes.push_back(encode_holders(id, entry));
  }
  context_.metadata.commit_writes(std::move(writes), guard_callback(send_vote));
}

void ExtentIndex::handle_scan(const Caller& caller, const pb::ScanExtents& request,
                              std::optional<uint64_t> live_generation, TimePoint now) const {
  const SegmentId first = from_proto(request.first());
  pb::Response response;
  response.set_status(pb::STATUS_OK);
  response.set_live_generation(live_generation.value_or(0));
  HolderSet holders;
  for (auto entry = entries_.lower_bound({first}); entry != entries_.end(); ++entry) {
    if (request.is_single_stream() && entry->first.first_segment.stream != first.stream) {
      break;
    }
    if (response.extents_size() == page_entry_count) {
      to_proto(entry->first.first_segment, response.mutable_next());
      break;
    }
    pb::Extent* extent = response.add_extents();
    to_proto(entry->first, entry->second.record, extent);
    extent->set_age_us((context_.uptime.get_uptime(now) - entry->second.registered_uptime).count());
    if (request.is_single_stream()) {
      holders.insert_all(entry->second.record.holders);
    }
  }
  for (const NodeId holder : holders) {
    if (!context_.peers.find_absence(holder, now)) {
      response.add_reachable_holders(pack_node_id(holder));
    }
  }
  // A lookup that finds no complete quorum asks every store.
  const bool is_complete = !collector_ || collector_->is_complete(request.is_single_stream() &&
                                                                  response.extents().empty());
  response.set_is_recovered(is_recovered_ && (is_complete || !request.is_single_stream()));
  response.set_is_rebuilding(!is_complete);
  context_.rpc.send_response(caller, std::move(response), {}, now);
}

ExtentIndex::Change ExtentIndex::merge_extent(Entry& entry, const pb::Extent& extent,
                                              TimePoint now) const {
  entry.is_merged = true;
  const size_t holder_count = entry.record.holders.size();
  const bool has_changed = entry.record.merge_record(from_proto(extent));
  entry.revision += has_changed ? 1 : 0;
  const Duration uptime = context_.uptime.get_uptime(now) - Duration(extent.age_us());
  if (entry.record.holders.size() == holder_count &&
      uptime - get_refresh_interval(context_.config) <= entry.registered_uptime) {
    return has_changed ? Change::marks : Change::none;
  }
  entry.registered_uptime = std::max(entry.registered_uptime, uptime);
  return Change::entry;
}

void ExtentIndex::merge_page(const pb::Response& page, TimePoint now) {
  std::vector<KeyValueWrite> writes;
  for (const pb::Extent& extent : page.extents()) {
    const ExtentId id = get_extent_id(from_proto(extent.id()));
    if (moved_ids_.contains(id)) {
      continue;
    }
    if (Entry& entry = entries_[id]; merge_extent(entry, extent, now) != Change::none) {
      writes.push_back(encode_holders(id, entry));
      writes.push_back(encode_marks(id, entry));
      unreachable_segments_->handle_record_change(id, entry.record, now);
    }
  }
  for (const pb::Extent& extent : page.deleted_extents()) {
    const auto entry = entries_.find(get_extent_id(from_proto(extent.id())));
    if (entry == entries_.end() || !entry->second.record.is_retained()) {
      continue;
    }
    ExtentRecord& record = entry->second.record;
    HolderSet& holders = deleting_holders_[entry->first];
    holders.insert_all(from_proto(extent).holders);
    if (std::ranges::includes(holders, record.holders)) {
      deleting_holders_.erase(entry->first);
      record.merge_record({.is_expired = true, .expiry_count = record.expiry_count + 1});
      ++entry->second.revision;
      unreachable_segments_->erase_extent(entry->first);
      writes.push_back(encode_marks(entry->first, entry->second));
    }
  }
  if (!writes.empty()) {
    context_.metadata.commit_writes(std::move(writes), ignore_commit_result);
  }
  // After a change of regions, holders report repair and expiry only to the new home cell.
  std::vector<ExtentId> ids;
  for (const pb::SegmentId& first_segment : page.foreign_extents()) {
    if (const ExtentId id = get_extent_id(from_proto(first_segment));
        entries_.contains(id) && moved_ids_.insert(id).second) {
      ids.push_back(id);
    }
  }
  erase_entries(ids);
}

void ExtentIndex::schedule_recovery(TimePoint time) {
  context_.timers.schedule_timer(time,
                                 guard_callback([this, round = ++recovery_round_](TimePoint now) {
                                   if (round == recovery_round_) {
                                     run_recovery_round(now);
                                   }
                                 }));
}

void ExtentIndex::run_recovery_round(TimePoint now) {
  const size_t peer_count = cell_.members.size() - 1;
  is_recovered_ = peer_count == 0;
  const auto results = std::make_shared<std::vector<ScanResult>>();
  const auto has_rebuilding_peer = std::make_shared<bool>(false);
  const auto record_result = [this, results, has_rebuilding_peer, peer_count,
                              round = recovery_round_](ScanResult result, TimePoint time) {
    if (round != recovery_round_) {
      return;
    }
    results->push_back(result);
    const bool is_round_over = results->size() == peer_count;
    const size_t recovered_count = std::ranges::count(*results, ScanResult::recovered);
    // In a cell of even size, this takes one more answer than the recovery.
    const bool has_complete_quorum =
        recovered_count >= get_quorum_size(cell_) && !*has_rebuilding_peer;
    if (!is_recovered_) {
      // The second rule ends a restart of the whole cell, in which no member is recovered yet.
      is_recovered_ = recovered_count >= get_recovery_quorum_size(cell_) ||
                      (is_round_over && std::ranges::count(*results, ScanResult::failed) == 0);
      if (is_round_over && !is_recovered_) {
        schedule_recovery(time + recovery_retry_interval);
      } else if (is_recovered_ && !has_complete_quorum) {
        collector_ = std::make_shared<CatalogCollector>(
            context_, reports_, cell_.region, std::bind_front(&ExtentIndex::merge_page, this));
        collector_->start_collection(time);
      }
    }
    if (has_complete_quorum) {
      // A quorum lacks these, so they have expired while this member was down.
      std::vector<ExtentId> ids;
      for (const auto& [id, entry] : entries_) {
        if (!entry.is_merged) {
          ids.push_back(id);
        }
      }
      erase_entries(ids);
    }
  };
  for (const NodeId member : cell_.members) {
    if (member != context_.view.get_local_node()) {
      scan_member_extents(
          context_, cell_, member, std::nullopt,
          guard_callback([this, has_rebuilding_peer](const pb::Response& page, TimePoint time) {
            *has_rebuilding_peer |= page.is_rebuilding();
            merge_page(page, time);
          }),
          guard_callback(record_result), now);
    }
  }
}

void ExtentIndex::expire_entries(ExtentId first, TimePoint now) {
  const Duration uptime = context_.uptime.get_uptime(now);
  std::vector<ExtentId> expired_ids;
  auto entry = entries_.lower_bound(first);
  for (size_t count = 0; count < expiry_batch_size && entry != entries_.end(); ++count, ++entry) {
    if (entry->second.registered_uptime <
        uptime - get_entry_lifetime(context_.config, entry->second.record)) {
      expired_ids.push_back(entry->first);
    } else if (!entry->second.is_confirmed && is_overdue(entry->second, now)) {
      check_overdue_entries(entry->first.first_segment.stream, now);
    }
  }
  const ExtentId next = entry == entries_.end() ? ExtentId{} : entry->first;
  erase_entries(expired_ids);
  while (is_recovered_ && checked_streams_.size() < max_checked_stream_count) {
    const std::optional<StreamId> stream = unreachable_segments_->take_unconfirmed_stream();
    if (!stream) {
      break;
    }
    check_overdue_entries(*stream, now);
  }
  context_.timers.schedule_timer(
      now + expiry_interval,
      guard_callback([this, next](TimePoint time) { expire_entries(next, time); }));
}

bool ExtentIndex::is_overdue(const Entry& entry, TimePoint now) const {
  StorageConfig config = context_.config;
  config.retention_age = std::max(config.retention_age, entry.record.retention_age);
  // Earlier than the members that know of the expiry delete their entries.
  const Duration max_age =
      get_refresh_interval(config) + config.get_verification_interval() * 3 / 2;
  return entry.record.is_retained() &&
         entry.registered_uptime < context_.uptime.get_uptime(now) - max_age;
}

void ExtentIndex::check_overdue_entries(StreamId stream, TimePoint now) {
  if (!is_recovered_ || cell_.members.size() < min_trusted_cell_size ||
      checked_streams_.size() >= max_checked_stream_count ||
      !checked_streams_.insert(stream).second) {
    return;
  }
  const auto results = std::make_shared<std::vector<ScanResult>>();
  const auto member_counts = std::make_shared<absl::btree_map<ExtentId, size_t>>();
  const auto handle_page = [this, member_counts](const pb::Response& page, TimePoint time) {
    if (page.is_recovered()) {
      merge_page(page, time);
      for (const pb::Extent& extent : page.extents()) {
        ++(*member_counts)[get_extent_id(from_proto(extent.id()))];
      }
    }
  };
  const auto record_result = [this, stream, results, member_counts, cell = cell_](ScanResult result,
                                                                                  TimePoint time) {
    results->push_back(result);
    if (results->size() < cell.members.size() - 1) {
      return;
    }
    checked_streams_.erase(stream);
    const size_t recovered_count = std::ranges::count(*results, ScanResult::recovered);
    std::vector<ExtentId> ids;
    for (auto entry = entries_.lower_bound({{.stream = stream}});
         entry != entries_.end() && entry->first.first_segment.stream == stream; ++entry) {
      if (is_overdue(entry->second, time)) {
        const size_t member_count = (*member_counts)[entry->first];
        entry->second.is_confirmed = member_count != 0;
        if (recovered_count >= member_count + get_quorum_size(cell)) {
          ids.push_back(entry->first);
        }
      }
    }
    erase_entries(ids);
  };
  for (const NodeId member : cell_.members) {
    if (member != context_.view.get_local_node()) {
      scan_member_extents(context_, cell_, member, stream, guard_callback(handle_page),
                          guard_callback(record_result), now);
    }
  }
}

void ExtentIndex::erase_entries(const std::vector<ExtentId>& ids) {
  std::vector<KeyValueWrite> writes;
  for (const ExtentId& id : ids) {
    deleting_holders_.erase(id);
    unreachable_segments_->erase_extent(id);
    const uint64_t serial_number = entries_.extract(id).mapped().serial_number;
    writes.push_back({format_extent_key(holders_key_prefix_, id), std::nullopt});
    writes.push_back({format_key(marks_key_prefix_, serial_number), std::nullopt});
    if (writes.size() >= 2 * expiry_batch_size || id == ids.back()) {
      context_.metadata.commit_writes(std::exchange(writes, {}), ignore_commit_result);
    }
  }
}

KeyValueWrite ExtentIndex::encode_holders(const ExtentId& id, const Entry& entry) const {
  Bytes value;
  ByteWriter writer(value);
  writer.write_signed_varint(entry.registered_uptime.count());
  for (const NodeId node : entry.record.holders) {
    writer.write_uint<2>(pack_node_id(node));
  }
  return {format_extent_key(holders_key_prefix_, id), std::move(value)};
}

KeyValueWrite ExtentIndex::encode_marks(const ExtentId& id, Entry& entry) {
  if (entry.serial_number == 0) {
    entry.serial_number = ++last_serial_number_;
  }
  pb::Extent extent;
  to_proto(id, entry.record, &extent);
  extent.clear_holders();
  return {format_key(marks_key_prefix_, entry.serial_number), serialize_message(extent)};
}

}  // namespace zephyr::storage
