#pragma once

#include <absl/cleanup/cleanup.h>
#include <zephyr_client.h>

#include "base/stream_name.h"
#include "client/c_api/client_thread.h"

struct ZephyrClient {
  std::shared_ptr<zephyr::ClientThread> thread;
  /// Shared with the thread's exception handler, and accessed only on that thread.
  std::shared_ptr<ZephyrClientConfig> config;
};

struct ZephyrEdgeList {
  zephyr::EdgeList edges;
};

/// What the implementations of the C functions share.
namespace zephyr {

void set_error_message(ZephyrError* error, const char* message) noexcept;

/// Returns `function()` or, if it throws, fills `error` and returns null or false.
template <typename Function>
std::invoke_result_t<Function> catch_exceptions(ZephyrError* error, const Function& function) {
  try {
    return function();
  } catch (const std::exception& exception) {
    set_error_message(error, exception.what());
    return {};
  }
}

/// Throws if `pointer`, the argument `name`, is null.
template <typename T>
T* require_pointer(T* pointer, std::string_view name) {
  if (pointer == nullptr) {
    throw_error("{} is NULL", name);
  }
  return pointer;
}

inline std::string copy_optional_text(const char* text) {
  return text == nullptr ? "" : text;
}

inline StreamName parse_stream_name(const char* stream) {
  return get_value_or_throw(StreamName::parse(require_pointer(stream, "stream")));
}

inline const char* get_error_message(const auto& result) {
  return result ? nullptr : result.error().message.c_str();
}

/// The base of an object that translates a listener's calls to the callbacks of a `Config`.
template <typename Config>
class CallbackAdapter {
 public:
  explicit CallbackAdapter(const Config& config) : config_(config) {}

  void disable_callbacks() { config_ = {}; }

 protected:
  void invoke_callback(auto Config::* callback, auto... arguments) const {
    if (config_.*callback != nullptr) {
      (config_.*callback)(config_.user_data, arguments...);
    }
  }

 private:
  /// Its strings are dangling after the function that creates the handle has returned.
  Config config_;
};

/// Owns an `Adapter`, a `CallbackAdapter` that is created, used and destroyed on a client's thread.
template <typename Adapter>
class AdapterHandle {
 public:
  AdapterHandle(ZephyrClient* client, const ZephyrEdgeList* edges, const auto* config,
                auto... arguments)
      : thread_(require_pointer(client, "client")->thread) {
    thread_->run_task([&] {
      adapter_ =
          std::make_unique<Adapter>(thread_->get_client(), require_pointer(edges, "edges")->edges,
                                    *require_pointer(config, "config"), arguments...);
    });
    post_call(&Adapter::start_client);
  }

  /// Runs `function(Adapter&, TimePoint now)` on the client's thread, outside every callback.
  void post_call(auto function) {
    thread_->post_task([adapter = adapter_.get(), function = std::move(function)](
                           TimePoint now) mutable { std::invoke(function, *adapter, now); });
  }

  /// Runs `function(const Adapter&)` on the client's thread and waits for it.
  void read_adapter(const auto& function) const {
    thread_->run_task([&] { function(std::as_const(*adapter_)); });
  }

  /// The same for a `function(Adapter&, TimePoint now)` that is valid within a callback.
  void run_call(const auto& function) {
    thread_->run_task([&] { function(*adapter_, thread_->get_time()); });
  }

  /// Implements the zephyr_destroy_* function of `Handle`, a class derived from this one.
  template <typename Handle>
  static void destroy_handle(Handle* handle) {
    const std::unique_ptr<Handle> owner(handle);
    catch_exceptions(nullptr, [&] {
      if (handle != nullptr) {
        // After a failed allocation the adapter leaks, because only the thread may destroy it.
        Adapter* adapter = handle->adapter_.get();
        // A callback that is running may still use `handle`.
        const absl::Cleanup releaser = [handle] { std::ignore = handle->adapter_.release(); };
        handle->thread_->run_task([&] { adapter->disable_callbacks(); });
        // The adapter may be on the call stack, so its destruction is a task of its own.
        handle->thread_->post_task([adapter](TimePoint /*now*/) { delete adapter; });
      }
      return true;
    });
  }

 private:
  std::shared_ptr<ClientThread> thread_;
  std::unique_ptr<Adapter> adapter_;
};

}  // namespace zephyr
