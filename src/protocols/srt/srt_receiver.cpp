#include "protocols/srt/srt_receiver.h"

#include "base/byte_codec.h"
#include "protocols/counter_unwrapping.h"

namespace zephyr {
namespace {

constexpr Duration keepalive_interval = 1s;
/// Without retransmissions, a longer wait would only expire the frames behind a loss.
constexpr Duration max_parity_latency = 400ms;
constexpr Duration min_loss_report_interval = 20ms;
/// Keeps a loss report within the smallest IPv4 MTU.
constexpr size_t max_loss_report_ranges = 64;
constexpr uint32_t range_start_flag = 0x8000'0000;

}  // namespace

std::expected<SrtReceiver, SrtRejection> SrtReceiver::create_receiver(
    const SrtHandshake& conclusion, const SrtConfig& config, SendFunction send_packet,
    TimePoint now) {
  if (conclusion.uses_file_mode) {
    return reject_srt_caller(SrtRejectCode::file_mode, "its transtype is file, not live");
  }
  if (conclusion.key_material.empty() != config.passphrase.empty()) {
    return reject_srt_caller(SrtRejectCode::encryption_mismatch,
                             config.passphrase.empty()
                                 ? "it has a passphrase, but srt.passphrase_file is not set"
                                 : "it has no passphrase, but srt.passphrase_file is set");
  }
  std::optional<SrtFecConfig> fec_config;
  if (!conclusion.filter_config.empty()) {
    const auto parsed = parse_srt_fec_config(conclusion.filter_config);
    if (!parsed) {
      return std::unexpected(parsed.error());
    }
    fec_config = *parsed;
  }
  const bool uses_retransmissions = !fec_config || fec_config->uses_retransmissions;
  const Duration latency =
      uses_retransmissions ? config.latency : std::min(config.latency, max_parity_latency);
  SrtReceiver receiver(conclusion.initial_sequence, std::max(latency, conclusion.send_latency),
                       std::move(send_packet), now);
  receiver.uses_retransmissions_ = uses_retransmissions;
  if (fec_config) {
    receiver.parity_decoder_.emplace(*fec_config);
  }
  if (!config.passphrase.empty()) {
    const Result<void> result =
        receiver.decryptor_.emplace(config.passphrase).install_keys(conclusion.key_material, now);
    if (!result) {
      return reject_srt_caller(SrtRejectCode::wrong_passphrase, result.error().message);
    }
  }
  return receiver;
}

SrtReceiver::SrtReceiver(uint32_t initial_sequence, Duration latency, SendFunction send_packet,
                         TimePoint now)
    : latency_(latency),
      send_packet_(std::move(send_packet)),
      buffer_(initial_sequence, latency, srt_flow_window_packets),
      acknowledger_(initial_sequence, now),
      start_time_(now),
      last_arrival_time_(now),
      last_send_time_(now) {}

void SrtReceiver::handle_packet(SrtPacket packet, TimePoint arrival_time, TimePoint now) {
  record_arrival(arrival_time);
  if (auto* data = std::get_if<SrtDataPacket>(&packet.content)) {
    handle_data(std::move(*data), arrival_time, now);
  } else {
    handle_control(std::get<SrtControlPacket>(packet.content), arrival_time, now);
  }
}

void SrtReceiver::handle_data(SrtDataPacket packet, TimePoint arrival_time, TimePoint now) {
  const int64_t sequence = unwrap_sequence(packet.sequence);
  const int64_t expected_sequence = buffer_.get_end_sequence();
  std::vector<SrtDataPacket> restored_packets;
  if (parity_decoder_) {
    restored_packets = parity_decoder_->add_packet(sequence, packet);
  }
  // Without FEC, the message number 0 has no meaning.
  if (!packet.is_parity || !parity_decoder_) {
    acknowledger_.record_data_packet(sequence, packet.payload.size(), arrival_time);
    buffer_packet(std::move(packet), arrival_time, now);
  }
  for (SrtDataPacket& restored_packet : restored_packets) {
    buffer_packet(std::move(restored_packet), arrival_time, now);
  }
  if (sequence > expected_sequence) {
    report_losses(TimePoint::min(), now);
  }
}

void SrtReceiver::buffer_packet(SrtDataPacket packet, TimePoint arrival_time, TimePoint now) {
  // A packet whose key has not arrived counts as missing, and so is requested again.
  if (decryptor_ ? decryptor_->decrypt_packet(packet) : packet.key_index == 0) {
    const int64_t sequence = unwrap_sequence(packet.sequence);
    buffer_.add_packet(sequence, std::move(packet), arrival_time, now);
  }
}

void SrtReceiver::handle_control(const SrtControlPacket& packet, TimePoint arrival_time,
                                 TimePoint now) {
  if (packet.type == SrtControlType::acknowledgement_reply) {
    acknowledger_.handle_reply(packet.argument, arrival_time);
  } else if (packet.type == SrtControlType::shutdown) {
    state_ = State::shut_down;
  } else if (packet.type == SrtControlType::drop_request) {
    ByteReader reader(packet.body);
    reader.read_uint<4>();  // A sender discards its oldest packets first.
    const int64_t last_sequence = unwrap_sequence(reader.read_uint<4>());
    if (reader.is_valid()) {
      buffer_.abandon_packets(last_sequence);
    }
  } else if (packet.type == SrtControlType::key_request && decryptor_ &&
             decryptor_->install_keys(packet.body, now)) {
    send_control({.type = SrtControlType::key_response, .body = packet.body}, now);
  }
}

void SrtReceiver::run_timers(TimePoint now) {
  if (state_ == State::connected && now - last_arrival_time_ > idle_timeout) {
    state_ = State::timed_out;
  }
  // The caller ignores a report within a round trip of its last retransmission, so the repetition
  // after half of that time only replaces a lost report.
  const Duration repeat_interval =
      std::max(acknowledger_.get_retransmission_timeout() / 2, min_loss_report_interval);
  report_losses(now - repeat_interval, now);
  if (auto packet = acknowledger_.create_acknowledgement(buffer_.get_next_sequence(), now)) {
    send_control(std::move(*packet), now);
  } else if (now - last_send_time_ >= keepalive_interval) {
    send_control({.type = SrtControlType::keepalive}, now);
  }
}

std::optional<SrtMessage> SrtReceiver::take_message(TimePoint now) {
  return buffer_.take_message(state_ == State::connected ? now : never);
}

void SrtReceiver::send_shutdown(TimePoint now) {
  if (state_ == State::connected) {
    send_control({.type = SrtControlType::shutdown}, now);
  }
}

void SrtReceiver::report_losses(TimePoint max_request_time, TimePoint now) {
  if (!uses_retransmissions_) {
    return;
  }
  SrtControlPacket report{.type = SrtControlType::loss_report};
  ByteWriter writer(report.body);
  for (const auto [first, last] :
       buffer_.take_due_requests(max_request_time, max_loss_report_ranges, now)) {
    if (first < last) {
      writer.write_uint<4>(range_start_flag | (first & srt_sequence_mask));
    }
    writer.write_uint<4>(last & srt_sequence_mask);
  }
  if (!report.body.empty()) {
    send_control(std::move(report), now);
  }
}

void SrtReceiver::send_control(SrtControlPacket packet, TimePoint now) {
  packet.timestamp_us = static_cast<uint32_t>((now - start_time_).count());
  last_send_time_ = now;
  send_packet_(packet);
}

int64_t SrtReceiver::unwrap_sequence(uint64_t sequence) const {
  return unwrap_counter<srt_sequence_bits>(sequence, buffer_.get_next_sequence());
}

}  // namespace zephyr
