#include <absl/strings/str_replace.h>
#include <sys/epoll.h>

#include <deque>

#include "base/file_descriptor.h"
#include "protocols/webrtc/whep_client.h"
#include "viewer_group.h"

namespace zephyr {
namespace {

/// With transport-wide feedback, which the server must then receive 20 times a second, and with the
/// lines that only other servers require.
std::string create_browser_offer(const Digest& fingerprint) {
  const std::string extension =
      "a=extmap:4 http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01\r\n";
  const std::string section = fmt::format(
      "c=IN IP4 0.0.0.0\r\na=ice-ufrag:client\r\na=ice-pwd:{}\r\na=recvonly\r\na=rtcp-mux\r\n{}",
      WhepClient::ice_password, extension);
  return absl::StrReplaceAll(
      create_test_offer(fingerprint),
      {{"v=0\r\n", "v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\n"},
       {"packetization-mode=1", "packetization-mode=1;profile-level-id=42e01f"},
       // MediaMTX adds a PCMU track to a stream without audio.
       {"SAVPF 111", "SAVPF 111 0"},
       {"opus/48000/2\r\n", "opus/48000/2\r\na=rtpmap:0 PCMU/8000\r\n"},
       {"a=mid:0", section + "a=rtcp-fb:102 nack\r\na=rtcp-fb:102 transport-cc\r\na=mid:0"},
       {"a=mid:1", section + "a=rtcp-fb:111 transport-cc\r\na=mid:1"}});
}

constexpr size_t unit_length_size = 4;

/// Adds `change` to the length of the last NAL unit.
void resize_last_unit(MutableByteSpan payload, int change) {
  const ByteSpan unit = split_length_prefixed_units(payload, unit_length_size).back();
  boost::endian::store_big_u32(&payload[unit.data() - payload.data() - unit_length_size],
                               unit.size() + change);
}

/// Also removes the two parameter sets that WHEP puts before a keyframe.
Bytes restore_video_payload(const MediaFrame& frame) {
  ByteReader reader(frame.payload.get_span());
  for (int count = frame.is_keyframe ? 2 : 0; count > 0; --count) {
    reader.read_bytes(reader.read_uint<unit_length_size>());
  }
  Bytes payload = to_bytes(reader.get_remaining());
  resize_last_unit(payload, -static_cast<int>(FrameStamp::size));
  return payload;
}

class WhepViewerGroup final : public ViewerGroup {
 public:
  WhepViewerGroup(std::string url_pattern, FrameChecker& checker)
      : url_pattern_(std::move(url_pattern)), checker_(checker) {}

  bool add_viewer(const std::string& stream) override {
    Result<std::string> answer = post_offer(absl::StrReplaceAll(url_pattern_, {{"STREAM", stream}}),
                                            create_browser_offer(dtls_context_.get_fingerprint()));
    if (!answer) {
      return false;
    }
    if (!answer->contains("opus/48000")) {
      *answer = answer->substr(0, answer->find("m=audio"));
    }
    auto check_frame = [this,
                        position = FrameChecker::Position{}](const MediaFrame& frame) mutable {
      if (frame.track == Track::video) {
        checker_.check_frame(position, true, restore_video_payload(frame), video_header_size);
      } else {
        checker_.check_frame(position, false, frame.payload.get_span(), audio_header_size);
      }
    };
    WhepClient& viewer = viewers_.emplace_back(dtls_context_, *answer, std::move(check_frame));
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &viewer}};
    epoll_ctl(epoll_.get_value(), EPOLL_CTL_ADD, viewer.get_descriptor(), &event);
    viewer.poll_socket();
    return true;
  }

  void remove_newest_viewer() override {
    viewers_.back().close_connection();
    viewers_.pop_back();
  }

  void poll_viewers() override {
    std::array<epoll_event, 4096> events;
    const int count = epoll_wait(epoll_.get_value(), events.data(), events.size(), 0);
    for (int index = 0; index < count; ++index) {
      static_cast<WhepClient*>(events[index].data.ptr)->poll_socket();
    }
    // Runs the timers of a viewer that receives nothing.
    if (!viewers_.empty()) {
      viewers_[next_timer_index_++ % viewers_.size()].poll_socket();
    }
  }

 private:
  std::string url_pattern_;
  FrameChecker& checker_;
  DtlsContext dtls_context_;
  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::deque<WhepClient> viewers_;
  size_t next_timer_index_ = 0;
};

}  // namespace

void adapt_tag_to_whep(FlvTagType type, Bytes& body) {
  if (type == FlvTagType::video) {
    // As a NAL unit of its own, the stamp would cost a packet that real streams do not have.
    resize_last_unit(
        MutableByteSpan(body).first(body.size() - FrameStamp::size).subspan(video_header_size),
        FrameStamp::size);
    return;
  }
  // WHEP carries no AAC. Relays do not decode, so the same bytes cost the same as Opus.
  Bytes relabeled;
  ByteWriter writer(relabeled);
  write_flv_media_header(writer, {.codec = Codec::opus});
  writer.write_bytes(ByteSpan(body).subspan(audio_header_size));
  body = std::move(relabeled);
}

std::unique_ptr<ViewerGroup> create_whep_viewers(const std::string& url_pattern,
                                                 FrameChecker& checker) {
  return std::make_unique<WhepViewerGroup>(url_pattern, checker);
}

}  // namespace zephyr
