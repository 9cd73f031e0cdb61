#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "wire/native_codec.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Bytes encode_frame_messages(std::initializer_list<uint32_t> channels, size_t body_size) {
  Bytes bytes;
  for (const uint32_t channel : channels) {
    const NativeHeader header =
        encode_native_header(NativeMessageType::frame, ChannelId{channel}, body_size);
    bytes.insert(bytes.end(), header.begin(), header.end());
    bytes.resize(bytes.size() + body_size);
  }
  return bytes;
}

TEST(NativeMessageReaderTest, PeeksAtCompleteHeadersUntilTheBufferIsFull) {
  const Bytes bytes = encode_frame_messages({7, 3, 9}, 10);
  const NativeMessageReader reader(100);
  std::array<ChannelId, 2> buffer{};
  EXPECT_THAT(reader.peek_channels(bytes, buffer), ElementsAre(ChannelId{7}, ChannelId{3}));
  for (const size_t size : {sizeof(NativeHeader), 2 * sizeof(NativeHeader) + 9}) {
    EXPECT_THAT(reader.peek_channels(ByteSpan(bytes).first(size), buffer),
                ElementsAre(ChannelId{7}));
  }
}

TEST(NativeMessageReaderTest, DoesNotPeekInsideAnIncompleteMessage) {
  const Bytes bytes = encode_frame_messages({7, 3}, 10);
  NativeMessageReader reader(100);
  ByteSpan rest = bytes;
  ByteSpan start = take_front(rest, 12);
  ASSERT_FALSE(reader.read_message(start).value());
  std::array<ChannelId, 2> buffer{};
  EXPECT_THAT(reader.peek_channels(rest, buffer), IsEmpty());
  ASSERT_TRUE(reader.read_message(rest).value());
  EXPECT_THAT(reader.peek_channels(rest, buffer), ElementsAre(ChannelId{3}));
}

}  // namespace
}  // namespace zephyr
