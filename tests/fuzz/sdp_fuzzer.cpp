#include "fuzz_input.h"
#include "protocols/webrtc/sdp.h"

namespace zephyr {

void run_fuzz_input(ByteSpan input) {
  for (const PeerRole role : {PeerRole::publisher, PeerRole::viewer}) {
    if (const Result<SdpOffer> offer = parse_sdp_offer(to_string_view(input), role)) {
      const std::string answer =
          create_sdp_answer(*offer, {"user", "password", {}, {{"127.0.0.1", 1}}});
      require_property(std::ranges::count(answer, '\r') == std::ranges::count(answer, '\n'),
                       "text from the offer does not break a line of the answer");
    }
  }
}

}  // namespace zephyr
