#include "storage/extent.h"

namespace zephyr::storage {
namespace {

constexpr size_t word_bits = 64;
static_assert(segments_per_extent == 2 * word_bits, "pb::SegmentSet has two words");

}  // namespace

bool ExtentRecord::merge_record(const ExtentRecord& other) {
  const ExtentRecord previous = *this;
  holders.insert_all(other.holders);
  if (other.durable_segments) {
    durable_segments = durable_segments.value_or(SegmentSet()) | *other.durable_segments;
  }
  is_expired |= other.is_expired;
  return *this != previous;
}

void to_proto(const ExtentId& id, const ExtentRecord& record, pb::Extent* output) {
  to_proto(id.first_segment, output->mutable_id());
  for (const NodeId node : record.holders) {
    output->add_holders(pack_node_id(node));
  }
  if (const auto& segments = record.durable_segments) {
    output->mutable_durable_segments()->set_low_bits(
        (*segments & SegmentSet(UINT64_MAX)).to_ullong());
    output->mutable_durable_segments()->set_high_bits((*segments >> word_bits).to_ullong());
  }
  output->set_is_expired(record.is_expired);
}

ExtentRecord from_proto(const pb::Extent& extent) {
  ExtentRecord record{.is_expired = extent.is_expired()};
  for (const uint32_t packed : extent.holders()) {
    record.holders.insert(unpack_node_id(packed));
  }
  if (extent.has_durable_segments()) {
    record.durable_segments = SegmentSet(extent.durable_segments().high_bits()) << word_bits |
                              SegmentSet(extent.durable_segments().low_bits());
  }
  return record;
}

}  // namespace zephyr::storage
