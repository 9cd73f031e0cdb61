#pragma once

#include <cstdint>
#include <future>
#include <memory>
#include <vector>

namespace zephyr {

/// Gives the calling thread's heap resident free memory for the traffic that a link failure can
/// bring to the node. Otherwise the heap grows during the failover, and on a virtual machine the
/// first write to each huge page can block for 10 ms.
class HeapReserve {
 public:
  /// Call it periodically. Whenever the load calls for a larger reserve, it allocates one block per
  /// call, has another thread fault it in, and finally frees all blocks.
  void update_reserve(double max_link_load_bps);

  /// The size of the latest completed reserve.
  [[nodiscard]] size_t get_reserved_bytes() const;

 private:
  size_t reserved_block_count_ = 0;
  std::vector<std::unique_ptr<uint8_t[]>> blocks_;
  /// Writes to the last of `blocks_`; its destructor waits for that.
  std::future<void> page_faults_;
};

}  // namespace zephyr
