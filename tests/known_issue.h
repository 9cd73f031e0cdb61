#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>
#include <iostream>

namespace zephyr {

/// A strict expected failure. `check_promise` has one `EXPECT_*` that an open bug breaks; the test
/// fails if that expectation holds. Set-up and preconditions belong outside `check_promise`.
inline void expect_known_issue(const std::function<void()>& check_promise) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&results);
    check_promise();
  }
  ASSERT_EQ(results.size(), 1) << "if the bug is fixed, remove expect_known_issue and the entry "
                                  "in the README's known issues";
  ASSERT_TRUE(results.GetTestPartResult(0).nonfatally_failed());
  std::cout << "Expected failure: " << results.GetTestPartResult(0).message() << '\n';
}

}  // namespace zephyr
