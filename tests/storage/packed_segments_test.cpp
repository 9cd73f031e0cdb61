#include "storage/packed_segments.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace zephyr::storage {
namespace {

auto list_fields(const StoredSegment& segment) {
  return std::tuple(segment.range.location, segment.range.size_bytes, segment.checksum,
                    segment.is_salvaged, segment.duration, segment.recorded_uptime,
                    segment.media_info);
}

StoredSegment draw_stored_segment(std::mt19937_64& random) {
  const auto draw_value = [&] { return random() >> random() % 64; };
  const auto draw_track = [&] {
    return TrackInfo{Duration(draw_value()), static_cast<uint32_t>(draw_value()),
                     static_cast<uint16_t>(random() % 2), Codec::h264, KeyframePosition::first};
  };
  return {
      {DiskLocation{draw_value()}, static_cast<uint32_t>(draw_value())},
      static_cast<uint32_t>(random()),
      random() % 2 == 0,
      Duration(draw_value()),
      Duration(draw_value()),
      random() % 4 == 0 ? std::nullopt : std::optional(MediaInfo{{draw_track(), draw_track()}})};
}

TEST(PackedSegmentsTest, BehavesLikeAMap) {
  std::mt19937_64 random(1);
  for (const uint32_t first_index : {0U, UINT32_MAX - segments_per_extent + 1}) {
    PackedSegments table;
    std::map<uint32_t, StoredSegment> expected;
    for (int step = 0; step < 1000; ++step) {
      const uint32_t index = first_index + random() % segments_per_extent;
      if (random() % 4 == 0) {
        ASSERT_EQ(table.erase_segments(SegmentSet().set(get_segment_offset(index))).size(),
                  expected.erase(index));
        ASSERT_FALSE(table.find_segment(index));
      } else {
        table.insert_segment(index, expected[index] = draw_stored_segment(random));
        ASSERT_EQ(list_fields(table.find_segment(index).value()), list_fields(expected[index]));
      }
      uint64_t digest = 0;
      const PackedSegments::SegmentList segments = table.list_segments();
      ASSERT_EQ(segments.size(), expected.size());
      for (const auto& [listed_index, segment] : segments) {
        ASSERT_EQ(list_fields(segment), list_fields(expected.at(listed_index)));
        digest += compute_segment_digest(listed_index, segment.range.size_bytes, segment.checksum);
      }
      ASSERT_EQ(table.get_digest(), digest);
    }
  }
}

TEST(PackedSegmentsTest, AppendsAStoredTableAsItsSegments) {
  std::mt19937_64 random(1);
  size_t appended_count = 0;
  for (int round = 0; round < 200; ++round) {
    PackedSegments expected;
    std::array<PackedSegments, 2> parts;
    const uint32_t boundary = 1 + random() % 20;
    for (uint32_t index = 0; index < 30; index += 1 + random() % 3) {
      const StoredSegment segment = draw_stored_segment(random);
      expected.insert_segment(index, segment);
      parts.at(index < boundary ? 0 : 1).insert_segment(index, segment);
    }
    Bytes bytes;
    ByteWriter writer(bytes);
    parts[1].write_table(writer);
    ByteReader reader(bytes);
    const PackedSegments stored = PackedSegments::read_table(reader, 0, [](auto, const auto&) {});
    ASSERT_FALSE(parts[1].try_append_table(parts[0]));
    if (!parts[0].try_append_table(stored)) {
      ASSERT_FALSE(stored.list_segments().front().second.media_info);
      continue;
    }
    ++appended_count;
    const StoredSegment next = draw_stored_segment(random);
    std::array<Bytes, 2> outputs;
    for (PackedSegments* table : {&expected, parts.data()}) {
      table->insert_segment(30, next);
      ByteWriter table_writer(outputs.at(table == &expected ? 0 : 1));
      table->write_table(table_writer);
    }
    ASSERT_EQ(outputs[0], outputs[1]);
    ASSERT_EQ(parts[0].get_digest(), expected.get_digest());
    ASSERT_EQ(parts[0].has_all_media_info(), expected.has_all_media_info());
  }
  EXPECT_GT(appended_count, 100);
}

}  // namespace
}  // namespace zephyr::storage
