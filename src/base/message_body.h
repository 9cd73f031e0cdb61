#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "base/bytes.h"

namespace zephyr {

/// The bytes of a message that are equal for all its receivers: `prefix`, then `payload`. The
/// reference count is not atomic, so each thread creates its own object.
struct MessageBody : boost::intrusive_ref_counter<MessageBody, boost::thread_unsafe_counter> {
  MessageBody(ByteSpan prefix_bytes, SharedBytes payload_bytes)
      : payload(std::move(payload_bytes)), prefix(prefix_bytes.begin(), prefix_bytes.end()) {}

  [[nodiscard]] size_t get_size() const { return prefix.size() + payload.size(); }
  /// True if only the owner and one receiver refer to it. Otherwise another has just read it.
  [[nodiscard]] bool is_likely_uncached() const { return use_count() <= 2; }

  SharedBytes payload;
  /// A frame's prefix needs no allocation unless it has the codec configuration.
  absl::InlinedVector<uint8_t, 48> prefix;
};

using MessageBodyPtr = boost::intrusive_ptr<const MessageBody>;

inline MessageBodyPtr create_message_body(Bytes bytes) {
  return new MessageBody({}, SharedBytes(std::move(bytes)));
}

}  // namespace zephyr
