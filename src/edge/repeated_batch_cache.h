#pragma once

#include <vector>

#include "base/file_descriptor.h"
#include "edge/output_batch.h"

namespace zephyr {

/// Keeps a batch that consecutive viewers receive in the kernel, and passes its pages to each
/// socket by reference, where `sendmsg` would allocate, clear and fill new ones. Comparing batches,
/// not streams, makes this work for every protocol.
///
/// The batch goes through a Unix socket into a pipe, because socket buffers have 32 KiB pages. With
/// the 4 KiB pages of a file, counting references costs as much as the copy; see
/// journal/zero-copy-fan-out.md.
class RepeatedBatchCache {
 public:
  /// Storing a batch costs as much as a few copies, so small audiences do not use the cache.
  static constexpr size_t min_repeat_count = 8;
  static constexpr size_t min_batch_bytes = 4 << 10;
  /// Fits the default buffer of a Unix socket.
  static constexpr size_t max_batch_bytes = 128 << 10;

  /// Returns true if `batch` has been repeated often enough and is stored.
  bool record_batch(const OutputBatch& batch);
  /// Like `send` for the stored batch. A closed peer raises SIGPIPE.
  ssize_t send_stored_batch(int socket);

 private:
  /// `data` is null for a range of the batch's own buffer.
  struct Range {
    const uint8_t* data = nullptr;
    size_t size = 0;

    bool operator==(const Range&) const = default;
  };

  /// A non-blocking pipe or socket pair.
  struct Channel {
    FileDescriptor reader;
    FileDescriptor writer;

    void discard_content() const;
  };

  static Channel open_channel(bool is_pipe);
  static Range to_range(const OutputBatch::Segment& segment);
  bool store_batch(const OutputBatch& batch);

  std::vector<Range> ranges_;
  Bytes copies_;
  size_t repeat_count_ = 0;
  /// 0 unless `stored_pipe_` holds the batch that `ranges_` and `copies_` describe.
  size_t stored_bytes_ = 0;
  /// Keeps the addresses in `ranges_` from being reused for other bytes while the batch is stored.
  std::vector<SharedBytes> owners_;

  Channel sockets_ = open_channel(false);
  Channel stored_pipe_ = open_channel(true);
  /// `splice` consumes its input, so each send duplicates the references into this pipe.
  Channel sending_pipe_ = open_channel(true);
};

}  // namespace zephyr
