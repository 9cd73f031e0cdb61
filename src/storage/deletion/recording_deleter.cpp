#include "storage/deletion/recording_deleter.h"

#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

/// A long recording has thousands of records to erase, and two syncs follow.
constexpr Duration erasure_timeout = 10s;
/// A trim of this many positions, 12 days of a stream, blocks the storage thread for about 0.4 s.
constexpr uint32_t max_trimmed_position_count = 1 << 19;

void trim_in_steps(StorageContext& context, const StreamName& name, const SegmentId& previous_point,
                   const SegmentId& point, const CatalogClient::WriteCallback& callback,
                   TimePoint now) {
  auto commit_step = [=, &context](const CatalogRead& read, TimePoint time) {
    const SegmentId step =
        select_trim_step(read.record.order, previous_point, point, max_trimmed_position_count);
    const auto continue_trim = [=, &context](const CatalogWrite& write, TimePoint end_time) {
      step == point || !write.has_quorum
          ? callback(write, end_time)
          : trim_in_steps(context, name, step, point, callback, end_time);
    };
    context.catalog.commit_trim_point(name, step, continue_trim, time);
  };
  // Any member's order will do, so the read ends with the first answer that has entries.
  context.catalog.read_range(
      name, {.first = point, .end = point, .includes_order = true, .max_entry_count = 0},
      std::move(commit_step), now);
}

/// The private functions are its steps, in order. They repeat if a node has media of a later
/// broadcast than the catalog knows.
class RecordingDeletion : public std::enable_shared_from_this<RecordingDeletion> {
 public:
  RecordingDeletion(StorageContext& context, DeleteRecordings request)
      : context_(context), request_(std::move(request)) {}

  void read_catalog(TimePoint now) {
    const SegmentId first_id = get_first_id(request_.name.get_id(), request_.first_generation);
    context_.catalog.read_range(
        request_.name,
        request_.first_generation == 0 ? CatalogRange{first_id} : get_extent_range({first_id}),
        std::bind_front(&RecordingDeletion::find_last_generation, shared_from_this()), now);
  }

 private:
  /// A trim point beyond the last broadcast would delete the stream's future ones.
  void find_last_generation(CatalogRead read, TimePoint now) {
    if (!read.has_quorum) {
      report_missing_quorum();
      return;
    }
    if (const uint64_t trimmed_end = read.record.trim_point.generation; trimmed_end > 0) {
      add_generation(std::min(trimmed_end - 1, request_.last_generation));
    }
    read.record.erase_index_only_broadcasts();
    for (const auto& [generation, broadcast] : read.record.broadcasts) {
      add_generation(generation);
    }
    add_generation(request_.first_generation == 0
                       ? std::min(request_.issued_generation, request_.last_generation)
                       : request_.issued_generation);
    commit_deletion(now);
  }

  void add_generation(uint64_t generation) {
    if (request_.first_generation <= generation && generation <= request_.last_generation) {
      known_generation_ = std::max(known_generation_, generation);
    }
  }

  void commit_deletion(TimePoint now) {
    if (known_generation_ > request_.max_generation) {
      result_.unconfirmed_generation = known_generation_;
      report_result();
      return;
    }
    result_ = {known_generation_};
    if (known_generation_ == 0) {
      request_erasure(now);
      return;
    }
    const auto handle_write = [this, self = shared_from_this()](const CatalogWrite& write,
                                                                TimePoint time) {
      write.has_quorum ? request_erasure(time) : report_missing_quorum();
    };
    commit_deletions(
        context_, request_.name,
        create_deletions(request_.name.get_id(), request_.first_generation, known_generation_),
        handle_write, now);
  }

  /// No catalog names the nodes that have spooled or recovered media.
  void request_erasure(TimePoint now) {
    pb::Request request;
    pb::EraseRecordings& erasure = *request.mutable_erase_recordings();
    erasure.set_stream_name(request_.name.get_text());
    erasure.set_first_generation(request_.first_generation);
    erasure.set_last_generation(request_.last_generation);
    erasure.set_committed_generation(result_.last_generation);
    const Topology& topology = context_.view.get_topology();
    topology_version_ = topology.version;
    for (const NodeId node : topology.list_nodes()) {
      if (node != context_.view.get_local_node() && context_.peers.find_absence(node, now)) {
        result_.pending_nodes.push_back(topology.format_node(node));
        continue;
      }
      ++pending_call_count_;
      context_.rpc.start_call(node, request, {}, {.timeout = erasure_timeout},
                              std::bind_front(&RecordingDeletion::handle_reply, shared_from_this(),
                                              topology.format_node(node)),
                              now);
    }
  }

  void handle_reply(const std::string& node_name, const Reply& reply, TimePoint now) {
    // A newer topology may have nodes that were not asked.
    if (!reply.is_ok() || reply.response.topology_version() > topology_version_) {
      result_.pending_nodes.push_back(node_name);
    }
    add_generation(reply.response.highest_generation());
    if (--pending_call_count_ != 0) {
      return;
    }
    // A pending node may have the only media of an earlier generation that no catalog knows.
    if (!result_.pending_nodes.empty() && request_.first_generation <= request_.issued_generation) {
      add_generation(request_.first_generation);
    }
    if (known_generation_ > result_.last_generation && !std::exchange(is_repeated_, true)) {
      commit_deletion(now);
    } else {
      report_result();
    }
  }

  void report_result() {
    std::ranges::sort(result_.pending_nodes);
    request_.callback(result_);
  }

  void report_missing_quorum() const {
    request_.callback(
        make_error("the catalog of stream {} has no quorum", request_.name.get_text()));
  }

  StorageContext& context_;
  const DeleteRecordings request_;
  /// The highest one in the requested range that the catalog or a node has.
  uint64_t known_generation_ = 0;
  RecordingsDeleted result_;
  /// Of the topology whose nodes were asked to erase.
  uint64_t topology_version_ = 0;
  size_t pending_call_count_ = 0;
  bool is_repeated_ = false;
};

}  // namespace

void delete_recordings(StorageContext& context, DeleteRecordings request, TimePoint now) {
  std::make_shared<RecordingDeletion>(context, std::move(request))->read_catalog(now);
}

std::optional<Deletions> find_requested_deletion(const CatalogRecord& record, uint64_t generation) {
  const Deletions deletions = record.is_broadcast_deleted(generation)
                                  ? Deletions{.generations = {generation}}
                                  : Deletions{record.trim_point};
  return deletions.is_requested() &&
                 deletions.contains(get_first_id(record.trim_point.stream, generation))
             ? std::optional(deletions)
             : std::nullopt;
}

SegmentId select_trim_step(const SegmentOrder& order, const SegmentId& previous_point,
                           const SegmentId& point, uint32_t max_count) {
  for (const SegmentOrder::Run& run : order.runs) {
    if (run.count > max_count) {
      const SegmentId step = get_complete_id(run.get_id(max_count));
      if (previous_point < step && step < point) {
        return step;
      }
    }
    max_count -= std::min(max_count, run.count);
  }
  return point;
}

void commit_deletions(StorageContext& context, const StreamName& name, const Deletions& deletions,
                      CatalogClient::WriteCallback callback, TimePoint now) {
  if (deletions.generations.empty()) {
    trim_in_steps(context, name, {}, deletions.trim_point, callback, now);
    return;
  }
  CatalogRecord delta;
  delta.merge_deletions(deletions);
  context.catalog.merge_record(name, delta, std::move(callback), now);
}

}  // namespace zephyr::storage
