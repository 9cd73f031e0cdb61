#include "fuzz_input.h"
#include "storage/spool/ledger_format.h"
#include "storage/spool/spool_file.h"
#include "wire/crc32c.h"

namespace zephyr {

/// The names of spool files, and the loss ledger.
void run_fuzz_input(ByteSpan input) {
  if (const Result<SpoolFile> file = parse_spool_file_name(to_string_view(input))) {
    require_property(file->key.id.stream == file->name.get_id(), "the id is that of the name");
  }
  std::ignore = storage::parse_ledger(input);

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
