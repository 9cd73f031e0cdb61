#include "forwarding/fragment_buffer.h"

#include <algorithm>
#include <cassert>

#include "base/slab.h"

namespace zephyr {

bool FragmentBuffer::add_fragment(Fragment fragment) {
  if (!fragments_.empty() && fragment.count != fragments_.front().count) {
    return false;
  }
  auto* const position = std::ranges::lower_bound(fragments_, fragment.index, {}, &Fragment::index);
  if (position != fragments_.end() && position->index == fragment.index) {
    return false;
  }
  fragments_.insert(position, std::move(fragment));
  return true;
}

bool FragmentBuffer::is_complete() const {
  return !fragments_.empty() && fragments_.size() == fragments_.front().count;
}

SharedBytes FragmentBuffer::take_content() {
  assert(is_complete());
  auto fragments = std::exchange(fragments_, {});
  size_t size = 0;
  for (const Fragment& fragment : fragments) {
    size += fragment.data.size();
  }
  auto content = allocate_slab_buffer(size);
  const ByteSpan bytes(content.get(), size);
  uint8_t* output = content.get();
  for (const Fragment& fragment : fragments) {
    output = std::copy_n(fragment.data.data(), fragment.data.size(), output);
  }
  return {std::move(content), bytes};
}

}  // namespace zephyr
