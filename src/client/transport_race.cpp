#include "client/transport_race.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>

#include "client/quic_stream.h"
#include "client/tcp_client.h"
#include "last_mile/quic_connection.h"
#include "last_mile/resumed_connection.h"
#include "wire/common_codec.h"
#include "wire/native_codec.h"
#include "wire/native_early_data.h"

namespace zephyr {
namespace {

/// QUIC completes a round trip before the edge's offer arrives over TCP. It gets this much longer,
/// or the second time once a datagram has shown that UDP works.
constexpr Duration silent_grace_period = 50ms;
constexpr Duration responsive_grace_period = 500ms;
/// Covers a failover through all edges. A connection that starts in this time stays TCP.
constexpr Duration quic_hold_down = 10s;
/// A resumption runs alone for two round trips and this time. An edge that takes the clients of a
/// failed one answers late, and their handshakes would then multiply its work.
constexpr Duration resumption_head_start = 200ms;
constexpr size_t max_status_bytes = size_t{16} << 10;

}  // namespace

/// Holds the output until one attempt has won, and then forwards everything to it.
class RacingTransport::Stream final : public ByteStream {
 public:
  /// `state` may be null.
  Stream(RacingTransport& transport, std::string address, ByteStreamListener& listener,
         const ResumptionState* state)
      : transport_(transport),
        address_(std::move(address)),
        listener_(listener),
        timer_(transport.context_) {
    if (state != nullptr) {
      // The first requests are appended before the handler runs.
      boost::asio::post(transport.context_,
                        [this, token = std::weak_ptr(race_token_), state = *state] {
                          if (!token.expired()) {
                            lookup_ = transport_.tcp_transport_.resolve_peers(
                                address_, std::bind_front(&Stream::start_resumption, this, state));
                          }
                        });
    }
    if (state == nullptr || transport.has_tcp_won_) {
      start_handshakes();
    }
  }

  Bytes& prepare_output() override { return winner_ ? winner_->prepare_output() : pending_; }

  void send_frame(Bytes message, const MessageTraits& traits) override {
    if (winner_) {
      winner_->send_frame(std::move(message), traits);
    } else {
      ByteStream::send_frame(std::move(message), traits);
    }
  }

  [[nodiscard]] std::optional<PathEstimate> estimate_path(TimePoint now) override {
    return winner_ ? winner_->estimate_path(now) : std::nullopt;
  }

  void probe_rate(double bits_per_second) override {
    if (winner_) {
      winner_->probe_rate(bits_per_second);
    }
  }

  [[nodiscard]] uint64_t get_appended_bytes() const override {
    return winner_ ? winner_->get_appended_bytes() : pending_.size();
  }

  [[nodiscard]] uint64_t get_written_bytes() const override {
    return winner_ ? winner_->get_written_bytes() : 0;
  }

  [[nodiscard]] uint64_t get_delivered_bytes() override {
    return winner_ ? winner_->get_delivered_bytes() : 0;
  }

  void restart_congestion_control() override {
    if (winner_) {
      winner_->restart_congestion_control();
    }
  }

  void report_silence() override {
    if (quic_peer_) {
      transport_.tcp_transport_.get_ranking().record_silence(*quic_peer_);
      hold_down_unusable_quic();
    } else if (ByteStream* tcp = winner_                   ? winner_.get()
                                 : tcp_attempt_ != nullptr ? tcp_attempt_->stream.get()
                                                           : nullptr) {
      tcp->report_silence();
    }
  }

  void probe_path() override {
    if (winner_) {
      winner_->probe_path();
    }
  }

  [[nodiscard]] bool is_repairing_loss(Duration max_silence) override {
    return winner_ && winner_->is_repairing_loss(max_silence);
  }

  [[nodiscard]] bool has_pending_input() override {
    return winner_ ? winner_->has_pending_input()
                   : std::ranges::any_of(attempts_, [](const Attempt& attempt) {
                       return attempt.stream && attempt.stream->has_pending_input();
                     });
  }

  void set_reading_paused(bool is_paused) override {
    is_reading_paused_ = is_paused;
    if (winner_) {
      winner_->set_reading_paused(is_paused);
    }
  }

  [[nodiscard]] TimePoint refresh_time(TimePoint /*event_time*/) const override {
    return transport_.clock_.get_time();
  }

 private:
  /// As a `Transport`, it opens the tunnels of its QUIC session, which only `peer` knows.
  struct Attempt final : ByteStreamListener, Transport {
    explicit Attempt(Stream& owner) : race(owner) {}

    std::unique_ptr<ByteStream> open_stream(const std::string& address,
                                            ByteStreamListener& listener) override {
      return race.transport_.tcp_transport_.open_stream(address, listener, *peer);
    }

    void handle_tcp_handshake() override { race.listener_.handle_tcp_handshake(); }

    void handle_connect(TimePoint now) override {
      is_connected = true;
      // The listener otherwise learns of no progress until the edge's offer, a round trip later.
      if (race.address_.starts_with(tls_address_prefix)) {
        handle_tcp_handshake();
      }
      race.evaluate_attempts(now);
    }

    void handle_bytes(ByteSpan bytes, TimePoint now) override {
      if (race.winner_) {
        if (peer && !std::exchange(race.has_quic_message_, true)) {
          race.transport_.quic_hold_down_end_ = TimePoint::min();
        }
        race.listener_.handle_bytes(bytes, now);
      } else {
        race.handle_tcp_bytes(bytes, now);
      }
    }

    void handle_disconnect(const Error& error, TimePoint now) override {
      if (race.winner_ || quic == nullptr) {
        race.hold_down_unusable_quic();
        race.report_failure(error, now);
      } else {
        stream.reset();
        race.evaluate_attempts(now);
      }
    }

    void handle_activity(TimePoint now) override { race.listener_.handle_activity(now); }

    void handle_silence(TimePoint now) override { race.listener_.handle_silence(now); }

    void handle_frame_drop(const MessageTraits& traits, TimePoint now) override {
      race.listener_.handle_frame_drop(traits, now);
    }

    Stream& race;
    /// Null once the attempt has ended or won.
    std::unique_ptr<ByteStream> stream;
    /// `stream`, unless the attempt is TCP.
    QuicStream* quic = nullptr;
    /// Empty for TCP.
    std::optional<SocketAddress> peer;
    /// For a resumption: how much of `pending_` its first datagram has carried.
    std::optional<size_t> early_data_size;
    bool is_connected = false;
  };

  /// A session cannot move to a tunnel before its first message, which has the token.
  void hold_down_unusable_quic() {
    if (quic_peer_ && !has_quic_message_ && transport_.choice_ == TransportChoice::automatic) {
      transport_.quic_hold_down_end_ = transport_.clock_.get_time() + quic_hold_down;
    }
  }

  void start_resumption(const ResumptionState& state, const HostResolver::Addresses& peers) {
    const TimePoint now = transport_.clock_.get_time();
    ByteSpan early_data = pending_;
    early_data = take_front(early_data, last_mile::ResumedConnection::max_early_data_bytes);
    early_data = early_data.first(measure_replay_safe_prefix(early_data));
    start_udp_attempts(peers.value_or(std::vector<SocketAddress>()), early_data.size(),
                       [&](last_mile::QuicListener& listener, const last_mile::QuicPath& path) {
                         return std::make_unique<last_mile::ResumedConnection>(
                             listener, path, state.ticket, early_data, state.round_trip, now);
                       });
    if (tcp_attempt_ == nullptr) {
      handshake_start_time_ = now + 2 * state.round_trip + resumption_head_start;
      evaluate_attempts(now);
    }
  }

  void start_handshakes() {
    const auto create_connection = [this](last_mile::QuicListener& listener,
                                          const last_mile::QuicPath& path) {
      return std::make_unique<last_mile::QuicConnection>(
          listener, path, last_mile::native_quic_protocols, transport_.clock_.get_time());
    };
    tcp_attempt_ = &attempts_.emplace_back(*this);
    tcp_attempt_->stream = transport_.tcp_transport_.open_stream(
        address_, *tcp_attempt_,
        [this, create_connection](const std::vector<SocketAddress>& peers) {
          start_udp_attempts(peers, std::nullopt, create_connection);
        });
    proto::native::ClientMessage message;
    message.mutable_hello()->set_version(native_protocol_version);
    message.mutable_hello()->set_requests_quic_offer(true);
    append_control_message(tcp_attempt_->stream->prepare_output(), connection_channel, message);
  }

  /// Starts one for the first address of each family.
  void start_udp_attempts(const std::vector<SocketAddress>& peers,
                          std::optional<size_t> early_data_size,
                          const QuicSocket::ConnectionFactory& create_connection) {
    std::vector<int> families;
    for (const SocketAddress& edge : peers) {
      if (std::ranges::count(families, edge.get_family()) > 0) {
        continue;
      }
      families.push_back(edge.get_family());
      Attempt& attempt = attempts_.emplace_back(*this);
      attempt.peer = edge;
      attempt.early_data_size = early_data_size;
      try {
        auto stream = open_quic_stream(transport_.context_, transport_.clock_, edge,
                                       create_connection, attempt, address_, attempt);
        attempt.quic = stream.get();
        attempt.stream = std::move(stream);
      } catch (const std::runtime_error&) {
        // The host lacks the address family or a descriptor, which TCP reports if it is affected.
        attempts_.pop_back();
      }
    }
  }

  void handle_tcp_bytes(ByteSpan bytes, TimePoint now) {
    tcp_input_.insert(tcp_input_.end(), bytes.begin(), bytes.end());
    ByteSpan input = tcp_input_;
    NativeMessageReader reader(max_status_bytes);
    const Result<std::optional<NativeMessage>> message = reader.read_message(input);
    if (offer_time_ != never || (message && !message->has_value())) {
      return;
    }
    offer_time_ = now;
    if (const auto status =
            message ? parse_message<proto::native::EdgeMessage>((*message)->body) : std::nullopt) {
      offered_hash_ = status->edge_status().quic_offer().certificate_sha256();
    }
    evaluate_attempts(now);
  }

  /// A TLS client uses QUIC only with the certificate that the edge names over TLS. A ticket for
  /// such an address comes from a session that has passed this check.
  [[nodiscard]] bool is_authenticated(const Attempt& attempt) const {
    return attempt.early_data_size || !address_.starts_with(tls_address_prefix) ||
           to_string_view(attempt.quic->get_certificate_hash().value()) == offered_hash_;
  }

  void evaluate_attempts(TimePoint now) {
    const bool has_offer = offer_time_ != never;
    TimePoint end_time = TimePoint::min();
    for (Attempt& attempt : attempts_) {
      if (attempt.quic == nullptr || !attempt.stream) {
        continue;
      }
      if (attempt.is_connected && is_authenticated(attempt)) {
        select_winner(attempt, now);
        return;
      }
      if (!has_offer) {
        end_time = never;
      } else if (!attempt.is_connected && !offered_hash_.empty()) {
        const bool is_responsive = attempt.quic->has_received_input() ||
                                   attempt.stream->has_pending_input() ||
                                   transport_.choice_ == TransportChoice::quic;
        end_time = std::max(end_time, offer_time_ + (is_responsive ? responsive_grace_period
                                                                   : silent_grace_period));
      }
    }
    if (tcp_attempt_ == nullptr && end_time == never && now < handshake_start_time_) {
      set_timer(handshake_start_time_, now);
    } else if (tcp_attempt_ == nullptr) {
      start_handshakes();
    } else if (now < end_time) {
      set_timer(end_time, now);
    } else if (transport_.choice_ == TransportChoice::quic) {
      report_failure({"QUIC is required, and its handshake failed"}, now);
    } else if (tcp_attempt_->is_connected) {
      select_winner(*tcp_attempt_, now);
    }
  }

  void set_timer(TimePoint time, TimePoint now) {
    if (time == never) {
      return;
    }
    timer_.expires_after(time - now);
    timer_.async_wait([this, token = std::weak_ptr(race_token_)](boost::system::error_code error) {
      if (!error && !token.expired()) {
        evaluate_attempts(transport_.clock_.get_time());
      }
    });
  }

  void select_winner(Attempt& attempt, TimePoint now) {
    winner_ = std::move(attempt.stream);
    quic_peer_ = attempt.peer;
    transport_.has_tcp_won_ = !quic_peer_;
    end_race();
    Bytes& output = winner_->prepare_output();
    const ByteSpan unsent = ByteSpan(pending_).subspan(attempt.early_data_size.value_or(0));
    output.insert(output.end(), unsent.begin(), unsent.end());
    winner_->set_reading_paused(is_reading_paused_);
    listener_.handle_connect(now);
    // Unlike a TCP handshake, an acceptance shows that the edge's process runs.
    if (attempt.early_data_size) {
      listener_.handle_activity(now);
    }
    if (attempt.quic == nullptr && !tcp_input_.empty()) {
      listener_.handle_bytes(tcp_input_, now);
    }
  }

  void report_failure(const Error& error, TimePoint now) {
    end_race();
    listener_.handle_disconnect(error, now);
  }

  void end_race() {
    race_token_.reset();
    lookup_.reset();
    for (Attempt& attempt : attempts_) {
      attempt.stream.reset();
    }
  }

  RacingTransport& transport_;
  std::string address_;
  ByteStreamListener& listener_;
  boost::asio::steady_timer timer_;
  /// Expires with the race, for a timer handler that is already queued.
  std::shared_ptr<bool> race_token_ = std::make_shared<bool>();
  HostResolver::Request lookup_;
  std::list<Attempt> attempts_;
  /// Null while only a resumption runs.
  Attempt* tcp_attempt_ = nullptr;
  /// When the handshakes start if no resumption has ended.
  TimePoint handshake_start_time_ = never;
  std::unique_ptr<ByteStream> winner_;
  /// Set if `winner_` is QUIC.
  std::optional<SocketAddress> quic_peer_;
  bool has_quic_message_ = false;
  Bytes pending_;
  Bytes tcp_input_;
  /// When the edge replied over TCP. `offered_hash_` is empty if it has no QUIC.
  TimePoint offer_time_ = never;
  std::string offered_hash_;
  bool is_reading_paused_ = false;
};

std::unique_ptr<ByteStream> RacingTransport::open_stream(const std::string& address,
                                                         ByteStreamListener& listener) {
  return permits_quic() ? std::make_unique<Stream>(*this, address, listener, nullptr)
                        : open_tcp_stream(address, listener);
}

std::unique_ptr<ByteStream> RacingTransport::resume_stream(const std::string& address,
                                                           ByteStreamListener& listener,
                                                           const ResumptionState& state) {
  return permits_quic() ? std::make_unique<Stream>(*this, address, listener, &state)
                        : open_tcp_stream(address, listener);
}

bool RacingTransport::permits_quic() const {
  return choice_ != TransportChoice::tcp && clock_.get_time() >= quic_hold_down_end_;
}

std::unique_ptr<ByteStream> RacingTransport::open_tcp_stream(const std::string& address,
                                                             ByteStreamListener& listener) {
  return tcp_transport_.open_stream(address, listener);
}

}  // namespace zephyr
