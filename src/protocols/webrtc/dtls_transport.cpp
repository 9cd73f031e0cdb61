#include "protocols/webrtc/dtls_transport.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/ec.h>
#include <openssl/err.h>

#include <array>

#include "base/byte_codec.h"
#include "net/openssl_adapters.h"

namespace zephyr {
namespace {

constexpr long max_dtls_datagram_size = 1200;
/// OpenSSL's default of 1 s would dominate the join time after one lost packet.
constexpr unsigned initial_retransmission_timeout_us = 200'000;
constexpr size_t master_key_size = 16;
constexpr size_t gcm_salt_size = 12;
constexpr size_t counter_mode_salt_size = 14;
constexpr std::string_view exporter_label = "EXTRACTOR-dtls_srtp";

/// A memory BIO would join the datagrams of a flight.
const BIO_METHOD* get_sender_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = create_bio_method("datagram");
    BIO_meth_set_write(created, [](BIO* bio, const char* data, int size) {
      (*static_cast<DtlsTransport::Sender*>(BIO_get_data(bio)))(
          to_byte_span({data, static_cast<size_t>(size)}));
      return size;
    });
    return created;
  }();
  return method;
}

using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;

/// Peers check only the fingerprint, so the name and the validity period are arbitrary.
Certificate create_certificate(EVP_PKEY* key) {
  constexpr int validity_days = 3650;
  Certificate certificate(X509_new(), X509_free);
  X509* fields = certificate.get();
  X509_NAME* name = X509_get_subject_name(fields);
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, to_byte_span("zephyr").data(), -1, -1, 0);
  X509_set_issuer_name(fields, name);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(fields), generate_random_uint64());
  X509_time_adj_ex(X509_getm_notBefore(fields), -1, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(fields), validity_days, 0, nullptr);
  X509_set_pubkey(fields, key);
  X509_sign(fields, key, EVP_sha256());
  return certificate;
}

Digest compute_fingerprint(const X509* certificate) {
  Digest digest{};
  X509_digest(certificate, EVP_sha256(), digest.data(), nullptr);
  return digest;
}

/// Returns a lower bound of the body size of an encrypted record. Until the handshake has selected
/// a cipher, it is the bound of AES-GCM, which a Finished message exceeds with every cipher.
size_t get_cipher_overhead(const SSL* connection) {
  const size_t data_size = DTLS_get_data_mtu(connection);
  return data_size > 0 ? max_dtls_datagram_size - DTLS1_RT_HEADER_LENGTH - data_size
                       : EVP_GCM_TLS_EXPLICIT_IV_LEN + EVP_GCM_TLS_TAG_LEN;
}

/// RFC 6347, section 4.1.2.7, discards invalid records, but OpenSSL ends the association at an
/// encrypted record that is shorter than the cipher's overhead.
bool has_valid_record_headers(const SSL* connection, ByteSpan datagram) {
  ByteReader reader(datagram);
  while (!reader.get_remaining().empty()) {
    reader.read_bytes(1);  // Content type.
    const uint64_t version = reader.read_uint<2>();
    const bool is_encrypted = reader.read_uint<2>() > 0;
    reader.read_bytes(6);  // Sequence number.
    const size_t body_size = reader.read_bytes(reader.read_uint<2>()).size();
    // OpenSSL parses the body of a record with another version as further records.
    if ((is_encrypted && body_size < get_cipher_overhead(connection)) ||
        (version != DTLS1_2_VERSION && SSL_is_init_finished(connection) != 0)) {
      return false;
    }
  }
  return reader.is_valid();
}

}  // namespace

DtlsContext::DtlsContext() : context_(SSL_CTX_new(DTLS_method()), SSL_CTX_free) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const Certificate certificate = create_certificate(key.get());
  SSL_CTX* context = context_.get();
  // `SSL_CTX_set_tlsext_use_srtp` returns 0 on success.
  if (context == nullptr || SSL_CTX_use_certificate(context, certificate.get()) != 1 ||
      SSL_CTX_use_PrivateKey(context, key.get()) != 1 ||
      SSL_CTX_set_tlsext_use_srtp(context, "SRTP_AEAD_AES_128_GCM:SRTP_AES128_CM_SHA1_80") != 0) {
    throw_error("cannot initialize DTLS: {}", take_openssl_error());
  }
  fingerprint_ = compute_fingerprint(certificate.get());
  SSL_CTX_set_min_proto_version(context, DTLS1_2_VERSION);
  SSL_CTX_set_options(context, SSL_OP_NO_QUERY_MTU | SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // A peer's certificate is self-signed; `verify_handshake` compares its fingerprint.
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context, [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
}

DtlsTransport::DtlsTransport(const DtlsContext& context, bool is_client,
                             const Digest& peer_fingerprint, Sender send_datagram)
    : peer_fingerprint_(peer_fingerprint),
      send_datagram_(std::move(send_datagram)),
      connection_(SSL_new(context.context_.get()), SSL_free) {
  SSL* connection = connection_.get();
  BIO* output = BIO_new(get_sender_method());
  BIO_set_data(output, &send_datagram_);
  BIO_set_init(output, 1);
  SSL_set_bio(connection, BIO_new(BIO_s_mem()), output);
  SSL_set_mtu(connection, max_dtls_datagram_size);
  DTLS_set_timer_cb(connection, [](SSL*, unsigned previous_timeout_us) {
    return std::max(2 * previous_timeout_us, initial_retransmission_timeout_us);
  });
  (is_client ? SSL_set_connect_state : SSL_set_accept_state)(connection);
}

Result<void> DtlsTransport::handle_datagram(ByteSpan datagram) {
  SSL* connection = connection_.get();
  if (!has_valid_record_headers(connection, datagram)) {
    return {};
  }
  // The record buffers take most of a viewer's memory, and are needed only during a call.
  SSL_alloc_buffers(connection);
  const absl::Cleanup buffer_releaser = [this] {
    if (is_connected_) {
      SSL_free_buffers(connection_.get());
    }
  };
  BIO_reset(SSL_get_rbio(connection));
  BIO_write(SSL_get_rbio(connection), datagram.data(), static_cast<int>(datagram.size()));
  // Reading drives the handshake and processes alerts. Application data has no use here.
  std::array<uint8_t, max_dtls_datagram_size> data;
  ERR_clear_error();
  int result = 0;
  while ((result = SSL_read(connection, data.data(), data.size())) > 0) {
  }
  const int error = SSL_get_error(connection, result);
  if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_ZERO_RETURN) {
    return make_error("DTLS failed: {}", take_openssl_error());
  }
  if (is_connected_ || SSL_is_init_finished(connection) == 0) {
    return {};
  }
  Result<void> verification = verify_handshake();
  is_connected_ = verification.has_value();
  return verification;
}

Result<void> DtlsTransport::verify_handshake() const {
  const X509* certificate = SSL_get0_peer_certificate(connection_.get());
  if (certificate == nullptr || compute_fingerprint(certificate) != peer_fingerprint_) {
    return make_error("the DTLS certificate does not match a=fingerprint");
  }
  if (SSL_get_selected_srtp_profile(connection_.get()) == nullptr) {
    return make_error("the peer supports neither AEAD_AES_128_GCM nor AES128_CM_HMAC_SHA1_80");
  }
  return {};
}

bool DtlsTransport::is_closed_by_peer() const {
  return (SSL_get_shutdown(connection_.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
}

void DtlsTransport::handle_timer() {
  if (!is_connected_) {
    DTLSv1_handle_timeout(connection_.get());
  }
}

void DtlsTransport::send_close_notification() {
  if (is_connected_) {
    SSL_alloc_buffers(connection_.get());
    SSL_shutdown(connection_.get());
    ERR_clear_error();
  }
}

SrtpKeys DtlsTransport::export_keys() const {
  SSL* connection = connection_.get();
  SrtpKeys keys{.uses_gcm = SSL_get_selected_srtp_profile(connection)->id == SRTP_AEAD_AES_128_GCM};
  const size_t salt_size = keys.uses_gcm ? gcm_salt_size : counter_mode_salt_size;
  Bytes material(2 * (master_key_size + salt_size));
  SSL_export_keying_material(connection, material.data(), material.size(), exporter_label.data(),
                             exporter_label.size(), nullptr, 0, 0);
  // The client's key, the server's key, the client's salt, the server's salt.
  const auto join_key_and_salt = [&](bool is_server) {
    const ByteSpan all = material;
    Bytes key = to_bytes(all.subspan(is_server ? master_key_size : 0, master_key_size));
    const ByteSpan salt = all.subspan(2 * master_key_size + (is_server ? salt_size : 0), salt_size);
    key.insert(key.end(), salt.begin(), salt.end());
    return key;
  };
  const bool is_server = SSL_is_server(connection) != 0;
  keys.local_key = join_key_and_salt(is_server);
  keys.remote_key = join_key_and_salt(!is_server);
  return keys;
}

}  // namespace zephyr
