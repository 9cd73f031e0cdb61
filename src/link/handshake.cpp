#include "link/handshake.h"

#include <spdlog/spdlog.h>

#include "base/byte_codec.h"
#include "wire/aead.h"

namespace zephyr {
namespace {

constexpr Duration hello_interval = 50ms;
constexpr Duration confirmation_timeout = 5s;

void write_time(ByteWriter& writer, TimePoint time) {
  writer.write_uint<8>(time.time_since_epoch().count());
}

TimePoint read_time(ByteReader& reader) {
  return TimePoint(Duration(static_cast<int64_t>(reader.read_uint<8>())));
}

/// A hello has no sequence number. That field of its header holds the base delay, or 0.
uint32_t encode_base_delay(std::optional<Duration> delay) {
  return delay ? static_cast<uint32_t>(std::clamp<int64_t>(delay->count(), 1, UINT32_MAX)) : 0;
}

std::optional<Duration> select_base_delay(std::optional<Duration> local_delay, ByteSpan hello) {
  const std::optional<DatagramHeader> header = parse_datagram_header(hello);
  if (!header || header->truncated_sequence == 0) {
    return local_delay;
  }
  return std::min(Duration(header->truncated_sequence), local_delay.value_or(Duration::max()));
}

/// Release 0.3.1 rejects a hello with further fields, so the low bits of a nonce tell which format
/// its sender reads. Releases 0.2.0 and 0.3.0 set bit 0 or bit 1.
constexpr int nonce_format_bits = 3;
constexpr uint64_t nonce_format_mask = (1 << nonce_format_bits) - 1;
constexpr uint64_t versioned_nonce_format = 0;
constexpr uint64_t release_0_3_1_nonce_format = 4;

/// The sender of `nonce` writes and reads a protocol version in its answers to other hellos.
bool is_versioned_nonce(uint64_t nonce) {
  return (nonce & nonce_format_mask) == versioned_nonce_format;
}

bool is_supported_nonce(uint64_t nonce) {
  return is_versioned_nonce(nonce) || (nonce & nonce_format_mask) == release_0_3_1_nonce_format;
}

/// Negates the values, which converts them to those of the receiving end.
void write_asymmetry(ByteWriter& writer, const KnownAsymmetry& known, TimePoint now) {
  writer.write_signed_varint(-known.asymmetry.count());
  writer.write_uint<1>(known.clock_offset ? 1 : 0);
  if (known.clock_offset) {
    writer.write_signed_varint(-known.clock_offset->count());
  }
  writer.write_uint<1>(known.offset_bounds ? 1 : 0);
  if (const auto& bounds = known.offset_bounds) {
    writer.write_signed_varint(-bounds->max_offset.count());
    writer.write_signed_varint(-bounds->min_offset.count());
    writer.write_uint<4>(encode_base_delay(bounds->base_delay));
    writer.write_uint<6>(std::max(now - bounds->sample_time, Duration::zero()).count());
  }
}

KnownAsymmetry read_asymmetry(ByteReader& reader, TimePoint arrival_time) {
  KnownAsymmetry known{.asymmetry = Duration(reader.read_signed_varint())};
  if (reader.read_uint<1>() != 0) {
    known.clock_offset = Duration(reader.read_signed_varint());
  }
  if (reader.read_uint<1>() != 0) {
    known.offset_bounds = {.min_offset = Duration(reader.read_signed_varint()),
                           .max_offset = Duration(reader.read_signed_varint()),
                           .base_delay = Duration(reader.read_uint<4>()),
                           .sample_time = arrival_time - Duration(reader.read_uint<6>())};
  }
  return known;
}

Digest compute_tag(const Digest& secret, ByteSpan content, NodeId destination) {
  Bytes input = to_bytes(content);
  ByteWriter(input).write_uint<2>(pack_node_id(destination));
  return compute_hmac_sha256(secret, input);
}

}  // namespace

Handshake::Handshake(const ChannelIdentity& identity, DatagramSink& sink, TimePoint now,
                     const std::optional<Digest>& secondary_secret)
    : identity_(identity), secrets_{identity.link_secret}, sink_(sink), next_hello_time_(now) {
  if (secondary_secret) {
    secrets_.push_back(*secondary_secret);
  }
  // Nonces, tags and keys derive from a secret, so no two lanes share any of them.
  if (identity.lane > 0) {
    for (Digest& secret : secrets_) {
      secret = derive_key(secret, "lane " + std::to_string(identity.lane));
    }
  }
  renew_nonce(now);
}

void Handshake::renew_nonce(TimePoint now) {
  // The time distinguishes channels that one process creates for the same neighbor.
  Bytes input = to_bytes(to_byte_span("nonce"));
  ByteWriter writer(input);
  writer.write_uint<8>(std::to_underlying(identity_.local_boot_id));
  writer.write_uint<8>(unused_nonce_);
  write_time(writer, now);
  // 0 stands for no nonce.
  const uint64_t value =
      ByteReader(compute_tag(secrets_.front(), input, identity_.neighbor)).read_uint<8>() | 1;
  unused_nonce_ = value << nonce_format_bits | versioned_nonce_format;
}

Digest Handshake::derive_session_key(const Digest& secret, NodeId sender, const Hello& sender_hello,
                                     const Hello& receiver_hello) {
  Bytes input = to_bytes(to_byte_span("session key"));
  ByteWriter writer(input);
  for (const Hello* hello : {&sender_hello, &receiver_hello}) {
    writer.write_uint<8>(std::to_underlying(hello->boot_id));
    writer.write_uint<8>(hello->nonce);
  }
  return compute_tag(secret, input, sender);
}

Result<std::optional<SessionParameters>> Handshake::receive_hello(ByteSpan datagram,
                                                                  TimePoint arrival_time) {
  const ByteSpan content =
      datagram.first(std::max(datagram.size(), aead_tag_bytes) - aead_tag_bytes);
  const auto neighbor_secret = std::ranges::find_if(secrets_, [&](const Digest& secret) {
    const Digest expected_tag = compute_tag(secret, content, identity_.local_node);
    return is_equal_secret(datagram.subspan(content.size()),
                           ByteSpan(expected_tag).first(aead_tag_bytes));
  });
  if (neighbor_secret == secrets_.end()) {
    return make_error("the hello's tag does not match the cluster secret and this node's id");
  }
  ByteReader reader(content);
  reader.read_bytes(datagram_header_bytes);
  const Hello hello{.requests_reply = reader.read_uint<1>() != 0,
                    .boot_id = static_cast<BootId>(reader.read_uint<8>()),
                    .nonce = reader.read_uint<8>(),
                    .send_time = read_time(reader),
                    .echoed_nonce = reader.read_uint<8>(),
                    .echoed_send_time = read_time(reader),
                    .echoed_arrival_time = read_time(reader)};
  if (!is_supported_nonce(hello.nonce)) {
    if (!std::exchange(has_logged_refusal_, true)) {
      spdlog::error(
          "refusing the relay {}, which runs release 0.3.0 or older; upgrade it to 0.3.1 or later",
          identity_.neighbor_label);
    }
    return make_error("the neighbor's release is not supported");
  }
  // Only an answer has further fields. A later version may append more.
  const bool is_answer = hello.echoed_nonce != 0;
  const KnownAsymmetry received =
      is_answer ? read_asymmetry(reader, arrival_time) : KnownAsymmetry{};
  const ProtocolVersion neighbor_version = is_answer && is_versioned_nonce(hello.nonce)
                                               ? static_cast<ProtocolVersion>(reader.read_uint<1>())
                                               : ProtocolVersion::release_0_3_1;
  // It is 0 if the field is absent.
  const Duration min_base_delay(reader.read_uint<4>());

  Hello reply{.requests_reply = !session_,
              .boot_id = identity_.local_boot_id,
              .nonce = unused_nonce_,
              .echoed_nonce = hello.nonce,
              .echoed_send_time = hello.send_time,
              .echoed_arrival_time = arrival_time};
  if (session_ && hello.nonce == session_->echoed_nonce) {
    reply.nonce = session_->nonce;
  } else if (hello.echoed_nonce == unused_nonce_) {
    reply.requests_reply = true;
    session_ = reply;
    is_confirmed_ = false;
    confirmation_deadline_ = arrival_time + confirmation_timeout;
    next_hello_time_ = arrival_time;
    pending_reply_.reset();
    has_logged_refusal_ = false;
    renew_nonce(arrival_time);
    return SessionParameters{
        .neighbor_boot_id = hello.boot_id,
        .send_key = derive_session_key(secrets_.front(), identity_.local_node, reply, hello),
        .receive_key = derive_session_key(*neighbor_secret, identity_.neighbor, hello, reply),
        .neighbor_version = neighbor_version,
        .first_sample = {.outgoing = hello.echoed_arrival_time - hello.echoed_send_time,
                         .incoming = arrival_time - hello.send_time},
        .known_base_delay = select_base_delay(known_base_delay_, datagram),
        .known_asymmetry = {
            select_larger_magnitude(known_asymmetry_.asymmetry, received.asymmetry),
            known_asymmetry_.clock_offset ? known_asymmetry_.clock_offset : received.clock_offset,
            known_asymmetry_.offset_bounds ? known_asymmetry_.offset_bounds
                                           : received.offset_bounds,
            std::min(known_asymmetry_.min_base_delay,
                     min_base_delay > 0us ? min_base_delay : Duration::max())}};
  }
  // A restarted neighbor answers the session's hello with another nonce. If it holds an outdated
  // session itself, it requests no reply.
  const bool contradicts_session = session_ && !is_confirmed_ &&
                                   hello.echoed_nonce == session_->nonce &&
                                   hello.nonce != session_->echoed_nonce;
  if (hello.requests_reply || contradicts_session) {
    pending_reply_ = reply;
  }
  return std::nullopt;
}

void Handshake::send_hello(Hello hello, TimePoint now) {
  Bytes content(datagram_header_bytes);
  write_datagram_header({DatagramType::hello, identity_.local_node,
                         encode_base_delay(known_base_delay_), identity_.lane},
                        content);
  ByteWriter writer(content);
  writer.write_uint<1>(hello.requests_reply ? 1 : 0);
  writer.write_uint<8>(std::to_underlying(identity_.local_boot_id));
  writer.write_uint<8>(hello.nonce);
  write_time(writer, now);
  writer.write_uint<8>(hello.echoed_nonce);
  write_time(writer, hello.echoed_send_time);
  write_time(writer, hello.echoed_arrival_time);
  if (hello.echoed_nonce != 0) {
    write_asymmetry(writer, known_asymmetry_, now);
    if (is_versioned_nonce(hello.echoed_nonce)) {
      writer.write_uint<1>(std::to_underlying(ProtocolVersion::current));
      writer.write_uint<4>(encode_base_delay(known_asymmetry_.min_base_delay));
    }
  }
  const Digest tag = compute_tag(secrets_.front(), content, identity_.neighbor);
  writer.write_bytes(ByteSpan(tag).first(aead_tag_bytes));
  std::ranges::copy(content, sink_.allocate_datagram(identity_.neighbor, content.size()).begin());
}

void Handshake::advance_time(TimePoint now) {
  if (pending_reply_) {
    send_hello(*pending_reply_, now);
    pending_reply_.reset();
  }
  if (is_confirmed_ || now < next_hello_time_) {
    return;
  }
  if (session_ && now >= confirmation_deadline_) {
    session_.reset();
  }
  send_hello(session_.value_or(Hello{.requests_reply = true, .nonce = unused_nonce_}), now);
  next_hello_time_ = now + hello_interval;
}

TimePoint Handshake::get_next_wakeup() const {
  if (pending_reply_) {
    return pending_reply_->echoed_arrival_time;
  }
  return is_confirmed_ ? never : next_hello_time_;
}

}  // namespace zephyr
