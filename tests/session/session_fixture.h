#pragma once

#include <gmock/gmock.h>

#include "session/session_cluster.h"

namespace zephyr {

/// A recovered cell of three registrars, three edges, and a ticket for `stream`. Every test fails
/// if the cluster has seen a safety violation.
class SessionFixture : public testing::Test {
 protected:
  static constexpr size_t registrar_a = 0;
  static constexpr size_t registrar_b = 1;
  static constexpr size_t registrar_c = 2;
  static constexpr size_t first_edge = 3;
  static constexpr size_t second_edge = 4;
  static constexpr size_t third_edge = 5;
  static constexpr std::string_view stream = "home.phone";

  explicit SessionFixture(const SessionConfig& config = {}, bool has_configuration = false)
      : cluster_(6, 3, config, has_configuration) {}

  void SetUp() override {
    ASSERT_TRUE(cluster_.run_until_ready());
    ticket_ = cluster_.obtain_ticket(first_edge, stream);
  }

  void TearDown() override { EXPECT_THAT(cluster_.get_violations(), testing::IsEmpty()); }

  PublisherId start_claim(size_t edge, uint32_t attempt) {
    return cluster_.claim_stream(edge, stream, ticket_, attempt);
  }

  /// Returns once the claim is accepted and the reachable registrars know that it is live.
  PublisherId establish_session(size_t edge, uint32_t attempt) {
    const PublisherId publisher = start_claim(edge, attempt);
    EXPECT_TRUE(cluster_.run_until_accepted(publisher));
    cluster_.run_for(50ms);
    return publisher;
  }

  std::optional<CloseReason> find_close_reason(PublisherId publisher) {
    const std::optional<PublisherClosed>& closure = cluster_.get_history(publisher).closure;
    return closure ? std::optional(closure->reason) : std::nullopt;
  }

  /// Returns false as soon as `publisher` has no lease.
  bool keeps_lease_for(PublisherId publisher, Duration duration) {
    return !cluster_.run_until([&] { return !cluster_.has_lease(publisher); }, duration);
  }

  SessionCluster cluster_;
  Bytes ticket_;
};

}  // namespace zephyr
