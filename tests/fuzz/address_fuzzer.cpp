#include "auth/publish_token.h"
#include "fuzz_input.h"
#include "net/socket_address.h"
#include "protocols/http/url_query.h"
#include "protocols/srt/srt_stream_id.h"
#include "protocols/webrtc/session_id.h"
#include "session/ticket.h"
#include "wire/segment_format.h"

namespace zephyr {

/// The short texts that clients send: addresses, ids, queries, tokens and tickets.
void run_fuzz_input(ByteSpan input) {
  const std::string_view text = to_string_view(input);
  for (const auto& address : {parse_stream_address(text), parse_srt_stream_id(text)}) {
    require_property(!address || StreamName::parse(address->name.get_text()) == address->name,
                     "an accepted address has a valid name");
  }
  find_query_parameter(text, "token");
  parse_session_id(text);
  std::ignore = parse_host_port(text);
  if (const Result<SegmentId> id = parse_segment_id({}, text)) {
    require_property(parse_segment_id({}, format_segment_id(*id)) == *id, "an id round-trips");
  }
  const StreamName name = *StreamName::parse("show");
  static const TokenVerifier verifier({.keys = {Bytes(32, 1)}});
  require_property(!verifier.verify_token(text, TokenScope::publish, name, {}) &&
                       !verify_ticket(input, name, {}),
                   "a signature cannot be guessed");
}

}  // namespace zephyr
