#pragma once

#include <vector>

#include "base/time.h"
#include "edge/edge_statistics.h"
#include "edge/output_batch.h"
#include "edge/repeated_batch_cache.h"

namespace zephyr {

/// The buffers that a worker's connections share, since one runs at a time.
struct ConnectionBuffers {
  static constexpr size_t read_bytes = 256 << 10;

  Bytes input = Bytes(read_bytes);
  Bytes decrypted_input;
  OutputBatch output;
  Bytes contiguous_output;
  Bytes encrypted_output;
  RepeatedBatchCache repeated_batch;
};

/// Writes to a non-blocking TCP socket, and keeps what the kernel does not accept.
class SocketWriter {
 public:
  /// A congested socket counts as writable when fewer bytes than this are unsent.
  static constexpr int congested_unsent_bytes = 1024;

  SocketWriter(int descriptor, EdgeStatistics& statistics)
      : descriptor_(descriptor), statistics_(statistics) {}

  /// These append to the byte stream. `cache`, if set, sends `batch` if it is a repetition.
  void write_batch(const OutputBatch& batch, RepeatedBatchCache* cache = nullptr);
  void write_bytes(ByteSpan bytes);
  /// Retries the bytes that the kernel has not accepted. Overwrites `scratch`.
  void write_remainder(OutputBatch& scratch);

  /// Backpressure lasts from a blocked write until the owner has written what it held back.
  void start_backpressure(TimePoint now);
  void end_backpressure() { congestion_time_ = never; }
  /// True if the backpressure has lasted too long for a burst.
  [[nodiscard]] bool is_congested(TimePoint now) const { return now >= congestion_time_; }

  /// The bytes that the peer's kernel has acknowledged.
  [[nodiscard]] uint64_t count_acknowledged_bytes() const;
  /// The bytes that the kernel has accepted.
  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }
  [[nodiscard]] size_t get_remainder_bytes() const { return remainder_bytes_; }
  /// True after an error such as a reset by the peer.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  /// These return the number of bytes that the kernel accepted.
  size_t send_vectors(const OutputBatch& batch);
  size_t record_write(ssize_t result);
  void append_remainder(SharedBytes bytes);

  int descriptor_;
  bool has_failed_ = false;
  EdgeStatistics& statistics_;
  size_t remainder_bytes_ = 0;
  TimePoint congestion_time_ = never;
  uint64_t written_bytes_ = 0;
  std::vector<SharedBytes> remainder_;
};

}  // namespace zephyr
