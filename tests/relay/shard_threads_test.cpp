// The parts of `ShardPool`: socket steering, the number of threads, and the detection of hangs.

#include <gtest/gtest.h>
#include <poll.h>

#include <future>
#include <thread>

#include "forwarding/lane.h"
#include "net/udp_socket.h"
#include "relay/shard_pool.h"
#include "relay/shard_sockets.h"
#include "relay/thread_count_controller.h"
#include "relay/thread_watchdog.h"

namespace zephyr {
namespace {

TEST(ShardSocketsTest, KernelSteersEachLaneToItsShard) {
  const SocketAddress any_port = *SocketAddress::resolve("127.0.0.1:0");
  const std::vector<FileDescriptor> sockets = bind_shard_sockets(any_port, 5);
  UdpSocket sender(any_port);
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Bytes datagram(40);
    write_datagram_header({.type = static_cast<DatagramType>(seed % 4),
                           .sender = unpack_node_id(mix_bits(seed)),
                           .lane = static_cast<LaneIndex>(seed / 4 % max_lane_count)},
                          datagram);
    sender.queue_datagram(SocketAddress::from_socket(sockets[0].get_value()), datagram);
    sender.flush_datagrams();
    pollfd expected{sockets[select_datagram_shard(datagram, sockets.size())].get_value(), POLLIN};
    ASSERT_EQ(poll(&expected, 1, 10'000), 1) << "seed " << seed;
    ASSERT_EQ(recv(expected.fd, datagram.data(), datagram.size(), 0), datagram.size());
  }
}

TEST(ShardSocketsTest, RefusesThePortOfAnotherRelay) {
  const auto sockets = bind_shard_sockets(*SocketAddress::resolve("127.0.0.1:0"), 4);
  EXPECT_THROW(bind_shard_sockets(SocketAddress::from_socket(sockets[0].get_value()), 4),
               std::runtime_error);
}

TEST(ShardPoolDeathTest, AbortsIfTheControlThreadHangsWithoutShardThreads) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto block_control_thread = [] {
    const Clock clock;
    ShardPool pool({.address = *SocketAddress::resolve("127.0.0.1:0")}, clock);
    pool.get_control_loop().start_iteration();
    std::this_thread::sleep_for(4 * ThreadWatchdog::hang_timeout);
  };
  EXPECT_EXIT(block_control_thread(), testing::KilledBySignal(SIGABRT), "");
}

/// Spreads `cores` of shard work evenly over the controller's threads for 10 s.
size_t settle_thread_count(ThreadCountController& controller, double cores, TimePoint& now) {
  for (const TimePoint end = now + 10s; now < end; now += 40ms) {
    const size_t count = controller.get_thread_count();
    std::vector<double> utilizations(count + 1, std::min(cores / std::max(count, 1UZ), 1.0));
    utilizations[0] = count == 0 ? utilizations[0] : 0.02;
    controller.record_utilizations(utilizations, now);
  }
  return controller.get_thread_count();
}

TEST(ThreadCountControllerTest, UsesAsFewThreadsAsKeepUp) {
  ThreadCountController controller(12);
  TimePoint now;
  EXPECT_EQ(settle_thread_count(controller, 0.7, now), 0);
  EXPECT_EQ(settle_thread_count(controller, 0.8, now), 2);
  EXPECT_EQ(settle_thread_count(controller, 1.6, now), 4);
  EXPECT_EQ(settle_thread_count(controller, 9, now), 12);
  EXPECT_EQ(settle_thread_count(controller, 1.6, now), 4);
  EXPECT_EQ(settle_thread_count(controller, 0.3, now), 0);
}

TEST(ThreadCountControllerTest, DoublesWithEachSaturatedSample) {
  ThreadCountController controller(8);
  for (const size_t expected_count : {2, 4, 8, 8}) {
    controller.record_utilizations(std::vector(controller.get_thread_count() + 1, 0.95), {});
    EXPECT_EQ(controller.get_thread_count(), expected_count);
  }
}

class StarvedControlThreadTest : public testing::Test {
 protected:
  static constexpr LoopLoad starved_load{
      .utilization = 1, .cpu_wait_ratio = 0.8, .running_ratio = 0.2, .is_saturated = true};
  static constexpr LoopLoad normal_load{.utilization = 0.2, .running_ratio = 0.2};

  /// Returns the share of `duration` in which the shards had their own threads.
  double measure_split_ratio(Duration duration, const LoopLoad& control_load,
                             const LoopLoad& shard_load) {
    Duration split_duration{};
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 40ms) {
      const size_t count = controller_.get_thread_count();
      controller_.record_utilizations(std::vector(count + 1, 0.2), now_, control_load,
                                      count > 0 ? shard_load : LoopLoad{});
      split_duration += controller_.get_thread_count() > 0 ? 40ms : 0ms;
    }
    return to_seconds(split_duration) / to_seconds(duration);
  }

  ThreadCountController controller_{8};
  TimePoint now_;
};

TEST_F(StarvedControlThreadTest, MovesItsShardsToFreeCoresUntilItHasItsCoreAgain) {
  EXPECT_EQ(measure_split_ratio(20s, starved_load, normal_load), 1);
  EXPECT_EQ(controller_.get_thread_count(), 2);
  measure_split_ratio(3s, normal_load, normal_load);
  EXPECT_EQ(controller_.get_thread_count(), 0);
}

TEST_F(StarvedControlThreadTest, RarelyStartsThreadsIfNoCoreIsFree) {
  EXPECT_LT(measure_split_ratio(120s, starved_load, starved_load), 0.2);
}

TEST(ThreadCountControllerTest, KeepsOneShardOnTheControlThread) {
  ThreadCountController controller(1);
  TimePoint now;
  EXPECT_EQ(settle_thread_count(controller, 1, now), 0);
}

/// Checks a thread for 6 s, in which it uses `cpu_ratio` of a core.
bool is_taken_for_hung(pid_t thread_id, uint64_t progress, uint64_t progress_step,
                       double cpu_ratio) {
  ThreadWatchdog watchdog;
  for (int count = 0; count < 60; ++count) {
    watchdog.check_thread(thread_id, progress + count * progress_step, from_seconds(cpu_ratio / 10),
                          100ms);
  }
  return watchdog.is_hung();
}

TEST(ThreadWatchdogTest, TellsALoopFromAWaitForTheProcessor) {
  EXPECT_TRUE(is_taken_for_hung(gettid(), 1, 0, 1));
  EXPECT_FALSE(is_taken_for_hung(gettid(), 1, 0, 0));
  EXPECT_FALSE(is_taken_for_hung(gettid(), 1, 2, 1));
}

TEST(ThreadWatchdogTest, TellsADeadlockFromAWaitForWork) {
  std::promise<pid_t> thread_id;
  std::promise<void> release;
  const std::jthread thread([&] {
    thread_id.set_value(gettid());
    release.get_future().wait();
  });
  const pid_t id = thread_id.get_future().get();
  // The thread is runnable until it has reached its wait.
  bool is_hung = false;
  for (int attempt = 0; attempt < 1000 && !is_hung; ++attempt) {
    std::this_thread::sleep_for(10ms);
    is_hung = is_taken_for_hung(id, 1, 0, 0);
  }
  EXPECT_TRUE(is_hung);
  EXPECT_FALSE(is_taken_for_hung(id, 2, 0, 0));
  release.set_value();
}

}  // namespace
}  // namespace zephyr
