#include "wire/native_early_data.h"

#include <gtest/gtest.h>

#include "wire/native_codec.h"

namespace zephyr {
namespace {

void append_request(Bytes& messages, const auto& fill_request) {
  proto::native::ClientMessage message;
  fill_request(message);
  append_control_message(messages, ChannelId{1}, message);
}

TEST(NativeEarlyDataTest, EndsBeforeAClaim) {
  Bytes messages;
  append_request(messages, [](auto& message) { message.mutable_hello(); });
  append_request(messages, [](auto& message) { message.mutable_ping(); });
  const size_t safe_size = messages.size();
  append_request(messages, [](auto& message) { message.mutable_claim(); });
  append_request(messages, [](auto& message) { message.mutable_ping(); });
  EXPECT_EQ(measure_replay_safe_prefix(messages), safe_size);
}

TEST(NativeEarlyDataTest, EndsAtTheSubscriptionLimitOrAnIncompleteMessage) {
  Bytes messages;
  append_request(messages, [](auto& message) { message.mutable_subscribe()->set_stream("show"); });
  const size_t message_size = messages.size();
  for (size_t count = 0; count < max_early_subscription_count; ++count) {
    append_request(messages,
                   [](auto& message) { message.mutable_subscribe()->set_stream("show"); });
  }
  EXPECT_EQ(measure_replay_safe_prefix(messages), max_early_subscription_count * message_size);
  EXPECT_EQ(measure_replay_safe_prefix(ByteSpan(messages).first(2 * message_size - 1)),
            message_size);
}

}  // namespace
}  // namespace zephyr
