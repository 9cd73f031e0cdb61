#include "fuzz_input.h"
#include "link/packet_assembler.h"
#include "link/parity_decoder.h"
#include "link/report.h"
#include "wire/datagram.h"

namespace zephyr {

/// The decrypted datagrams of a backbone channel: reports, symbols and parity.
void run_fuzz_input(ByteSpan input) {
  ChannelCounters counters;
  PacketAssembler assembler(counters);
  ParityDecoder decoder(counters);
  std::vector<ReceivedPacket> packets;
  TimePoint now(1h);
  const auto assemble_symbol = [&](ByteSpan symbol) {
    assembler.add_symbol(symbol, Duration::zero(), now, packets);
  };
  for (const Bytes& plaintext : split_into_chunks(input)) {
    parse_datagram_header(plaintext);
    if (const std::optional<Report> report = parse_report(plaintext);
        report && report->get_first_sequence() < report->end_sequence) {
      std::ignore = report->is_received(report->end_sequence - 1);
    }
    ByteReader reader(plaintext);
    const BlockHeader header{static_cast<uint32_t>(reader.read_uint<3>()),
                             static_cast<uint8_t>(reader.read_uint<1>()),
                             static_cast<uint8_t>(reader.read_uint<1>())};
    if (reader.is_valid() && plaintext.size() <= max_plaintext_bytes) {
      assemble_symbol(reader.get_remaining());
      decoder.add_symbol(header, reader.get_remaining(), now, assemble_symbol);
    }
    now += 20ms;
    assembler.expire_packets(now);
    decoder.expire_blocks(now);
  }
}

}  // namespace zephyr
