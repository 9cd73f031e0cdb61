#include "fuzz_input.h"
#include "storage/spool/journal_format.h"
#include "storage/spool/ledger_format.h"
#include "storage/spool/spool_file.h"
#include "wire/crc32c.h"

namespace zephyr {

/// The names of spool files, the frame journal and the loss ledger.
void run_fuzz_input(ByteSpan input) {
  if (const Result<SpoolFile> file = parse_spool_file_name(to_string_view(input))) {
    require_property(file->key.id.stream == file->name.get_id(), "the id is that of the name");
  }
  std::ignore = storage::parse_ledger(input);

  // No mutation finds a checksum, so the input is also the body of a valid record.
  Bytes frames_body = {1};
  ByteWriter writer(frames_body);
  writer.write_length_prefixed(to_byte_span("show@1-0000000000000007-0@7-0-0.proven"));
  writer.write_uint<3>(1);
  writer.write_bytes(input);
  writer.write_uint<4>(compute_crc32c(input));
  for (Bytes file :
       {to_bytes(input), frame_journal_body(input, {}), frame_journal_body(frames_body, {})}) {
    JournaledSegments segments;
    for (const auto& [record, offset, size_bytes] :
         scan_journal_file(SharedBytes(std::move(file)), 0).records) {
      apply_journal_record(record, segments);
      const JournalScan scan = scan_journal_file(SharedBytes(encode_journal_record(record, {})), 0);
      require_property(scan.records.size() == 1 && scan.damaged_bytes == 0,
                       "an encoded journal record parses");
    }
  }
  const JournalPosition position{.salt = 0x9e3779b97f4a7c15, .offset = input.size()};
  Bytes damaged_file = to_bytes(input);
  ByteWriter(damaged_file).write_bytes(encode_journal_record(JournalRelease{}, position));
  const JournalScan scan = scan_journal_file(SharedBytes(std::move(damaged_file)), position.salt);
  require_property(
      !scan.records.empty() && std::holds_alternative<JournalRelease>(scan.records.back().record),
      "a journal record parses after any damage");

  Bytes slot = storage::encode_ledger({});
  slot.resize(4);
  ByteWriter(slot).write_length_prefixed(input);
  ByteWriter(slot).write_uint<4>(compute_crc32c(input));
  if (const Result<storage::LedgerContent> content = storage::parse_ledger(slot)) {
    require_property(storage::parse_ledger(storage::encode_ledger(*content)).has_value(),
                     "an encoded ledger parses");
  }
}

}  // namespace zephyr
