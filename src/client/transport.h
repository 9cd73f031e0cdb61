#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/error.h"
#include "base/path_estimate.h"
#include "base/time.h"
#include "last_mile/outgoing_message.h"
#include "last_mile/resumption_ticket.h"

namespace zephyr {

/// Precedes `host:port` in the address of an edge's TLS listener.
inline constexpr std::string_view tls_address_prefix = "tls://";

/// Returns the `host:port` of an edge's address.
constexpr std::string_view remove_tls_prefix(std::string_view address) {
  return address.substr(address.starts_with(tls_address_prefix) ? tls_address_prefix.size() : 0);
}

enum class TransportChoice : uint8_t {
  /// QUIC where it works, and TCP elsewhere.
  automatic,
  tcp,
  /// A connection fails unless it starts on QUIC.
  quic,
};

/// Never called from inside a `Transport` or `ByteStream` function, nor after the stream's
/// destruction.
class ByteStreamListener {
 public:
  virtual ~ByteStreamListener() = default;

  /// A round trip has completed, and `handle_connect` still waits for TLS.
  virtual void handle_tcp_handshake() {}
  virtual void handle_connect(TimePoint now) = 0;
  virtual void handle_bytes(ByteSpan bytes, TimePoint now) = 0;
  virtual void handle_disconnect(const Error& error, TimePoint now) = 0;
  /// A packet arrived from an edge that receives this client, whether or not it completed a
  /// message.
  virtual void handle_activity(TimePoint /*now*/) {}
  /// Packets that a live edge would have sent by now have not arrived.
  virtual void handle_silence(TimePoint /*now*/) {}
  /// A frame from `ByteStream::send_frame` was replaced by `ClientMessage.dropped_frame`. The edge
  /// may have received it nevertheless.
  virtual void handle_frame_drop(const MessageTraits& /*traits*/, TimePoint /*now*/) {}
};

/// An ordered, reliable connection. Destruction closes it and discards unwritten bytes.
class ByteStream {
 public:
  virtual ~ByteStream() = default;

  /// Returns the buffer to append to. The bytes are written once control returns to the event loop.
  virtual Bytes& prepare_output() = 0;

  /// Appends one whole frame message. A stream that has a `PathEstimate` drops it if it cannot
  /// arrive by `traits.deadline`.
  virtual void send_frame(Bytes message, const MessageTraits& /*traits*/) {
    Bytes& output = prepare_output();
    output.insert(output.end(), message.begin(), message.end());
  }
  /// Empty on plain TCP. It excludes segment chunks, which wait for all other messages.
  [[nodiscard]] virtual std::optional<PathEstimate> estimate_path(TimePoint /*now*/) {
    return std::nullopt;
  }
  /// Sends a short run of padding, so that the estimate can rise to `bits_per_second`.
  virtual void probe_rate(double /*bits_per_second*/) {}

  /// Totals since the start: bytes appended, and those of them that the kernel has accepted.
  [[nodiscard]] virtual uint64_t get_appended_bytes() const = 0;
  [[nodiscard]] virtual uint64_t get_written_bytes() const = 0;
  /// Those of the written bytes that the peer has acknowledged, in any order.
  [[nodiscard]] virtual uint64_t get_delivered_bytes() { return get_written_bytes(); }

  /// Makes the congestion control forget its measurements.
  virtual void restart_congestion_control() {}

  /// The peer's reply is overdue, so later streams should prefer another path to the same address.
  virtual void report_silence() {}
  /// The access link works again or still, so a silent path should be probed without backoff.
  virtual void probe_path() {}

  /// True if a lost packet blocks the stream, and the peer's host was heard within `max_silence`.
  [[nodiscard]] virtual bool is_repairing_loss(Duration /*max_silence*/) { return false; }
  /// True if an event is pending for the listener, as after this process was descheduled.
  [[nodiscard]] virtual bool has_pending_input() = 0;

  virtual void set_reading_paused(bool is_paused) = 0;

  /// Returns the current time during a listener's call that began at `event_time`.
  [[nodiscard]] virtual TimePoint refresh_time(TimePoint event_time) const { return event_time; }
};

/// What an earlier session has learned that shortens the next connection to the same deployment.
struct ResumptionState {
  last_mile::ResumptionTicket ticket;
  /// An estimate, from the edge that has issued the ticket.
  Duration round_trip{};
};

/// The client library's only access to the network.
class Transport {
 public:
  virtual ~Transport() = default;

  /// `address` has the form `[tls://]host:port`. Bytes may be appended before the connection
  /// completes.
  virtual std::unique_ptr<ByteStream> open_stream(const std::string& address,
                                                  ByteStreamListener& listener) = 0;
  /// The same, with a state that may replace the handshake.
  virtual std::unique_ptr<ByteStream> resume_stream(const std::string& address,
                                                    ByteStreamListener& listener,
                                                    const ResumptionState& /*state*/) {
    return open_stream(address, listener);
  }
  /// The same without QUIC, for replay.
  virtual std::unique_ptr<ByteStream> open_tcp_stream(const std::string& address,
                                                      ByteStreamListener& listener) {
    return open_stream(address, listener);
  }
};

}  // namespace zephyr
