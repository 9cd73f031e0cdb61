#include "last_mile/resumed_connection.h"

#include <boost/endian/conversion.hpp>

#include "base/byte_codec.h"

namespace zephyr::last_mile {
namespace {

/// The first byte of a datagram. Each is a QUIC short header, which the connection id follows.
enum class ResumedDatagramType : uint8_t {
  request = 0x44,
  acceptance = 0x45,
  rejection = 0x46,
  control = 0x47
};

constexpr size_t resumed_prefix_bytes = 1 + sizeof(QuicConnectionId);
constexpr size_t resume_random_bytes = 16;
constexpr size_t resume_request_header_bytes =
    resumed_prefix_bytes + sizeof(ResumptionTicket::Id) + resume_random_bytes;
constexpr size_t resume_acceptance_header_bytes = resumed_prefix_bytes + resume_random_bytes;
constexpr size_t resumed_control_header_bytes = resumed_prefix_bytes + sizeof(uint64_t);
constexpr size_t path_challenge_bytes = 8;
constexpr size_t max_close_reason_bytes = 512;
/// A single loss in the handshake then costs no timeout.
constexpr int handshake_copy_count = 2;
constexpr Duration request_retransmission_margin = 50ms;

Bytes start_resumed_datagram(ResumedDatagramType type, QuicConnectionId id) {
  Bytes datagram{std::to_underlying(type)};
  ByteWriter(datagram).write_uint<sizeof(id)>(std::to_underlying(id));
  return datagram;
}

PacketCipher::Nonce make_control_nonce(bool is_from_server, uint64_t sequence) {
  PacketCipher::Nonce nonce{static_cast<uint8_t>(is_from_server)};
  boost::endian::store_big_u64(&nonce[4], sequence);
  return nonce;
}

std::unique_ptr<PacketCipher> create_control_cipher(const Digest& secret) {
  return create_gnutls_cipher(derive_key(secret, "control key"));
}

/// Encrypts what follows `header_size` in `datagram`, and appends the tag.
void seal_resumed_datagram(PacketCipher& cipher, const PacketCipher::Nonce& nonce, Bytes& datagram,
                           size_t header_size) {
  const size_t text_size = datagram.size() - header_size;
  datagram.resize(datagram.size() + PacketCipher::tag_bytes);
  cipher.seal_datagram(nonce, ByteSpan(datagram).subspan(header_size, text_size), datagram);
}

std::optional<Bytes> open_resumed_datagram(PacketCipher& cipher, const PacketCipher::Nonce& nonce,
                                           ByteSpan datagram, size_t header_size) {
  if (datagram.size() < header_size + PacketCipher::tag_bytes) {
    return std::nullopt;
  }
  Bytes plaintext(datagram.size() - header_size - PacketCipher::tag_bytes);
  return cipher.open_datagram(nonce, datagram, header_size, plaintext)
             ? std::optional(std::move(plaintext))
             : std::nullopt;
}

}  // namespace

enum class ResumedConnection::ControlType : uint8_t {
  confirmation = 1,
  datagram = 2,
  path_challenge = 3,
  path_response = 4,
  close = 5
};

bool is_resume_request(ByteSpan datagram) {
  return datagram.size() >= resume_request_header_bytes + PacketCipher::tag_bytes &&
         datagram.front() == std::to_underlying(ResumedDatagramType::request);
}

std::optional<ResumeRequest> open_resume_request(ByteSpan datagram,
                                                 std::span<const Digest> resumption_keys) {
  if (!is_resume_request(datagram) ||
      datagram.size() - resume_request_header_bytes - PacketCipher::tag_bytes >
          ResumedConnection::max_early_data_bytes) {
    return std::nullopt;
  }
  const ByteSpan header = datagram.first(resume_request_header_bytes);
  ByteReader reader(header.subspan(1));
  const QuicConnectionId id{reader.read_uint<sizeof(QuicConnectionId)>()};
  const ByteSpan ticket_id = reader.read_bytes(sizeof(ResumptionTicket::Id));
  for (const Digest& key : resumption_keys) {
    const Digest secret = compute_hmac_sha256(derive_ticket_secret(key, ticket_id), header);
    if (std::optional<Bytes> early_data =
            open_resumed_datagram(*create_control_cipher(secret), make_control_nonce(false, 0),
                                  datagram, header.size())) {
      return ResumeRequest{id, secret, std::move(*early_data)};
    }
  }
  return std::nullopt;
}

Bytes create_resume_rejection(QuicConnectionId id) {
  return start_resumed_datagram(ResumedDatagramType::rejection, id);
}

ResumedConnection::ResumedConnection(QuicListener& listener, const QuicPath& path,
                                     const ResumptionTicket& ticket, ByteSpan early_data,
                                     Duration expected_round_trip, TimePoint now)
    : listener_(listener),
      path_(path),
      validated_address_(path.remote),
      id_(listener.allocate_connection_id()),
      is_server_(false),
      handshake_datagram_(start_resumed_datagram(ResumedDatagramType::request, id_)),
      start_time_(now),
      retransmission_time_(now),
      retransmission_interval_(expected_round_trip + request_retransmission_margin) {
  ByteWriter writer(handshake_datagram_);
  writer.write_bytes(ticket.id);
  writer.write_bytes(generate_random_bytes(resume_random_bytes));
  secret_ = compute_hmac_sha256(ticket.secret, handshake_datagram_);
  writer.write_bytes(early_data);
  seal_resumed_datagram(*create_control_cipher(secret_), make_control_nonce(false, 0),
                        handshake_datagram_, resume_request_header_bytes);
}

ResumedConnection::ResumedConnection(QuicListener& listener, const QuicPath& path,
                                     const ResumeRequest& request, TimePoint now)
    : listener_(listener),
      path_(path),
      validated_address_(path.remote),
      id_(request.id),
      is_server_(true),
      handshake_datagram_(start_resumed_datagram(ResumedDatagramType::acceptance, id_)),
      start_time_(now) {
  ByteWriter(handshake_datagram_).write_bytes(generate_random_bytes(resume_random_bytes));
  secret_ = compute_hmac_sha256(request.early_secret, handshake_datagram_);
  control_cipher_ = create_control_cipher(secret_);
  seal_resumed_datagram(*control_cipher_, make_control_nonce(true, 0), handshake_datagram_,
                        resume_acceptance_header_bytes);
}

ResumedConnection::ResumedConnection(QuicListener& listener, const SecureConnection& handshake,
                                     bool is_server)
    : listener_(listener),
      path_(handshake.get_path()),
      validated_address_(handshake.is_path_validated() ? path_.remote : SocketAddress()),
      id_(handshake.get_first_server_id()),
      is_server_(is_server),
      secret_(handshake.export_secret()),
      control_cipher_(create_control_cipher(secret_)),
      round_trip_(handshake.get_round_trip()) {}

std::unique_ptr<SecureConnection> try_detach_connection(
    std::unique_ptr<SecureConnection>& connection, QuicListener& listener, bool is_server) {
  if (!connection->is_established() || connection->get_error() ||
      connection->get_protocol() != detached_quic_protocol) {
    return nullptr;
  }
  return std::exchange(connection,
                       std::make_unique<ResumedConnection>(listener, *connection, is_server));
}

void ResumedConnection::receive_udp_datagram(const QuicPath& path, ByteSpan bytes, TimePoint now) {
  ByteReader reader(bytes);
  const auto type = static_cast<ResumedDatagramType>(reader.read_uint<1>());
  if (QuicConnectionId{reader.read_uint<sizeof(id_)>()} != id_ || !reader.is_valid() || error_) {
    return;
  }
  if (type == ResumedDatagramType::control && control_cipher_) {
    handle_control(path, bytes, now);
  } else if (is_established()) {
    return;
  } else if (is_server_ && is_resume_request(bytes) && path.remote == path_.remote) {
    listener_.send_udp_datagram(path_, handshake_datagram_);
  } else if (!is_server_ && type == ResumedDatagramType::acceptance) {
    handle_acceptance(bytes, now);
  } else if (!is_server_ && type == ResumedDatagramType::rejection) {
    error_ = Error{"the edge has rejected the resumption"};
  }
}

void ResumedConnection::handle_acceptance(ByteSpan datagram, TimePoint now) {
  if (datagram.size() != resume_acceptance_header_bytes + PacketCipher::tag_bytes) {
    return;
  }
  const Digest secret =
      compute_hmac_sha256(secret_, datagram.first(resume_acceptance_header_bytes));
  std::unique_ptr<PacketCipher> cipher = create_control_cipher(secret);
  if (!open_resumed_datagram(*cipher, make_control_nonce(true, 0), datagram,
                             resume_acceptance_header_bytes)) {
    return;
  }
  secret_ = secret;
  control_cipher_ = std::move(cipher);
  round_trip_ = std::max(now - start_time_, Duration::zero());
  handshake_datagram_ = Bytes();
  // If all copies are lost, the next control packet confirms the connection.
  for (int copy = 0; copy < handshake_copy_count; ++copy) {
    send_control(ControlType::confirmation);
  }
}

void ResumedConnection::handle_control(const QuicPath& path, ByteSpan datagram, TimePoint now) {
  const uint64_t sequence = ByteReader(datagram.subspan(resumed_prefix_bytes)).read_uint<8>();
  // No control packet is useful after a later one, so the highest number is the replay window.
  const std::optional<Bytes> plaintext =
      sequence > received_sequence_
          ? open_resumed_datagram(*control_cipher_, make_control_nonce(!is_server_, sequence),
                                  datagram, resumed_control_header_bytes)
          : std::nullopt;
  if (!plaintext || plaintext->empty()) {
    return;
  }
  received_sequence_ = sequence;
  if (!is_established()) {
    round_trip_ = std::max(now - start_time_, Duration::zero());
    handshake_datagram_ = Bytes();
  }
  const auto type = static_cast<ControlType>(plaintext->front());
  const ByteSpan body = ByteSpan(*plaintext).subspan(1);
  if (type == ControlType::close) {
    error_ = Error{fmt::format("connection closed by the peer: {}", to_string_view(body))};
    return;
  }
  if (is_server_) {
    update_path(path, type, body);
  } else if (type == ControlType::path_challenge) {
    send_control(ControlType::path_response, body);
  }
  if (type == ControlType::datagram) {
    listener_.handle_datagram(body);
  }
}

void ResumedConnection::update_path(const QuicPath& path, ControlType type, ByteSpan body) {
  if (std::exchange(path_, path).remote != path.remote || path_challenge_.empty()) {
    path_challenge_ = generate_random_bytes(path_challenge_bytes);
  }
  if (type == ControlType::path_response && is_equal_secret(body, path_challenge_)) {
    validated_address_ = path_.remote;
  }
  if (!is_path_validated()) {
    send_control(ControlType::path_challenge, path_challenge_);
  }
}

void ResumedConnection::send_control(ControlType type, ByteSpan prefix, ByteSpan payload) {
  Bytes datagram = start_resumed_datagram(ResumedDatagramType::control, id_);
  ByteWriter writer(datagram);
  writer.write_uint<8>(++sent_sequence_);
  writer.write_uint<1>(std::to_underlying(type));
  writer.write_bytes(prefix);
  writer.write_bytes(payload);
  seal_resumed_datagram(*control_cipher_, make_control_nonce(is_server_, sent_sequence_), datagram,
                        resumed_control_header_bytes);
  listener_.send_udp_datagram(path_, datagram);
}

void ResumedConnection::send_datagram(ByteSpan prefix, ByteSpan payload, TimePoint /*now*/) {
  if (is_established() && !error_) {
    send_control(ControlType::datagram, prefix, payload);
  }
}

TimePoint ResumedConnection::advance_time(TimePoint now) {
  if (is_established() || error_) {
    return never;
  }
  const TimePoint end_time = start_time_ + handshake_timeout;
  if (now >= end_time) {
    error_ = Error{"the resumption has timed out"};
    return never;
  }
  if (now >= retransmission_time_) {
    for (int copy = 0; copy < handshake_copy_count; ++copy) {
      listener_.send_udp_datagram(path_, handshake_datagram_);
    }
    retransmission_time_ = now + retransmission_interval_;
    retransmission_interval_ *= 2;
  }
  return std::min(retransmission_time_, end_time);
}

void ResumedConnection::close_connection(const std::string& reason, TimePoint /*now*/) {
  if (error_) {
    return;
  }
  if (is_established() && is_path_validated()) {
    const ByteSpan text = to_byte_span(reason);
    send_control(ControlType::close, text.first(std::min(text.size(), max_close_reason_bytes)));
  }
  error_ = Error{reason};
}

}  // namespace zephyr::last_mile
