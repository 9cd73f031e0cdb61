#include "protocols/webrtc/rtcp_packet.h"

#include "base/arithmetic.h"
#include "protocols/counter_unwrapping.h"

namespace zephyr {
namespace {

constexpr uint8_t sender_report_type = 200;
constexpr uint8_t receiver_report_type = 201;
constexpr uint8_t source_description_type = 202;
constexpr uint8_t transport_layer_feedback_type = 205;
constexpr uint8_t payload_feedback_type = 206;

constexpr uint8_t nack_format = 1;
constexpr uint8_t transport_feedback_format = 15;
constexpr uint8_t picture_loss_format = 1;
constexpr uint8_t full_intra_request_format = 4;
constexpr uint8_t canonical_name_item = 1;

constexpr int nack_mask_bit_count = 16;
constexpr uint32_t max_lost_count = 0x7fffff;
/// A few bytes can report 65,535 lost packets, so a datagram's reports share this limit.
constexpr size_t max_status_count = 4096;

void read_nack_entries(ByteReader& reader, std::vector<uint16_t>& sequences) {
  while (reader.get_remaining().size() >= 4) {
    const uint64_t first_sequence = reader.read_uint<2>();
    const uint64_t mask = reader.read_uint<2>() << 1 | 1;
    for (int offset = 0; offset <= nack_mask_bit_count; ++offset) {
      if ((mask >> offset & 1) != 0) {
        sequences.push_back(static_cast<uint16_t>(first_sequence + offset));
      }
    }
  }
}

}  // namespace

RtcpContent parse_rtcp_packets(ByteSpan compound_packet, uint32_t video_ssrc) {
  RtcpContent content;
  size_t status_budget = max_status_count;
  for (ByteReader reader(compound_packet); !reader.get_remaining().empty();) {
    const uint64_t format = reader.read_uint<1>() & 0x1f;
    const uint64_t type = reader.read_uint<1>();
    ByteReader body(reader.read_bytes(4 * reader.read_uint<2>()));
    const auto ssrc = static_cast<uint32_t>(body.read_uint<4>());
    if (!body.is_valid()) {
      continue;
    }
    if (type == sender_report_type) {
      const SenderReport report{ssrc, body.read_uint<8>(),
                                static_cast<uint32_t>(body.read_uint<4>())};
      if (body.is_valid()) {
        content.sender_reports.push_back(report);
      }
    } else if (type == transport_layer_feedback_type && format == nack_format &&
               body.read_uint<4>() == video_ssrc) {
      read_nack_entries(body, content.missing_sequences);
    } else if (type == transport_layer_feedback_type && format == transport_feedback_format) {
      body.read_uint<4>();
      auto report = parse_transport_report(body.get_remaining(), status_budget);
      status_budget = report ? status_budget - report->arrival_offsets.size() : 0;
      if (report) {
        content.transport_reports.push_back(std::move(*report));
      }
    }
    content.requests_keyframe |=
        type == payload_feedback_type &&
        (format == picture_loss_format || format == full_intra_request_format);
  }
  return content;
}

uint64_t to_ntp_time(Duration time) {
  return static_cast<uint64_t>(time / 1s) << 32 | (time % 1s) * (int64_t{1} << 32) / 1s;
}

Duration from_ntp_time(uint64_t ntp_time) {
  return convert_ticks(static_cast<int64_t>(ntp_time >> 1), int64_t{1} << 31);
}

void RtcpWriter::add_sender_report(const SenderReport& report) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_uint<8>(report.ntp_time);
  writer.write_uint<4>(report.rtp_timestamp);
  writer.write_uint<4>(report.packet_count);
  writer.write_uint<4>(report.byte_count);
  add_packet(sender_report_type, 0, body);
}

void RtcpWriter::add_receiver_report(std::span<const ReceptionReport> reports) {
  Bytes body;
  ByteWriter writer(body);
  for (const ReceptionReport& report : reports) {
    writer.write_uint<4>(report.ssrc);
    writer.write_uint<1>(report.lost_fraction);
    writer.write_uint<3>(std::min(report.lost_count, max_lost_count));
    writer.write_uint<4>(report.highest_sequence);
    writer.write_uint<4>(report.jitter_ticks);
    writer.write_uint<4>(report.sender_report_time >> 16);
    writer.write_uint<4>(to_ntp_time(report.sender_report_age) >> 16);
  }
  add_packet(receiver_report_type, reports.size(), body);
}

void RtcpWriter::add_source_description(std::string_view canonical_name) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_uint<1>(canonical_name_item);
  writer.write_uint<1>(canonical_name.size());
  writer.write_bytes(to_byte_span(canonical_name));
  writer.write_uint<1>(0);
  add_packet(source_description_type, 1, body);
}

void RtcpWriter::add_nack(uint32_t media_ssrc, std::span<const uint16_t> sequences) {
  Bytes body;
  ByteWriter writer(body);
  for (size_t index = 0; index < sequences.size();) {
    const uint16_t first_sequence = sequences[index];
    uint64_t mask = 0;
    for (; index < sequences.size(); ++index) {
      const auto offset = static_cast<uint16_t>(sequences[index] - first_sequence);
      if (offset > nack_mask_bit_count) {
        break;
      }
      mask |= uint64_t{1} << offset;
    }
    writer.write_uint<2>(first_sequence);
    writer.write_uint<2>(mask >> 1);
  }
  add_feedback(transport_layer_feedback_type, nack_format, media_ssrc, body);
}

void RtcpWriter::add_picture_loss_indication(uint32_t media_ssrc) {
  add_feedback(payload_feedback_type, picture_loss_format, media_ssrc, {});
}

void RtcpWriter::add_transport_feedback(uint32_t media_ssrc, ByteSpan body) {
  add_feedback(transport_layer_feedback_type, transport_feedback_format, media_ssrc, body);
}

void RtcpWriter::add_feedback(uint8_t type, uint8_t format, uint32_t media_ssrc, ByteSpan body) {
  Bytes feedback;
  ByteWriter writer(feedback);
  writer.write_uint<4>(media_ssrc);
  writer.write_bytes(body);
  add_packet(type, format, feedback);
}

void RtcpWriter::add_packet(uint8_t type, size_t count_or_format, ByteSpan body) {
  const size_t body_word_count = divide_rounding_up(body.size(), 4);
  ByteWriter writer(packet_);
  writer.write_uint<1>(0x80 | count_or_format);
  writer.write_uint<1>(type);
  writer.write_uint<2>(1 + body_word_count);
  writer.write_uint<4>(local_ssrc_);
  writer.write_bytes(body);
  packet_.resize(packet_.size() + 4 * body_word_count - body.size());
}

}  // namespace zephyr
