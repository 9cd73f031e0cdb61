#pragma once

#include <gmock/gmock.h>

#include <set>

#include "base/byte_codec.h"
#include "link/simulated_link.h"

namespace zephyr {

/// The content is a function of `id`, which the first four bytes hold.
inline Bytes make_content(uint32_t id, size_t size) {
  Bytes bytes;
  ByteWriter(bytes).write_uint<4>(id);
  while (bytes.size() < size) {
    bytes.push_back(static_cast<uint8_t>(mix_bits(uint64_t{id} << 32 | bytes.size())));
  }
  return bytes;
}

/// End 0 of the link sends, and end 1 receives.
class ChannelTest : public testing::Test {
 protected:
  void start_link(const LinkConditions& conditions, const ChannelConfig& config = {}) {
    link.emplace(conditions, config);
    link->ends[1].handle_packet = [this](const ReceivedPacket& packet) {
      const auto id = static_cast<uint32_t>(ByteReader(packet.bytes.get_span()).read_uint<4>());
      ASSERT_EQ(to_bytes(packet.bytes.get_span()), make_content(id, sent_sizes.at(id)));
      received_ids.push_back(id);
      last_packet = packet;
    };
    link->run_for(3s);
    ASSERT_EQ(get_sender().get_state(), ChannelState::up);
  }

  bool send_packet(size_t size, TrafficClass traffic_class = TrafficClass::media,
                   Duration lifetime = relay_frame_deadline) {
    const SharedBytes content(make_content(sent_sizes.size(), size));
    const size_t header_size = sent_sizes.size() * 37 % std::min<size_t>(size + 1, 2000);
    sent_sizes.push_back(size);
    return link->send_packet(0, {.traffic_class = traffic_class,
                                 .deadline = link->get_time() + lifetime,
                                 .header = {content.data(), content.data() + header_size},
                                 .payload = content.get_slice(header_size)});
  }

  /// Sends one packet per step.
  void run_traffic(double rate_mbps, Duration duration) {
    const auto size = static_cast<size_t>(rate_mbps / 8 * SimulatedLink::step_interval.count());
    link->run_for(duration, [&] { send_packet(size); });
  }

  /// Returns how long the sender took to reach `state`, with 10 Mbit/s of traffic if `is_busy`.
  Duration run_until_state(ChannelState state, bool is_busy) {
    const TimePoint start = link->get_time();
    while (get_sender().get_state() != state && link->get_time() < start + 5s) {
      is_busy ? run_traffic(10, 1ms) : link->run_for(1ms);
    }
    return link->get_time() - start;
  }

  void change_conditions(const std::function<void(LinkConditions&)>& change) {
    LinkConditions conditions = link->ends[0].outgoing_model.get_conditions();
    change(conditions);
    link->ends[0].outgoing_model.set_conditions(conditions);
  }

  void expect_exactly_once_delivery() {
    link->run_for(2s);
    EXPECT_EQ(received_ids.size(), sent_sizes.size());
    EXPECT_EQ(std::set(received_ids.begin(), received_ids.end()).size(), sent_sizes.size());
  }

  Channel& get_sender() { return *link->ends[0].channel; }
  Channel& get_receiver() { return *link->ends[1].channel; }

  std::optional<SimulatedLink> link;
  std::vector<size_t> sent_sizes;
  std::vector<uint32_t> received_ids;
  ReceivedPacket last_packet;
};

}  // namespace zephyr
