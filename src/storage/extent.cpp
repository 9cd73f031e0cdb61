#include "storage/extent.h"

#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr size_t word_bits = 64;
static_assert(segments_per_extent == 2 * word_bits, "pb::SegmentSet has two words");

void to_proto(const SegmentSet& segments, pb::SegmentSet* output) {
  output->set_low_bits((segments & SegmentSet(UINT64_MAX)).to_ullong());
  output->set_high_bits((segments >> word_bits).to_ullong());
}

SegmentSet from_proto(const pb::SegmentSet& segments) {
  return SegmentSet(segments.high_bits()) << word_bits | SegmentSet(segments.low_bits());
}

SegmentSet get_marked_segments(const ExtentRecord& record) {
  return record.durable_segments.value_or(SegmentSet()) | record.stored_segments;
}

}  // namespace

SegmentSet ExtentRecord::get_expected_segments() const {
  return filter_retained_segments(durable_segments.value_or(SegmentSet()));
}

SegmentSet ExtentRecord::filter_retained_segments(const SegmentSet& segments) const {
  return segments & (is_expired ? retained_segments : ~SegmentSet());
}

bool ExtentRecord::merge_record(const ExtentRecord& other) {
  const ExtentRecord previous = *this;
  holders.insert_all(other.holders);
  if (const SegmentSet marks = get_marked_segments(other);
      (marks & ~get_marked_segments(*this)).any() || (marking_uptime == 0s && marks.any())) {
    marking_node = other.marking_node;
    marking_uptime = other.marking_uptime;
  }
  if (other.durable_segments) {
    durable_segments = durable_segments.value_or(SegmentSet()) | *other.durable_segments;
  }
  stored_segments |= other.stored_segments;
  is_expired |= other.is_expired;
  if (other.expiry_count > expiry_count) {
    expiry_count = other.expiry_count;
    retained_segments = other.retained_segments;
  } else if (other.expiry_count == expiry_count) {
    retained_segments |= other.retained_segments;
  }
  retention_age = std::max(retention_age, other.retention_age);
  return *this != previous;
}

std::string format_extent_key(std::string_view prefix, const ExtentId& id) {
  Bytes key = to_bytes(to_byte_span(prefix));
  ByteWriter writer(key);
  write_segment_id(writer, id.first_segment);
  return std::string(to_string_view(key));
}

ExtentId parse_extent_key(std::string_view prefix, std::string_view key) {
  ByteReader reader(to_byte_span(key.substr(prefix.size())));
  return get_extent_id(read_segment_id(reader));
}

void to_proto(const ExtentId& id, const ExtentRecord& record, pb::Extent* output) {
  to_proto(id.first_segment, output->mutable_id());
  for (const NodeId node : record.holders) {
    output->add_holders(pack_node_id(node));
  }
  if (const auto& segments = record.durable_segments) {
    to_proto(*segments, output->mutable_durable_segments());
  }
  output->set_is_expired(record.is_expired);
  output->set_expiry_count(record.expiry_count);
  if (record.retained_segments.any()) {
    to_proto(record.retained_segments, output->mutable_retained_segments());
  }
  if (record.stored_segments.any()) {
    to_proto(record.stored_segments, output->mutable_stored_segments());
  }
  output->set_retention_age_us(record.retention_age.count());
  output->set_marking_node(pack_node_id(record.marking_node));
  output->set_marking_uptime_us(record.marking_uptime.count());
}

ExtentRecord from_proto(const pb::Extent& extent) {
  ExtentRecord record{.is_expired = extent.is_expired(),
                      .marking_node = unpack_node_id(extent.marking_node()),
                      .expiry_count = extent.expiry_count(),
                      .retained_segments = from_proto(extent.retained_segments()),
                      .retention_age = Duration(extent.retention_age_us()),
                      .marking_uptime = Duration(extent.marking_uptime_us()),
                      .stored_segments = from_proto(extent.stored_segments())};
  for (const uint32_t packed : extent.holders()) {
    record.holders.insert(unpack_node_id(packed));
  }
  if (extent.has_durable_segments()) {
    record.durable_segments = from_proto(extent.durable_segments());
  }
  return record;
}

}  // namespace zephyr::storage
