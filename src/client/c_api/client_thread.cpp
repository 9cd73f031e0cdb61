#include "client/c_api/client_thread.h"

#include <boost/asio/dispatch.hpp>
#include <future>

namespace zephyr {

ClientThread::ClientThread(const ClientConfig& config, TlsContext tls_context,
                           ExceptionHandler handle_exception)
    : loop_(std::make_shared<Loop>(config, std::move(tls_context))),
      thread_([loop = loop_, handle_exception = std::move(handle_exception)] {
        // After an exception, the tasks that destroy the handles must still run.
        const auto work = boost::asio::make_work_guard(loop->context);
        while (!loop->context.stopped()) {
          try {
            loop->context.run();
          } catch (const std::exception& exception) {
            handle_exception(exception.what());
          }
        }
      }) {}

ClientThread::~ClientThread() {
  post_task([loop = loop_.get()](TimePoint /*now*/) { loop->context.stop(); });
  if (thread_.get_id() == std::this_thread::get_id()) {
    thread_.detach();
  } else {
    thread_.join();
  }
}

void ClientThread::run_task(const std::function<void()>& task) {
  // The calling thread holds the last reference, because ThreadSanitizer does not see the reference
  // count of an exception.
  std::exception_ptr exception;
  std::packaged_task<void()> packaged_task([&] {
    try {
      task();
    } catch (...) {
      exception = std::current_exception();
    }
  });
  std::future<void> result = packaged_task.get_future();
  boost::asio::dispatch(loop_->context,
                        [pending = std::move(packaged_task)]() mutable { pending(); });
  result.get();
  if (exception) {
    std::rethrow_exception(exception);
  }
}

}  // namespace zephyr
