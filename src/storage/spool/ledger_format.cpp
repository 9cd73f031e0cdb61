#include "storage/spool/ledger_format.h"

#include "storage/spool/spool_disk.h"
#include "wire/segment_format.h"

// A slot has the magic number, a length-prefixed body, and the body's CRC32C.
namespace zephyr::storage {
namespace {

/// "ZLL" and version 1.
constexpr uint64_t ledger_magic = 0x5a4c4c01;
/// Leaves room for one more gap and for the framing.
constexpr size_t max_ledger_body_bytes = SpoolDisk::ledger_slot_bytes - 2 * StreamName::max_length;

}  // namespace

Bytes encode_ledger(const LedgerContent& content) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_varint(content.version);
  writer.write_varint(content.lost_count);
  for (const LostSegment& gap : content.gaps) {
    if (body.size() > max_ledger_body_bytes) {
      break;
    }
    writer.write_length_prefixed(to_byte_span(gap.name.get_text()));
    write_segment_id(writer, gap.id);
    writer.write_signed_varint(gap.duration.count());
  }
  Bytes slot;
  ByteWriter slot_writer(slot);
  slot_writer.write_uint<4>(ledger_magic);
  slot_writer.write_length_prefixed(body);
  slot_writer.write_uint<4>(compute_crc32c(body));
  return slot;
}

Result<LedgerContent> parse_ledger(ByteSpan bytes) {
  ByteReader slot_reader(bytes);
  const uint64_t magic = slot_reader.read_uint<4>();
  const ByteSpan body = slot_reader.read_length_prefixed();
  const uint64_t checksum = slot_reader.read_uint<4>();
  if (!slot_reader.is_valid() || magic != ledger_magic || checksum != compute_crc32c(body)) {
    return make_error("the ledger slot has a wrong magic number, length or checksum");
  }
  ByteReader reader(body);
  LedgerContent content{.version = reader.read_varint(), .lost_count = reader.read_varint()};
  while (!reader.get_remaining().empty()) {
    Result<StreamName> name = StreamName::parse(to_string_view(reader.read_length_prefixed()));
    if (!name) {
      return std::unexpected(name.error());
    }
    content.gaps.push_back(
        {std::move(*name), read_segment_id(reader), Duration(reader.read_signed_varint())});
  }
  if (!reader.is_valid()) {
    return make_error("the ledger's body of {} bytes is truncated", body.size());
  }
  return content;
}

}  // namespace zephyr::storage
