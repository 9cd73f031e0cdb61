#include <gmock/gmock.h>

#include "session/session_cluster.h"

namespace zephyr {
namespace {

constexpr size_t bundling_member_count = 3;
constexpr size_t remote_edge = 3;
constexpr size_t first_bundled_edge = 4;
constexpr size_t bundled_edge_count = 8;
constexpr size_t primary_aggregator = first_bundled_edge + bundled_edge_count - 1;
constexpr size_t backup_aggregator = primary_aggregator - 1;

/// A cell of three, one edge with a site of its own, and a site whose edges each have a publisher.
class BundlingCluster : public SessionCluster {
 public:
  /// With `site_size` 1, the edges have a site each, and bundle nothing.
  explicit BundlingCluster(Duration path_delay, size_t site_size = bundled_edge_count)
      : SessionCluster(primary_aggregator + 1, bundling_member_count, {},
                       /*has_configuration=*/false, site_size) {
    set_path_delay(path_delay);
    EXPECT_TRUE(run_until_ready());
    for (size_t edge = first_bundled_edge; edge <= primary_aggregator; ++edge) {
      const std::string name = fmt::format("home.phone{}", edge);
      publishers_[edge] = claim_stream(edge, name, obtain_ticket(edge, name), 0);
      EXPECT_TRUE(run_until_accepted(publishers_[edge]));
      run_for(13ms);
    }
    run_for(5s);
  }
  ~BundlingCluster() { EXPECT_THAT(get_violations(), testing::IsEmpty()); }

  /// The time in the next `duration` in which an edge other than the aggregators has no lease.
  Duration measure_lapse_time(Duration duration) {
    Duration lapse_time{};
    for (Duration time{}; time < duration; time += 1ms) {
      run_for(1ms);
      const bool has_lapse = std::ranges::any_of(publishers_, [&](const auto& entry) {
        return entry.first < backup_aggregator && !has_lease(entry.second);
      });
      lapse_time += has_lapse ? 1ms : 0ms;
    }
    return lapse_time;
  }

  /// Cuts `edge` off, and returns the time until `remote_edge` has its stream.
  Duration measure_takeover_time(size_t edge) {
    const std::string name = get_history(publishers_.at(edge)).name.get_text();
    const Bytes ticket = obtain_ticket(remote_edge, name);
    isolate_node(edge);
    const TimePoint start_time = get_time();
    EXPECT_TRUE(run_until_accepted(claim_stream(remote_edge, name, ticket, 0)));
    return get_time() - start_time;
  }

 private:
  /// By edge.
  std::map<size_t, PublisherId> publishers_;
};

TEST(MessageBundlerTest, SendsTwoMessagesPerRegistrarAndIntervalForAWholeSite) {
  BundlingCluster cluster(40ms);
  size_t heartbeat_count = 0;
  size_t renewal_count = 0;
  cluster.set_delay_function([&](size_t source, size_t destination, const auto& message) {
    heartbeat_count += destination < bundling_member_count ? 1 : 0;
    renewal_count += source < bundling_member_count && !message.has_disk_announcement() ? 1 : 0;
    return std::min(source, destination) < first_bundled_edge ? 40ms : 0ms;
  });
  EXPECT_EQ(cluster.measure_lapse_time(2s), 0ms);
  constexpr size_t expected_count = 2 * bundling_member_count * 20;
  EXPECT_NEAR(heartbeat_count, expected_count, 2 * bundling_member_count);
  EXPECT_NEAR(renewal_count, expected_count, 2 * bundling_member_count);
}

TEST(MessageBundlerTest, KeepsTheOtherLeasesWhenOneAggregatorHangsOrStops) {
  for (const Duration path_delay : {5ms, 150ms}) {
    for (const size_t aggregator : {primary_aggregator, backup_aggregator}) {
      BundlingCluster cluster(path_delay);
      cluster.pause_node(aggregator, 3s);
      EXPECT_EQ(cluster.measure_lapse_time(6s), 0ms);
      cluster.stop_node(aggregator);
      EXPECT_EQ(cluster.measure_lapse_time(3s), 0ms);
    }
  }
}

TEST(MessageBundlerTest, BypassesTwoHungAggregators) {
  BundlingCluster cluster(40ms);
  cluster.pause_node(primary_aggregator, 10s);
  cluster.pause_node(backup_aggregator, 10s);
  EXPECT_LE(cluster.measure_lapse_time(2s), 150ms);
}

TEST(MessageBundlerTest, DoesNotBundleWhileALeaseHasLittleSlack) {
  BundlingCluster cluster(40ms);
  size_t bundle_count = 0;
  // The views keep the shorter delay, so 60 ms of each lease are left at its renewal.
  cluster.set_delay_function([&](size_t source, size_t destination, const auto& message) {
    bundle_count += message.has_bundle() ? 1 : 0;
    return std::min(source, destination) < first_bundled_edge ? 110ms : 0ms;
  });
  cluster.run_for(1s);
  bundle_count = 0;
  EXPECT_EQ(cluster.measure_lapse_time(5s), 0ms);
  EXPECT_EQ(bundle_count, 0);
}

TEST(MessageBundlerTest, DoesNotDelayATakeover) {
  const auto measure_longest_takeover = [](size_t site_size) {
    Duration longest_time{};
    for (Duration offset{}; offset < 100ms; offset += 4ms) {
      BundlingCluster cluster(40ms, site_size);
      cluster.run_for(offset);
      longest_time = std::max(longest_time, cluster.measure_takeover_time(first_bundled_edge));
    }
    return longest_time;
  };
  // The offsets find each maximum to within their step.
  EXPECT_LE(measure_longest_takeover(bundled_edge_count), measure_longest_takeover(1) + 4ms);
}

TEST(MessageBundlerTest, KeepsOneLeaseHolderDespitePausesAndClockDrift) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::mt19937_64 random(seed);
    BundlingCluster cluster(1ms * (random() % 50));
    for (size_t node = 0; node <= primary_aggregator; ++node) {
      cluster.set_clock_rate(node, random() % 2 == 0 ? 0.977 : 1.023);
    }
    for (size_t edge = first_bundled_edge; edge < first_bundled_edge + 4; ++edge) {
      for (const size_t node : {primary_aggregator, backup_aggregator, random() % 3}) {
        cluster.pause_node_within_step(node, 1ms * (random() % 400));
      }
      cluster.run_for(1ms * (random() % 800));
      cluster.measure_takeover_time(edge);
      cluster.run_for(500ms);
      cluster.restore_links();
      cluster.run_for(3s);
    }
  }
}

TEST(DeferredRenewalTest, AnswersARequestWithOneRenewal) {
  BundlingCluster cluster(10ms, /*site_size=*/1);
  size_t heartbeat_count = 0;
  size_t renewal_count = 0;
  cluster.set_delay_function([&](size_t source, size_t destination, const auto& message) {
    heartbeat_count += source == first_bundled_edge && message.has_heartbeat() ? 1 : 0;
    renewal_count += destination == first_bundled_edge && message.has_renewal() ? 1 : 0;
    return 10ms;
  });
  for (int index = 0; index < 20; ++index) {
    cluster.obtain_ticket(first_bundled_edge, fmt::format("home.other{}", index));
  }
  EXPECT_LE(renewal_count, heartbeat_count * 11 / 10);
}

}  // namespace
}  // namespace zephyr
