#include "storage/catalog/catalog_pull.h"

#include "storage/catalog/pull_pages.h"

namespace zephyr::storage {
namespace {

constexpr size_t max_active_task_count = 16;

}  // namespace

void CatalogPull::start_pull(TimePoint now) {
  const std::vector<ShardId>& shards = filter_->get_shards();
  tasks_.push_back({.last_stream = std::to_underlying(
                        std::ranges::max(shards, {}, &ShardId::last_stream).last_stream)});
  tasks_.back().cursor.set_stream(
      std::to_underlying(std::ranges::min(shards, {}, &ShardId::first_stream).first_stream));
  start_tasks(now);
}

void CatalogPull::start_tasks(TimePoint now) {
  for (; !tasks_.empty() && active_task_count_ < max_active_task_count; tasks_.pop_back()) {
    ++active_task_count_;
    const Task& task = tasks_.back();
    catalog_pb::Pull request = request_;
    *request.mutable_cursor() = task.cursor;
    request.set_last_stream(task.last_stream.value_or(0));
    request.set_is_single_record(!task.last_stream);
    request.set_is_first_page(!state_);
    if (request.is_inventory()) {
      send_request(task, std::move(request), /*is_synced=*/true, now);
      continue;
    }
    auto add_digests = [filter = filter_, request = std::move(request)](RecordStore& records) {
      catalog_pb::Pull completed = request;
      add_known_digests(records, *filter, completed);
      return completed;
    };
    table_.start_transaction(std::move(add_digests), bind_step(&CatalogPull::send_request, task),
                             now);
  }
}

void CatalogPull::send_request(const Task& task, std::optional<catalog_pb::Pull> request,
                               bool /*is_synced*/, TimePoint now) {
  if (!request) {
    std::exchange(callback_, {})(std::nullopt, {}, now);
    return;
  }
  auto handle_reply = bind_step(&CatalogPull::handle_page, task, request->last_stream());
  pb::Request call;
  *call.mutable_catalog()->mutable_pull() = std::move(*request);
  context_.rpc.start_call(source_, std::move(call), {}, {}, std::move(handle_reply), now);
}

void CatalogPull::handle_page(const Task& task, uint64_t last_stream, const Reply& reply,
                              TimePoint now) {
  const catalog_pb::Response& page = reply.response.catalog();
  // Pages from two boots or two databases of the source are not one consistent pull.
  if (!reply.is_ok() ||
      (state_ && (boot_id_ != reply.boot_id || state_->loss_count() != page.loss_count()))) {
    std::exchange(callback_, {})(std::nullopt, reply, now);
    return;
  }
  if (!state_) {
    boot_id_ = reply.boot_id;
    state_ = page;
    state_->clear_records();
  }
  std::vector<Task> successors;
  if (page.has_next_cursor()) {
    successors.push_back({page.next_cursor(), task.last_stream});
  } else if (last_stream < task.last_stream) {
    successors.push_back({.last_stream = task.last_stream});
    successors.back().cursor.set_stream(last_stream + 1);
  }
  for (const catalog_pb::PullCursor& cursor : page.long_records()) {
    if (!skips_nameless_records_ || !cursor.name().empty()) {
      successors.push_back({cursor});
    }
  }
  if (page.records().empty()) {
    finish_task(successors, /*is_merged=*/true, /*is_synced=*/true, now);
    return;
  }
  auto merge_page = [values = page.records(),
                     skips_nameless = skips_nameless_records_](RecordStore& records) {
    for (const catalog_pb::Record& record : values) {
      if (!skips_nameless || !record.name().empty()) {
        records.merge_record({StreamId{record.stream()}, record.name()}, decode_record(record));
      }
    }
    return true;
  };
  table_.start_transaction(std::move(merge_page),
                           bind_step(&CatalogPull::finish_task, std::move(successors)), now);
}

void CatalogPull::finish_task(const std::vector<Task>& successors, std::optional<bool> is_merged,
                              bool /*is_synced*/, TimePoint now) {
  --active_task_count_;
  for (const Task& task : successors) {
    if (task.last_stream) {
      add_range(task);
    } else {
      tasks_.push_back(task);
    }
  }
  if (!is_merged) {
    std::exchange(callback_, {})(std::nullopt, {}, now);
  } else if (tasks_.empty() && active_task_count_ == 0) {
    std::exchange(callback_, {})(state_, {}, now);
  } else {
    start_tasks(now);
  }
}

void CatalogPull::add_range(const Task& task) {
  const size_t busy_count = std::min(active_task_count_ + tasks_.size(), max_active_task_count - 1);
  const size_t range_count = max_active_task_count - busy_count;
  uint64_t last_stream = *task.last_stream;
  const uint64_t width = (last_stream - std::min(last_stream, task.cursor.stream())) / range_count;
  for (size_t range = 1; range < range_count && width > 0; ++range, last_stream -= width) {
    tasks_.push_back({.last_stream = last_stream});
    tasks_.back().cursor.set_stream(last_stream - width + 1);
  }
  tasks_.push_back({task.cursor, last_stream});
}

}  // namespace zephyr::storage
