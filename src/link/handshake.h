#pragma once

#include <optional>

#include "base/error.h"
#include "link/channel.h"
#include "link/delay_estimator.h"
#include "topology/protocol_version.h"

namespace zephyr {

struct SessionParameters {
  BootId neighbor_boot_id{};
  Digest send_key{};
  Digest receive_key{};
  ProtocolVersion neighbor_version = ProtocolVersion::current;
  DelaySample first_sample;
  /// The lower one of the two ends' values; see `ClockOffsetEstimator`.
  std::optional<Duration> known_base_delay;
  /// Combines the values of the two ends.
  KnownAsymmetry known_asymmetry;
};

/// Agrees on session keys by exchanging nonces in authenticated hello datagrams. A hello starts a
/// session only if it echoes a nonce that no session has used, so a replay changes nothing.
class Handshake {
 public:
  /// Each direction uses the secret of its sender, which for the neighbor may be
  /// `secondary_secret`.
  Handshake(const ChannelIdentity& identity, DatagramSink& sink, TimePoint now,
            const std::optional<Digest>& secondary_secret = std::nullopt);

  /// Returns the parameters of a new session, nothing for a hello that starts none, or an error
  /// for a forged hello or one of an unsupported release.
  Result<std::optional<SessionParameters>> receive_hello(ByteSpan datagram, TimePoint arrival_time);

  /// Hellos carry both values, so that a neighbor that has restarted learns them.
  void set_known_base_delay(Duration delay, const KnownAsymmetry& asymmetry) {
    known_base_delay_ = delay;
    known_asymmetry_ = asymmetry;
  }

  /// Called when the neighbor has used the session's keys; ends the periodic hellos.
  void confirm_session() { is_confirmed_ = true; }

  /// Sends the hellos that are due, and abandons a session that stays unconfirmed.
  void advance_time(TimePoint now);

  [[nodiscard]] bool has_session() const { return session_.has_value(); }
  [[nodiscard]] TimePoint get_next_wakeup() const;

 private:
  struct Hello {
    bool requests_reply = false;
    BootId boot_id{};
    uint64_t nonce = 0;
    TimePoint send_time;
    /// From the hello that this one answers; 0 if there is none.
    uint64_t echoed_nonce = 0;
    TimePoint echoed_send_time;
    TimePoint echoed_arrival_time;
  };

  void renew_nonce(TimePoint now);
  void send_hello(Hello hello, TimePoint now);
  [[nodiscard]] static Digest derive_session_key(const Digest& secret, NodeId sender,
                                                 const Hello& sender_hello,
                                                 const Hello& receiver_hello);

  ChannelIdentity identity_;
  /// Of this lane. The first is the local one.
  std::vector<Digest> secrets_;
  DatagramSink& sink_;
  std::optional<Duration> known_base_delay_;
  KnownAsymmetry known_asymmetry_;
  uint64_t unused_nonce_ = 0;
  /// The hello that identifies the current session.
  std::optional<Hello> session_;
  bool is_confirmed_ = false;
  bool has_logged_refusal_ = false;
  TimePoint confirmation_deadline_;
  std::optional<Hello> pending_reply_;
  TimePoint next_hello_time_;
};

}  // namespace zephyr
