#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/client.h"
#include "wire/common_codec.h"

namespace zephyr {

/// The far end of a client's connection. It answers pings; the test scripts everything else.
struct ScriptedEdge {
  /// The edge's clock is far from the client's, so an untranslated time cannot pass a test.
  static constexpr Duration clock_offset = 1h;

  /// The requests on the channels, without pings.
  std::vector<proto::native::ClientMessage> requests;
  std::vector<PublishedFrame> frames;
  std::vector<TimePoint> frame_arrival_times;
  /// The complete backfill uploads.
  std::map<uint32_t, Bytes> segments;
  /// The newest channel.
  ChannelId channel{};
  size_t connection_count = 0;
  size_t ping_count = 0;
  /// The state with which a connection was last resumed.
  std::optional<ResumptionState> resumption;
  /// The edge neither reads nor writes.
  bool is_paused = false;
  /// Each connection fails at once.
  bool is_unreachable = false;
  /// A new connection completes after this time.
  Duration handshake_duration{};
  /// The pongs report this round trip, although every message arrives at once.
  Duration round_trip_time{};
  /// The edge reads this much in each half tick, and sends heartbeats if that leaves a queue.
  size_t max_read_bytes = SIZE_MAX;

  ByteStreamListener* listener = nullptr;
  Bytes input;
  NativeMessageReader reader{SIZE_MAX};
  Bytes partial_segment;
  uint64_t read_bytes = 0;
  bool is_connected = false;
  TimePoint open_time;
};

/// A `Client` in virtual time whose connections end at scripted edges, one per address.
class ScriptedEdgeTest : public testing::Test, private Transport {
 protected:
  void advance_time(Duration duration = Client::tick_interval) {
    for (const TimePoint end = now + duration; now < end;) {
      serve_edges();
      now += Client::tick_interval;
      client.advance_time(now);
      serve_edges();
    }
  }

  void send_bytes(const std::string& address, const Bytes& bytes) {
    ASSERT_NE(edges[address].listener, nullptr);
    edges[address].listener->handle_bytes(bytes, now);
  }

  /// `fill(EdgeMessage&)` composes the message; it goes to the newest channel by default.
  void send_control(const std::string& address, const auto& fill,
                    std::optional<ChannelId> channel = std::nullopt) {
    proto::native::EdgeMessage message;
    fill(message);
    Bytes bytes;
    append_control_message(bytes, channel.value_or(edges[address].channel), message);
    send_bytes(address, bytes);
  }

  void send_closed(const std::string& address, CloseReason reason,
                   const std::string& alternate_address = "") {
    send_control(address, [&](auto& message) {
      message.mutable_closed()->set_reason(std::to_underlying(reason));
      message.mutable_closed()->set_detail("scripted cause");
      message.mutable_closed()->set_alternate_address(alternate_address);
    });
    advance_time();
  }

  void start_draining(const std::string& address, const std::string& alternate_address = "",
                      Duration remaining_time = {}) {
    send_control(
        address,
        [&](auto& message) {
          message.mutable_edge_status()->set_is_unavailable(true);
          message.mutable_edge_status()->set_remaining_drain_us(remaining_time.count());
          message.mutable_edge_status()->set_alternate_address(alternate_address);
        },
        connection_channel);
    advance_time();
  }

  void reset_connection(const std::string& address) {
    std::exchange(edges[address].listener, nullptr)->handle_disconnect({"reset"}, now);
    advance_time();
  }

  const StreamName name = *StreamName::parse("show");
  TimePoint now{10s};
  std::map<std::string, ScriptedEdge> edges;
  Client client{*this, {}};

 private:
  class Stream final : public ByteStream {
   public:
    Stream(ScriptedEdge& edge, ByteStreamListener& listener, const TimePoint& now)
        : edge_(edge), listener_(listener), now_(now) {}
    ~Stream() override {
      if (edge_.listener == &listener_) {
        edge_.listener = nullptr;
      }
    }
    Bytes& prepare_output() override {
      return edge_.listener == &listener_ ? edge_.input : discarded_;
    }
    [[nodiscard]] uint64_t get_appended_bytes() const override {
      return edge_.read_bytes + edge_.input.size();
    }
    [[nodiscard]] uint64_t get_written_bytes() const override { return edge_.read_bytes; }
    [[nodiscard]] bool has_pending_input() override { return false; }
    void set_reading_paused(bool /*is_paused*/) override {}
    [[nodiscard]] TimePoint refresh_time(TimePoint /*event_time*/) const override { return now_; }

   private:
    ScriptedEdge& edge_;
    ByteStreamListener& listener_;
    const TimePoint& now_;
    Bytes discarded_;
  };

  std::unique_ptr<ByteStream> open_stream(const std::string& address,
                                          ByteStreamListener& listener) override {
    ScriptedEdge& edge = edges[address];
    edge.listener = &listener;
    edge.input.clear();
    edge.reader = NativeMessageReader(SIZE_MAX);
    edge.is_connected = false;
    edge.open_time = now;
    ++edge.connection_count;
    return std::make_unique<Stream>(edge, listener, now);
  }

  std::unique_ptr<ByteStream> resume_stream(const std::string& address,
                                            ByteStreamListener& listener,
                                            const ResumptionState& state) override {
    edges[address].resumption = state;
    return open_stream(address, listener);
  }

  void serve_edges() {
    for (auto& [address, edge] : edges) {
      if (edge.listener != nullptr && edge.is_unreachable) {
        std::exchange(edge.listener, nullptr)->handle_disconnect({"unreachable"}, now);
      }
      if (edge.listener == nullptr || edge.is_paused ||
          now < edge.open_time + edge.handshake_duration) {
        continue;
      }
      if (!std::exchange(edge.is_connected, true)) {
        edge.listener->handle_connect(now);
      }
      const auto end = edge.input.begin() + std::min(edge.max_read_bytes, edge.input.size());
      const Bytes input(edge.input.begin(), end);
      edge.input.erase(edge.input.begin(), end);
      edge.read_bytes += input.size();
      if (!edge.input.empty()) {
        send_control(
            address, [](auto& message) { message.mutable_edge_status(); }, connection_channel);
      }
      for (ByteSpan remaining = input; !remaining.empty();) {
        if (const auto message = edge.reader.read_message(remaining).value()) {
          read_message(address, *message);
        }
      }
    }
  }

  void read_message(const std::string& address, const NativeMessage& message) {
    ScriptedEdge& edge = edges[address];
    if (message.type == NativeMessageType::frame) {
      edge.frames.push_back(parse_published_frame(SharedBytes(to_bytes(message.body))).value());
      edge.frame_arrival_times.push_back(now);
    } else if (message.type == NativeMessageType::segment) {
      if (const auto index = assemble_segment(edge.partial_segment, message.body).value()) {
        edge.segments[*index] = std::exchange(edge.partial_segment, {});
      }
    } else if (const auto request = parse_message<proto::native::ClientMessage>(message.body);
               request->has_ping()) {
      ++edge.ping_count;
      const auto fill_pong = [&](auto& reply) {
        reply.mutable_pong()->set_client_time(request->ping().client_time() -
                                              edge.round_trip_time.count());
        reply.mutable_pong()->set_edge_time(
            (now + ScriptedEdge::clock_offset - edge.round_trip_time / 2)
                .time_since_epoch()
                .count());
      };
      send_control(address, fill_pong, connection_channel);
    } else if (message.channel != connection_channel) {
      edge.channel = std::max(edge.channel, message.channel);
      edge.requests.push_back(*request);
    }
  }
};

}  // namespace zephyr
