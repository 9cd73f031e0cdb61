#include "protocols/rtmp/rtmp_chunk.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <malloc.h>
#include <rapidcheck.h>

#include "protocols/flv/flv_test_tags.h"
#include "protocols/rtmp/rtmp_messages.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Returns each message as `TIMESTAMP:BODY` in hexadecimal, followed by the error if there is one.
std::vector<std::string> read_messages(ByteSpan input, size_t read_size) {
  RtmpChunkReader reader(1000);
  std::vector<std::string> messages;
  const auto record_message = [&](const RtmpMessage& message) -> Result<void> {
    messages.push_back(
        fmt::format("{:x}:{}", message.header.timestamp_ms,
                    absl::BytesToHexString(std::string(to_string_view(message.body.get_span())))));
    return {};
  };
  for (size_t offset = 0; offset < input.size(); offset += read_size) {
    const ByteSpan part = input.subspan(offset, std::min(read_size, input.size() - offset));
    if (const auto result = reader.read_messages(part, record_message); !result) {
      messages.push_back(result.error().message);
      break;
    }
  }
  return messages;
}

/// Uses chunks of two bytes, and checks that the result does not depend on the read size.
std::vector<std::string> read_messages(const std::string& hex) {
  const Bytes input = parse_hex("02 000000 000004 01 00000000 00000002" + hex);
  const std::vector<std::string> messages = read_messages(input, input.size());
  for (size_t read_size = 1; read_size < 20; ++read_size) {
    EXPECT_EQ(read_messages(input, read_size), messages) << "read_size " << read_size;
  }
  return messages;
}

TEST(RtmpChunkTest, AppliesDeltasOfEveryHeaderFormat) {
  EXPECT_THAT(read_messages("04 000010 000001 08 01000000 aa   44 000005 000002 08 bbbb"
                            "84 000002 cccc   c4 dddd"),
              ElementsAre("10:aa", "15:bbbb", "17:cccc", "19:dddd"));
}

TEST(RtmpChunkTest, ReassemblesInterleavedStreamsWithLongIds) {
  EXPECT_THAT(read_messages("00 01 000001 000003 08 01000000 a1a2"
                            "01 0001 000002 000003 09 01000000 b1b2   c1 0100 a3   c1 0001 b3"),
              ElementsAre("1:a1a2a3", "2:b1b2b3"));
}

TEST(RtmpChunkTest, AcceptsContinuationsWithAndWithoutExtendedTimestamp) {
  const std::string first_chunk = "04 ffffff 000005 08 01000000 01000000 a1a2";
  EXPECT_THAT(read_messages(first_chunk + "c4 01000000 01a4 c4 01000000 a5"),
              ElementsAre("1000000:a1a201a4a5"));
  EXPECT_THAT(read_messages(first_chunk + "c4 01a4 c4 a5"), ElementsAre("1000000:a1a201a4a5"));
}

TEST(RtmpChunkTest, WrapsTimestampsAndDiscardsAbortedMessages) {
  EXPECT_THAT(read_messages("04 ffffff 000001 08 01000000 fffffff0 aa   44 000020 000003 08 b1b2"
                            "02 000000 000004 02 00000000 0000 c2 0004   44 000001 000001 08 cc"),
              ElementsAre("fffffff0:aa", "11:cc"));
}

TEST(RtmpChunkTest, NamesCauseOfInvalidInput) {
  EXPECT_THAT(read_messages("04 000000 0003e9 09 01000000"),
              ElementsAre("a message has 1001 bytes; the limit is 1000"));
  EXPECT_THAT(read_messages("c7 00"), ElementsAre(HasSubstr("starts with a type-3 header")));
  EXPECT_THAT(read_messages("04 000000 000004 09 01000000 0000  44 000000 000001 09 00"),
              ElementsAre(HasSubstr("changes the message length")));
  EXPECT_THAT(read_messages("c2 0000 c2 0000"), ElementsAre(HasSubstr("the chunk size is 0")));
  std::string many_streams;
  for (int index = 0; index < 64; ++index) {
    many_streams += fmt::format("00 {:02x} 000000 000004 09 01000000 0000", index);
  }
  EXPECT_THAT(read_messages(many_streams), ElementsAre(HasSubstr("more than 64 chunk streams")));
}

TEST(RtmpChunkTest, AllocatesAsBytesArriveNotAsDeclared) {
  const Bytes input = parse_hex("04 000000 800000 09 01000000 00");
  RtmpChunkReader reader(8 << 20);
  const auto get_heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const size_t initial_bytes = get_heap_bytes();
  ASSERT_TRUE(reader.read_messages(input, {}));
  EXPECT_LT(get_heap_bytes(), initial_bytes + (64 << 10));
}

TEST(RtmpChunkTest, AcknowledgesModulo4GiB) {
  RtmpChunkReader reader(1 << 20);
  const auto ignore_message = [](const RtmpMessage&) -> Result<void> { return {}; };
  Bytes preamble = serialize_rtmp_control(RtmpMessageType::set_chunk_size, rtmp_output_chunk_size);
  ByteWriter(preamble).write_bytes(
      serialize_rtmp_control(RtmpMessageType::window_size, rtmp_default_window_bytes));
  ASSERT_TRUE(reader.read_messages(preamble, ignore_message));
  const Bytes message = serialize_rtmp_message({RtmpMessageType::video}, Bytes(60'000));
  uint64_t sent_bytes = 3073 + preamble.size();
  uint64_t acknowledged_bytes = 0;
  while (sent_bytes < (uint64_t{1} << 32) + 3 * rtmp_default_window_bytes) {
    ASSERT_TRUE(reader.read_messages(message, ignore_message));
    sent_bytes += message.size();
    if (const auto value = reader.take_acknowledgement()) {
      ASSERT_EQ(*value, sent_bytes % (uint64_t{1} << 32));
      acknowledged_bytes = sent_bytes;
    }
    ASSERT_LT(sent_bytes - acknowledged_bytes, rtmp_default_window_bytes);
  }
}

TEST(RtmpChunkTest, ReadsRandomBytesIndependentlyOfReadSize) {
  EXPECT_TRUE(rc::check([] {
    const auto input = *rc::gen::container<Bytes>(
        rc::gen::element<uint8_t>(0, 0, 0, 0, 0, 0, 1, 2, 4, 9, 0x44, 0x84, 0xc4, 0xff));
    RC_ASSERT(read_messages(input, 1) == read_messages(input, 1000));
  }));
}

TEST(Amf0Test, ParsesEveryCommonType) {
  const auto values = parse_amf_values(
      parse_hex("02 0002 6869  00 3ff0000000000000  05 06  08 00000001 0001 61 01 01 000009"
                "0a 00000001 0c 00000001 78  0b 4000000000000000 0000"));
  EXPECT_EQ(values.value(),
            (std::vector<AmfValue>{
                "hi", 1.0, {}, {}, AmfObject{{"a", true}}, AmfObject{{"", "x"}}, 2.0}));
  EXPECT_EQ(parse_amf_values(serialize_amf_values(*values)).value(), *values);
}

TEST(Amf0Test, RejectsTruncationDeepNestingAndFalseCounts) {
  std::string nested;
  for (int depth = 0; depth < 10'000; ++depth) {
    nested += "03 0001 61";
  }
  for (const std::string& hex : {std::string("02 0005 6869"), std::string("03 0001 61 05"),
                                 std::string("0a ffffffff"), std::string("11"), nested}) {
    EXPECT_FALSE(parse_amf_values(parse_hex(hex))) << hex.substr(0, 20);
  }
}

}  // namespace
}  // namespace zephyr
