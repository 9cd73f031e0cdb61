#include "client/c_api/handles.h"
#include "client/c_api/media_conversion.h"
#include "client/publisher.h"

using namespace zephyr;

namespace {

static_assert(ZEPHYR_PUBLISHER_RECOVERING == std::to_underlying(PublisherState::recovering));

ZephyrPublisherStatus to_c_status(const PublisherStatus& status) {
  return {.state = std::to_underlying(status.state),
          .video_frame_count = status.video.frame_count,
          .dropped_video_frame_count = status.video.dropped_frame_count,
          .audio_frame_count = status.audio.frame_count,
          .dropped_audio_frame_count = status.audio.dropped_frame_count,
          .source_bitrate_bps = static_cast<uint64_t>(status.source_bitrate_bps),
          .uplink_bitrate_bps = static_cast<uint64_t>(status.uplink.bits_per_second),
          .is_uplink_rate_limited = status.uplink.is_rate_limited,
          .round_trip_time_us = status.uplink.round_trip_time.count(),
          .unacknowledged_segment_count = status.unacknowledged_segment_count};
}

class PublisherAdapter final : public CallbackAdapter<ZephyrPublisherConfig>,
                               private PublisherListener {
 public:
  using Config = ZephyrPublisherConfig;

  PublisherAdapter(Client& client, EdgeList edges, const Config& config)
      : CallbackAdapter(config),
        publisher(client, parse_stream_name(config.stream), std::move(edges), *this,
                  {.token = copy_optional_text(config.token),
                   .record = !config.disables_recording,
                   .accepts_keyframe_requests = config.handle_keyframe_request != nullptr,
                   .prefers_low_delay = config.prefers_low_delay,
                   .max_bitrate_bps = config.handle_target_bitrate ? config.max_bitrate_bps : 0}) {
    if (config.handle_target_bitrate != nullptr && config.max_bitrate_bps == 0) {
      throw_error("handle_target_bitrate is set, but max_bitrate_bps is 0");
    }
  }

  void start_client(TimePoint now) { publisher.start_broadcast(now); }

  Publisher publisher;

 private:
  void handle_accept(const Epoch& epoch, bool is_recording, TimePoint /*now*/) override {
    const ZephyrEpoch converted = to_c_epoch(epoch);
    invoke_callback(&Config::handle_accept, &converted, is_recording);
  }

  void handle_keyframe_request() override { invoke_callback(&Config::handle_keyframe_request); }

  void handle_target_bitrate(uint64_t bitrate_bps) override {
    invoke_callback(&Config::handle_target_bitrate, bitrate_bps);
  }

  void handle_state_change(const PublisherStatus& status) override {
    const ZephyrPublisherStatus converted = to_c_status(status);
    invoke_callback(&Config::handle_state_change, &converted);
  }

  void handle_segment_acknowledged(Attempt /*attempt*/, const SegmentId& id,
                                   TimePoint /*now*/) override {
    invoke_callback(&Config::handle_segment_acknowledged, id.index);
  }

  void handle_segment_discarded(uint32_t index) override {
    invoke_callback(&Config::handle_segment_discarded, index);
  }

  void handle_attempt_start(Attempt /*attempt*/, const std::string& address,
                            TimePoint /*now*/) override {
    invoke_callback(&Config::handle_edge_change, address.c_str());
  }

  void handle_return_cancel(const std::string& address) override {
    invoke_callback(&Config::handle_edge_change, address.c_str());
  }

  void handle_attempt_end(Attempt /*attempt*/, const Error& cause) override {
    invoke_callback(&Config::handle_edge_error, cause.message.c_str());
  }

  void handle_finish(const Result<void>& result) override {
    invoke_callback(&Config::handle_finish, get_error_message(result));
  }
};

}  // namespace

struct ZephyrPublisher : AdapterHandle<PublisherAdapter> {
  using AdapterHandle::AdapterHandle;
};

namespace {

/// Posts the result of `create_call()`, which copies the arguments on the caller's thread, as
/// `call(Publisher&, TimePoint now)`.
bool post_publisher_call(ZephyrPublisher* handle, ZephyrError* error, const auto& create_call) {
  return catch_exceptions(error, [&] {
    require_pointer(handle, "publisher")
        ->post_call([call = create_call()](PublisherAdapter& adapter, TimePoint now) {
          std::invoke(call, adapter.publisher, now);
        });
    return true;
  });
}

}  // namespace

ZephyrPublisher* zephyr_create_publisher(ZephyrClient* client, const ZephyrEdgeList* edges,
                                         const ZephyrPublisherConfig* config, ZephyrError* error) {
  return catch_exceptions(error, [&] { return new ZephyrPublisher(client, edges, config); });
}

bool zephyr_send_frame(ZephyrPublisher* publisher, const ZephyrMediaFrame* frame,
                       ZephyrError* error) {
  return post_publisher_call(publisher, error, [&] {
    return
        [copy = copy_c_frame(*require_pointer(frame, "frame"))](Publisher& target, TimePoint now) {
          get_value_or_throw(target.send_frame(copy, now));
        };
  });
}

bool zephyr_send_metadata(ZephyrPublisher* publisher, const char* name, ZephyrBytes data,
                          ZephyrError* error) {
  return catch_exceptions(error, [&] {
    const MetadataItem item{
        .name = require_pointer(name, "name"),
        .data =
            std::string(to_string_view(copy_c_bytes(data, "data", MetadataItem::max_data_bytes)))};
    require_pointer(publisher, "publisher")->run_call([&](auto& adapter, TimePoint now) {
      get_value_or_throw(adapter.publisher.send_metadata(item, now));
    });
    return true;
  });
}

bool zephyr_switch_edge(ZephyrPublisher* publisher, const ZephyrEdgeList* edges,
                        ZephyrError* error) {
  return post_publisher_call(publisher, error, [&] {
    return [copy = require_pointer(edges, "edges")->edges](Publisher& target, TimePoint now) {
      target.switch_edge(copy, HandoverMode::keep_sending, now);
    };
  });
}

bool zephyr_set_publish_token(ZephyrPublisher* publisher, const char* token, ZephyrError* error) {
  return post_publisher_call(publisher, error, [&] {
    return [copy = std::string(require_pointer(token, "token"))](
               Publisher& target, TimePoint /*now*/) { target.set_token(copy); };
  });
}

bool zephyr_get_publisher_status(const ZephyrPublisher* publisher, ZephyrPublisherStatus* status,
                                 ZephyrError* error) {
  return catch_exceptions(error, [&] {
    require_pointer(publisher, "publisher")->read_adapter([&](const PublisherAdapter& adapter) {
      *require_pointer(status, "status") = to_c_status(adapter.publisher.get_status());
    });
    return true;
  });
}

bool zephyr_end_broadcast(ZephyrPublisher* publisher, ZephyrError* error) {
  return post_publisher_call(publisher, error, [] { return &Publisher::end_broadcast; });
}

void zephyr_destroy_publisher(ZephyrPublisher* publisher) {
  ZephyrPublisher::destroy_handle(publisher);
}
