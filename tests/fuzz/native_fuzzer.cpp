#include "edge/worker.h"
#include "fuzz_input.h"
#include "protocols/native/native_session.h"

namespace zephyr {

namespace {

class DiscardingCarrier final : public NativeCarrier, public WriteTarget {
 public:
  using WriteTarget::WriteTarget;

  void send_message(Bytes /*message*/) override {}
  void flush_output(TimePoint /*now*/) override {}
};

}  // namespace

/// The native protocol: the edge's session on a worker without a thread, and the message bodies.
void run_fuzz_input(ByteSpan input) {
  const SharedBytes body(to_bytes(input));
  std::ignore = parse_published_frame(body);
  std::ignore = parse_delivered_frame(body);
  Bytes segment;
  std::ignore = assemble_segment(segment, input);

  const EdgeConfig config{
      .authorize_publisher = [](const StreamName&, std::string_view) { return Result<void>(); }};
  const Clock clock;
  SharedEdgeState shared_state;
  Worker worker(0, config, shared_state, clock, [] {});
  DiscardingCarrier carrier(worker.get_write_scheduler());
  NativeSession session(worker, carrier, carrier);
  std::vector<Bytes> reads = split_into_chunks(input);
  if (reads.size() > 1) {
    proto::native::ClientMessage hello;
    hello.mutable_hello()->set_version(native_protocol_version);
    append_control_message(*reads.emplace(reads.begin()), connection_channel, hello);
  }
  for (const Bytes& bytes : reads) {
    if (!session.handle_bytes(bytes, clock.get_time())) {
      return;
    }
  }
}

}  // namespace zephyr
