#pragma once

#include "storage/catalog/catalog_table.h"
#include "storage/catalog/shard_filter.h"

namespace zephyr::storage {

/// Merges what one node has and this member lacks: its records, or the inventory of its store.
/// Destroying the object ends the pull.
class CatalogPull : public std::enable_shared_from_this<CatalogPull> {
 public:
  /// `state` is the first page without its records, or empty after a failure, whose `reply`
  /// follows.
  using Callback = std::function<void(const std::optional<catalog_pb::Response>& state,
                                      const Reply& reply, TimePoint now)>;

  /// `request` has the fields that are equal for all pages. `callback` runs once.
  CatalogPull(StorageContext& context, CatalogTable& table, NodeId source, catalog_pb::Pull request,
              Callback callback)
      : context_(context),
        table_(table),
        source_(source),
        filter_(std::make_shared<ShardFilter>(context.catalog.get_shard_map(), request)),
        request_(std::move(request)),
        callback_(std::move(callback)) {}

  /// Call it before `start_pull`.
  void skip_nameless_records() { skips_nameless_records_ = true; }
  void start_pull(TimePoint now);

 private:
  /// What one sequence of pages reads: a range of streams, or else the record at `cursor`.
  struct Task {
    catalog_pb::PullCursor cursor;
    std::optional<uint64_t> last_stream;
  };

  /// Returns a callback that calls `function` with `arguments` first, unless the pull has ended.
  template <typename Function, typename... Arguments>
  auto bind_step(Function function, Arguments... arguments) {
    return [weak = weak_from_this(), function, arguments...](auto&&... results) {
      if (const auto self = weak.lock(); self && self->callback_) {
        std::invoke(function, *self, arguments..., std::forward<decltype(results)>(results)...);
      }
    };
  }

  // The steps of a task, in order.
  void start_tasks(TimePoint now);
  void send_request(const Task& task, std::optional<catalog_pb::Pull> request, bool is_synced,
                    TimePoint now);
  void handle_page(const Task& task, uint64_t last_stream, const Reply& reply, TimePoint now);
  void finish_task(const std::vector<Task>& successors, std::optional<bool> is_merged,
                   bool is_synced, TimePoint now);
  /// Divides the range of `task` among the idle requests.
  void add_range(const Task& task);

  StorageContext& context_;
  CatalogTable& table_;
  NodeId source_;
  std::shared_ptr<const ShardFilter> filter_;
  catalog_pb::Pull request_;
  /// Empty after the result.
  Callback callback_;
  std::optional<catalog_pb::Response> state_;
  BootId boot_id_{};
  /// A stack, so that the records of a page are read before the next page.
  std::vector<Task> tasks_;
  size_t active_task_count_ = 0;
  bool skips_nameless_records_ = false;
};

}  // namespace zephyr::storage
