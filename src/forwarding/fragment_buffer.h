#pragma once

#include <absl/container/inlined_vector.h>

#include "wire/overlay_packet.h"

namespace zephyr {

/// Collects the fragments of one frame or message. Memory grows as fragments arrive.
class FragmentBuffer {
 public:
  /// Returns false for a duplicate, and for a count that differs from the earlier fragments'.
  bool add_fragment(Fragment fragment);

  [[nodiscard]] bool is_complete() const;

  /// Returns a copy of the joined data, which keeps no slab allocated, and empties the buffer.
  SharedBytes take_content();

 private:
  /// Ascending by index.
  absl::InlinedVector<Fragment, 2> fragments_;
};

}  // namespace zephyr
