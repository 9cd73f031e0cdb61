// All links stall at once, as behind one overloaded host or switch.

#include <gtest/gtest.h>

#include "forwarding/test_overlay.h"

namespace zephyr {
namespace {

constexpr int site_count = 10;
constexpr int node_count = 3;
constexpr double link_delay_ms = 10;
constexpr NodeId source_node = make_node(0);

std::vector<TestLink> make_links() {
  std::vector<TestLink> links;
  for (int site = 0; site < site_count; ++site) {
    for (const int distance : {1, 2}) {
      links.push_back({site, (site + distance) % site_count, {.delay_ms = link_delay_ms}});
    }
  }
  return links;
}

struct RingNetwork {
  void set_delay(const TestLink& link, double delay_ms) {
    overlay.get_link(link.first, link.second).set_conditions({.delay_ms = delay_ms});
    overlay.get_link(link.second, link.first).set_conditions({.delay_ms = delay_ms});
  }

  /// A link keeps the order, so the later datagrams wait for the delayed ones.
  void stall_links(Duration duration) {
    for (Duration remaining = duration; remaining >= 0ms; remaining -= 5ms) {
      for (const TestLink& link : links) {
        set_delay(link, link_delay_ms + to_milliseconds(remaining));
      }
      overlay.run_for(5ms);
    }
  }

  void send_messages(NodeId destination, int count, Duration lifetime) {
    for (int index = 0; index < count; ++index) {
      overlay.get_backbone(source_node)
          .send_message(destination, Service::session, Bytes(100), {.lifetime = lifetime},
                        overlay.get_node_time(source_node));
    }
  }

  double sum_metric(std::string_view name) {
    double sum = 0;
    for (int index = 0; index < site_count * node_count; ++index) {
      sum += overlay.read_metric(make_node(index / node_count, index % node_count), name);
    }
    return sum;
  }

  std::vector<TestLink> links = make_links();
  TestOverlay overlay{std::vector(site_count, node_count), links};
};

double count_packets_during_stalls(int message_count) {
  constexpr NodeId destination = make_node(site_count / 2);
  RingNetwork network;
  network.send_messages(destination, message_count, 2s);
  for (int index = 0; index < 8; ++index) {
    network.stall_links(180ms);
    network.overlay.run_for(15ms);
  }
  network.overlay.run_for(1s);
  EXPECT_EQ(network.overlay.get_messages(destination).size(), message_count);
  return network.sum_metric("forwarding_sent_packets_total");
}

TEST(NetworkStallTest, ForwardsNoRepeatedCopiesOfAMessage) {
  constexpr int message_count = 500;
  const double packet_count =
      count_packets_during_stalls(message_count) - count_packets_during_stalls(0);
  // Nodes that forward every copy send 174 packets per message.
  EXPECT_LT(packet_count / message_count, 120);
}

double count_detours_at_link_failure(Duration message_lifetime) {
  RingNetwork network;
  network.overlay.set_link_failed(0, 1, true);
  for (int index = 0; index < 100; ++index) {
    network.send_messages(make_node(1), 1, message_lifetime);
    network.overlay.run_for(5ms);
  }
  return network.sum_metric("forwarding_detoured_packets_total");
}

TEST(NetworkStallTest, SendsNoMessageOnADetourThatExceedsItsLifetime) {
  EXPECT_GT(count_detours_at_link_failure(30ms), 0);
  EXPECT_EQ(count_detours_at_link_failure(15ms), 0);
}

TEST(NetworkStallTest, StallOfAllLinksAddsLittleTraffic) {
  RingNetwork network;
  for (int site = 0; site < site_count; ++site) {
    network.overlay.start_stream(static_cast<StreamId>(site + 1), make_node(site),
                                 {make_node((site + site_count / 2) % site_count)});
  }
  network.overlay.run_for(2s);
  const auto count_sent_bytes = [&](Duration stall_duration) {
    const double initial_bytes = network.sum_metric("channel_sent_bytes_total");
    network.stall_links(stall_duration);
    network.overlay.run_for(500ms - stall_duration);
    return network.sum_metric("channel_sent_bytes_total") - initial_bytes;
  };
  const double normal_bytes = count_sent_bytes(0ms);
  const double traffic_ratio = count_sent_bytes(120ms) / normal_bytes;
  EXPECT_LT(traffic_ratio, 1.5);
}

TEST(NetworkStallTest, RepairsTwoSimultaneousLinkFailures) {
  constexpr NodeId viewer = make_node(2);
  RingNetwork network;
  network.overlay.start_stream(test_stream, source_node, {viewer});
  network.overlay.run_for(2s);
  network.overlay.set_link_failed(0, 1, true);
  network.overlay.set_link_failed(0, 2, true);
  network.overlay.run_for(1s);
  network.overlay.finish_streams();
  const StreamLog& log = network.overlay.get_log(viewer);
  EXPECT_EQ(log.sequences.size(), network.overlay.get_sent_frame_count());
  EXPECT_LT(log.max_stall, 350ms);
}

}  // namespace
}  // namespace zephyr
