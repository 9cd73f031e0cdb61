#include "testbed/last_mile/last_mile_shaper.h"

#include "testbed/last_mile/ip_packet.h"

namespace zephyr {
namespace {

namespace asio = boost::asio;

constexpr size_t max_packet_bytes = 65'536;

}  // namespace

LastMileShaper::LastMileShaper(asio::io_context& context, TunPair devices, LastMileModel model)
    : devices_(std::move(devices)),
      model_(std::move(model)),
      inputs_{asio::posix::stream_descriptor(context, devices_.server_device.get_value()),
              asio::posix::stream_descriptor(context, devices_.client_device.get_value())},
      timer_(context) {
  wait_for_input(LastMileDirection::downlink);
  wait_for_input(LastMileDirection::uplink);
}

LastMileShaper::~LastMileShaper() {
  for (asio::posix::stream_descriptor& input : inputs_) {
    input.release();
  }
}

LastMileCounters LastMileShaper::get_counters() const {
  return {model_.get_counters(LastMileDirection::downlink),
          model_.get_counters(LastMileDirection::uplink), lagging_packet_count_};
}

void LastMileShaper::wait_for_input(LastMileDirection direction) {
  get_input(direction).async_wait(asio::posix::stream_descriptor::wait_read,
                                  [this, direction](const boost::system::error_code& error) {
                                    if (!error) {
                                      read_packets(direction);
                                    }
                                  });
}

void LastMileShaper::read_packets(LastMileDirection direction) {
  thread_local Bytes buffer(max_packet_bytes);
  const TimePoint now = clock_.get_time();
  ssize_t size = 0;
  while ((size = read(get_input(direction).native_handle(), buffer.data(), buffer.size())) > 0) {
    const ByteSpan packet = ByteSpan(buffer).first(size);
    if (const std::optional<TimePoint> arrival =
            model_.transmit_packet(direction, packet.size(), now, is_udp_packet(packet))) {
      packets_.emplace(*arrival, Packet{direction, to_bytes(packet)});
    }
  }
  // Any other error means that the device was deleted with its namespace.
  if (errno == EAGAIN) {
    wait_for_input(direction);
  }
  schedule_delivery(now);
}

void LastMileShaper::deliver_due_packets() {
  const TimePoint now = clock_.get_time();
  delivery_time_ = never;
  while (!packets_.empty() && packets_.begin()->first <= now) {
    const auto entry = packets_.extract(packets_.begin());
    Packet& packet = entry.mapped();
    lagging_packet_count_ += now - entry.key() > max_delivery_lag ? 1 : 0;
    if (devices_.gateway_address == 0 || translate_packet(packet, now)) {
      const FileDescriptor& output = packet.direction == LastMileDirection::downlink
                                         ? devices_.client_device
                                         : devices_.server_device;
      // It fails only while the device is down.
      std::ignore = write(output.get_value(), packet.bytes.data(), packet.bytes.size());
    }
  }
  schedule_delivery(now);
}

void LastMileShaper::schedule_delivery(TimePoint now) {
  const TimePoint time =
      packets_.empty() ? never : get_next_multiple(packets_.begin()->first, tick_interval);
  if (time < delivery_time_) {
    delivery_time_ = time;
    timer_.expires_after(time - now);
    timer_.async_wait([this](const boost::system::error_code& error) {
      if (!error) {
        deliver_due_packets();
      }
    });
  }
}

bool LastMileShaper::translate_packet(Packet& packet, TimePoint now) const {
  const uint32_t private_address = devices_.get_client_address();
  const uint32_t public_address = private_address + model_.get_address_index(now);
  return packet.direction == LastMileDirection::uplink
             ? translate_address(packet.bytes, AddressField::source, private_address,
                                 public_address)
             : translate_address(packet.bytes, AddressField::destination, public_address,
                                 private_address);
}

}  // namespace zephyr
