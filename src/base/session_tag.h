#pragma once

#include "base/stream_name.h"

/// Two names can have the same `StreamId`, and frames carry only the id. So a session's
/// `Epoch::connection_id` has a tag of its name: a fixed marker, 24 random bits, and 16 bits of a
/// digest of those, the start nonce and the name. No choice of a name can match future sessions.
namespace zephyr {

uint64_t create_connection_id(const StreamName& name, uint64_t start_nonce, uint64_t random_bits);

/// True if `epoch` has the tag of another broadcast's name than `name`, which may be a rendition's.
/// False for a `connection_id` without the marker, which an ingest node of an earlier release sets.
bool has_tag_of_other_name(const Epoch& epoch, const StreamName& name);

}  // namespace zephyr
