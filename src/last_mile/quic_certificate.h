#pragma once

#include <memory>

#include "base/digest.h"
#include "base/time.h"

struct gnutls_certificate_credentials_st;

namespace zephyr::last_mile {

/// A self-signed P-256 certificate and its key. A client authenticates it by its hash, which
/// browsers accept for a validity of up to 14 days. Threads may share it.
struct QuicCertificate {
  static constexpr std::chrono::hours validity{13 * 24};

  std::shared_ptr<gnutls_certificate_credentials_st> credentials;
  Digest sha256{};
};

/// The validity starts a day before `now`, for clients whose clocks are behind. Throws on failure.
QuicCertificate generate_quic_certificate(WallTime now);

/// Credentials without a certificate, for a client.
std::shared_ptr<gnutls_certificate_credentials_st> create_empty_credentials();

}  // namespace zephyr::last_mile
