#include "wire/native_early_data.h"

#include "wire/common_codec.h"
#include "wire/native_codec.h"

namespace zephyr {

size_t measure_replay_safe_prefix(ByteSpan messages) {
  NativeMessageReader reader(messages.size());
  size_t subscription_count = 0;
  size_t size = 0;
  for (ByteSpan input = messages; !input.empty(); size = messages.size() - input.size()) {
    const Result<std::optional<NativeMessage>> message = reader.read_message(input);
    if (!message || !message->has_value() || (*message)->type != NativeMessageType::control) {
      break;
    }
    const auto control = parse_message<proto::native::ClientMessage>((*message)->body);
    if (!control ||
        !(control->has_hello() || control->has_ping() ||
          (control->has_subscribe() && ++subscription_count <= max_early_subscription_count))) {
      break;
    }
  }
  return size;
}

}  // namespace zephyr
