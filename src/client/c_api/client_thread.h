#pragma once

#include <boost/asio/post.hpp>
#include <functional>
#include <thread>

#include "client/tcp_client.h"

namespace zephyr {

/// Runs a `TcpClient` on a thread of its own. All functions are thread-safe.
class ClientThread {
 public:
  /// Runs on the thread after a task or an I/O handler has thrown.
  using ExceptionHandler = std::function<void(const char* message)>;

  ClientThread(const ClientConfig& config, TlsContext tls_context,
               ExceptionHandler handle_exception);
  ClientThread(const ClientThread&) = delete;
  ClientThread& operator=(const ClientThread&) = delete;
  /// The thread runs the posted tasks and ends. Waits for that, unless called on the thread.
  ~ClientThread();

  /// Runs `task(TimePoint now)` on the thread, after the tasks that were posted earlier.
  void post_task(auto task) {
    boost::asio::post(loop_->context, [loop = loop_.get(), task = std::move(task)]() mutable {
      task(loop->client.get_time());
    });
  }

  /// Runs `task` on the thread and waits for it; on the thread itself, it runs `task` at once.
  /// Rethrows an exception of `task`.
  void run_task(const std::function<void()>& task);

  /// The result may be used only on the thread.
  [[nodiscard]] Client& get_client() { return loop_->client.get_client(); }
  [[nodiscard]] TimePoint get_time() const { return loop_->client.get_time(); }

 private:
  struct Loop {
    Loop(const ClientConfig& config, TlsContext tls_context)
        : client(context, config, std::move(tls_context)) {}

    boost::asio::io_context context;
    TcpClient client;
  };

  /// Shared with the thread, which outlives this object if a callback destroys it.
  std::shared_ptr<Loop> loop_;
  std::thread thread_;
};

}  // namespace zephyr
