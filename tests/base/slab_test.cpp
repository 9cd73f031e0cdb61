#include "base/slab.h"

#include <gtest/gtest.h>

#include <thread>

namespace zephyr {
namespace {

TEST(SlabTest, BuffersAndObjectsOutliveTheirThreadWithoutOverlap) {
  constexpr size_t size_step = 13;
  std::vector<std::shared_ptr<const SharedBytes>> buffers;
  std::thread([&] {
    for (size_t index = 0; index < 500; ++index) {
      buffers.push_back(make_slab_shared(copy_to_slab(Bytes(index * size_step, index % 256))));
    }
  }).join();
  for (size_t index = 0; index < buffers.size(); ++index) {
    EXPECT_EQ(to_bytes(buffers[index]->get_span()), Bytes(index * size_step, index % 256));
    buffers[index].reset();
  }
}

TEST(SlabTest, FreesSlabWithItsLastObject) {
  std::weak_ptr<uint8_t[]> slab;
  std::shared_ptr<const int> object;
  std::thread([&] {
    slab = allocate_slab_buffer(1);
    object = make_slab_shared(7);
  }).join();
  EXPECT_EQ(*object, 7);
  object.reset();
  EXPECT_TRUE(slab.expired());
}

}  // namespace
}  // namespace zephyr
