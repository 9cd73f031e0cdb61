#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <random>
#include <set>

#include "link/packet_assembler.h"
#include "link/parity_decoder.h"
#include "link/report.h"

namespace zephyr {
namespace {

TEST(SequenceWindowTest, AcceptsEachRecentNumberOnce) {
  EXPECT_TRUE(rc::check([](uint32_t seed) {
    std::mt19937 random(seed);
    SequenceWindow window(8);
    std::set<uint64_t> seen;
    for (int step = 0; step < 1000; ++step) {
      const uint64_t ahead = window.get_end() + (random() % 50 == 0 ? random() % 1000 : 5);
      const uint64_t sequence = ahead - std::min<uint64_t>(ahead, random() % 2 * (random() % 300));
      const bool is_recent = sequence + 248 >= window.get_end();
      const bool is_new = seen.insert(sequence).second;
      const bool is_accepted = window.insert_sequence(sequence);
      RC_ASSERT((is_recent ? is_accepted == is_new : is_new || !is_accepted));
    }
  }));
}

TEST(ReportTest, DescribesReceivedDatagrams) {
  ReportWriter writer(ChannelConfig{});
  for (const uint64_t sequence : {0, 1, 9, 3}) {
    writer.record_datagram(sequence, FeedbackRequest::prompt, TimePoint(Duration(sequence)));
  }
  EXPECT_EQ(writer.get_due_time(), TimePoint(5ms));
  const auto report = parse_report(writer.write_report({}, TimePoint(109us)));
  ASSERT_TRUE(report);
  EXPECT_EQ(report->end_sequence, 10);
  EXPECT_EQ(report->feedback_delay, 100us);
  for (uint64_t sequence = 0; sequence < 10; ++sequence) {
    EXPECT_EQ(report->is_received(sequence), sequence < 2 || sequence == 3 || sequence == 9);
  }
}

TEST(ReportWriterTest, ReportsALossPromptlyAlthoughFeedbackIsDelayed) {
  ReportWriter writer(ChannelConfig{});
  writer.record_datagram(0, FeedbackRequest::delayed, TimePoint(1ms));
  EXPECT_EQ(writer.get_due_time(), TimePoint(25ms));
  writer.record_datagram(2, FeedbackRequest::delayed, TimePoint(2ms));
  EXPECT_EQ(writer.get_due_time(), TimePoint(7ms));
}

// Under the sanitizers this checks memory safety against a neighbor that has the key.
TEST(ReceivePathTest, RejectsRandomPlaintextWithoutOversizedPackets) {
  std::mt19937 random(1);
  ChannelCounters counters;
  ParityDecoder decoder(counters);
  PacketAssembler assembler(counters);
  size_t rejected_count = 0;
  for (uint32_t step = 0; step < 50'000; ++step) {
    const TimePoint now(step * 1ms);
    Bytes symbol(random() % 2 == 0 ? random() % 24 : random() % (max_symbol_bytes + 1));
    std::ranges::generate(symbol, [&] { return random() % 2 == 0 ? random() : random() & 0xc1; });
    for (size_t index = 0; index < std::min<size_t>(symbol.size(), symbol_id_bytes); ++index) {
      symbol[index] = step >> (24 - 8 * index);
    }
    std::vector<ReceivedPacket> packets;
    const auto assemble_symbol = [&](ByteSpan source) {
      rejected_count += assembler.add_symbol(source, 0s, now, packets) ? 0 : 1;
    };
    assemble_symbol(symbol);
    const BlockHeader header{step / 8 + 1, static_cast<uint8_t>(random() % 3 * 127 % 253),
                             static_cast<uint8_t>(random() % 4)};
    decoder.add_symbol(header, symbol, now,
                       [&](ByteSpan source) { EXPECT_LE(source.size(), max_symbol_bytes); });
    assembler.expire_packets(now);
    for (const ReceivedPacket& packet : packets) {
      EXPECT_LT(packet.bytes.size(), size_t{1} << record_size_bits);
    }
    if (const auto report = parse_report(symbol)) {
      EXPECT_LE(report->get_first_sequence(), report->end_sequence + 7);
    }
  }
  EXPECT_GT(rejected_count, 0);
  EXPECT_GT(counters.recovered_symbols, 0);
}

}  // namespace
}  // namespace zephyr
