#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "base/thread_cpu_time.h"
#include "protocols/flv/flv_test_tags.h"
#include "protocols/webrtc/h264_profile.h"
#include "protocols/webrtc/whep_client.h"

namespace zephyr {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

TEST(StunTest, VerifiesAndAnswersRequestOfRfc5769) {
  const Bytes datagram = parse_hex(
      "00010058 2112a442 b7e7a701 bc34d686 fa87dfae 80220010 5354554e 20746573 7420636c 69656e74"
      "00240004 6e0001ff 80290008 932ff9b1 51263b36 00060009 6576746a 3a683676 59202020"
      "00080014 9aeaa70c bfd8cb56 781ef2b5 b2d3f249 c1b571a2 80280004 e57a3bcf");
  const std::optional<BindingRequest> request = parse_binding_request(datagram);
  ASSERT_TRUE(request);
  EXPECT_EQ(request->local_username, "evtj");
  EXPECT_FALSE(request->is_nomination);
  EXPECT_TRUE(request->is_signed_with("VOkJxbRl1RmTxUk/WvJxBt"));
  EXPECT_FALSE(request->is_signed_with("VOkJxbRl1RmTxUk/WvJxBu"));
  EXPECT_FALSE(parse_binding_request(ByteSpan(datagram).first(datagram.size() - 1)));

  const auto format_response = [&](const char* source) {
    const Bytes response = create_binding_response(*request, *SocketAddress::resolve(source), "p");
    return fmt::format("{:02x}", fmt::join(response, ""));
  };
  EXPECT_THAT(format_response("192.0.2.1:32853"), HasSubstr("002000080001a147e112a643"));
  EXPECT_EQ(format_response("[::ffff:192.0.2.1]:32853"), format_response("192.0.2.1:32853"));
  EXPECT_THAT(format_response("[2001:db8:1234:5678:11:2233:4455:6677]:32853"),
              HasSubstr("002000140002a1470113a9faa5d3f179bc25f4b5bed2b9d9"));
}

TEST(SdpTest, SelectsNonInterleavedH264AndRejectsOtherSections) {
  const std::string text = absl::StrReplaceAll(
      create_test_offer({}) + "m=application 9 UDP/DTLS/SCTP webrtc-datachannel\r\na=mid:2\r\n",
      {{"SAVPF 102\r\n",
        "SAVPF 96 100 102 103\r\na=rtpmap:96 VP8/90000\r\na=rtpmap:100 H264/90000\r\n"
        "a=rtpmap:103 rtx/90000\r\na=fmtp:103 apt=102\r\n"}});
  const LocalTransport transport{"user", "password", {}, {{"192.0.2.1", 8080}}};
  EXPECT_THAT(create_sdp_answer(parse_sdp_offer(text, PeerRole::publisher).value(), transport),
              AllOf(HasSubstr("a=group:BUNDLE 0 1\r\n"), HasSubstr("SAVPF 102 103\r\n"),
                    HasSubstr("m=application 0 "), HasSubstr("a=recvonly"),
                    HasSubstr("a=setup:passive"), HasSubstr(" 192.0.2.1 8080 typ host")));
  EXPECT_THAT(create_sdp_answer(parse_sdp_offer(text, PeerRole::viewer).value(), transport),
              AllOf(HasSubstr("a=sendonly"), HasSubstr("SAVPF 102 103\r\n"),
                    HasSubstr("a=ssrc-group:FID")));
}

std::string answer_edited_offer(PeerRole role, const std::string& from, const std::string& to) {
  return create_sdp_answer(
      parse_sdp_offer(absl::StrReplaceAll(create_test_offer({}), {{from, to}}), role).value(), {});
}

TEST(SdpTest, AnswersEachFormOfExtmap) {
  const std::string uri = " http://www.webrtc.org/experiments/rtp-hdrext/playout-delay";
  for (const std::string anchor : {"a=mid:0", "a=setup"}) {
    const auto create_answer = [&](const std::string& line) {
      return answer_edited_offer(PeerRole::viewer, anchor, fmt::format("{}\r\n{}", line, anchor));
    };
    EXPECT_THAT(create_answer("a=extmap:6/recvonly" + uri), HasSubstr("a=extmap:6/sendonly" + uri));
    for (const std::string& line : {"a=extmap:6/sendrecv" + uri, "a=extmap:6 " + uri + " ",
                                    "a=extmap:6" + uri + " attribute"}) {
      EXPECT_THAT(create_answer(line), HasSubstr("a=extmap:6" + uri + "\r\n"));
    }
    for (const std::string head :
         {"a=extmap:6/sendonly", "a=extmap:6/inactive", "a=extmap:15", "a=extmap:"}) {
      EXPECT_THAT(create_answer(head + uri), Not(HasSubstr("extmap")));
    }
  }
}

TEST(SdpTest, AcceptsSendTimesOnlyFromPublishers) {
  const std::string line =
      "a=extmap:2 http://www.webrtc.org/experiments/rtp-hdrext/abs-send-time\r\n";
  EXPECT_THAT(answer_edited_offer(PeerRole::publisher, "a=mid:1", line + "a=mid:1"),
              HasSubstr(line));
  EXPECT_THAT(answer_edited_offer(PeerRole::viewer, "a=mid:1", line + "a=mid:1"),
              Not(HasSubstr(line)));
}

TEST(SdpTest, ReadsParameterListsAndDirections) {
  EXPECT_THAT(answer_edited_offer(PeerRole::publisher, "SAVPF 102\r\n",
                                  "SAVPF 102 103\r\na=rtpmap:103 rtx/90000\r\n"
                                  "a=fmtp:103 rtx-time=3000; apt=102\r\n"),
              HasSubstr("SAVPF 102 103\r\n"));
  EXPECT_THAT(answer_edited_offer(PeerRole::viewer, "m=audio 9", "m=audio 0"),
              HasSubstr("m=audio 0"));
  EXPECT_THAT(answer_edited_offer(PeerRole::viewer, "m=audio 9 UDP/TLS/RTP/SAVPF 111",
                                  "m=audio 0 UDP/TLS/RTP/SAVPF 111\r\na=bundle-only"),
              HasSubstr("m=audio 9"));
  EXPECT_FALSE(parse_sdp_offer(
      absl::StrReplaceAll(create_test_offer({}), {{"a=setup", "a=sendonly\r\na=setup"}}),
      PeerRole::viewer));
}

TEST(H264ProfileTest, SelectsStreamProfileOrNearestCapableOne) {
  const auto select_profile = [](const std::vector<std::string>& offered,
                                 const std::string& record) {
    std::vector<RtpFormat> formats;
    formats.reserve(offered.size());
    for (const std::string& profile : offered) {
      formats.push_back(
          {.parameters = "profile-level-id=" + profile + ";level-asymmetry-allowed=1"});
    }
    return select_h264_format(formats, parse_hex(record)).parameters.substr(17, 6);
  };
  const std::vector<std::string> all{"42001f", "42e01f", "4d001f", "f4001f", "64001f"};
  EXPECT_EQ(select_profile(all, "01640028"), "640028");
  EXPECT_EQ(select_profile(all, "014d401e"), "4d001e");
  EXPECT_EQ(select_profile(all, "0142c00d"), "42e00d");
  EXPECT_EQ(select_profile(all, ""), "64001f");
  EXPECT_EQ(select_profile({"42001f", "4d001f", "f4001f"}, "0164003e"), "f40034");
  EXPECT_EQ(select_profile({"42e01f", "640c1f"}, "0164001f"), "640c1f");
}

/// `attributes` follow the `m=` line, which lists `payload_types`.
std::string create_video_offer(const std::string& payload_types, const std::string& attributes) {
  return fmt::format("v=0\r\na=fingerprint:sha-256 {:02X}\r\nm=video 9 UDP/TLS/RTP/SAVPF{}\r\n{}",
                     fmt::join(Digest{}, ":"), payload_types, attributes);
}

TEST(SdpTest, KeepsRepeatedPayloadTypeOnce) {
  const std::string text = create_video_offer(
      " 96 96 96", "a=rtpmap:96 H264/90000\r\na=fmtp:96 packetization-mode=1\r\n");
  EXPECT_EQ(parse_sdp_offer(text, PeerRole::viewer).value().video_formats.size(), 1);
}

TEST(SdpTest, SearchesDoNotMultiplyTheCostOfLongLists) {
  const auto measure_parse_time = [](const std::string& text, PeerRole role) {
    const Duration start_time = read_thread_cpu_time(pthread_self());
    EXPECT_TRUE(parse_sdp_offer(text, role));
    return read_thread_cpu_time(pthread_self()) - start_time;
  };
  std::string types;
  std::string attributes;
  for (int type = 0; type < 64; ++type) {
    types += fmt::format(" {}", type);
    attributes +=
        fmt::format("a=rtpmap:{0} H264/90000\r\na=fmtp:{0} packetization-mode=1\r\n", type);
  }
  for (int line = 0; line < 800; ++line) {
    attributes += "a=rid:unused send\r\n";
  }
  // Longer than a request can be, so that the lists dominate the time.
  std::string list;
  while (list.size() < 400'000) {
    list += "x;";
  }
  const auto create_offer = [&](const std::string& offered_types, const std::string& prefix) {
    return create_video_offer(offered_types,
                              attributes + "a=rtpmap:96 rtx/90000\r\n" + prefix + list);
  };
  const Duration linear_time =
      measure_parse_time(create_offer(" 0 96", "a=fmtp:96 "), PeerRole::viewer);
  EXPECT_LT(measure_parse_time(create_offer(types + " 96", "a=fmtp:96 "), PeerRole::viewer),
            20 * linear_time);
  EXPECT_LT(measure_parse_time(create_offer(" 0", "a=simulcast:send "), PeerRole::publisher),
            20 * linear_time);
}

TEST(SdpTest, NamesWhatOfferLacks) {
  const auto get_error = [](const std::string& from, const std::string& to) {
    return parse_sdp_offer(absl::StrReplaceAll(create_test_offer({}), {{from, to}}),
                           PeerRole::viewer)
        .error()
        .message;
  };
  EXPECT_THAT(get_error("H264", "VP8"), HasSubstr("lacks H.264"));
  EXPECT_THAT(get_error("102", "72"), HasSubstr("lacks H.264"));
  EXPECT_THAT(get_error("opus/48000/2", "PCMU/8000"), HasSubstr("lacks Opus"));
  EXPECT_THAT(get_error("sha-256", "sha-1"), HasSubstr("a=fingerprint:sha-256"));
  EXPECT_THAT(get_error("a=group", "a=other"), HasSubstr("BUNDLE"));
  EXPECT_THAT(get_error("a=mid", "a=sendonly\r\na=mid"), HasSubstr("that receives media"));
}

TEST(RtpPacketTest, SkipsSourcesExtensionsAndPadding) {
  const Bytes bytes =
      parse_hex("b1e61234 00000005 00000006 aaaaaaaa bede0002 10ff0031 beef0000 4142 0002");
  const std::optional<RtpPacket> packet = parse_rtp_packet(bytes);
  ASSERT_TRUE(packet);
  EXPECT_TRUE(packet->header.has_marker);
  EXPECT_EQ(packet->header.payload_type, 102);
  EXPECT_EQ(packet->header.sequence, 0x1234);
  EXPECT_EQ(to_bytes(packet->find_extension(3)), parse_hex("beef"));
  EXPECT_TRUE(packet->find_extension(2).empty());
  EXPECT_EQ(to_string_view(packet->payload), "AB");
  EXPECT_FALSE(parse_rtp_packet(ByteSpan(bytes).first(22)));
}

TEST(RtcpPacketTest, PacksNackAcrossSequenceWrap) {
  const std::vector<uint16_t> sequences = {0xfffe, 0, 14, 15};
  RtcpWriter writer(1);
  writer.add_nack(2, sequences);
  const Bytes packet = writer.take_packet();
  EXPECT_EQ(packet, parse_hex("81cd0004 00000001 00000002 fffe8002 000f0000"));
  EXPECT_EQ(parse_rtcp_packets(packet, 2).missing_sequences, sequences);
  EXPECT_TRUE(parse_rtcp_packets(packet, 3).missing_sequences.empty());
}

TEST(TransportFeedbackTest, ReportsLossAndSmallLargeAndNegativeDeltas) {
  TransportFeedback feedback;
  const TimePoint start_time(128ms);
  feedback.record_arrival(0xffff, start_time + 1ms);
  feedback.record_arrival(2, start_time + 100ms);
  feedback.record_arrival(1, start_time + 101ms);
  EXPECT_EQ(feedback.create_report(), parse_hex("ffff 0004 000002 00 d280 04 0190 fffc"));
  feedback.record_arrival(0, start_time + 200ms);
  EXPECT_EQ(feedback.get_unreported_count(), 0);
}

using SrtpFactory = std::unique_ptr<SrtpSession> (*)(const SrtpKeys&);

struct SrtpPairing {
  const char* name;
  bool uses_gcm;
  SrtpFactory create_sender;
  SrtpFactory create_receiver;
};

class SrtpSessionTest : public testing::TestWithParam<SrtpPairing> {
 protected:
  static Bytes make_rtp_packet(uint16_t sequence, uint32_t ssrc = 0x89abcdef) {
    const RtpHeader header{
        .sequence = sequence, .ssrc = ssrc, .playout_delay = {static_cast<uint8_t>(sequence % 2)}};
    const RtpPayload payload{to_byte_span("media")};
    Bytes packet(header.get_size() + payload.get_size());
    write_rtp_packet(header, payload, packet);
    return packet;
  }

  Bytes protect_packet(Bytes packet) {
    if (is_rtcp_packet(packet)) {
      sender_->protect_rtcp(packet);
    } else {
      packet.resize(packet.size() + sender_->get_rtp_tag_size());
      sender_->protect_rtp(packet);
    }
    return packet;
  }

  /// Returns no bytes for a rejected packet.
  Bytes unprotect_packet(Bytes packet) {
    return to_bytes(receiver_->unprotect_packet(packet).value_or(ByteSpan()));
  }

  Bytes first_key_ = to_bytes(ByteSpan(compute_sha256({})).first(GetParam().uses_gcm ? 28 : 30));
  Bytes second_key_{first_key_.rbegin(), first_key_.rend()};
  std::unique_ptr<SrtpSession> sender_ =
      GetParam().create_sender({GetParam().uses_gcm, first_key_, second_key_});
  std::unique_ptr<SrtpSession> receiver_ =
      GetParam().create_receiver({GetParam().uses_gcm, second_key_, first_key_});
};

TEST_P(SrtpSessionTest, FollowsRolloverAndAcceptsLateRetransmissionOnce) {
  ASSERT_EQ(unprotect_packet(protect_packet(make_rtp_packet(0xfff0))), make_rtp_packet(0xfff0));
  const Bytes first_transmission = protect_packet(make_rtp_packet(0xfffe));
  EXPECT_THAT(to_string_view(first_transmission), Not(HasSubstr("media")));
  for (const uint16_t sequence : {0xffff, 0, 1, 0xfffe, 0x7000, 0xe000, 0x4000}) {
    const Bytes packet = protect_packet(make_rtp_packet(sequence));
    EXPECT_EQ(unprotect_packet(packet), make_rtp_packet(sequence)) << sequence;
    EXPECT_THAT(unprotect_packet(packet), IsEmpty());
    EXPECT_EQ(packet == first_transmission, sequence == 0xfffe);
  }
}

TEST_P(SrtpSessionTest, RejectsEveryAlteredOrTruncatedPacket) {
  RtcpWriter writer(0x89abcdef);
  writer.add_picture_loss_indication(2);
  for (const Bytes& plaintext : {make_rtp_packet(1), writer.take_packet()}) {
    const Bytes packet = protect_packet(plaintext);
    for (size_t index = 0; index < packet.size(); ++index) {
      Bytes altered = packet;
      altered[index] ^= 0x10;
      EXPECT_THAT(unprotect_packet(altered), IsEmpty()) << index;
      EXPECT_THAT(unprotect_packet(to_bytes(ByteSpan(packet).first(index))), IsEmpty()) << index;
    }
    EXPECT_EQ(unprotect_packet(packet), plaintext);
    EXPECT_THAT(unprotect_packet(packet), IsEmpty());
  }
}

TEST_P(SrtpSessionTest, LimitsNumberOfSources) {
  for (uint32_t ssrc = 0; ssrc <= SrtpSession::max_remote_source_count; ++ssrc) {
    EXPECT_EQ(unprotect_packet(protect_packet(make_rtp_packet(1, ssrc))).empty(),
              ssrc == SrtpSession::max_remote_source_count);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Pairings, SrtpSessionTest,
    testing::Values(SrtpPairing{"ToLibsrtp", true, create_srtp_session, create_libsrtp_session},
                    SrtpPairing{"FromLibsrtp", true, create_libsrtp_session, create_srtp_session},
                    SrtpPairing{"CounterMode", false, create_srtp_session, create_srtp_session}),
    [](const auto& pairing) { return pairing.param.name; });

}  // namespace
}  // namespace zephyr
