#include "auth/revocation_list.h"

#include <algorithm>
#include <mutex>

#include "base/digest.h"

namespace zephyr {
namespace {

RevocationKey compute_revocation_key(std::string prefix, std::string_view id) {
  const Digest digest = compute_sha256(to_byte_span(prefix.append(id)));
  RevocationKey key{};
  std::copy_n(digest.begin(), key.size(), key.begin());
  return key;
}

}  // namespace

RevocationKey compute_user_key(std::string_view user_id) {
  return compute_revocation_key("uid ", user_id);
}

RevocationKey compute_token_key(std::string_view token_id) {
  return compute_revocation_key("jti ", token_id);
}

void RevocationList::add_revocation(const Revocation& revocation) {
  const std::scoped_lock lock(mutex_);
  revocations_.insert(revocation);
}

void RevocationList::remove_revocation(const Revocation& revocation) {
  const std::scoped_lock lock(mutex_);
  revocations_.erase(revocation);
}

bool RevocationList::is_revoked(const TokenIdentity& identity) const {
  return std::ranges::any_of(identity.keys, [&](const RevocationKey& key) {
    return find_covering_revocation({key, identity.issue_time_s + 1, /*expiry_s=*/0}).has_value();
  });
}

std::optional<Revocation> RevocationList::find_covering_revocation(
    const Revocation& revocation) const {
  const std::shared_lock lock(mutex_);
  for (auto other = revocations_.lower_bound({revocation.key, revocation.issued_before_s, 0});
       other != revocations_.end() && other->key == revocation.key; ++other) {
    if (other->expiry_s >= revocation.expiry_s) {
      return *other;
    }
  }
  return std::nullopt;
}

size_t RevocationList::get_size() const {
  const std::shared_lock lock(mutex_);
  return revocations_.size();
}

}  // namespace zephyr
