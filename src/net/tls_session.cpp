#include "net/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <cstring>

#include "net/openssl_adapters.h"

namespace zephyr {
namespace {

TlsContext create_context(const SSL_METHOD* method) {
  TlsContext context(SSL_CTX_new(method), SSL_CTX_free);
  if (!context) {
    throw std::bad_alloc();
  }
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(context.get(), "ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  return context;
}

}  // namespace

Result<TlsContext> load_tls_server_context(const std::filesystem::path& certificate_file,
                                           const std::filesystem::path& key_file) {
  TlsContext context = create_context(TLS_server_method());
  // The default callback would prompt on the terminal for an encrypted key's password.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return -1; });
  if (SSL_CTX_use_certificate_chain_file(context.get(), certificate_file.c_str()) != 1) {
    return make_error("cannot read a PEM certificate chain from {}: {}", certificate_file.string(),
                      take_openssl_error());
  }
  if (SSL_CTX_use_PrivateKey_file(context.get(), key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_error("cannot read the unencrypted PEM key of {} from {}: {}",
                      certificate_file.string(), key_file.string(), take_openssl_error());
  }
  // AES-128 is the cheapest cipher for a server; clients without AES hardware list ChaCha20 first.
  SSL_CTX_set_ciphersuites(
      context.get(), "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_options(context.get(), SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  return context;
}

Result<TlsContext> load_tls_client_context(const std::filesystem::path& ca_file) {
  TlsContext context = create_context(TLS_client_method());
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  if ((ca_file.empty() ? SSL_CTX_set_default_verify_paths(context.get())
                       : SSL_CTX_load_verify_file(context.get(), ca_file.c_str())) != 1) {
    return make_error("cannot read PEM certificates from {}: {}", ca_file.string(),
                      take_openssl_error());
  }
  return context;
}

const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = create_bio_method("TlsSession");
    BIO_meth_set_read(created, [](BIO* bio, char* data, int capacity) {
      ByteSpan& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      BIO_clear_retry_flags(bio);
      if (input.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      const ByteSpan bytes = take_front(input, capacity);
      std::memcpy(data, bytes.data(), bytes.size());
      return static_cast<int>(bytes.size());
    });
    BIO_meth_set_write(created, [](BIO* bio, const char* data, int size) {
      Bytes& output = *static_cast<TlsSession*>(BIO_get_data(bio))->output_;
      const ByteSpan bytes = to_byte_span({data, static_cast<size_t>(size)});
      output.insert(output.end(), bytes.begin(), bytes.end());
      return size;
    });
    return created;
  }();
  return method;
}

TlsSession::TlsSession(const TlsContext& context) : ssl_(SSL_new(context.get())) {
  BIO* bio = BIO_new(get_bio_method());
  if (ssl_ == nullptr || bio == nullptr) {
    throw std::bad_alloc();
  }
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_, bio, bio);
  SSL_set_accept_state(ssl_);
}

TlsSession::TlsSession(const TlsContext& context, const std::string& host) : TlsSession(context) {
  SSL_set_connect_state(ssl_);
  // The server name extension must not hold an IP address.
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl_), host.c_str()) != 1 &&
      (host.empty() || SSL_set1_host(ssl_, host.c_str()) != 1 ||
       SSL_set_tlsext_host_name(ssl_, host.c_str()) != 1)) {
    SSL_set1_host(ssl_, "invalid");  // No certificate is issued for this name (RFC 6761).
  }
}

TlsSession::~TlsSession() {
  SSL_free(ssl_);
}

Result<void> TlsSession::decrypt_bytes(ByteSpan input, Bytes& plaintext, Bytes& output) {
  input_ = input;
  output_ = &output;
  ERR_clear_error();
  std::array<uint8_t, max_record_bytes> record;
  size_t size = 0;
  while (SSL_read_ex(ssl_, record.data(), record.size(), &size) == 1) {
    plaintext.insert(plaintext.end(), record.begin(), record.begin() + size);
    is_established_ = true;
  }
  const int error = SSL_get_error(ssl_, 0);
  if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_ZERO_RETURN) {
    return make_session_error();
  }
  is_established_ |= SSL_is_init_finished(ssl_) == 1;
  return {};
}

Result<void> TlsSession::encrypt_bytes(ByteSpan plaintext, Bytes& output) {
  output_ = &output;
  size_t size = 0;
  if (!plaintext.empty() && SSL_write_ex(ssl_, plaintext.data(), plaintext.size(), &size) != 1) {
    return make_session_error();
  }
  return {};
}

void TlsSession::write_closure_alert(Bytes& output) {
  output_ = &output;
  if (is_established_ && (SSL_get_shutdown(ssl_) & SSL_SENT_SHUTDOWN) == 0) {
    SSL_shutdown(ssl_);
  }
}

bool TlsSession::has_partial_record() const {
  return SSL_has_pending(ssl_) == 1;
}

bool TlsSession::is_closed_by_peer() const {
  return (SSL_get_shutdown(ssl_) & SSL_RECEIVED_SHUTDOWN) != 0;
}

std::unexpected<Error> TlsSession::make_session_error() const {
  const std::string reason = take_openssl_error();
  const auto verification = SSL_get_verify_result(ssl_);
  return verification == X509_V_OK
             ? make_error("TLS: {}", reason)
             : make_error("TLS: {}: {}", reason, X509_verify_cert_error_string(verification));
}

}  // namespace zephyr
