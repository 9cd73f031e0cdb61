#include "fuzz_input.h"
#include "protocols/srt/srt_receiver.h"

namespace zephyr {

/// The body of a conclusion, and then the datagrams of that connection. The first byte selects
/// whether the relay has a passphrase.
void run_fuzz_input(ByteSpan input) {
  const bool has_passphrase = ByteReader(take_front(input, 1)).read_uint<1>() == 1;
  const std::vector<Bytes> chunks = split_into_chunks(input);
  const std::optional<SrtHandshake> conclusion =
      chunks.empty() ? std::nullopt : parse_srt_handshake(chunks.front());
  if (!conclusion) {
    return;
  }
  create_srt_acceptance(*conclusion, Bytes(4), SrtSocketId{1}, 400ms);
  TimePoint now;
  const auto check_packet = [](const SrtControlPacket& packet) {
    require_property(parse_srt_packet(serialize_srt_control_packet({}, packet)).has_value(),
                     "a control packet fits a datagram");
  };
  auto receiver = SrtReceiver::create_receiver(
      *conclusion, {.passphrase = has_passphrase ? "0123456789" : ""}, check_packet, now);
  for (size_t index = 1; receiver && index < chunks.size(); ++index) {
    now += 50ms;
    if (std::optional<SrtPacket> packet = parse_srt_packet(chunks[index])) {
      receiver->handle_packet(std::move(*packet), now, now);
    }
    receiver->run_timers(now);
    while (const std::optional<SrtMessage> message = receiver->take_message(now)) {
      require_property(message->arrival_time <= now, "no message is dated after its arrival");
    }
  }
}

}  // namespace zephyr
