#include "client/c_api/handles.h"
#include "client/c_api/media_conversion.h"
#include "client/replay_reader.h"

using namespace zephyr;

namespace {

struct ReplayParameters {
  ZephyrReplayConfig config{};
  bool allows_partial = false;
};

class ReplayAdapter final : public CallbackAdapter<ZephyrReplayConfig>, private ReplayListener {
 public:
  using Config = ZephyrReplayConfig;

  ReplayAdapter(Client& client, EdgeList edges, const ReplayParameters& parameters)
      : CallbackAdapter(parameters.config),
        reader_(client, parse_stream_name(parameters.config.stream), std::move(edges), *this,
                {.token = copy_optional_text(parameters.config.token),
                 .allows_partial = parameters.allows_partial}) {}

  void start_client(TimePoint now) { reader_.start_replay(now); }
  [[nodiscard]] bool is_partial() const { return is_partial_; }

 private:
  void handle_partial_listing() override { is_partial_ = true; }

  void handle_segment(const SegmentInfo& info, const Result<SharedBytes>& bytes) override {
    const Result<Segment> segment = bytes ? parse_segment(*bytes) : std::unexpected(bytes.error());
    std::vector<ZephyrCodecConfiguration> configurations(segment ? segment->frames.size() : 0);
    std::vector<ZephyrMediaFrame> frames(configurations.size());
    for (size_t index = 0; index < frames.size(); ++index) {
      frames[index] = to_c_frame(segment->frames[index], configurations[index]);
    }
    const ZephyrSegment converted{.generation = info.id.generation,
                                  .start_nonce = info.id.start_nonce,
                                  .index = info.id.index,
                                  .duration_us = info.duration.count(),
                                  .frames = frames.data(),
                                  .frame_count = frames.size(),
                                  .error_message = get_error_message(segment)};
    invoke_callback(&Config::handle_segment, &converted);
  }

  void handle_finish(const Result<void>& result) override {
    invoke_callback(&Config::handle_finish, get_error_message(result));
  }

  ReplayReader reader_;
  bool is_partial_ = false;
};

}  // namespace

struct ZephyrReplayReader : AdapterHandle<ReplayAdapter> {
  using AdapterHandle::AdapterHandle;

  static ZephyrReplayReader* create_reader(ZephyrClient* client, const ZephyrEdgeList* edges,
                                           const ZephyrReplayConfig* config, bool allows_partial,
                                           ZephyrError* error) {
    return catch_exceptions(error, [&] {
      const ReplayParameters parameters{*require_pointer(config, "config"), allows_partial};
      return new ZephyrReplayReader(client, edges, &parameters);
    });
  }
};

ZephyrReplayReader* zephyr_create_replay_reader(ZephyrClient* client, const ZephyrEdgeList* edges,
                                                const ZephyrReplayConfig* config,
                                                ZephyrError* error) {
  return ZephyrReplayReader::create_reader(client, edges, config, /*allows_partial=*/false, error);
}

ZephyrReplayReader* zephyr_create_partial_replay_reader(ZephyrClient* client,
                                                        const ZephyrEdgeList* edges,
                                                        const ZephyrReplayConfig* config,
                                                        ZephyrError* error) {
  return ZephyrReplayReader::create_reader(client, edges, config, /*allows_partial=*/true, error);
}

bool zephyr_is_replay_partial(const ZephyrReplayReader* reader) {
  return catch_exceptions(nullptr, [&] {
    bool is_partial = false;
    require_pointer(reader, "reader")->read_adapter([&](const ReplayAdapter& adapter) {
      is_partial = adapter.is_partial();
    });
    return is_partial;
  });
}

void zephyr_destroy_replay_reader(ZephyrReplayReader* reader) {
  ZephyrReplayReader::destroy_handle(reader);
}
