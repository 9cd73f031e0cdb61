#include "last_mile/quic_acceptor.h"

#include <ngtcp2/ngtcp2_crypto.h>

#include "last_mile/ngtcp2_adapters.h"

namespace zephyr::last_mile {
namespace {

constexpr Duration retry_token_lifetime = 5s;

Bytes copy_cid(const ngtcp2_cid& id) {
  return to_bytes({id.data, id.datalen});
}

}  // namespace

std::optional<QuicConnectionId> parse_destination_id(ByteSpan datagram) {
  ngtcp2_version_cid header;
  if (datagram.empty() ||
      ngtcp2_pkt_decode_version_cid(&header, datagram.data(), datagram.size(),
                                    sizeof(QuicConnectionId)) != 0 ||
      header.dcidlen < sizeof(QuicConnectionId)) {
    return std::nullopt;
  }
  return to_connection_id(header.dcid);
}

std::optional<QuicInitial> QuicAcceptor::accept_datagram(ByteSpan datagram,
                                                         const SocketAddress& source,
                                                         bool requires_retry,
                                                         QuicConnectionId retry_id, Bytes& reply,
                                                         TimePoint now) const {
  ngtcp2_pkt_hd header;
  if (ngtcp2_accept(&header, datagram.data(), datagram.size()) != 0) {
    return std::nullopt;
  }
  QuicInitial initial{header.version, copy_cid(header.scid), copy_cid(header.dcid)};
  ngtcp2_cid original_id;
  if (header.tokenlen > 0 &&
      ngtcp2_crypto_verify_retry_token2(
          &original_id, header.token, header.tokenlen, token_secret_.data(), token_secret_.size(),
          header.version, source.data(), source.size(), &header.dcid,
          to_nanoseconds(retry_token_lifetime), to_timestamp(now)) == 0) {
    initial.retry_token = to_bytes({header.token, header.tokenlen});
    initial.original_destination_id = copy_cid(original_id);
    return initial;
  }
  if (!requires_retry) {
    return initial;
  }
  const ngtcp2_cid new_id = to_cid(retry_id);
  std::array<uint8_t, NGTCP2_CRYPTO_MAX_RETRY_TOKENLEN2> token;
  const ngtcp2_ssize token_size = ngtcp2_crypto_generate_retry_token2(
      token.data(), token_secret_.data(), token_secret_.size(), header.version, source.data(),
      source.size(), &new_id, &header.dcid, to_timestamp(now));
  if (token_size > 0) {
    reply.resize(NGTCP2_MAX_UDP_PAYLOAD_SIZE);
    reply.resize(std::max<ngtcp2_ssize>(
        ngtcp2_crypto_write_retry(reply.data(), reply.size(), header.version, &header.scid, &new_id,
                                  &header.dcid, token.data(), token_size),
        0));
  }
  return std::nullopt;
}

}  // namespace zephyr::last_mile
