#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <filesystem>

#include "base/digest.h"
#include "storage/damage_report.h"
#include "storage/post_completion.h"

namespace zephyr {

/// `file` can then be opened, but each read fails with `EISDIR`, which counts like `EIO`.
inline void make_file_unreadable(const std::filesystem::path& file) {
  std::filesystem::remove(file);
  std::filesystem::create_directory(file);
}

/// A temporary directory, and a completion queue that the test's thread runs.
class DiskFixture : public testing::Test {
 protected:
  ~DiskFixture() override { std::filesystem::remove_all(directory); }

  void wait_until(const std::function<bool()>& is_done) {
    while (!is_done()) {
      std::unique_lock lock(mutex_);
      ASSERT_TRUE(condition_.wait_for(lock, 120s, [this] { return !completions_.empty(); }));
      const auto completion = std::move(completions_.front());
      completions_.pop_front();
      lock.unlock();
      completion({});
    }
  }

  const std::filesystem::path directory =
      testing::TempDir() + "zephyr-disk-" + std::to_string(generate_random_uint64());
  DamageReport damage_report;
  const PostCompletion post = [this](std::function<void(TimePoint)> completion) {
    const std::lock_guard lock(mutex_);
    completions_.push_back(std::move(completion));
    condition_.notify_one();
  };

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::function<void(TimePoint)>> completions_;
};

}  // namespace zephyr
