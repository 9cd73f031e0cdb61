#pragma once

#include "storage/catalog/catalog_record.h"

/// The packed form of a record's entries, in messages and on disk. Each field is coded as its
/// difference from what the previous entry predicts, so the size and the checksum are half of it.
namespace zephyr::storage {

/// Omits the ages, which differ between members.
Bytes pack_entries(const CatalogEntries& entries);
/// Adds `age_offset`, and rounds down to milliseconds.
Bytes pack_ages(const CatalogEntries& entries, Duration age_offset);

/// Adds `age_offset`. Returns the entries before the first malformed one.
CatalogEntries unpack_entries(StreamId stream, ByteSpan entries, ByteSpan ages,
                              Duration age_offset);

/// Limits a duration from a message, so that no sum of a few overflows.
Duration decode_duration(int64_t microseconds);

}  // namespace zephyr::storage
