#include "testbed/emulator/link_rate_exchange.h"

#include <poll.h>

#include "base/byte_codec.h"

// A message is one byte, 1 in a reply, and pairs of a direction and a rate in kbit/s.
namespace zephyr {

LinkRateExchange::LinkRateExchange(LinkEmulator& emulator, const SocketAddress& listen_address,
                                   const std::vector<SharedDirection>& directions)
    : emulator_(emulator),
      socket_(listen_address),
      counters_(emulator.get_statistics().directions),
      samples_(counters_.size()) {
  for (const SharedDirection& entry : directions) {
    directions_by_aggregator_[get_value_or_throw(SocketAddress::resolve(entry.aggregator))]
        .push_back(entry.direction);
  }
  thread_ = std::jthread([this](const std::stop_token& stop) { run_exchange(stop); });
}

void LinkRateExchange::run_exchange(const std::stop_token& stop) {
  for (TimePoint send_time = clock_.get_time(); !stop.stop_requested();) {
    const Duration interval = clock_.get_time() - send_time;
    if (interval >= exchange_interval) {
      send_time += interval;
      send_rates(interval);
      continue;
    }
    pollfd request{.fd = socket_.get_descriptor(), .events = POLLIN};
    poll(&request, 1, static_cast<int>(std::ceil(to_milliseconds(exchange_interval - interval))));
    socket_.receive_trains([&](const DatagramTrain& train) {
      train.for_each_datagram([&](ByteSpan datagram) { handle_message(train.source, datagram); });
    });
    socket_.flush_datagrams();
  }
}

void LinkRateExchange::send_rates(Duration interval) {
  const std::vector<LinkCounters> previous =
      std::exchange(counters_, emulator_.get_statistics().directions);
  for (const auto& [aggregator, directions] : directions_by_aggregator_) {
    Bytes message;
    ByteWriter writer(message);
    writer.write_uint<1>(0);
    for (const DirectionIndex direction : directions) {
      const uint64_t bits = 8 * (counters_[direction].ip_bytes - previous[direction].ip_bytes);
      writer.write_varint(direction);
      writer.write_varint(bits * 1000 / interval.count());
    }
    socket_.queue_datagram(aggregator, message);
  }
  socket_.flush_datagrams();
}

void LinkRateExchange::handle_message(const SocketAddress& source, ByteSpan datagram) {
  ByteReader reader(datagram);
  const bool is_reply = reader.read_uint<1>() != 0;
  Bytes reply;
  ByteWriter writer(reply);
  writer.write_uint<1>(1);
  while (!reader.get_remaining().empty()) {
    const uint64_t direction = reader.read_varint();
    const uint64_t kbps = reader.read_varint();
    if (!reader.is_valid() || direction >= samples_.size()) {
      return;
    }
    if (is_reply) {
      emulator_.set_site_rate(direction, static_cast<double>(kbps) / 1000);
    } else {
      writer.write_varint(direction);
      writer.write_varint(sum_rates(direction, source, kbps));
    }
  }
  if (constexpr size_t max_reply_bytes = 65'000; !is_reply && reply.size() <= max_reply_bytes) {
    socket_.queue_datagram(source, reply);
  }
}

uint64_t LinkRateExchange::sum_rates(DirectionIndex direction, const SocketAddress& source,
                                     uint64_t kbps) {
  const TimePoint now = clock_.get_time();
  auto& samples = samples_[direction];
  absl::erase_if(samples, [&](const auto& entry) {
    return entry.first == source || now - entry.second.time > LinkModel::site_rate_lifetime;
  });
  uint64_t total_kbps = kbps;
  for (const auto& [address, sample] : samples) {
    total_kbps += sample.kbps;
  }
  if (samples.size() < max_nodes_per_site) {
    samples[source] = {kbps, now};
  }
  return total_kbps;
}

}  // namespace zephyr
