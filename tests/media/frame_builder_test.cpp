#include "media/frame_builder.h"

#include <gtest/gtest.h>

#include "base/thread_cpu_time.h"

namespace zephyr {
namespace {

/// Returns the CPU time of `task` with a video record of `unit_count` empty units.
Duration measure_with_record(size_t unit_count, const std::function<void(FrameBuilder&)>& task) {
  constexpr uint8_t prefix_sei_type = 39;
  Bytes record(22, 3);
  ByteWriter writer(record);
  writer.write_bytes(Bytes{1, prefix_sei_type});
  writer.write_uint<2>(unit_count);
  writer.write_bytes(Bytes(2 * unit_count));
  FrameBuilder builder;
  builder.set_record(Track::video, Codec::hevc, record);
  const Duration start_time = read_thread_cpu_time(pthread_self());
  task(builder);
  return read_thread_cpu_time(pthread_self()) - start_time;
}

TEST(FrameBuilderTest, KeyframeCostsTheSameWithAnyRecord) {
  const auto build_keyframes = [](FrameBuilder& builder) {
    const SharedBytes payload(Bytes{0, 0, 0, 3, 0x26, 1, 0x88});
    for (int count = 0; count < 20'000; ++count) {
      ASSERT_TRUE(builder.build_frame(Codec::hevc, {.is_keyframe = true, .payload = payload}));
    }
  };
  EXPECT_LT(measure_with_record(32'000, build_keyframes),
            5 * measure_with_record(1, build_keyframes) + 20ms);
}

TEST(FrameBuilderTest, AudioRecordCostsTheSameWithAnyVideoRecord) {
  const auto change_records = [](FrameBuilder& builder) {
    for (int count = 0; count < 200'000; ++count) {
      builder.set_record(Track::audio, Codec::aac, Bytes{0x12, static_cast<uint8_t>(count)});
    }
  };
  EXPECT_LT(measure_with_record(32'000, change_records),
            5 * measure_with_record(1, change_records) + 20ms);
}

}  // namespace
}  // namespace zephyr
