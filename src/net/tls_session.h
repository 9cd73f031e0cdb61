#pragma once

#include <openssl/bio.h>

#include <filesystem>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/error.h"

namespace zephyr {

/// The certificates and settings of TLS 1.2 and 1.3 sessions. Immutable; threads may share it.
using TlsContext = std::shared_ptr<SSL_CTX>;

/// Reads a PEM certificate chain and its unencrypted PEM key.
Result<TlsContext> load_tls_server_context(const std::filesystem::path& certificate_file,
                                           const std::filesystem::path& key_file);
/// Trusts the PEM certificates in `ca_file` or, if it is empty, those of the system.
Result<TlsContext> load_tls_client_context(const std::filesystem::path& ca_file);

/// One end of a TLS connection. Sans-I/O: each function appends the bytes for the peer to `output`.
/// After an error, `output` may hold an alert, and the session is unusable.
class TlsSession {
 public:
  /// The most plaintext in one record.
  static constexpr size_t max_record_bytes = 16 << 10;

  /// Creates the server's end.
  explicit TlsSession(const TlsContext& context);
  /// Creates the client's end, which requires a certificate for `host`, a name or an IP address.
  /// Call `decrypt_bytes` with no input to start the handshake.
  TlsSession(const TlsContext& context, const std::string& host);
  ~TlsSession();
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  /// Consumes all of `input`, advances the handshake, and appends application data to `plaintext`.
  Result<void> decrypt_bytes(ByteSpan input, Bytes& plaintext, Bytes& output);
  /// Requires `is_established()`.
  Result<void> encrypt_bytes(ByteSpan plaintext, Bytes& output);
  /// Writes the closure alert, once.
  void write_closure_alert(Bytes& output);

  [[nodiscard]] bool is_established() const { return is_established_; }
  /// True after the peer's closure alert.
  [[nodiscard]] bool is_closed_by_peer() const;
  /// True if the input so far ends inside a record.
  [[nodiscard]] bool has_partial_record() const;

 private:
  /// OpenSSL reads `input_` and appends to `output_` through this method. A memory BIO would copy
  /// once more, and keep the size of its largest write for the life of the connection.
  static const BIO_METHOD* get_bio_method();
  [[nodiscard]] std::unexpected<Error> make_session_error() const;

  SSL* ssl_;
  ByteSpan input_;
  Bytes* output_ = nullptr;
  bool is_established_ = false;
};

}  // namespace zephyr
