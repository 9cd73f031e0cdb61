#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>

namespace zephyr {

class SocketListener {
 public:
  virtual ~SocketListener() = default;

  /// Also called when the socket has failed or its peer has closed it.
  virtual void handle_readable() = 0;
  virtual void handle_writable() = 0;
};

/// Reports the readiness of a worker's client sockets, level-triggered. Asio would register a
/// socket again for each wait, which costs a system call and an allocation per read.
class SocketPoller {
 public:
  explicit SocketPoller(boost::asio::io_context& io_context);

  /// Reports readability until `remove_socket`. `listener` must not be destroyed during
  /// `dispatch_events`. Returns false if the kernel's limit on watched sockets is reached.
  [[nodiscard]] bool add_socket(int descriptor, SocketListener& listener);
  /// Call it before closing `descriptor`. The kernel reports a socket until its last reference is
  /// gone, and a process that reads /proc/PID/fd holds one for a moment.
  void remove_socket(int descriptor);
  void select_events(int descriptor, SocketListener& listener, bool reports_readability,
                     bool reports_writability);

  /// Calls the listeners of a bounded number of ready sockets. Returns true if more may be ready.
  bool dispatch_events();
  /// Makes a handler of the `io_context` run once a socket is ready.
  void request_wakeup();

 private:
  boost::asio::posix::stream_descriptor epoll_;
  bool is_wakeup_requested_ = false;
};

}  // namespace zephyr
