#include "last_mile/quic_connection.h"

#include <gnutls/crypto.h>
#include <ngtcp2/ngtcp2_crypto.h>
#include <ngtcp2/ngtcp2_crypto_gnutls.h>

#include <cassert>

#include "last_mile/ngtcp2_adapters.h"

namespace zephyr::last_mile {
namespace {

/// The minimum MTU of IPv6, less the headers.
constexpr size_t max_udp_payload_bytes = 1232;
/// ngtcp2 accepts no external congestion controller, but its window never falls below two packets
/// of this nominal size. The buffers that it is given limit the real size.
constexpr size_t nominal_packet_bytes = size_t{4} << 20;
/// Lower than the standard's 333 ms, because TCP takes over if the handshake is slow.
constexpr Duration initial_round_trip = 50ms;
constexpr Duration handshake_timeout = 5s;
constexpr Duration idle_timeout = 30s;
/// Acknowledgements wait this long for a DATAGRAM frame to share a packet with.
constexpr Duration acknowledgement_delay = 80ms;
constexpr Duration max_acknowledgement_delay = 100ms;
/// While DATAGRAM frames flow, ngtcp2's timers run at this interval.
constexpr Duration max_service_interval = 250ms;
constexpr size_t max_stream_count = 8;
constexpr size_t stream_window_bytes = size_t{32} << 10;
constexpr size_t max_reason_bytes = 512;
constexpr int amplification_factor = 3;
constexpr uint8_t long_header_flag = 0x80;
constexpr uint8_t key_phase_flag = 0x04;

constexpr const char* tls_priorities =
    "NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+AES-128-GCM:+CHACHA20-POLY1305:+AES-256-GCM:"
    "-GROUP-ALL:+GROUP-X25519:+GROUP-SECP256R1:%DISABLE_TLS13_COMPAT_MODE";

ngtcp2_addr to_library_address(const SocketAddress& address) {
  return {const_cast<sockaddr*>(address.data()), address.size()};
}

ngtcp2_path to_library_path(const QuicPath& path) {
  return {.local = to_library_address(path.local), .remote = to_library_address(path.remote)};
}

QuicPath from_library_path(const ngtcp2_path& path) {
  return {{path.local.addr, path.local.addrlen}, {path.remote.addr, path.remote.addrlen}};
}

ngtcp2_settings make_settings(TimePoint now) {
  ngtcp2_settings settings;
  ngtcp2_settings_default(&settings);
  settings.cc_algo = NGTCP2_CC_ALGO_RENO;
  settings.initial_ts = to_timestamp(now);
  settings.initial_rtt = to_nanoseconds(initial_round_trip);
  settings.handshake_timeout = to_nanoseconds(handshake_timeout);
  settings.max_tx_udp_payload_size = nominal_packet_bytes;
  settings.no_tx_udp_payload_size_shaping = 1;
  // With `no_pmtud`, ngtcp2 fails an assertion when a peer returns to its previous address. A probe
  // that fits no buffer is never sent.
  static constexpr uint16_t unsendable_probe_bytes = UINT16_MAX;
  settings.pmtud_probes = &unsendable_probe_bytes;
  settings.pmtud_probeslen = 1;
  return settings;
}

ngtcp2_transport_params make_transport_parameters() {
  ngtcp2_transport_params parameters;
  ngtcp2_transport_params_default(&parameters);
  parameters.initial_max_streams_bidi = parameters.initial_max_streams_uni = max_stream_count;
  parameters.initial_max_stream_data_bidi_local = parameters.initial_max_stream_data_bidi_remote =
      parameters.initial_max_stream_data_uni = parameters.initial_max_data = stream_window_bytes;
  parameters.max_idle_timeout = to_nanoseconds(idle_timeout);
  parameters.max_ack_delay = to_nanoseconds(max_acknowledgement_delay);
  parameters.max_datagram_frame_size = UINT16_MAX;
  parameters.active_connection_id_limit = 4;
  return parameters;
}

void check_status(int status) {
  if (status != 0) {
    throw_error("cannot create a QUIC connection: error {}", status);
  }
}

}  // namespace

struct QuicConnection::Callbacks {
  static QuicConnection& get_owner(void* user_data) {
    return *static_cast<QuicConnection*>(user_data);
  }

  static void fill_random(uint8_t* output, size_t size, const ngtcp2_rand_ctx* /*context*/) {
    gnutls_rnd(GNUTLS_RND_RANDOM, output, size);
  }

  static int fill_connection_id(ngtcp2_conn* /*connection*/, ngtcp2_cid* id, uint8_t* reset_token,
                                size_t /*size*/, void* user_data) {
    *id = to_cid(get_owner(user_data).listener_.allocate_connection_id());
    fill_random(reset_token, NGTCP2_STATELESS_RESET_TOKENLEN, nullptr);
    return 0;
  }

  static int remove_connection_id(ngtcp2_conn* /*connection*/, const ngtcp2_cid* id,
                                  void* user_data) {
    get_owner(user_data).listener_.release_connection_id(to_connection_id(id->data));
    return 0;
  }

  /// GnuTLS does not know that QUIC requires the extension (RFC 9001, section 8.2).
  static int require_transport_parameters(gnutls_session_t session, unsigned /*type*/,
                                          unsigned /*when*/, unsigned /*is_incoming*/,
                                          const gnutls_datum_t* /*message*/) {
    auto* reference = static_cast<ngtcp2_crypto_conn_ref*>(gnutls_session_get_ptr(session));
    return ngtcp2_conn_get_negotiated_version(reference->get_conn(reference)) != 0
               ? 0
               : GNUTLS_E_MISSING_EXTENSION;
  }

  /// As ngtcp2's own function, which does not reveal the keys.
  static int install_server_secrets(gnutls_session_t session,
                                    gnutls_record_encryption_level_t tls_level,
                                    const void* read_secret, const void* write_secret,
                                    size_t size) {
    QuicConnection& owner =
        get_owner(static_cast<ngtcp2_crypto_conn_ref*>(gnutls_session_get_ptr(session))->user_data);
    const ngtcp2_encryption_level level =
        ngtcp2_crypto_gnutls_from_gnutls_record_encryption_level(tls_level);
    // The longest key of the cipher suites has the size of a digest.
    Digest key{};
    if ((read_secret != nullptr && ngtcp2_crypto_derive_and_install_rx_key(
                                       owner.connection_, nullptr, nullptr, nullptr, level,
                                       static_cast<const uint8_t*>(read_secret), size) != 0) ||
        (write_secret != nullptr && ngtcp2_crypto_derive_and_install_tx_key(
                                        owner.connection_, key.data(), nullptr, nullptr, level,
                                        static_cast<const uint8_t*>(write_secret), size) != 0)) {
      return -1;
    }
    if (write_secret != nullptr && level == NGTCP2_ENCRYPTION_LEVEL_1RTT &&
        gnutls_cipher_get(session) == GNUTLS_CIPHER_AES_128_GCM) {
      owner.send_cipher_ = owner.create_cipher_(key);
    }
    return 0;
  }

  /// ngtcp2 passes no user data to `encrypt_packet`, so `send_packet` sets this during its call.
  static inline thread_local QuicConnection* writing_connection = nullptr;

  /// ngtcp2 encrypts in place, directly behind `header`.
  static int encrypt_packet(uint8_t* output, const ngtcp2_crypto_aead* algorithm,
                            const ngtcp2_crypto_aead_ctx* context, const uint8_t* plaintext,
                            size_t size, const uint8_t* nonce, size_t nonce_size,
                            const uint8_t* header, size_t header_size) {
    // A client also calls this to verify a Retry.
    if (writing_connection == nullptr) {
      return ngtcp2_crypto_encrypt_cb(output, algorithm, context, plaintext, size, nonce,
                                      nonce_size, header, header_size);
    }
    std::unique_ptr<PacketCipher>& cipher = writing_connection->send_cipher_;
    const bool has_short_header = (*header & long_header_flag) == 0;
    if (has_short_header && (*header & key_phase_flag) != 0) {
      cipher.reset();
    }
    if (!has_short_header || !cipher) {
      return ngtcp2_crypto_encrypt_cb(output, algorithm, context, plaintext, size, nonce,
                                      nonce_size, header, header_size);
    }
    assert(header + header_size == output);
    PacketCipher::Nonce nonce_bytes;
    std::copy_n(nonce, nonce_bytes.size(), nonce_bytes.data());
    cipher->seal_datagram(nonce_bytes, {plaintext, size},
                          {output - header_size, header_size + size + PacketCipher::tag_bytes});
    return 0;
  }

  /// Without session tickets, no TLS message follows the handshake. GnuTLS would act on a
  /// KeyUpdate, which QUIC forbids (RFC 9001, section 6).
  static int receive_crypto_data(ngtcp2_conn* connection, ngtcp2_encryption_level level,
                                 uint64_t offset, const uint8_t* data, size_t size,
                                 void* user_data) {
    if (ngtcp2_conn_get_handshake_completed(connection) != 0 ||
        level == NGTCP2_ENCRYPTION_LEVEL_1RTT) {
      ngtcp2_conn_set_tls_alert(connection, GNUTLS_A_UNEXPECTED_MESSAGE);
      return NGTCP2_ERR_CRYPTO;
    }
    return ngtcp2_crypto_recv_crypto_data_cb(connection, level, offset, data, size, user_data);
  }

  /// See `receive_udp_datagram`. ngtcp2 does not report when the validation after a migration has
  /// ended, so a new id may always interrupt it.
  static int check_peer_id_change(ngtcp2_conn* /*connection*/,
                                  ngtcp2_connection_id_status_type status, uint64_t /*sequence*/,
                                  const ngtcp2_cid* /*id*/, const uint8_t* /*reset_token*/,
                                  void* user_data) {
    return status == NGTCP2_CONNECTION_ID_STATUS_TYPE_ACTIVATE && get_owner(user_data).has_migrated_
               ? NGTCP2_ERR_CALLBACK_FAILURE
               : 0;
  }

  static int complete_handshake(ngtcp2_conn* /*connection*/, void* user_data) {
    get_owner(user_data).is_established_ = true;
    return 0;
  }

  static int complete_validation(ngtcp2_conn* /*connection*/, uint32_t /*flags*/,
                                 const ngtcp2_path* path, const ngtcp2_path* /*old_path*/,
                                 ngtcp2_path_validation_result result, void* user_data) {
    // ngtcp2 also validates the previous path after a migration, and returns to it on a failure.
    QuicConnection& owner = get_owner(user_data);
    if (result == NGTCP2_PATH_VALIDATION_RESULT_SUCCESS &&
        from_library_path(*path).remote == owner.path_.remote) {
      owner.validated_address_ = owner.path_.remote;
      owner.is_path_validated_ = true;
    }
    return 0;
  }

  static int receive_datagram(ngtcp2_conn* /*connection*/, uint32_t /*flags*/, const uint8_t* data,
                              size_t size, void* user_data) {
    get_owner(user_data).has_received_datagram_ = true;
    get_owner(user_data).listener_.handle_datagram({data, size});
    return 0;
  }

  static int receive_stream_data(ngtcp2_conn* connection, uint32_t flags, int64_t stream_id,
                                 uint64_t /*offset*/, const uint8_t* data, size_t size,
                                 void* user_data, void* /*stream_data*/) {
    get_owner(user_data).listener_.handle_stream_data(stream_id, {data, size},
                                                      (flags & NGTCP2_STREAM_DATA_FLAG_FIN) != 0);
    ngtcp2_conn_extend_max_offset(connection, size);
    return ngtcp2_conn_extend_max_stream_offset(connection, stream_id, size) == 0
               ? 0
               : NGTCP2_ERR_CALLBACK_FAILURE;
  }

  static int release_stream_data(ngtcp2_conn* /*connection*/, int64_t stream_id,
                                 uint64_t /*offset*/, uint64_t size, void* user_data,
                                 void* /*stream_data*/) {
    SendStream& stream = get_owner(user_data).streams_[stream_id];
    stream.acknowledged_offset += size;
    for (; stream.unsent_index > 0 && stream.acknowledged_offset >= stream.buffers.front().size();
         --stream.unsent_index) {
      stream.acknowledged_offset -= stream.buffers.front().size();
      stream.buffers.pop_front();
    }
    return 0;
  }

  static int close_stream(ngtcp2_conn* /*connection*/, uint32_t /*flags*/, int64_t stream_id,
                          uint64_t /*error_code*/, void* user_data, void* /*stream_data*/) {
    get_owner(user_data).streams_.erase(stream_id);
    return 0;
  }

  static ngtcp2_callbacks make_table() {
    return {.client_initial = ngtcp2_crypto_client_initial_cb,
            .recv_client_initial = ngtcp2_crypto_recv_client_initial_cb,
            .recv_crypto_data = receive_crypto_data,
            .handshake_completed = complete_handshake,
            .encrypt = encrypt_packet,
            .decrypt = ngtcp2_crypto_decrypt_cb,
            .hp_mask = ngtcp2_crypto_hp_mask_cb,
            .recv_stream_data = receive_stream_data,
            .acked_stream_data_offset = release_stream_data,
            .stream_close = close_stream,
            .recv_retry = ngtcp2_crypto_recv_retry_cb,
            .rand = fill_random,
            .get_new_connection_id = fill_connection_id,
            .remove_connection_id = remove_connection_id,
            .update_key = ngtcp2_crypto_update_key_cb,
            .path_validation = complete_validation,
            .dcid_status = check_peer_id_change,
            .delete_crypto_aead_ctx = ngtcp2_crypto_delete_crypto_aead_ctx_cb,
            .delete_crypto_cipher_ctx = ngtcp2_crypto_delete_crypto_cipher_ctx_cb,
            .recv_datagram = receive_datagram,
            .get_path_challenge_data = ngtcp2_crypto_get_path_challenge_data_cb,
            .version_negotiation = ngtcp2_crypto_version_negotiation_cb};
  }
};

QuicConnection::QuicConnection(QuicListener& listener, const QuicPath& path,
                               std::span<const std::string_view> protocols, TimePoint now)
    : listener_(listener),
      path_(path),
      validated_address_(path.remote),
      now_(now),
      handshake_budget_bytes_(INT32_MAX),
      credentials_(create_empty_credentials()) {
  const ngtcp2_cid destination_id = to_cid(QuicConnectionId{generate_random_uint64()});
  const ngtcp2_cid source_id = to_cid(listener_.allocate_connection_id());
  const ngtcp2_path library_path = to_library_path(path);
  const ngtcp2_callbacks callbacks = Callbacks::make_table();
  const ngtcp2_settings settings = make_settings(now);
  const ngtcp2_transport_params parameters = make_transport_parameters();
  check_status(ngtcp2_conn_client_new(&connection_, &destination_id, &source_id, &library_path,
                                      NGTCP2_PROTO_VER_V1, &callbacks, &settings, &parameters,
                                      nullptr, this));
  ngtcp2_conn_set_keep_alive_timeout(connection_, to_nanoseconds(idle_timeout / 4));
  create_tls_session(/*is_server=*/false, protocols);
}

QuicConnection::QuicConnection(QuicListener& listener, const QuicPath& path,
                               const QuicInitial& initial, const QuicCertificate& certificate,
                               std::span<const std::string_view> protocols, TimePoint now,
                               CipherFactory create_cipher)
    : listener_(listener),
      path_(path),
      validated_address_(path.remote),
      now_(now),
      credentials_(certificate.credentials),
      create_cipher_(create_cipher) {
  const ngtcp2_cid destination_id = to_cid(initial.source_id);
  const ngtcp2_cid source_id = to_cid(listener_.allocate_connection_id());
  const ngtcp2_path library_path = to_library_path(path);
  const ngtcp2_callbacks callbacks = Callbacks::make_table();
  ngtcp2_settings settings = make_settings(now);
  ngtcp2_transport_params parameters = make_transport_parameters();
  parameters.original_dcid = to_cid(initial.destination_id);
  parameters.original_dcid_present = 1;
  if (!initial.retry_token.empty()) {
    settings.token = initial.retry_token.data();
    settings.tokenlen = initial.retry_token.size();
    settings.token_type = NGTCP2_TOKEN_TYPE_RETRY;
    parameters.retry_scid =
        std::exchange(parameters.original_dcid, to_cid(initial.original_destination_id));
    parameters.retry_scid_present = 1;
  }
  check_status(ngtcp2_conn_server_new(&connection_, &destination_id, &source_id, &library_path,
                                      initial.version, &callbacks, &settings, &parameters, nullptr,
                                      this));
  create_tls_session(/*is_server=*/true, protocols);
}

QuicConnection::~QuicConnection() {
  ngtcp2_conn_del(connection_);
  gnutls_deinit(tls_);
}

void QuicConnection::create_tls_session(bool is_server,
                                        std::span<const std::string_view> protocols) {
  static const auto priorities = [] {
    gnutls_priority_t cache = nullptr;
    check_status(gnutls_priority_init(&cache, tls_priorities, nullptr));
    return cache;
  }();
  tls_reference_ = std::make_unique<ngtcp2_crypto_conn_ref>(
      ngtcp2_crypto_conn_ref{[](ngtcp2_crypto_conn_ref* reference) {
                               return Callbacks::get_owner(reference->user_data).connection_;
                             },
                             this});
  std::vector<gnutls_datum_t> names;
  for (const std::string_view protocol : protocols) {
    names.push_back({const_cast<uint8_t*>(to_byte_span(protocol).data()),
                     static_cast<unsigned>(protocol.size())});
  }
  check_status(gnutls_init(&tls_, (is_server ? GNUTLS_SERVER : GNUTLS_CLIENT) | GNUTLS_NO_TICKETS |
                                      GNUTLS_KEY_SHARE_TOP));
  check_status(gnutls_priority_set(tls_, priorities));
  check_status(is_server ? ngtcp2_crypto_gnutls_configure_server_session(tls_)
                         : ngtcp2_crypto_gnutls_configure_client_session(tls_));
  check_status(gnutls_credentials_set(tls_, GNUTLS_CRD_CERTIFICATE, credentials_.get()));
  check_status(gnutls_alpn_set_protocols(tls_, names.data(), names.size(), GNUTLS_ALPN_MANDATORY));
  if (is_server) {
    gnutls_handshake_set_secret_function(tls_, Callbacks::install_server_secrets);
    gnutls_handshake_set_hook_function(tls_, GNUTLS_HANDSHAKE_CLIENT_HELLO, GNUTLS_HOOK_POST,
                                       Callbacks::require_transport_parameters);
  }
  gnutls_session_set_ptr(tls_, tls_reference_.get());
  ngtcp2_conn_set_tls_native_handle(connection_, tls_);
}

void QuicConnection::receive_udp_datagram(const QuicPath& path, ByteSpan bytes, TimePoint now) {
  if (error_ || bytes.empty()) {
    return;
  }
  // ngtcp2 aborts the process if a migration interrupts the validation of a path with another
  // connection id while the peer withholds the acknowledgements of 16 retired ids.
  const ngtcp2_path library_path = to_library_path(path);
  if (ngtcp2_path_eq(ngtcp2_conn_get_path(connection_), &library_path) == 0 &&
      is_changing_peer_id()) {
    return;
  }
  handshake_budget_bytes_ += amplification_factor * std::ssize(bytes);
  has_received_datagram_ = false;
  const int status = ngtcp2_conn_read_pkt(connection_, &library_path, nullptr, bytes.data(),
                                          bytes.size(), to_timestamp(update_time(now)));
  if (status != 0) {
    handle_library_error(status);
    return;
  }
  // A packet without a DATAGRAM frame may hold a handshake message or a path challenge.
  const bool is_routine = has_received_datagram_ && (bytes.front() & long_header_flag) == 0;
  due_time_ = std::min(due_time_, is_routine ? now_ + acknowledgement_delay : now_);
  update_path();
}

bool QuicConnection::is_changing_peer_id() const {
  return ngtcp2_conn_get_active_dcid(connection_, nullptr) > 1;
}

void QuicConnection::update_path() {
  const ngtcp2_path known_path = to_library_path(path_);
  if (const ngtcp2_path* path = ngtcp2_conn_get_path(connection_);
      ngtcp2_path_eq(path, &known_path) == 0) {
    path_ = from_library_path(*path);
    has_migrated_ = true;
    is_path_validated_ = path_.remote == validated_address_;
    due_time_ = now_;
  }
}

int64_t QuicConnection::send_packet(const auto& write) {
  std::array<uint8_t, max_udp_payload_bytes> buffer;
  ngtcp2_path_storage storage;
  ngtcp2_path_storage_zero(&storage);
  Callbacks::writing_connection = this;
  const int64_t size = write(&storage.path, buffer.data(), buffer.size(), to_timestamp(now_));
  Callbacks::writing_connection = nullptr;
  if (size <= 0) {
    return size;
  }
  // A lost handshake packet would cost a timeout, and the race with TCP, so each is sent twice.
  const int copy_count = (buffer.front() & long_header_flag) != 0 ? 2 : 1;
  for (int copy = 0; copy < copy_count && (is_established_ || handshake_budget_bytes_ >= size);
       ++copy) {
    handshake_budget_bytes_ -= size;
    listener_.send_udp_datagram(from_library_path(storage.path), ByteSpan(buffer).first(size));
  }
  return size;
}

void QuicConnection::send_datagram(ByteSpan prefix, ByteSpan payload, TimePoint now) {
  update_time(now);
  const std::array<ngtcp2_vec, 2> vectors{{{const_cast<uint8_t*>(prefix.data()), prefix.size()},
                                           {const_cast<uint8_t*>(payload.data()), payload.size()}}};
  const auto parts = std::span(vectors).subspan(prefix.empty() ? 1 : 0);
  // QUIC's own frames can fill a packet first.
  for (int is_accepted = 0; is_accepted == 0 && !error_;) {
    const int64_t size =
        send_packet([&](ngtcp2_path* path, uint8_t* buffer, size_t capacity, ngtcp2_tstamp time) {
          return ngtcp2_conn_writev_datagram(connection_, path, nullptr, buffer, capacity,
                                             &is_accepted, NGTCP2_WRITE_DATAGRAM_FLAG_NONE, 0,
                                             parts.data(), parts.size(), time);
        });
    if (size < 0) {
      handle_library_error(static_cast<int>(size));
    } else if (size == 0) {
      return;
    }
  }
  // The packet has carried any acknowledgement that was due.
  if (due_time_ > now_ && is_path_validated_) {
    due_time_ = std::min(now_ + acknowledgement_delay, last_service_time_ + max_service_interval);
  }
}

TimePoint QuicConnection::advance_time(TimePoint now) {
  if (error_ || update_time(now) < due_time_) {
    return error_ ? never : due_time_;
  }
  if (const int status = ngtcp2_conn_handle_expiry(connection_, to_timestamp(now_)); status != 0) {
    handle_library_error(status);
  }
  for (auto& [stream_id, stream] : streams_) {
    send_stream_data(stream_id, stream);
  }
  for (int64_t size = 1; size > 0 && !error_;) {
    size =
        send_packet([&](ngtcp2_path* path, uint8_t* buffer, size_t capacity, ngtcp2_tstamp time) {
          return ngtcp2_conn_write_pkt(connection_, path, nullptr, buffer, capacity, time);
        });
    if (size < 0) {
      handle_library_error(static_cast<int>(size));
    }
  }
  update_path();
  last_service_time_ = now_;
  const ngtcp2_tstamp expiry = ngtcp2_conn_get_expiry(connection_);
  due_time_ = std::clamp(TimePoint(Duration(expiry / NGTCP2_MICROSECONDS + 1)), now_ + 1ms,
                         now_ + idle_timeout);
  return error_ ? never : due_time_;
}

void QuicConnection::send_stream_data(int64_t stream_id, SendStream& stream) {
  while (!error_ && (stream.unsent_index < stream.buffers.size() || stream.has_unsent_end)) {
    const bool has_data = stream.unsent_index < stream.buffers.size();
    const ByteSpan data =
        has_data ? ByteSpan(stream.buffers[stream.unsent_index]).subspan(stream.unsent_offset)
                 : ByteSpan();
    ngtcp2_ssize accepted_size = -1;
    const int64_t size =
        send_packet([&](ngtcp2_path* path, uint8_t* buffer, size_t capacity, ngtcp2_tstamp time) {
          return ngtcp2_conn_write_stream(
              connection_, path, nullptr, buffer, capacity, &accepted_size,
              has_data ? NGTCP2_WRITE_STREAM_FLAG_NONE : NGTCP2_WRITE_STREAM_FLAG_FIN, stream_id,
              data.data(), data.size(), time);
        });
    if (size <= 0) {
      // A blocked or reset stream does not affect the connection.
      if (ngtcp2_err_is_fatal(static_cast<int>(size)) != 0) {
        handle_library_error(static_cast<int>(size));
      }
      return;
    }
    if (accepted_size >= 0 && !has_data) {
      stream.has_unsent_end = false;
    } else if (std::cmp_equal(accepted_size, data.size())) {
      ++stream.unsent_index;
      stream.unsent_offset = 0;
    } else if (accepted_size > 0) {
      stream.unsent_offset += accepted_size;
    }
  }
}

void QuicConnection::close_connection(const std::string& reason, TimePoint now) {
  if (error_) {
    return;
  }
  update_time(now);
  ngtcp2_ccerr error;
  ngtcp2_ccerr_set_application_error(&error, 0, to_byte_span(reason).data(),
                                     std::min(reason.size(), max_reason_bytes));
  send_packet([&](ngtcp2_path* path, uint8_t* buffer, size_t capacity, ngtcp2_tstamp time) {
    return ngtcp2_conn_write_connection_close(connection_, path, nullptr, buffer, capacity, &error,
                                              time);
  });
  error_ = Error{reason};
}

void QuicConnection::handle_library_error(int code) {
  if (code == NGTCP2_ERR_DRAINING) {
    const ngtcp2_ccerr* error = ngtcp2_conn_get_ccerr(connection_);
    error_ = Error{fmt::format("connection closed by the peer: {}",
                               to_string_view({error->reason, error->reasonlen}))};
    return;
  }
  error_ = Error{fmt::format("QUIC failed with {}", ngtcp2_strerror(code))};
  if (code == NGTCP2_ERR_DROP_CONN || code == NGTCP2_ERR_RETRY || code == NGTCP2_ERR_IDLE_CLOSE) {
    return;
  }
  ngtcp2_ccerr error;
  if (code == NGTCP2_ERR_CRYPTO) {
    ngtcp2_ccerr_set_tls_alert(&error, ngtcp2_conn_get_tls_alert(connection_), nullptr, 0);
  } else {
    ngtcp2_ccerr_set_liberr(&error, code, nullptr, 0);
  }
  send_packet([&](ngtcp2_path* path, uint8_t* buffer, size_t capacity, ngtcp2_tstamp time) {
    return ngtcp2_conn_write_connection_close(connection_, path, nullptr, buffer, capacity, &error,
                                              time);
  });
}

std::optional<int64_t> QuicConnection::open_stream(bool is_bidirectional) {
  int64_t stream_id = 0;
  const auto open = is_bidirectional ? ngtcp2_conn_open_bidi_stream : ngtcp2_conn_open_uni_stream;
  return open(connection_, &stream_id, nullptr) == 0 ? std::optional(stream_id) : std::nullopt;
}

void QuicConnection::write_stream(int64_t stream_id, Bytes bytes, bool is_final) {
  SendStream& stream = streams_[stream_id];
  if (!bytes.empty()) {
    stream.buffers.push_back(std::move(bytes));
  }
  stream.has_unsent_end = is_final;
  due_time_ = now_;
}

void QuicConnection::reset_stream(int64_t stream_id, uint64_t error_code) {
  ngtcp2_conn_shutdown_stream(connection_, 0, stream_id, error_code);
  due_time_ = now_;
}

std::string_view QuicConnection::get_protocol() const {
  gnutls_datum_t name{};
  gnutls_alpn_get_selected_protocol(tls_, &name);
  return to_string_view({name.data, name.size});
}

Digest QuicConnection::get_peer_certificate_hash() const {
  unsigned count = 0;
  const gnutls_datum_t* chain = gnutls_certificate_get_peers(tls_, &count);
  return count == 0 ? Digest{} : compute_sha256({chain->data, chain->size});
}

Digest QuicConnection::export_secret() const {
  constexpr std::string_view label = "EXPORTER-zephyr-direct-channel";
  Digest secret;
  check_status(gnutls_prf_rfc5705(tls_, label.size(), label.data(), 0, nullptr, secret.size(),
                                  reinterpret_cast<char*>(secret.data())));
  return secret;
}

QuicConnectionId QuicConnection::get_first_server_id() const {
  const ngtcp2_transport_params* parameters =
      ngtcp2_conn_is_server(connection_) != 0
          ? ngtcp2_conn_get_local_transport_params(connection_)
          : ngtcp2_conn_get_remote_transport_params(connection_);
  return to_connection_id(parameters->initial_scid.data);
}

Duration QuicConnection::get_round_trip() const {
  ngtcp2_conn_info info;
  ngtcp2_conn_get_conn_info(connection_, &info);
  return Duration(std::min(info.min_rtt, info.smoothed_rtt) / NGTCP2_MICROSECONDS);
}

}  // namespace zephyr::last_mile
