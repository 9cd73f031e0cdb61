#include "wire/replay_timeline.h"

#include <gmock/gmock.h>

#include "timeline_builder.h"
#include "wire/replay_cursor.h"

namespace zephyr {
namespace {

std::vector<JoinedEntry> join_segments(TimelineState state,
                                       std::span<const TimelineEntry> timeline) {
  std::vector<JoinedEntry> entries;
  for (const TimelineEntry& segment : timeline) {
    if (const auto entry = append_to_timeline(state, segment)) {
      entries.push_back(*entry);
    }
  }
  entries.push_back(close_part(state));
  return entries;
}

TEST(ReplayTimelineTest, EntriesAdjoinAndCoverEverySegment) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    const std::vector<JoinedEntry> entries = join_segments({}, create_random_timeline(seed, 100));
    for (size_t index = 1; index < entries.size(); ++index) {
      const JoinedEntry& previous = entries[index - 1];
      const JoinedEntry& entry = entries[index];
      ASSERT_GT(previous.duration, 0s) << seed;
      ASSERT_TRUE(previous.end_times == entry.start_times) << seed;
      ASSERT_EQ(entry.first_position - previous.first_position,
                std::max<size_t>(previous.segment_start_times.size(), 1));
    }
  }
}

TEST(ReplayTimelineTest, NextPartChangesNoEntryOfAClosedPart) {
  size_t part_count = 0;
  for (uint32_t seed = 0; seed < 30; ++seed) {
    const std::vector<TimelineEntry> timeline = create_random_timeline(seed, 100);
    const std::vector<JoinedEntry> all_entries = join_segments({}, timeline);
    for (size_t count = 1; count < timeline.size(); ++count) {
      if ((timeline[count].is_late && !timeline[count - 1].is_late) ||
          timeline[count].info.id.generation != timeline[count - 1].info.id.generation) {
        const std::vector<JoinedEntry> entries =
            join_segments({}, std::span(timeline).first(count));
        ASSERT_TRUE(std::ranges::equal(entries, std::span(all_entries).first(entries.size())));
        ASSERT_GT(all_entries.at(entries.size()).discontinuity_number,
                  entries.back().discontinuity_number);
        ++part_count;
      }
    }
  }
  EXPECT_GT(part_count, 10);
}

TEST(ReplayTimelineTest, CutsOnlyAnEntryWhoseRoundedDurationExceedsTheTarget) {
  EXPECT_EQ(count_slices(1ms, 10s), 1);
  EXPECT_EQ(count_slices(10'499ms, 10s), 1);
  EXPECT_EQ(count_slices(10'500ms, 10s), 2);
  EXPECT_EQ(count_slices(20'499ms, 10s), 2);
}

TEST(ReplayCursorTest, ContinuesTheTimelineAtAnyTrimPoint) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    const std::vector<TimelineEntry> timeline = create_random_timeline(seed, 80);
    const std::vector<JoinedEntry> all_entries = join_segments({}, timeline);
    std::string cursor;
    for (size_t count = 1; count <= timeline.size(); ++count) {
      advance_replay_cursor(cursor, std::span(timeline).subspan(count - 1, 1), {},
                            {.generation = UINT64_MAX});
      ASSERT_LE(cursor.size(), 4096 * parse_replay_cursors({}, cursor).value().size());
      const std::vector<JoinedEntry> entries =
          join_segments(parse_replay_cursors({}, cursor).value().front().joined_state,
                        std::span(timeline).subspan(count));
      ASSERT_TRUE(std::ranges::equal(entries, std::span(all_entries).last(entries.size())))
          << "seed " << seed << ", " << count << " trimmed segments";
    }
  }
}

TEST(ReplayCursorTest, RefusesTruncatedCursorAndUnknownVersion) {
  std::string cursor;
  advance_replay_cursor(cursor, create_random_timeline(0, 1), {}, {.generation = UINT64_MAX});
  for (size_t size = 1; size < cursor.size(); ++size) {
    EXPECT_FALSE(parse_replay_cursors({}, cursor.substr(0, size))) << size;
  }
  ++cursor.front();
  EXPECT_FALSE(parse_replay_cursors({}, cursor));
}

}  // namespace
}  // namespace zephyr
