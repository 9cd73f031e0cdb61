#include <gmock/gmock.h>

#include "metric_sum.h"
#include "routing/router_network.h"

namespace zephyr {
namespace {

constexpr int site_count = 40;
constexpr Duration link_delay = 10ms;
constexpr Duration step = 10ms;
/// `RouterNetwork` detects a failure after 200 ms.
constexpr Duration undelayed_reaction_time = 200ms + 2 * step;

std::vector<TestLink> make_links() {
  std::vector<TestLink> links;
  for (int site = 0; site < site_count; ++site) {
    links.push_back({site, (site + 1) % site_count, link_delay});
    links.push_back({site, (site + 7) % site_count, link_delay});
  }
  return links;
}

class CongestionTest : public testing::Test {
 protected:
  void set_queue_delay(Duration queue_delay) {
    for (const TestLink& link : links) {
      network.get_direction(link.first, link.second).delay = link_delay + queue_delay;
      network.get_direction(link.second, link.first).delay = link_delay + queue_delay;
    }
  }

  /// Changes every delay until the sites have used their budgets for costs.
  void start_congestion() {
    for (int index = 0; index < 20; ++index) {
      set_queue_delay(index % 2 == 0 ? 40ms : 20ms);
      network.run_for(100ms);
    }
  }

  double read_metric(std::string_view name) {
    return sum_metric(network.get_router(to_node(0)), name);
  }

  /// Fails and restores the link from site 0 to site 1, once per 300 ms.
  double count_flap_advertisements(int flap_count) {
    const double initial_count = read_metric("link_state_originated_total");
    for (int index = 0; index < flap_count; ++index) {
      network.set_link_failed(0, 1, true);
      network.run_for(250ms);
      network.set_link_failed(0, 1, false);
      network.run_for(50ms);
    }
    return read_metric("link_state_originated_total") - initial_count;
  }

  bool is_link_up(int neighbor) {
    return network.get_router(to_node(0))
        .find_base_link_delay(to_site(0), to_site(neighbor))
        .has_value();
  }

  std::vector<TestLink> links = make_links();
  RouterNetwork network{std::vector(site_count, 1), links};
};

TEST_F(CongestionTest, BoundsAdvertisementsAndViewUpdatesWhileEveryStatusFlaps) {
  const auto flap_statuses = [&](Duration duration) {
    for (int index = 0; index < duration / step; ++index) {
      for (int site = index % 5; site < site_count; site += 5) {
        network.get_router(to_node(site))
            .set_local_status({.is_accepting_clients = index / 5 % 2 == 0}, network.now);
      }
      network.run_for(step);
    }
  };
  const Router& router = network.get_router(to_node(0));
  const uint64_t initial_version = router.get_version();
  flap_statuses(1s);
  // One update per 10 ms, the burst, and those for the local site.
  EXPECT_LE(router.get_version() - initial_version, 100 + 20 + 20);
  flap_statuses(1s);
  const double initial_count = read_metric("link_state_originated_total");
  flap_statuses(3s);
  EXPECT_LE(read_metric("link_state_originated_total") - initial_count, 4);

  network.run_for(2s);
  for (int site = 0; site < site_count; ++site) {
    EXPECT_EQ(
        router.find_node_status(to_node(site))->is_accepting_clients,
        network.get_router(to_node(site)).find_node_status(to_node(site))->is_accepting_clients);
  }
}

/// The parameter is the number of short outages of all links during the overload.
class SharedQueueTest : public CongestionTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(OutageCounts, SharedQueueTest, testing::Values(0, 2));

TEST_P(SharedQueueTest, DrainsAfterOverload) {
  // All messages pass one queue, whose delay every link measures.
  constexpr double service_bytes_per_second = 1e6;
  constexpr Duration max_queue_delay = 500ms;
  Duration queue_delay = max_queue_delay;
  const auto measure_peak_queue_delay = [&](Duration duration) {
    Duration peak_delay{};
    for (Duration elapsed{}; elapsed < duration; elapsed += step) {
      set_queue_delay(queue_delay);
      network.inter_site_message_bytes = 0;
      network.run_for(step);
      const Duration service_time =
          from_seconds(network.inter_site_message_bytes / service_bytes_per_second);
      queue_delay = std::clamp(queue_delay + service_time - step, Duration{}, max_queue_delay);
      peak_delay = std::max(peak_delay, queue_delay);
    }
    return peak_delay;
  };
  for (int index = 0; index < 2 * GetParam(); ++index) {
    for (const TestLink& link : links) {
      network.set_link_failed(link.first, link.second, index % 2 == 0);
    }
    measure_peak_queue_delay(250ms);
  }
  measure_peak_queue_delay(8s);
  EXPECT_LT(measure_peak_queue_delay(4s), step);
  EXPECT_EQ(network.get_router(to_node(0)).find_path_delay(to_site(14)), 2 * link_delay);
}

TEST_F(CongestionTest, SmallChangesOfBaseDelayAreRoutine) {
  const double initial_count = read_metric("link_state_originated_total");
  for (int index = 0; index < 100; ++index) {
    network.get_direction(0, 1).delay = link_delay + index % 2 * 5ms;
    network.run_for(50ms);
  }
  EXPECT_LE(read_metric("link_state_originated_total") - initial_count, 2);
}

TEST_F(CongestionTest, LimitsFlappingLinkWithUnusedBudget) {
  set_queue_delay(20ms);
  network.run_for(400ms);
  // 20 flaps are 40 state changes in 6 s. The budget holds 20 advertisements and gains 5 in 6 s.
  EXPECT_LE(count_flap_advertisements(20), 25);
  EXPECT_LE(count_flap_advertisements(20), 5);
  network.run_for(site_count * RouterConfig{}.cost_interval_per_site);
  EXPECT_TRUE(is_link_up(1));
}

TEST_F(CongestionTest, LimitsFlappingLinkWhileCongested) {
  start_congestion();
  EXPECT_LE(count_flap_advertisements(20), 16);
  network.run_for(site_count * RouterConfig{}.cost_interval_per_site);
  EXPECT_TRUE(is_link_up(1));
}

TEST_F(CongestionTest, LimitsFirstFlapsOfLinkWhileCongested) {
  start_congestion();
  EXPECT_LE(count_flap_advertisements(10), 8);
  network.run_for(site_count * RouterConfig{}.cost_interval_per_site);
  EXPECT_TRUE(is_link_up(1));
}

TEST_F(CongestionTest, FlappingLinkDoesNotDelayTheFailureOfAnotherLink) {
  count_flap_advertisements(41);
  network.set_link_failed(0, 7, true);
  network.run_for(undelayed_reaction_time);
  EXPECT_FALSE(is_link_up(7));
}

TEST_F(CongestionTest, SendsDigestAfterEveryOutage) {
  const auto count_bytes_after_outage = [&](Duration duration) {
    const double initial_bytes = read_metric("link_state_sent_bytes_total");
    Router& router = network.get_router(to_node(0));
    router.handle_channel_report(to_node(1), {.is_up = false}, network.now);
    router.handle_channel_report(to_node(1), {.is_up = true}, network.now + duration);
    return read_metric("link_state_sent_bytes_total") - initial_bytes;
  };
  EXPECT_GT(count_bytes_after_outage(0s), 0);
  start_congestion();
  EXPECT_GT(count_bytes_after_outage(0s), 0);
  EXPECT_GT(count_bytes_after_outage(10s), 0);
}

TEST_F(CongestionTest, AdvertisesStatusChangesAndFailureAtOnceWhileCongested) {
  start_congestion();
  for (int index = 0; index < 10; ++index) {
    const bool is_writable = index % 2 == 0;
    network.get_router(to_node(0))
        .set_local_status({.is_store_writable = is_writable}, network.now);
    network.run_for(50ms);
    ASSERT_EQ(network.get_router(to_node(1)).find_node_status(to_node(0))->is_store_writable,
              is_writable);
  }
  network.kill_node(to_node(1));
  network.run_for(undelayed_reaction_time);
  EXPECT_FALSE(is_link_up(1));
}

TEST_F(CongestionTest, RepeatedFailuresOfManyLinksAreNotDelayed) {
  for (int index = 0; index < 16; ++index) {
    const bool is_failed = index % 2 == 0;
    for (int site = 0; site < site_count; ++site) {
      network.set_link_failed(site, (site + 1) % site_count, is_failed);
    }
    network.run_for(undelayed_reaction_time);
    ASSERT_NE(is_link_up(1), is_failed);
  }
}

TEST_F(CongestionTest, DelayChangesOfFewLinksAreNotDelayed) {
  for (Duration delay = 30ms; delay < 200ms; delay += 20ms) {
    for (int site = 0; site < site_count; ++site) {
      network.get_direction(site, (site + 1) % site_count).delay = delay;
    }
    network.run_for(150ms);
    ASSERT_EQ(network.get_router(to_node(0)).get_routes().find_link_delay(to_site(0), to_site(1)),
              delay);
  }
}

}  // namespace
}  // namespace zephyr
