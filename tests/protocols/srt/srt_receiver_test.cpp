#include "protocols/srt/srt_receiver.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "base/byte_codec.h"
#include "base/thread_cpu_time.h"
#include "protocols/srt/srt_cookie.h"
#include "protocols/srt/srt_refusal_budget.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// The sequence numbers wrap at the packet with index 3.
constexpr uint32_t initial_sequence = srt_sequence_mask - 2;
constexpr Duration send_interval = 10ms;
constexpr TimePoint start_time{1h};

uint32_t get_sequence(int index) {
  return (initial_sequence + index) & srt_sequence_mask;
}

/// Its payload has `index + 1` bytes of the value `index`.
SrtDataPacket make_data_packet(int index) {
  return {.sequence = get_sequence(index),
          .timestamp_us = static_cast<uint32_t>((index * send_interval).count()),
          .payload = Bytes(index + 1, index)};
}

SrtDataPacket make_parity_packet(uint8_t group_index, const std::vector<int>& indexes) {
  SrtDataPacket parity{.sequence = get_sequence(indexes.back()), .is_parity = true};
  Bytes payload(100);
  size_t size = 0;
  for (const int index : indexes) {
    const SrtDataPacket packet = make_data_packet(index);
    parity.timestamp_us ^= packet.timestamp_us;
    size ^= packet.payload.size();
    std::ranges::transform(packet.payload, payload, payload.begin(), std::bit_xor());
  }
  ByteWriter writer(parity.payload);
  writer.write_bytes(Bytes{group_index, 0});
  writer.write_uint<2>(size);
  writer.write_bytes(payload);
  return parity;
}

class SrtReceiverTest : public testing::Test {
 protected:
  SrtReceiverTest() { connect_caller({}); }

  void connect_caller(SrtHandshake conclusion) {
    conclusion.initial_sequence = initial_sequence;
    receiver_.emplace(*SrtReceiver::create_receiver(
        conclusion, {}, [this](const SrtControlPacket& packet) { sent_packets_.push_back(packet); },
        start_time));
  }

  void receive_packet(SrtPacket packet, Duration time) {
    receiver_->handle_packet(std::move(packet), start_time + time, start_time + time);
  }
  void receive_data(int index, Duration time) {
    receive_packet({{}, make_data_packet(index)}, time);
  }

  /// Returns the indexes of the messages, and appends them to `messages_`.
  std::vector<int> take_messages(Duration time) {
    std::vector<int> indexes;
    while (std::optional<SrtMessage> message = receiver_->take_message(start_time + time)) {
      indexes.push_back(message->payload.at(0));
      EXPECT_EQ(message->payload, make_data_packet(indexes.back()).payload);
      messages_.push_back(std::move(*message));
    }
    return indexes;
  }

  [[nodiscard]] Duration get_arrival_time(size_t index) const {
    return messages_.at(index).arrival_time - start_time;
  }

  /// Returns the words of each packet of `type` since the last call.
  std::vector<std::vector<uint32_t>> take_sent_bodies(SrtControlType type) {
    std::vector<std::vector<uint32_t>> bodies;
    for (const SrtControlPacket& packet : std::exchange(sent_packets_, {})) {
      if (packet.type == type) {
        bodies.emplace_back();
        for (ByteReader reader(packet.body); !reader.get_remaining().empty();) {
          bodies.back().push_back(reader.read_uint<4>());
        }
      }
    }
    return bodies;
  }

  std::optional<SrtReceiver> receiver_;
  std::vector<SrtControlPacket> sent_packets_;
  std::vector<SrtMessage> messages_;
};

TEST_F(SrtReceiverTest, ReleasesPacketsAtTheirArrivalWhateverTheLatency) {
  connect_caller({.send_latency = 2s});
  for (int index = 0; index < 6; ++index) {
    receive_data(index, index * 700ms);
    EXPECT_THAT(take_messages(index * 700ms), ElementsAre(index));
    EXPECT_EQ(get_arrival_time(index), index * 700ms);
  }
}

TEST_F(SrtReceiverTest, KeepsAgeOfPacketsThatWaitForARetransmission) {
  receive_data(0, 0ms);
  receive_data(2, 25ms);
  EXPECT_THAT(take_messages(25ms), ElementsAre(0));
  receive_data(1, 130ms);
  EXPECT_THAT(take_messages(130ms), ElementsAre(1, 2));
  EXPECT_EQ(get_arrival_time(1), send_interval);
  EXPECT_EQ(get_arrival_time(2), 25ms);
  EXPECT_FALSE(messages_[1].follows_loss);
}

TEST_F(SrtReceiverTest, KeepsAgeOfPacketsThatWaitedInTheSocket) {
  receiver_->handle_packet({{}, make_data_packet(0)}, start_time, start_time + 2s);
  receiver_->handle_packet({{}, make_data_packet(2)}, start_time + 20ms, start_time + 2s);
  // The missing packet has not been requested before, so its wait starts now.
  EXPECT_THAT(take_messages(2999ms), ElementsAre(0));
  EXPECT_THAT(take_messages(3000ms), ElementsAre(2));
  EXPECT_EQ(get_arrival_time(0), 0ms);
  EXPECT_EQ(get_arrival_time(1), 20ms);
}

TEST_F(SrtReceiverTest, AbandonsMissingPacketsAfterTheLongerLatency) {
  for (const auto& [requested, expected] : {std::pair{120ms, 1000ms}, {2000ms, 2000ms}}) {
    connect_caller({.send_latency = requested});
    receive_data(2, 0ms);
    EXPECT_THAT(take_messages(expected - 1ms), IsEmpty());
    EXPECT_THAT(take_messages(expected), ElementsAre(2));
    EXPECT_TRUE(messages_.back().follows_loss);
    EXPECT_EQ(receiver_->get_lost_packet_count(), 2);
    receive_data(1, expected);
    EXPECT_THAT(take_messages(1h), IsEmpty());
  }
}

TEST_F(SrtReceiverTest, AbandonsMissingPacketsAtDropRequestAndAtShutdown) {
  receive_data(1, 0ms);
  receive_data(5, 0ms);
  SrtControlPacket request{.type = SrtControlType::drop_request};
  ByteWriter(request.body).write_uint<8>(uint64_t{get_sequence(0)} << 32 | get_sequence(3));
  receive_packet({{}, request}, 0ms);
  EXPECT_THAT(take_messages(0ms), ElementsAre(1));
  receive_packet({{}, SrtControlPacket{.type = SrtControlType::shutdown}}, 0ms);
  EXPECT_THAT(take_messages(0ms), ElementsAre(5));
  EXPECT_EQ(receiver_->get_state(), SrtReceiver::State::shut_down);
}

TEST_F(SrtReceiverTest, ReportsLossAtOnceAndRepeatsWhatIsStillMissing) {
  constexpr uint32_t range_flag = 0x8000'0000;
  receive_data(5, 0ms);
  EXPECT_THAT(take_sent_bodies(SrtControlType::loss_report),
              ElementsAre(ElementsAre(range_flag | get_sequence(0), get_sequence(4))));
  receive_data(1, 100ms);
  receiver_->run_timers(start_time + 149ms);
  EXPECT_THAT(take_sent_bodies(SrtControlType::loss_report), IsEmpty());
  receiver_->run_timers(start_time + 150ms);
  EXPECT_THAT(
      take_sent_bodies(SrtControlType::loss_report),
      ElementsAre(ElementsAre(get_sequence(0), range_flag | get_sequence(2), get_sequence(4))));
}

TEST_F(SrtReceiverTest, RepeatsAcknowledgementUntilItsReplyAndReportsTheRoundTrip) {
  const auto take_acknowledgements = [&](Duration time) {
    take_messages(time);
    receiver_->run_timers(start_time + time);
    return take_sent_bodies(SrtControlType::acknowledgement);
  };
  receive_data(0, 0ms);
  EXPECT_EQ(take_acknowledgements(10ms).at(0).at(0), get_sequence(1));
  EXPECT_THAT(take_acknowledgements(309ms), IsEmpty());
  EXPECT_EQ(take_acknowledgements(310ms).at(0).at(0), get_sequence(1));
  receive_packet({{}, SrtControlPacket{SrtControlType::acknowledgement_reply, 2}}, 350ms);
  EXPECT_THAT(take_acknowledgements(1s), IsEmpty());
  receive_data(1, 1s);
  EXPECT_EQ(take_acknowledgements(1s).at(0).at(1), 40'000);
}

TEST_F(SrtReceiverTest, SendsKeepalivesAndTimesOut) {
  receiver_->run_timers(start_time + SrtReceiver::idle_timeout);
  EXPECT_EQ(take_sent_bodies(SrtControlType::keepalive).size(), 1);
  EXPECT_EQ(receiver_->get_state(), SrtReceiver::State::connected);
  receiver_->run_timers(start_time + SrtReceiver::idle_timeout + 1ms);
  EXPECT_EQ(receiver_->get_state(), SrtReceiver::State::timed_out);
}

TEST_F(SrtReceiverTest, RestoresPacketsThatNeedARowAndAColumn) {
  connect_caller({.filter_config = "fec,cols:3,rows:2,arq:never"});
  for (const int index : {2, 3, 5}) {
    receive_data(index, 50ms);
  }
  receive_packet({{}, make_parity_packet(0xff, {0, 1, 2})}, 50ms);
  receive_packet({{}, make_parity_packet(1, {1, 4})}, 50ms);
  EXPECT_THAT(take_messages(50ms), IsEmpty());
  receive_packet({{}, make_parity_packet(0xff, {3, 4, 5})}, 60ms);
  EXPECT_THAT(take_messages(60ms), ElementsAre(0, 1, 2, 3, 4, 5));
  EXPECT_THAT(take_sent_bodies(SrtControlType::loss_report), IsEmpty());
}

TEST_F(SrtReceiverTest, IgnoresEncryptedPacketWithoutPassphrase) {
  SrtDataPacket packet = make_data_packet(0);
  packet.key_index = 1;
  receive_packet({{}, packet}, 0ms);
  EXPECT_THAT(take_messages(1h), IsEmpty());
}

TEST(SrtReceiveBufferTest, AbandonsMissingPacketAtItsLimit) {
  SrtReceiveBuffer buffer(0, 1h, 2);
  for (int64_t sequence = 1; sequence <= 3; ++sequence) {
    EXPECT_FALSE(buffer.take_message(start_time));
    buffer.add_packet(sequence, {}, start_time, start_time);
  }
  EXPECT_TRUE(buffer.take_message(start_time).value().follows_loss);
}

RC_GTEST_PROP(SrtReceiveBufferTest, RequestsExactlyTheMissingPackets, ()) {
  SrtReceiveBuffer buffer(0, 5ms, 100);
  std::set<int64_t> received_sequences;
  TimePoint now = start_time;
  for (const int sequence : *rc::gen::container<std::vector<int>>(rc::gen::inRange(0, 40))) {
    now += 1ms;
    received_sequences.insert(sequence);
    buffer.add_packet(sequence, {}, now, now);
    while (buffer.take_message(now)) {
    }
    std::vector<int64_t> missing_sequences;
    for (int64_t next = buffer.get_next_sequence(); next < buffer.get_end_sequence(); ++next) {
      if (!received_sequences.contains(next)) {
        missing_sequences.push_back(next);
      }
    }
    std::vector<int64_t> requested_sequences;
    for (auto [first, last] : buffer.take_due_requests(now, 100, now)) {
      RC_ASSERT(first <= last);
      for (; first <= last; ++first) {
        requested_sequences.push_back(first);
      }
    }
    RC_ASSERT(requested_sequences == missing_sequences);
  }
}

TEST_F(SrtReceiverTest, TimersCostLessThanOnePassOverTheWaitingPackets) {
  const Duration initial_time = read_thread_cpu_time(pthread_self());
  for (int index = 1; index < 60'000; ++index) {
    receive_packet({{}, SrtDataPacket{.sequence = get_sequence(index)}}, 0ms);
  }
  const Duration filled_time = read_thread_cpu_time(pthread_self());
  for (int count = 0; count < 400; ++count) {
    receiver_->run_timers(start_time + count * SrtReceiver::timer_interval);
  }
  EXPECT_LT(read_thread_cpu_time(pthread_self()) - filled_time, filled_time - initial_time);
}

TEST_F(SrtReceiverTest, IgnoresParityThatFarExceedsTheData) {
  connect_caller({.filter_config = "fec,cols:3,arq:never"});
  receive_data(0, 0ms);
  for (int count = 0; count < 1000; ++count) {
    receive_packet({{}, make_parity_packet(0xff, {9, 10, 11})}, 0ms);
  }
  receive_data(2, 0ms);
  receive_packet({{}, make_parity_packet(0xff, {0, 1, 2})}, 0ms);
  EXPECT_THAT(take_messages(0ms), ElementsAre(0, 1, 2));
  for (const int index : {3, 5}) {
    receive_data(index, 0ms);
  }
  for (int count = 0; count < 10; ++count) {
    receive_packet({{}, make_parity_packet(0xff, {9, 10, 11})}, 0ms);
  }
  receive_packet({{}, make_parity_packet(0xff, {3, 4, 5})}, 0ms);
  EXPECT_THAT(take_messages(0ms), ElementsAre(3));
}

/// Returns a key material message with an even key of 128 bits, for the passphrase `0123456789`.
Bytes create_key_material(uint8_t salt_byte) {
  Bytes message = {0x12, 0x20, 0x29, 1, 0, 0, 0, 0, 2, 0, 2, 0, 0, 0, 4, 4};
  message.resize(16 + 16 + 24, salt_byte);
  std::array<uint8_t, 16> key{};
  PKCS5_PBKDF2_HMAC_SHA1("0123456789", 10, &message[24], 8, 2048, key.size(), key.data());
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  int size = 0;
  EVP_EncryptInit(context.get(), EVP_aes_128_wrap(), key.data(), nullptr);
  EVP_EncryptUpdate(context.get(), &message[32], &size, key.data(), key.size());
  return message;
}

TEST(SrtDecryptorTest, DerivesKeysOnlyForNewSaltsAndRarely) {
  SrtDecryptor decryptor("0123456789");
  for (const uint8_t salt_byte : {1, 1, 1, 2, 2, 2}) {
    EXPECT_TRUE(decryptor.install_keys(create_key_material(salt_byte), start_time));
  }
  EXPECT_FALSE(decryptor.install_keys(create_key_material(3), start_time + 9s));
  EXPECT_TRUE(decryptor.install_keys(create_key_material(3), start_time + 10s));
}

TEST(SrtRefusalBudgetTest, BoundsTimeOfAnyFloodAndAdmitsOtherCallers) {
  constexpr Duration refusal_time = 100us;
  constexpr Duration flood_duration = 10s;
  for (const auto& [host_count, port_count] : {std::pair{1, 1}, {1, 50'000}, {250, 200}}) {
    std::vector<SocketAddress> hosts;
    hosts.reserve(host_count);
    for (int index = 0; index < host_count; ++index) {
      hosts.push_back(*SocketAddress::resolve(fmt::format("192.0.2.{}:1", index)));
    }
    SrtRefusalBudget budget;
    Duration spent_time{};
    TimePoint now = start_time;
    for (int index = 0; now < start_time + flood_duration; ++index) {
      now += refusal_time;
      const SocketAddress caller =
          hosts[index % host_count].with_port(1 + index / host_count % port_count);
      if (budget.admits_caller(caller, now)) {
        budget.record_refusal(caller, refusal_time, now);
        spent_time += refusal_time;
      }
    }
    EXPECT_LT(spent_time, flood_duration / 5);
    int admitted_count = 0;
    for (int index = 0; index < 200; ++index) {
      const auto other = SocketAddress::resolve(fmt::format("198.51.100.{}:1", index));
      admitted_count += budget.admits_caller(*other, now) ? 1 : 0;
    }
    EXPECT_GT(admitted_count, host_count == 1 ? 190 : 100);
  }
}

RC_GTEST_FIXTURE_PROP(SrtReceiverTest, KeepsOrderAndDatesNoPacketAfterItsArrival, ()) {
  std::map<int, Duration> first_arrival_times;
  std::vector<int> taken_indexes;
  Duration time{};
  for (const int index : *rc::gen::container<std::vector<int>>(rc::gen::inRange(0, 40))) {
    time += *rc::gen::inRange(0, 100) * 1ms;
    first_arrival_times.try_emplace(index, time);
    receive_data(index, time);
    std::ranges::copy(take_messages(time), std::back_inserter(taken_indexes));
  }
  for (size_t position = 0; position < taken_indexes.size(); ++position) {
    const int previous_index = position == 0 ? -1 : taken_indexes[position - 1];
    RC_ASSERT(taken_indexes[position] > previous_index);
    RC_ASSERT(messages_[position].follows_loss == (taken_indexes[position] > previous_index + 1));
    RC_ASSERT(get_arrival_time(position) <= first_arrival_times[taken_indexes[position]]);
    RC_ASSERT(get_arrival_time(position) >= get_arrival_time(std::max<size_t>(position, 1) - 1));
  }
}

TEST(SrtHandshakeTest, RejectsUnsupportedParameters) {
  const auto get_code = [](const SrtHandshake& conclusion, std::string passphrase = "") {
    return SrtReceiver::create_receiver(conclusion, {.passphrase = std::move(passphrase)}, {}, {})
        .error()
        .code;
  };
  EXPECT_EQ(get_code({.uses_file_mode = true}), SrtRejectCode::file_mode);
  EXPECT_EQ(get_code({}, "passphrase"), SrtRejectCode::encryption_mismatch);
  EXPECT_EQ(get_code({.key_material = Bytes(56)}), SrtRejectCode::encryption_mismatch);
  EXPECT_EQ(get_code({.key_material = Bytes(56)}, "passphrase"), SrtRejectCode::wrong_passphrase);
  EXPECT_EQ(get_code({.filter_config = "other,cols:2"}), SrtRejectCode::unsupported_filter);
  EXPECT_EQ(get_code({.filter_config = "fec,rows:2"}), SrtRejectCode::unsupported_filter);
  EXPECT_EQ(get_code({.filter_config = "fec,cols:8193"}), SrtRejectCode::filter_too_large);
}

TEST(SrtCookieTest, ProvesAddressAndTime) {
  const SrtCookieIssuer issuer(Bytes(32, 7));
  const SocketAddress caller = *SocketAddress::resolve("192.0.2.1:4000");
  for (const TimePoint time : {start_time, TimePoint(-1h)}) {
    const uint32_t cookie = issuer.create_cookie(caller, time + 100ms);
    EXPECT_EQ(issuer.verify_cookie(cookie, caller, time + 63s), time);
    EXPECT_FALSE(issuer.verify_cookie(cookie, caller, time + 64s));
    EXPECT_FALSE(issuer.verify_cookie(cookie, caller.with_port(4001), time + 1s));
  }
}

}  // namespace
}  // namespace zephyr
