#pragma once

#include "base/clock.h"
#include "base/edge_messages.h"
#include "edge/edge_config.h"
#include "edge/edge_statistics.h"
#include "edge/revocation_monitor.h"

namespace zephyr {

inline CloseReason get_refusal_reason(const Error& authorization_error) {
  return authorization_error.is_temporary ? CloseReason::unavailable : CloseReason::rejected;
}

/// Verifies the tokens and grants of one worker's live viewers and replays, and issues grants.
class ViewerAuthorizer {
 public:
  static constexpr Duration play_grant_lifetime = 3min;

  /// The references outlive this object.
  ViewerAuthorizer(const EdgeConfig& config, const Clock& clock, EdgeStatistics& statistics)
      : config_(config), clock_(clock), statistics_(statistics) {}

  /// Adapters call this before `Worker::open_subscription`.
  Result<void> authorize_viewer(const StreamName& name, std::string_view token);
  /// The same for a viewer that may have a `grant` from an earlier connection. Returns the
  /// credential that is valid.
  Result<std::string_view> authorize_viewer(const StreamName& name, std::string_view token,
                                            std::string_view grant);
  /// Returns a grant with which a viewer that was authorized by `credential` can fail over within
  /// `play_grant_lifetime`. Empty if none is needed.
  [[nodiscard]] std::string create_play_grant(const StreamName& name,
                                              std::string_view credential) const;
  /// A replay needs no credential.
  [[nodiscard]] bool is_replay_public() const {
    return config_.token_verifier == nullptr ||
           config_.token_verifier->allows_anonymous(TokenScope::replay);
  }
  /// Adapters call this before `list_segments` and `fetch_segment`. `credential` is a replay token
  /// or a replay grant.
  /// Without `generations`, the caller applies `find_replay_grant_generations`.
  Result<void> authorize_replay(const StreamName& name, std::string_view credential,
                                std::optional<GenerationRange> generations);
  /// The value of `ListSegments::requires_deletion_check` for a request with `allows_partial`.
  [[nodiscard]] bool requires_deletion_check(const StreamName& name,
                                             std::string_view credential) const {
    return config_.token_verifier != nullptr &&
           !config_.token_verifier->allows_replay_without_quorum(credential, name,
                                                                 clock_.get_wall_time());
  }
  /// Returns a grant with which a client that was authorized by `credential` can fetch `segments`,
  /// and the rest of their last broadcast, after `credential` expires. Empty if none is needed.
  [[nodiscard]] std::string create_replay_grant(const StreamName& name, std::string_view credential,
                                                std::span<const SegmentInfo> segments) const;
  /// The same for a recording of `generations` that lasts `duration`.
  [[nodiscard]] std::string create_replay_grant(const StreamName& name, std::string_view credential,
                                                GenerationRange generations,
                                                Duration duration) const;
  /// Returns the generations that an authorized `credential` covers, if it is a grant.
  [[nodiscard]] std::optional<GenerationRange> find_replay_grant_generations(
      std::string_view credential) const;

  /// Each viewer and publisher has its credential watched while it is open.
  [[nodiscard]] RevocationMonitor& get_revocations() { return revocations_; }

 private:
  Result<void> count_viewer_refusal(Result<void> authorization);

  const EdgeConfig& config_;
  const Clock& clock_;
  EdgeStatistics& statistics_;
  RevocationMonitor revocations_{config_.token_verifier};
};

}  // namespace zephyr
