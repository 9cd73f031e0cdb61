#include "edge/socket_poller.h"

#include <sys/epoll.h>

#include <array>

namespace zephyr {
namespace {

constexpr int max_events_per_dispatch = 256;

}  // namespace

SocketPoller::SocketPoller(boost::asio::io_context& io_context)
    : epoll_(io_context, epoll_create1(EPOLL_CLOEXEC)) {}

bool SocketPoller::add_socket(int descriptor, SocketListener& listener) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = &listener}};
  return epoll_ctl(epoll_.native_handle(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

void SocketPoller::remove_socket(int descriptor) {
  epoll_ctl(epoll_.native_handle(), EPOLL_CTL_DEL, descriptor, nullptr);
}

void SocketPoller::select_events(int descriptor, SocketListener& listener, bool reports_readability,
                                 bool reports_writability) {
  epoll_event event{
      .events = (reports_readability ? EPOLLIN : 0U) | (reports_writability ? EPOLLOUT : 0U),
      .data = {.ptr = &listener}};
  epoll_ctl(epoll_.native_handle(), EPOLL_CTL_MOD, descriptor, &event);
}

bool SocketPoller::dispatch_events() {
  std::array<epoll_event, max_events_per_dispatch> events;
  const int count = epoll_wait(epoll_.native_handle(), events.data(), events.size(), 0);
  for (int index = 0; index < count; ++index) {
    auto& listener = *static_cast<SocketListener*>(events[index].data.ptr);
    if ((events[index].events & EPOLLOUT) != 0) {
      listener.handle_writable();
    }
    if ((events[index].events & (EPOLLIN | EPOLLERR | EPOLLHUP)) != 0) {
      listener.handle_readable();
    }
  }
  return count == max_events_per_dispatch;
}

void SocketPoller::request_wakeup() {
  if (!std::exchange(is_wakeup_requested_, true)) {
    epoll_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                      [this](boost::system::error_code) { is_wakeup_requested_ = false; });
  }
}

}  // namespace zephyr
