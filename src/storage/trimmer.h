#pragma once

#include "storage/retention_policies.h"
#include "storage/segment_store.h"

namespace zephyr::storage {

struct TrimRequest {
  StreamName name;
  /// The last segment to delete. All earlier segments of the stream are deleted with it.
  SegmentId last_id;
  /// A store exceeds its `retention_bytes`, so holders with a size limit accept any age.
  bool is_over_quota = false;
  /// Reports whether the policies allow the trim, and commits nothing.
  bool is_dry_run = false;
};

enum class TrimResult : uint8_t {
  trimmed,
  /// The policy of another holder keeps a segment.
  retained,
  /// By the catalog, a segment is younger than this node's `retention_age`.
  too_recent,
  /// The catalog has no quorum, or names a holder that the local topology lacks.
  unavailable,
};

/// Commits trim points, and applies the committed ones to the stores. Each callback runs once,
/// after its function has returned.
class Trimmer {
 public:
  using TrimCallback = std::function<void(TrimResult result, TimePoint now)>;

  Trimmer(StorageContext& context, SegmentStore& store, const RetentionPolicies& policies)
      : context_(context), store_(store), policies_(policies) {}

  /// Trims if the policies of all holders of the affected segments allow it.
  void trim_stream(const TrimRequest& request, TrimCallback callback, TimePoint now);

  void handle_trim(const Caller& caller, const pb::ApplyTrim& request, TimePoint now);

  /// What `trim_stream` does about `entry`, given a quorum. The policy of every holder in the
  /// topology applies: an absent one may have the bytes, whatever copies the others have made.
  [[nodiscard]] TrimResult check_entry(bool is_over_quota, const CatalogEntry& entry) const;
  [[nodiscard]] const RetentionPolicies& get_policies() const { return policies_; }

 private:
  void decide_trim(const TrimRequest& request, const CatalogRead& read, TrimCallback callback,
                   TimePoint now);
  /// `record` names the holders that are told of the committed point.
  void commit_trim(const StreamName& name, const SegmentId& point, const CatalogRecord& record,
                   TrimCallback callback, TimePoint now);

  StorageContext& context_;
  SegmentStore& store_;
  const RetentionPolicies& policies_;
};

}  // namespace zephyr::storage
