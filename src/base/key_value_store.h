#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/time.h"

namespace zephyr {

/// Present after a store has lost its entries to damage, until the node's registrars have
/// recovered.
inline constexpr std::string_view metadata_loss_key = "metadata/2/loss";
/// The one entry that outlasts such a loss, because a lone relay has nobody to ask for it.
inline constexpr std::string_view generation_floor_key = "session/floor/1";
/// Present after a release up to 0.3.0 has written to a store, until `OlderReleaseCells` has
/// discarded the stored cells, which those releases do not update.
inline constexpr std::string_view older_release_key = "metadata/2/older_release";

struct KeyValueWrite {
  std::string key;
  /// Empty erases the key.
  std::optional<Bytes> value;
};

/// A node's durable metadata. Each module uses its own versioned key prefix.
class KeyValueStore {
 public:
  using Visitor = std::function<void(std::string_view key, ByteSpan value)>;
  using CommitCallback = std::function<void(const Result<void>& result, TimePoint now)>;

  virtual ~KeyValueStore() = default;

  /// Visits the committed entries under `prefix` in key order. Blocks: for start-up only.
  virtual void scan_prefix(std::string_view prefix, const Visitor& visitor) const = 0;

  /// Applies `writes` atomically and in call order. `callback` runs on the caller's thread, after
  /// this call has returned and the writes have been synced or have failed.
  virtual void commit_writes(std::vector<KeyValueWrite> writes, CommitCallback callback) = 0;
};

}  // namespace zephyr
