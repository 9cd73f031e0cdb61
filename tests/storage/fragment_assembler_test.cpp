#include "storage/fragment_assembler.h"

#include <gtest/gtest.h>

namespace zephyr::storage {
namespace {

class FragmentAssemblerTest : public testing::Test {
 protected:
  /// The fragment's only byte is its index.
  std::optional<Bytes> add_fragment(uint64_t message_id, uint8_t index, uint32_t count,
                                    NodeId source = {}) {
    pb::Fragment fragment;
    fragment.set_message_id(message_id);
    fragment.set_index(index);
    fragment.set_count(count);
    return assembler.add_fragment(source, fragment, Bytes{index}, now);
  }

  TimePoint now{1h};
  TimerQueue timers;
  FragmentAssembler assembler{timers};
};

TEST_F(FragmentAssemblerTest, JoinsReorderedAndDuplicatedFragmentsOfOneSourceAndMessage) {
  EXPECT_FALSE(add_fragment(1, 2, 3));
  EXPECT_FALSE(add_fragment(1, 2, 3));
  EXPECT_FALSE(add_fragment(1, 0, 3));
  EXPECT_FALSE(add_fragment(2, 1, 3));
  EXPECT_FALSE(add_fragment(1, 1, 3, {SiteId{1}, 0}));
  EXPECT_EQ(add_fragment(1, 1, 3), (Bytes{0, 1, 2}));
  EXPECT_EQ(assembler.get_dropped_count(), 0);
}

TEST_F(FragmentAssemblerTest, DropsInvalidFragments) {
  EXPECT_FALSE(add_fragment(1, 0, 0));
  EXPECT_FALSE(add_fragment(1, 0, FragmentAssembler::max_fragment_count + 1));
  EXPECT_FALSE(add_fragment(1, 0, 2));
  EXPECT_FALSE(add_fragment(1, 2, 2));
  EXPECT_FALSE(add_fragment(1, 2, 3));
  EXPECT_EQ(assembler.get_dropped_count(), 4);
}

TEST_F(FragmentAssemblerTest, FullBufferCompletesItsMessagesAndFreesTheIncompleteOnes) {
  for (uint64_t message_id = 0; message_id <= 128; ++message_id) {
    add_fragment(message_id, 0, 2);
  }
  EXPECT_EQ(assembler.get_dropped_count(), 1);
  EXPECT_TRUE(add_fragment(0, 1, 2));
  timers.advance_time(now += 5s);
  EXPECT_EQ(timers.get_next_wakeup(), never);
  EXPECT_FALSE(add_fragment(1, 1, 2));
  EXPECT_TRUE(add_fragment(1, 0, 2));
}

}  // namespace
}  // namespace zephyr::storage
