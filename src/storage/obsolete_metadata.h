#pragma once

#include "base/key_value_store.h"

namespace zephyr::storage {

/// Erases the keys in which releases up to 0.3.1 kept what the catalog has replaced. Nothing reads
/// them, so a crash only leaves the rest to the next boot.
void erase_obsolete_metadata(KeyValueStore& metadata);

}  // namespace zephyr::storage
