#include "session/disk_witness.h"

namespace zephyr {
namespace {

constexpr std::string_view records_key = "session/disks/1";
constexpr Duration record_commit_interval = 1s;

}  // namespace

DiskWitness::DiskWitness(SessionContext& context, KeyValueStore& store)
    : context_(context), store_(store) {
  store.scan_prefix(records_key, [this](std::string_view, ByteSpan value) {
    if (const auto stored = parse_message<session_proto::StoredDiskRecords>(value)) {
      for (const session_proto::DiskRecord& record : stored->records()) {
        records_[{record.region(), unpack_node_id(record.node())}] = record;
      }
    }
  });
}

void DiskWitness::handle_announcement(NodeId source, const std::string& region,
                                      const session_proto::DiskCounter& counter) {
  session_proto::DiskRecord& record = records_[{region, source}];
  // A registrar announces only once it has recovered, which makes up for any earlier loss.
  if (counter.boot_id() != record.counter().boot_id() ||
      counter.value() > record.counter().value()) {
    record.set_region(region);
    record.set_node(pack_node_id(source));
    *record.mutable_counter() = counter;
    has_changed_ = true;
  }
}

void DiskWitness::write_records(NodeId member, session_proto::SurveyReply& reply) const {
  for (const CellSpec& cell : context_.cell_map.get_cells()) {
    if (!is_cell_member(cell, member)) {
      continue;
    }
    // Also those of former members, which a cold start may ask for their entries.
    for (auto record = records_.lower_bound({cell.region, NodeId{}});
         record != records_.end() && record->first.first == cell.region; ++record) {
      *reply.add_disk_records() = record->second;
    }
  }
}

void DiskWitness::advance_time(TimePoint now) {
  if (get_next_wakeup() > now) {
    return;
  }
  has_changed_ = false;
  next_commit_ = now + record_commit_interval;
  std::erase_if(records_, [&](const auto& record) {
    return context_.view.get_topology().find_node(record.first.second) == nullptr;
  });
  session_proto::StoredDiskRecords stored;
  for (const auto& [key, record] : records_) {
    *stored.add_records() = record;
  }
  store_.commit_writes({{std::string(records_key), serialize_message(stored)}},
                       [this](const Result<void>& result, TimePoint) { has_changed_ |= !result; });
}

}  // namespace zephyr
