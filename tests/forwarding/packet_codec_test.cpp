#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "forwarding/fragment_buffer.h"
#include "forwarding/test_frames.h"
#include "wire/media_packet.h"

namespace zephyr {
namespace {

using ::testing::ElementsAre;

RouteEntry make_entry(int site, uint8_t depth, bool is_destination) {
  return {static_cast<SiteId>(site), depth, is_destination};
}

/// 0 -> {1 -> {2, 3 -> 4}, 5}
const RouteTree tree = {make_entry(0, 0, false), make_entry(1, 1, true), make_entry(2, 2, true),
                        make_entry(3, 2, false), make_entry(4, 3, true), make_entry(5, 1, true)};

TEST(RouteTest, PrunesToTheBranchesOfTheGivenSites) {
  EXPECT_THAT(prune_route(tree, {SiteId{4}}),
              ElementsAre(make_entry(0, 0, false), make_entry(1, 1, false), make_entry(3, 2, false),
                          make_entry(4, 3, true)));
  EXPECT_THAT(prune_route(tree, {SiteId{2}, SiteId{5}}),
              ElementsAre(make_entry(0, 0, false), make_entry(1, 1, false), make_entry(2, 2, true),
                          make_entry(5, 1, true)));
  EXPECT_THAT(prune_route(tree, {SiteId{3}}), ElementsAre(make_entry(0, 0, false)));
}

TEST(OverlayHeaderTest, CarriesASubtreeAndItsExcludedLinks) {
  const ExcludedLinks excluded_links = {{SiteId{7}, SiteId{8}}, {SiteId{9}, SiteId{8}}};
  Bytes bytes;
  ByteWriter writer(bytes);
  write_route_header(writer, get_subtree(tree, 3), excluded_links);

  ByteReader reader(bytes);
  const OverlayHeader header = read_overlay_header(reader);
  EXPECT_TRUE(reader.is_valid());
  EXPECT_EQ(header.excluded_links, excluded_links);
  EXPECT_THAT(header.route, ElementsAre(make_entry(3, 0, false), make_entry(4, 1, true)));
}

TEST(OverlayHeaderTest, CarriesAnAudienceRank) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_route_header(writer, tree, {});
  insert_audience_rank(bytes, AudienceRank{200});

  ByteReader reader(bytes);
  const OverlayHeader header = read_overlay_header(reader);
  EXPECT_TRUE(reader.is_valid());
  EXPECT_EQ(header.audience_rank, AudienceRank{200});
  EXPECT_EQ(header.route, tree);
}

TEST(OverlayHeaderTest, RejectsMalformedHeaders) {
  const std::vector<std::pair<std::string_view, Bytes>> cases = {
      {"empty", {}},
      {"other version", {0x20, 1, 0, 0}},
      {"missing audience rank", {0x94}},
      {"unknown mode", {0x1c}},
      {"three detours", {0x13, 0, 1, 0, 2, 0, 3, 1, 0, 0}},
      {"empty route", {0x10, 0}},
      {"truncated route", {0x10, 2, 0, 0}},
      {"root below depth 0", {0x10, 1, 0, 1}},
      {"two roots", {0x10, 2, 0, 0, 1, 0}},
      {"skipped depth", {0x10, 2, 0, 0, 1, 2}},
      {"truncated node list", {0x18, 2, 1}}};
  for (const auto& [name, bytes] : cases) {
    ByteReader reader(bytes);
    read_overlay_header(reader);
    EXPECT_FALSE(reader.is_valid()) << name;
  }
}

TEST(FragmentTest, JoinsEverySplitInReverseOrder) {
  const Bytes content = make_test_bytes(1, 40);
  for (size_t head_size = 0; head_size <= content.size(); ++head_size) {
    for (size_t limit = 1; limit <= content.size() + 1; ++limit) {
      BodyList bodies = build_fragment_bodies({}, ByteSpan(content).first(head_size),
                                              ByteSpan(content).subspan(head_size), limit);
      std::ranges::reverse(bodies);
      FragmentBuffer buffer;
      for (const SharedBytes& body : bodies) {
        ByteReader reader(body.get_span());
        const Fragment fragment = read_fragment(reader, body);
        ASSERT_LE(fragment.data.size(), limit);
        ASSERT_FALSE(buffer.is_complete());
        ASSERT_TRUE(buffer.add_fragment(fragment));
        ASSERT_FALSE(buffer.add_fragment(fragment));
      }
      ASSERT_EQ(to_bytes(buffer.take_content().get_span()), content);
    }
  }
}

TEST(FragmentTest, RejectsAConflictingCount) {
  FragmentBuffer buffer;
  EXPECT_TRUE(buffer.add_fragment({.index = 0, .count = 2}));
  EXPECT_FALSE(buffer.add_fragment({.index = 2, .count = 3}));
  EXPECT_FALSE(buffer.is_complete());
}

SharedBytes encode_watermark(const Watermark& watermark) {
  return build_watermark_body({.type = BodyType::watermark}, watermark);
}

TEST(MediaPacketTest, ParsesAWatermarkInEveryState) {
  for (const SessionState state : {SessionState::sending, SessionState::idle,
                                   SessionState::interrupted, SessionState::closed}) {
    const Watermark watermark{second_epoch, {300}, {307}, GapReason::overload, state, 2s};
    EXPECT_EQ(parse_watermark(encode_watermark(watermark)), watermark);
  }
}

TEST(MediaPacketTest, RejectsATruncatedWatermark) {
  const SharedBytes body = encode_watermark({second_epoch, {300}, {307}, GapReason::overload});
  for (size_t size = 0; size < body.size(); ++size) {
    EXPECT_FALSE(parse_watermark(body.get_slice(0, size))) << size;
  }
}

TEST(MediaPacketTest, RejectsARangeThatOverflows) {
  EXPECT_FALSE(parse_watermark(encode_watermark({first_epoch, {1}, {0}})));
}

TEST(FragmentBufferTest, ContentDoesNotKeepThePacketsMemoryAllocated) {
  auto packet = std::make_shared<Bytes>(100, 7);
  const std::weak_ptr<Bytes> weak_packet = packet;
  const ByteSpan bytes = *packet;
  FragmentBuffer buffer;
  ASSERT_TRUE(buffer.add_fragment({.data = SharedBytes(std::move(packet), bytes)}));
  const SharedBytes content = buffer.take_content();
  EXPECT_TRUE(weak_packet.expired());
  EXPECT_EQ(to_bytes(content.get_span()), Bytes(100, 7));
}

}  // namespace
}  // namespace zephyr
