#include "wire/datagram.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "wire/aead.h"

namespace zephyr {
namespace {

TEST(DatagramTest, ParsesItsHeaderAndRejectsOtherVersions) {
  Bytes datagram(datagram_header_bytes);
  const NodeId sender{static_cast<SiteId>(200), 7};
  write_datagram_header({DatagramType::parity, sender, 0xfedc'ba98}, datagram);
  const auto header = parse_datagram_header(datagram);
  ASSERT_TRUE(header);
  EXPECT_EQ(header->type, DatagramType::parity);
  EXPECT_EQ(header->sender, sender);
  EXPECT_EQ(header->truncated_sequence, 0xfedc'ba98);
  EXPECT_FALSE(parse_datagram_header(ByteSpan(datagram).first(datagram_header_bytes - 1)));
  datagram[0] += 0x10;
  EXPECT_FALSE(parse_datagram_header(datagram));
}

TEST(DatagramTest, GivesOnlyTheFirstLaneTheVersionThatEveryNodeReads) {
  Bytes datagram(datagram_header_bytes);
  for (LaneIndex lane = 0; lane < max_lane_count; ++lane) {
    write_datagram_header({.type = DatagramType::data, .lane = lane}, datagram);
    EXPECT_EQ(parse_datagram_header(datagram).value().lane, lane);
    EXPECT_EQ(parse_datagram_header(datagram).value().type, DatagramType::data);
    EXPECT_EQ(datagram[0] >> 4 == datagram_version, lane == 0);
  }
  for (const uint8_t first_byte : {0x14, 0x80, 0xc4, 0xf0}) {
    datagram[0] = first_byte;
    EXPECT_FALSE(parse_datagram_header(datagram));
  }
}

TEST(DatagramTest, ExpandsTruncatedValuesAcrossWraparound) {
  EXPECT_EQ(expand_truncated_value(0x02, 8, 0x1fe), 0x202);
  EXPECT_EQ(expand_truncated_value(0xfe, 8, 0x202), 0x1fe);
  EXPECT_EQ(expand_truncated_value(0xfe, 8, 0x002), 0x0fe);
}

// Test case 2 of the GCM specification: key, nonce and one block of plaintext are all zero.
TEST(AeadTest, MatchesTheGcmTestVector) {
  Bytes datagram(16 + aead_tag_bytes);
  Aead(Digest{}).seal_datagram(0, datagram, 0);
  EXPECT_EQ(absl::BytesToHexString(std::string(to_string_view(datagram))),
            "0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf");
}

TEST(AeadTest, AuthenticatesHeaderTextTagAndSequence) {
  const Aead aead(compute_sha256({}));
  Bytes datagram(4 + 40 + aead_tag_bytes, 9);
  aead.seal_datagram(5, datagram, 4);
  Bytes plaintext(40);
  EXPECT_TRUE(aead.open_datagram(5, datagram, 4, plaintext));
  EXPECT_EQ(plaintext, Bytes(40, 9));
  EXPECT_FALSE(aead.open_datagram(6, datagram, 4, plaintext));
  for (uint8_t& byte : datagram) {
    byte ^= 1;
    EXPECT_FALSE(aead.open_datagram(5, datagram, 4, plaintext));
    byte ^= 1;
  }
}

}  // namespace
}  // namespace zephyr
