#include "edge/viewer_authorizer.h"

namespace zephyr {
namespace {

/// A replay grant lasts for the duration of the listed segments plus this.
constexpr Duration max_replay_pause = 24h;

}  // namespace

Result<void> ViewerAuthorizer::count_viewer_refusal(Result<void> authorization) {
  if (!authorization) {
    statistics_.refused_viewers.add();
  }
  return authorization;
}

Result<void> ViewerAuthorizer::authorize_viewer(const StreamName& name, std::string_view token) {
  return config_.authorize_viewer ? count_viewer_refusal(config_.authorize_viewer(name, token))
                                  : Result<void>();
}

Result<std::string_view> ViewerAuthorizer::authorize_viewer(const StreamName& name,
                                                            std::string_view token,
                                                            std::string_view grant) {
  if (!grant.empty() && config_.token_verifier != nullptr) {
    const Result<void> result = config_.token_verifier->verify_token_or_grant(
        grant, TokenScope::play, name, clock_.get_wall_time());
    if (result) {
      return grant;
    }
    if (result.error().is_temporary) {
      return std::unexpected(count_viewer_refusal(result).error());
    }
  }
  const Result<void> result = authorize_viewer(name, token);
  return result ? Result<std::string_view>(token) : std::unexpected(result.error());
}

std::string ViewerAuthorizer::create_play_grant(const StreamName& name,
                                                std::string_view credential) const {
  if (config_.token_verifier == nullptr || credential.empty()) {
    return "";
  }
  return config_.token_verifier->create_grant(
      credential, name, {TokenScope::play, clock_.get_wall_time() + play_grant_lifetime},
      clock_.get_wall_time());
}

Result<void> ViewerAuthorizer::authorize_replay(const StreamName& name, std::string_view credential,
                                                std::optional<GenerationRange> generations) {
  if (config_.token_verifier == nullptr) {
    return {};
  }
  return count_viewer_refusal(config_.token_verifier->verify_token_or_grant(
      credential, TokenScope::replay, name, clock_.get_wall_time(), generations));
}

std::string ViewerAuthorizer::create_replay_grant(const StreamName& name,
                                                  std::string_view credential,
                                                  std::span<const SegmentInfo> segments) const {
  if (segments.empty()) {
    return "";
  }
  Duration duration{};
  for (const SegmentInfo& segment : segments) {
    duration += segment.duration;
  }
  return create_replay_grant(
      name, credential, {segments.front().id.generation, segments.back().id.generation}, duration);
}

std::string ViewerAuthorizer::create_replay_grant(const StreamName& name,
                                                  std::string_view credential,
                                                  GenerationRange generations,
                                                  Duration duration) const {
  if (config_.token_verifier == nullptr) {
    return "";
  }
  return config_.token_verifier->create_grant(
      credential, name,
      {TokenScope::replay, clock_.get_wall_time() + max_replay_pause + duration, generations},
      clock_.get_wall_time());
}

std::optional<GenerationRange> ViewerAuthorizer::find_replay_grant_generations(
    std::string_view credential) const {
  return config_.token_verifier == nullptr
             ? std::nullopt
             : config_.token_verifier->find_grant_generations(credential, TokenScope::replay);
}

}  // namespace zephyr
