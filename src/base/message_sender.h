#pragma once

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace zephyr {

/// The module that receives a node-to-node message.
enum class Service : uint8_t {
  link_state,
  site,
  media_repair,
  directory,
  session,
  admin,
  storage,
  reference_frames,
  configuration,
  revocation,
  live_query,
  live_page,

  last = live_page,
};

/// In order of priority.
enum class TrafficClass : uint8_t { control, media, storage };

inline constexpr size_t max_message_bytes = size_t{256} << 10;

struct SendOptions {
  TrafficClass traffic_class = TrafficClass::control;
  /// The overlay stops transmitting and repairing the message after this time. For the control
  /// class, the delay of each hop counts only up to `relay_frame_deadline`.
  Duration lifetime = 1s;
  /// Sends copies over two different first hops, so that one failure delays nothing.
  bool use_two_paths = false;
};

/// Carries messages between any two nodes through the overlay.
class MessageSender {
 public:
  virtual ~MessageSender() = default;

  /// Packet loss is repaired hop by hop, but a failure or a full queue can lose a message, and
  /// messages can be delayed, reordered or duplicated. A message to the local node is delivered
  /// after the call returns. `payload` holds at most `max_message_bytes`.
  virtual void send_message(NodeId destination, Service service, Bytes payload,
                            const SendOptions& options, TimePoint now) = 0;
};

}  // namespace zephyr
