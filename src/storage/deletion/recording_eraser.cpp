#include "storage/deletion/recording_eraser.h"

#include <spdlog/spdlog.h>

#include "storage/deletion/recording_deleter.h"

namespace zephyr::storage {
namespace {

/// The catalog has settled by then.
constexpr Duration first_review_delay = 5s;
constexpr Duration recovered_review_interval = 30s;

}  // namespace

RecordingEraser::RecordingEraser(StorageContext& context, SegmentStore& store, Spool& spool,
                                 SpoolDisk& spool_disk, const Recorder& recorder,
                                 Replayer& replayer, TimePoint now)
    : context_(context),
      store_(store),
      spool_(spool),
      spool_disk_(spool_disk),
      recorder_(recorder),
      replayer_(replayer) {
  schedule_review(now + first_review_delay);
}

void RecordingEraser::handle_request(const Caller& caller, const pb::EraseRecordings& request,
                                     TimePoint now) {
  const Result<StreamName> name = StreamName::parse(request.stream_name());
  if (!name) {
    context_.rpc.send_status(caller, pb::STATUS_INVALID, now);
    return;
  }
  auto send_reply = [this, caller, name = *name, last_generation = request.last_generation()](
                        const Result<void>& result, TimePoint) {
    if (!result) {
      spdlog::error("the deleted recordings of stream {} are not erased: {}", name.get_text(),
                    result.error().message);
    }
    spool_disk_.list_recovered([=, this](const RecoveredList& recovered, TimePoint time) {
      pb::Response response;
      response.set_status(result ? pb::STATUS_OK : pb::STATUS_UNAVAILABLE);
      response.set_highest_generation(find_highest_generation(name, last_generation, recovered));
      response.set_topology_version(context_.view.get_topology().version);
      context_.rpc.send_response(caller, std::move(response), {}, time);
    });
  };
  erase_media(*name, request, std::move(send_reply), now);
}

void RecordingEraser::erase_media(const StreamName& name, const pb::EraseRecordings& request,
                                  SpoolDisk::WriteCallback callback, TimePoint now) {
  const uint64_t first_generation = request.first_generation();
  const uint64_t last_generation = request.committed_generation();
  const Deletions deletions = create_deletions(name.get_id(), first_generation, last_generation);
  std::optional<DeletedGenerations> deleted_generations;
  if (last_generation != 0) {
    deleted_generations = {first_generation, last_generation};
    context_.deletion_fence.add_deletions(name, deletions);
  }
  replayer_.evict_deleted_segments(name.get_id(), deletions);
  spool_.remove_deleted_segments(name.get_id(), now);
  auto erase_spool = [=, this, callback = std::move(callback)](const Result<void>& store_result,
                                                               TimePoint) {
    spool_disk_.erase_broadcasts(name, first_generation, last_generation,
                                 [=](const Result<void>& result, TimePoint time) {
                                   callback(result ? store_result : result, time);
                                 });
  };
  // The first sync awaits the writes that have passed the fence.
  store_.sync_disk(name.get_id(), /*deleted_generations=*/std::nullopt,
                   [=, this](const Result<void>&, TimePoint time) {
                     store_.erase_deleted_segments(name, deletions, time);
                     store_.sync_disk(name.get_id(), deleted_generations, erase_spool);
                   });
}

uint64_t RecordingEraser::find_highest_generation(const StreamName& name, uint64_t last_generation,
                                                  const RecoveredList& recovered) const {
  uint64_t highest = 0;
  const auto add_generation = [&](uint64_t generation) {
    highest = generation <= last_generation ? std::max(highest, generation) : highest;
  };
  add_generation(recorder_.find_recording_generation(name.get_id(), name.get_text()).value_or(0));
  std::ranges::for_each(spool_.list_generations(name), add_generation);
  for (const auto& [other_name, generation] : recovered) {
    add_generation(other_name == name ? generation : 0);
  }
  const auto& extents = store_.get_extents();
  for (auto extent = extents.lower_bound({{name.get_id()}});
       extent != extents.end() && extent->first.first_segment.stream == name.get_id(); ++extent) {
    // A salvaged record can be part of a payload, and so have any generation.
    if (extent->second.name == name &&
        std::ranges::any_of(extent->second.segments.list_segments(),
                            [](const auto& segment) { return !segment.second.is_salvaged; })) {
      add_generation(extent->first.first_segment.generation);
    }
  }
  return highest;
}

void RecordingEraser::schedule_review(TimePoint time) {
  context_.timers.schedule_timer(time, [this](TimePoint) {
    spool_disk_.list_recovered(std::bind_front(&RecordingEraser::review_recovered, this));
  });
}

void RecordingEraser::review_recovered(RecoveredList recovered, TimePoint now) {
  // Nothing orders a publisher that was never accepted before or after a deletion.
  while (!recovered.empty() && recovered.back().second == 0) {
    recovered.pop_back();
  }
  if (recovered.empty()) {
    schedule_review(now + recovered_review_interval);
    return;
  }
  const auto [name, generation] = recovered.back();
  recovered.pop_back();
  auto handle_read = [this, name, generation, recovered = std::move(recovered)](
                         const CatalogRead& read, TimePoint time) mutable {
    // Recovered recordings have a retention of their own.
    if (context_.deletion_fence.contains(name.get_text(),
                                         get_first_id(name.get_id(), generation)) ||
        (read.has_quorum && (find_requested_deletion(read.record, generation) ||
                             generation < read.record.deleted_generation_end))) {
      spool_disk_.erase_broadcasts(name, generation, generation,
                                   [](const Result<void>&, TimePoint) {});
    }
    review_recovered(std::move(recovered), time);
  };
  context_.catalog.read_range(name, get_extent_range({get_first_id(name.get_id(), generation)}),
                              std::move(handle_read), now);
}

}  // namespace zephyr::storage
