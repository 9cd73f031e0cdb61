#include "storage/fragment_assembler.h"

namespace zephyr::storage {
namespace {

/// 64 MiB. A message that would exceed it is dropped.
constexpr size_t max_buffered_fragment_count = 256;
/// From the first fragment. No call waits longer for a message.
constexpr Duration fragment_timeout = 5s;

}  // namespace

std::optional<Bytes> FragmentAssembler::add_fragment(NodeId source, const pb::Fragment& fragment,
                                                     ByteSpan bytes, TimePoint now) {
  const MessageKey key{source, fragment.message_id()};
  auto message = messages_.find(key);
  if (fragment.index() >= fragment.count() || fragment.count() > max_fragment_count ||
      (message == messages_.end() ? fragment_count_ + fragment.count() > max_buffered_fragment_count
                                  : message->second.fragments.size() != fragment.count())) {
    ++dropped_count_;
    return std::nullopt;
  }
  if (message == messages_.end()) {
    const TimerQueue::TimerId timer = timers_.schedule_timer(
        now + fragment_timeout, [this, key](TimePoint) { erase_message(key); });
    message = messages_.emplace(key, Message{std::vector<Bytes>(fragment.count()), timer}).first;
    fragment_count_ += fragment.count();
  }
  std::vector<Bytes>& fragments = message->second.fragments;
  fragments[fragment.index()].assign(bytes.begin(), bytes.end());
  if (std::ranges::any_of(fragments, [](const Bytes& part) { return part.empty(); })) {
    return std::nullopt;
  }
  Bytes payload;
  for (const Bytes& part : fragments) {
    payload.insert(payload.end(), part.begin(), part.end());
  }
  erase_message(key);
  return payload;
}

void FragmentAssembler::erase_message(const MessageKey& key) {
  const auto message = messages_.extract(key);
  timers_.cancel_timer(message.mapped().expiry_timer);
  fragment_count_ -= message.mapped().fragments.size();
}

}  // namespace zephyr::storage
