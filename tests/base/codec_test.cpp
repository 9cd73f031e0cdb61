#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <set>

#include "base/byte_codec.h"
#include "base/site_set.h"
#include "base/stream_name.h"

namespace zephyr {
namespace {

TEST(ByteCodecTest, RoundTripsAndDetectsTruncation) {
  EXPECT_TRUE(rc::check([](uint64_t unsigned_value, int64_t signed_value, const Bytes& blob) {
    Bytes bytes;
    ByteWriter writer(bytes);
    writer.write_varint(unsigned_value);
    writer.write_signed_varint(signed_value);
    writer.write_length_prefixed(blob);
    ByteReader reader(bytes);
    RC_ASSERT(reader.read_varint() == unsigned_value);
    RC_ASSERT(reader.read_signed_varint() == signed_value);
    RC_ASSERT(to_bytes(reader.read_length_prefixed()) == blob);
    RC_ASSERT(reader.is_valid());
    reader.read_uint<1>();
    RC_ASSERT(!reader.is_valid());
  }));
}

TEST(SiteSetTest, MatchesOrderedSetAfterEncoding) {
  EXPECT_TRUE(rc::check([](const std::set<uint8_t>& ids) {
    SiteSet set;
    for (const uint8_t id : ids) {
      set.insert(SiteId{id});
    }
    std::set<uint8_t> decoded;
    for (const SiteId site : SiteSet::decode(set.encode())) {
      decoded.insert(std::to_underlying(site));
    }
    RC_ASSERT(decoded == ids);
    RC_ASSERT(set.size() == ids.size());
  }));
}

TEST(StreamNameTest, DerivesIdFromSha256) {
  EXPECT_EQ(StreamName::parse("abc")->get_id(), StreamId{0xba7816bf8f01cfea});
}

TEST(StreamNameTest, RejectsUnsafeNames) {
  for (const std::string& text : {std::string(), std::string(".."), std::string("a/b"),
                                  std::string("a\nb"), std::string(129, 'a')}) {
    EXPECT_FALSE(StreamName::parse(text)) << text;
  }
}

}  // namespace
}  // namespace zephyr
