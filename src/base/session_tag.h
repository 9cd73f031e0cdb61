#pragma once

#include <optional>

#include "base/stream_name.h"

/// Two names can have the same `StreamId`, and frames carry only the id. So a session's
/// `Epoch::connection_id` has a tag of its name: a digest of the name, the start nonce and random
/// bits. No choice of a name can match future sessions.
///
/// The tag has 40 bits if the start nonce begins with a marker of 24 bits. Release 0.3.1 knows only
/// tags of 16 bits, whose marker is in the `connection_id`.
namespace zephyr {

uint64_t create_start_nonce(uint64_t random_bits, bool has_long_tags);
/// False if the broadcast has started while a node ran release 0.3.1.
bool has_long_tags(uint64_t start_nonce);
uint64_t create_connection_id(const StreamName& name, uint64_t start_nonce, uint64_t random_bits);

/// True if `epoch` has the tag of another broadcast's name than `name`, which may be a rendition's.
/// False for an `epoch` without a marker.
bool has_tag_of_other_name(const Epoch& epoch, const StreamName& name);

/// Checks the tags of one name's sessions, with one digest for each session.
class SessionFilter {
 public:
  /// `name` is the same in each call.
  [[nodiscard]] bool accepts_session(const Epoch& epoch, const StreamName& name) const {
    if (epoch.connection_id != accepted_id_ && epoch.connection_id != rejected_id_) {
      (has_tag_of_other_name(epoch, name) ? rejected_id_ : accepted_id_) = epoch.connection_id;
    }
    return epoch.connection_id == accepted_id_;
  }

 private:
  mutable std::optional<uint64_t> accepted_id_;
  mutable std::optional<uint64_t> rejected_id_;
};

}  // namespace zephyr
