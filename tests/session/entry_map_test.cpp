#include "session/entry_map.h"

#include <gtest/gtest.h>

#include <random>

namespace zephyr {
namespace {

auto tie_entry_fields(const RegistrarEntry& entry) {
  return std::tie(entry.name, entry.record, entry.record.stop_generation,
                  entry.record.is_interrupted, entry.reserved_generation, entry.ban,
                  entry.start_time_s, entry.acceptance, entry.ticket_generation,
                  entry.last_start_nonce, entry.last_request_time, entry.contention_time,
                  entry.ticket_time, entry.previous_epoch, entry.epoch_change_time,
                  entry.is_previous_epoch_stopped, entry.confirming_recovery, entry.key);
}

TEST(PackedEntryTest, KeepsEveryField) {
  std::mt19937_64 random(1);
  const auto draw_value = [&] { return random() % 4 == 0 ? 0 : random() >> random() % 64; };
  const auto draw_epoch = [&] {
    return Epoch{draw_value(), draw_value(), static_cast<uint32_t>(draw_value()), draw_value()};
  };
  const auto draw_time = [&] {
    const std::array times{TimePoint::min(), never, TimePoint(Duration(draw_value()))};
    return times[random() % times.size()];
  };
  for (int index = 0; index < 10'000; ++index) {
    const RegistrarEntry entry{
        *StreamName::parse(std::string(1 + random() % StreamName::max_length, 'a')),
        {draw_epoch(),
         static_cast<StreamState>(random() % 4),
         {static_cast<SiteId>(random() % 255), static_cast<NodeIndex>(random() % 128)},
         {draw_value()},
         draw_value(),
         random() % 2 == 0},
        draw_value(),
        {draw_value(), draw_value()},
        draw_value(),
        static_cast<proto::session::Acceptance>(random() % proto::session::Acceptance_ARRAYSIZE),
        draw_value(),
        draw_value(),
        draw_time(),
        draw_time(),
        draw_time(),
        draw_epoch(),
        draw_time(),
        random() % 2 == 0,
        draw_value(),
        {StreamId{random()}, 1}};
    const RegistrarEntry unpacked = PackedEntry(entry).unpack_entry(entry.key);
    ASSERT_TRUE(tie_entry_fields(unpacked) == tie_entry_fields(entry)) << "entry " << index;
  }
}

TEST(EntryMapTest, IteratesOverChangesBeforeAndAfterTheyArePacked) {
  const StreamName name = *StreamName::parse("changed");
  EntryMap entries;
  entries.add_entry(name).reserved_generation = 1;
  entries.pack_entries();
  entries.find_entry(name)->reserved_generation = 2;
  EXPECT_EQ(entries.begin()->second.reserved_generation, 2);
  entries.pack_entries();
  EXPECT_EQ(entries.begin()->second.reserved_generation, 2);

  entries.erase_entry(entries.find_entry(name)->key);
  entries.pack_entries();
  EXPECT_EQ(entries.size(), 0);
}

}  // namespace
}  // namespace zephyr
