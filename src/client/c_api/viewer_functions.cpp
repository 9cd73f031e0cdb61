#include "client/c_api/handles.h"
#include "client/c_api/media_conversion.h"
#include "client/viewer.h"

using namespace zephyr;

namespace {

static_assert(ZEPHYR_GAP_FAILOVER == std::to_underlying(GapReason::failover));
static_assert(ZEPHYR_PREFETCH_FRAMES == std::to_underlying(PrefetchMode::frames));
static_assert(ZEPHYR_FLOW_OVERDUE == std::to_underlying(FlowState::overdue));
static_assert(ZEPHYR_STREAM_ENDED == std::to_underlying(StreamState::ended));

class ViewerAdapter final : public CallbackAdapter<ZephyrViewerConfig>, private ViewerListener {
 public:
  using Config = ZephyrViewerConfig;

  ViewerAdapter(Client& client, EdgeList edges, const Config& config,
                PrefetchMode prefetch = PrefetchMode::none)
      : CallbackAdapter(config),
        prefetch_(prefetch),
        accepts_decode_only_frames_(config.handle_decode_only_frame != nullptr),
        viewer_(client, parse_stream_name(config.stream), std::move(edges), *this,
                {.token = copy_optional_text(config.token),
                 .prefers_low_delay = config.prefers_low_delay,
                 .uses_fast_start = config.uses_fast_start,
                 .uses_catch_up = config.uses_catch_up,
                 .is_adaptive = !config.disables_adaptation}) {
    if (config.uses_fast_start && !accepts_decode_only_frames_) {
      throw_error("uses_fast_start is true, but handle_decode_only_frame is NULL");
    }
    if (config.uses_catch_up && !accepts_decode_only_frames_) {
      throw_error("uses_catch_up is true, but handle_decode_only_frame is NULL");
    }
    if (prefetch != PrefetchMode::none && !accepts_decode_only_frames_) {
      throw_error("a prefetch needs handle_decode_only_frame, which is NULL");
    }
  }

  void start_client(TimePoint now) {
    prefetch_ == PrefetchMode::none ? start_watching(now) : viewer_.start_prefetch(prefetch_, now);
  }
  void start_watching(TimePoint now) { viewer_.start_watching(now); }

 private:
  void deliver_frame(auto Config::* callback, const Frame& frame, auto... arguments) const {
    ZephyrCodecConfiguration configuration;
    const ZephyrFrame converted{to_c_epoch(frame.epoch), frame.sequence.value,
                                frame.ingest_time.time_since_epoch().count(), frame.media.rendition,
                                to_c_frame(frame.media, configuration)};
    invoke_callback(callback, &converted, arguments...);
  }

  void handle_frame(const Frame& frame, bool is_decodable, TimePoint /*now*/) override {
    deliver_frame(&Config::handle_frame, frame, is_decodable);
  }

  [[nodiscard]] bool accepts_decode_only_frames() const override {
    return accepts_decode_only_frames_;
  }

  void handle_decode_only_frame(const Frame& frame, TimePoint /*now*/) override {
    deliver_frame(&Config::handle_decode_only_frame, frame);
  }

  void handle_gap(const Gap& gap, TimePoint /*now*/) override {
    const ZephyrGap converted{to_c_epoch(gap.epoch),  std::to_underlying(gap.reason),
                              /*has_sequences=*/true, gap.first.value,
                              gap.last.value,         gap.is_disposable};
    invoke_callback(&Config::handle_gap, &converted);
  }

  void handle_unknown_gap(const UnknownGap& gap, TimePoint /*now*/) override {
    const ZephyrGap converted{to_c_epoch(gap.epoch), std::to_underlying(gap.reason)};
    invoke_callback(&Config::handle_gap, &converted);
  }

  void handle_flow_state(FlowState state, TimePoint /*now*/) override {
    invoke_callback(&Config::handle_flow_state, std::to_underlying(state));
  }

  void handle_stream_state(const Epoch& epoch, StreamState state) override {
    const ZephyrEpoch converted = to_c_epoch(epoch);
    invoke_callback(&Config::handle_stream_state, &converted, std::to_underlying(state));
  }

  void handle_edge_change(const std::string& address, TimePoint /*now*/) override {
    invoke_callback(&Config::handle_edge_change, address.c_str());
  }

  void handle_edge_error(const Error& error) override {
    invoke_callback(&Config::handle_edge_error, error.message.c_str());
  }

  void handle_rejection(const Error& error) override {
    invoke_callback(&Config::handle_rejection, error.message.c_str());
  }

  PrefetchMode prefetch_;
  bool accepts_decode_only_frames_;
  Viewer viewer_;
};

}  // namespace

struct ZephyrViewer : AdapterHandle<ViewerAdapter> {
  using AdapterHandle::AdapterHandle;
};

ZephyrViewer* zephyr_create_viewer(ZephyrClient* client, const ZephyrEdgeList* edges,
                                   const ZephyrViewerConfig* config, ZephyrError* error) {
  return catch_exceptions(error, [&] { return new ZephyrViewer(client, edges, config); });
}

ZephyrViewer* zephyr_prefetch_stream(ZephyrClient* client, const ZephyrEdgeList* edges,
                                     const ZephyrViewerConfig* config, ZephyrPrefetchMode mode,
                                     ZephyrError* error) {
  return catch_exceptions(error, [&] {
    if (mode != ZEPHYR_PREFETCH_EDGE && mode != ZEPHYR_PREFETCH_FRAMES) {
      throw_error("mode is {}; expected ZEPHYR_PREFETCH_EDGE or ZEPHYR_PREFETCH_FRAMES", mode);
    }
    return new ZephyrViewer(client, edges, config, static_cast<PrefetchMode>(mode));
  });
}

bool zephyr_start_watching(ZephyrViewer* viewer, ZephyrError* error) {
  return catch_exceptions(error, [&] {
    require_pointer(viewer, "viewer")->post_call(&ViewerAdapter::start_watching);
    return true;
  });
}

void zephyr_destroy_viewer(ZephyrViewer* viewer) {
  ZephyrViewer::destroy_handle(viewer);
}
