#include "session/ticket.h"

#include "base/byte_codec.h"

namespace zephyr {
namespace {

constexpr uint64_t ticket_version = 1;

}  // namespace

Bytes encode_ticket(const Ticket& ticket, const StreamName& name, const Digest& key) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_uint<1>(ticket_version);
  writer.write_uint<8>(ticket.generation);
  writer.write_uint<8>(ticket.start_nonce);
  Bytes signed_bytes = bytes;
  ByteWriter(signed_bytes).write_bytes(to_byte_span(name.get_text()));
  writer.write_bytes(compute_hmac_sha256(key, signed_bytes));
  return bytes;
}

Result<Ticket> verify_ticket(ByteSpan bytes, const StreamName& name, const Digest& key) {
  ByteReader reader(bytes);
  if (const uint64_t version = reader.read_uint<1>(); version != ticket_version) {
    return make_error("the ticket has version {}; expected {}", version, ticket_version);
  }
  const Ticket ticket{reader.read_uint<8>(), reader.read_uint<8>()};
  if (!is_equal_secret(bytes, encode_ticket(ticket, name, key))) {
    return make_error("the ticket was not issued for stream \"{}\" by this deployment",
                      name.get_text());
  }
  return ticket;
}

}  // namespace zephyr
