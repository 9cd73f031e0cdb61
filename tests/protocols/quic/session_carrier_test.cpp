#include "protocols/quic/session_carrier.h"

#include <gtest/gtest.h>

#include "wire/common_codec.h"
#include "wire/native_codec.h"

namespace zephyr {
namespace {

TEST(SessionCarrierTest, ReportsDroppedFrameWhoseTimestampNoParserAccepts) {
  const Frame frame{.epoch = {.generation = 7},
                    .sequence = {42},
                    .media = {.decode_time = Duration(int64_t{1} << 51)}};
  Bytes prefix;
  append_delivered_frame_prefix(prefix, frame);
  const Bytes notice = DroppedFrame({.body = new MessageBody(prefix, {})}).create_gap_notice();
  const auto message =
      parse_message<proto::native::EdgeMessage>(ByteSpan(notice).subspan(sizeof(NativeHeader)));
  ASSERT_TRUE(message);
  EXPECT_EQ(from_proto(message->gap().epoch()), frame.epoch);
  EXPECT_EQ(message->gap().first(), 42);
  EXPECT_EQ(message->gap().last(), 42);
}

}  // namespace
}  // namespace zephyr
