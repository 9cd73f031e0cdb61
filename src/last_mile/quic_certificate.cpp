#include "last_mile/quic_certificate.h"

#include <gnutls/x509.h>

#include "base/error.h"

namespace zephyr::last_mile {
namespace {

void check_certificate_status(int status) {
  if (status < 0) {
    throw_error("cannot create the QUIC certificate: {}", gnutls_strerror(status));
  }
}

template <typename Object>
std::shared_ptr<Object> create_object(int (*initialize)(Object**), void (*destroy)(Object*)) {
  Object* object = nullptr;
  check_certificate_status(initialize(&object));
  return {object, destroy};
}

}  // namespace

std::shared_ptr<gnutls_certificate_credentials_st> create_empty_credentials() {
  return create_object(gnutls_certificate_allocate_credentials,
                       gnutls_certificate_free_credentials);
}

QuicCertificate generate_quic_certificate(WallTime now) {
  const auto key = create_object(gnutls_x509_privkey_init, gnutls_x509_privkey_deinit);
  check_certificate_status(gnutls_x509_privkey_generate(
      key.get(), GNUTLS_PK_ECDSA, GNUTLS_CURVE_TO_BITS(GNUTLS_ECC_CURVE_SECP256R1), 0));
  const auto owner = create_object(gnutls_x509_crt_init, gnutls_x509_crt_deinit);
  gnutls_x509_crt_t certificate = owner.get();
  Bytes serial = generate_random_bytes(8);
  // A serial number is a positive integer without leading zeros.
  serial.front() = 1;
  const WallTime start = now - 24h;
  check_certificate_status(gnutls_x509_crt_set_version(certificate, 3));
  check_certificate_status(gnutls_x509_crt_set_serial(certificate, serial.data(), serial.size()));
  check_certificate_status(gnutls_x509_crt_set_dn(certificate, "CN=zephyr", nullptr));
  check_certificate_status(
      gnutls_x509_crt_set_activation_time(certificate, WallTime::clock::to_time_t(start)));
  check_certificate_status(gnutls_x509_crt_set_expiration_time(
      certificate, WallTime::clock::to_time_t(start + QuicCertificate::validity)));
  check_certificate_status(gnutls_x509_crt_set_key(certificate, key.get()));
  check_certificate_status(
      gnutls_x509_crt_set_key_usage(certificate, GNUTLS_KEY_DIGITAL_SIGNATURE));
  check_certificate_status(
      gnutls_x509_crt_sign2(certificate, certificate, key.get(), GNUTLS_DIG_SHA256, 0));

  QuicCertificate result{.credentials = create_empty_credentials()};
  check_certificate_status(
      gnutls_certificate_set_x509_key(result.credentials.get(), &certificate, 1, key.get()));
  size_t size = result.sha256.size();
  check_certificate_status(
      gnutls_x509_crt_get_fingerprint(certificate, GNUTLS_DIG_SHA256, result.sha256.data(), &size));
  return result;
}

}  // namespace zephyr::last_mile
