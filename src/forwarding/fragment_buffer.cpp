#include "forwarding/fragment_buffer.h"

#include <algorithm>
#include <cassert>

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
  if (fragments.size() == 1) {
    return std::move(fragments.front().data);
  }
  size_t size = 0;
  for (const Fragment& fragment : fragments) {
    size += fragment.data.size();
  }
  Bytes content;
  content.reserve(size);
  for (const Fragment& fragment : fragments) {
    ByteWriter(content).write_bytes(fragment.data.get_span());
  }
  return SharedBytes(std::move(content));
}

}  // namespace zephyr
