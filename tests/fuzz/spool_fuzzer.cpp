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

  // No mutation finds a record's checksum, so the input also follows a valid header.
  Bytes journal;
  ByteWriter writer(journal);
  writer.write_length_prefixed(to_byte_span("show@1-0000000000000007-0@7-0-0.proven"));
  writer.write_varint(0);
  writer.write_varint(input.size() + 4);
  writer.write_uint<4>(compute_crc32c(journal));
  writer.write_bytes(input);
  writer.write_uint<4>(compute_crc32c(input));
  writer.write_bytes(input);
  for (SharedBytes bytes : {SharedBytes(to_bytes(input)), SharedBytes(std::move(journal))}) {
    JournaledSegments segments;
    while (const Result<JournalRecord> record = consume_journal_record(bytes)) {
      apply_journal_record(*record, segments);
      SharedBytes encoded(encode_journal_record(*record));
      require_property(consume_journal_record(encoded) && encoded.empty(),
                       "an encoded journal record parses");
    }
  }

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
