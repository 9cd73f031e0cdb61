#pragma once

#include "base/digest.h"

namespace zephyr::last_mile {

/// A secret that a client shares with every edge of a deployment. It authenticates the edge and
/// keys a `ResumedConnection`, and authorizes nothing: each request still carries its token.
struct ResumptionTicket {
  using Id = std::array<uint8_t, 16>;

  Id id{};
  Digest secret{};
};

/// The key from which all edges derive the secrets of tickets.
inline Digest derive_resumption_key(ByteSpan cluster_secret) {
  return derive_key(cluster_secret, "zephyr resumption tickets v1");
}

inline Digest derive_ticket_secret(const Digest& resumption_key, ByteSpan ticket_id) {
  return compute_hmac_sha256(resumption_key, ticket_id);
}

inline ResumptionTicket issue_resumption_ticket(const Digest& resumption_key) {
  ResumptionTicket ticket;
  std::ranges::copy(generate_random_bytes(ticket.id.size()), ticket.id.begin());
  ticket.secret = derive_ticket_secret(resumption_key, ticket.id);
  return ticket;
}

}  // namespace zephyr::last_mile
