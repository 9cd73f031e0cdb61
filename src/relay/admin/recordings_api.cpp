#include "relay/admin/recordings_api.h"

#include <spdlog/spdlog.h>

#include <map>

namespace zephyr {
namespace {

using nlohmann::json;

struct BroadcastTotals {
  Duration duration{};
  uint64_t size_bytes = 0;
  size_t segment_count = 0;
  size_t lost_segment_count = 0;
};

json describe_wall_time(Duration time) {
  return time == 0s ? json() : json(time / 1s);
}

AdminResponse describe_deletion(const DeleteRecordings& request,
                                const Result<RecordingsDeleted>& result) {
  const std::string& name = request.name.get_text();
  if (!result) {
    return make_error_response(
        503, result.error().message + "; the request may take effect, so repeat it");
  }
  if (request.first_generation != 0 && result->last_generation == 0) {
    return make_error_response(404, fmt::format("stream {} has no recording of generation {}", name,
                                                request.first_generation));
  }
  const json reply{{"stream", name},
                   {"last_generation", result->last_generation},
                   {"is_erased", result->pending_nodes.empty()},
                   {"pending_nodes", result->pending_nodes}};
  spdlog::info("deleted {}: {}", request.first_generation == 0 ? "all recordings" : "a recording",
               reply.dump());
  return make_json_response(reply, result->pending_nodes.empty() ? 200 : 202);
}

/// Deletes only the broadcasts that existed when the request arrived, however long its steps take.
/// The registrars' last generation bounds them. A higher one that the catalog or a node has is
/// either a later broadcast, or one that the registrars have forgotten; a second read tells which.
class DeletionRequest : public std::enable_shared_from_this<DeletionRequest> {
 public:
  DeletionRequest(NodeCore& core, CoreTaskQueue& tasks, DeleteRecordings deletion,
                  AdminResponder respond)
      : core_(core), tasks_(tasks), deletion_(std::move(deletion)), respond_(std::move(respond)) {}

  void start_request(TimePoint now) {
    arrival_time_ = now;
    read_generation(&DeletionRequest::set_first_bound, now);
  }

 private:
  using Step = void (DeletionRequest::*)(const Result<ModerationResult>&);

  void read_generation(Step step, TimePoint now) {
    core_.moderate_stream(
        {.name = deletion_.name,
         .stops_stream = false,
         .reads_generation = true,
         .request_arrival_time = is_bound_missing_ ? std::optional(arrival_time_) : std::nullopt},
        std::bind_front(step, shared_from_this()), now);
  }

  void set_first_bound(const Result<ModerationResult>& result) {
    if (result) {
      deletion_.issued_generation = deletion_.max_generation = result->generation;
      is_bound_missing_ = !result->is_generation_reported;
    } else if (deletion_.last_generation == UINT64_MAX) {
      report_error(result.error());
      return;
    } else {
      // The request names its bound, which needs no registrar if the catalog has that generation.
      registrar_error_ = result.error();
    }
    run_deletion();
  }

  void run_deletion() {
    DeleteRecordings command = deletion_;
    command.callback = [self = shared_from_this()](const Result<RecordingsDeleted>& result) {
      self->tasks_.post_task(std::bind_front(&DeletionRequest::handle_result, self, result));
    };
    core_.delete_recordings(std::move(command));
  }

  void handle_result(const Result<RecordingsDeleted>& result, TimePoint now) {
    if (result && result->unconfirmed_generation != 0) {
      deletion_.max_generation = result->unconfirmed_generation;
      read_generation(&DeletionRequest::confirm_bound, now);
    } else if (result && registrar_error_ && result->last_generation < deletion_.last_generation) {
      report_error(*registrar_error_);
    } else {
      respond_(describe_deletion(deletion_, result));
    }
  }

  void confirm_bound(const Result<ModerationResult>& result) {
    if (!result) {
      report_error(result.error());
    } else if (is_bound_missing_ && result->generation != 0) {
      set_first_bound(result);
    } else if (result->generation == deletion_.issued_generation) {
      run_deletion();
    } else if (deletion_.first_generation == 0 && deletion_.issued_generation != 0) {
      deletion_.last_generation = std::min(deletion_.last_generation, deletion_.issued_generation);
      run_deletion();
    } else {
      report_error(Error{"a broadcast has started since the request arrived"});
    }
  }

  void report_error(const Error& error) const {
    respond_(describe_deletion(deletion_, std::unexpected(error)));
  }

  NodeCore& core_;
  CoreTaskQueue& tasks_;
  DeleteRecordings deletion_;
  const AdminResponder respond_;
  std::optional<Error> registrar_error_;
  TimePoint arrival_time_;
  /// Only registrars of release 0.4.0 have answered, so the next read is as of `arrival_time_`.
  bool is_bound_missing_ = false;
};

}  // namespace

AdminResponse describe_broadcasts(const SegmentsListed& listing, bool is_partial) {
  std::map<uint64_t, BroadcastTotals> totals;
  for (const SegmentInfo& segment : *listing.segments) {
    BroadcastTotals& total = totals[segment.id.generation];
    total.duration += segment.duration;
    total.size_bytes += segment.size_bytes;
    ++total.segment_count;
  }
  for (const SegmentId& id : listing.missing_segments) {
    ++totals[id.generation].lost_segment_count;
  }
  json broadcasts = json::array();
  for (const BroadcastInfo& broadcast : listing.broadcasts) {
    if (!totals.contains(broadcast.generation)) {
      continue;
    }
    const BroadcastTotals& total = totals[broadcast.generation];
    // A broadcast whose edge has failed gets its seal without a time.
    const Duration end_time = broadcast.end_time == 0s && broadcast.start_time != 0s
                                  ? broadcast.start_time + total.duration
                                  : broadcast.end_time;
    broadcasts.push_back({{"generation", broadcast.generation},
                          {"started_at", describe_wall_time(broadcast.start_time)},
                          {"ended_at", describe_wall_time(broadcast.is_finished ? end_time : 0s)},
                          {"is_finished", broadcast.is_finished},
                          {"duration_ms", total.duration / 1ms},
                          {"size_bytes", total.size_bytes},
                          {"segment_count", total.segment_count},
                          {"lost_segment_count", total.lost_segment_count}});
  }
  return make_json_response({{"broadcasts", std::move(broadcasts)}, {"is_partial", is_partial}});
}

void request_deletion(NodeCore& core, CoreTaskQueue& tasks, const AdminRequest& request,
                      const AdminResponder& respond, TimePoint now) {
  const auto generation = request.find_field<uint64_t>("generation");
  const auto last_generation = request.find_field<uint64_t>("last_generation");
  if (generation && last_generation) {
    respond(make_field_error("last_generation", "is valid only without generation"));
    return;
  }
  DeleteRecordings deletion{request.get_stream_name(), generation.value_or(0),
                            generation.value_or(last_generation.value_or(UINT64_MAX))};
  std::make_shared<DeletionRequest>(core, tasks, std::move(deletion), respond)->start_request(now);
}

}  // namespace zephyr
