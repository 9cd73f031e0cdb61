#include "protocols/http/background_responder.h"

#include <boost/asio/post.hpp>
#include <mutex>

#include "edge/exception_guard.h"

namespace zephyr {
namespace {

struct Job {
  /// Guards `io_context` and `create_response`.
  std::mutex mutex;
  /// Null once the job is cancelled, after which the context may be destroyed.
  boost::asio::io_context* io_context = nullptr;
  std::function<HttpResponse()> create_response;
  /// Only the thread of `io_context` uses it.
  HttpResponder send_response;
};

void run_job(const std::shared_ptr<Job>& job) {
  std::unique_lock lock(job->mutex);
  const auto create_response = std::exchange(job->create_response, nullptr);
  if (!create_response) {
    return;
  }
  lock.unlock();
  HttpResponse response;
  if (const Result<void> result = run_client_task([&] { response = create_response(); }); !result) {
    response = make_text_response(HttpStatus::internal_server_error, result.error().message + "\n");
  }
  lock.lock();
  if (job->io_context != nullptr) {
    boost::asio::post(*job->io_context, [job, response = std::move(response)] {
      if (const HttpResponder send_response = std::exchange(job->send_response, nullptr)) {
        send_response(response);
      }
    });
  }
}

}  // namespace

std::shared_ptr<void> BackgroundResponder::post_request(
    boost::asio::io_context& io_context, std::function<HttpResponse()> create_response,
    HttpResponder send_response) {
  const auto job = std::make_shared<Job>();
  job->io_context = &io_context;
  job->create_response = std::move(create_response);
  job->send_response = std::move(send_response);
  boost::asio::post(thread_, [job] { run_job(job); });
  return {job.get(), [job](void*) {
            const std::scoped_lock lock(job->mutex);
            job->io_context = nullptr;
            job->create_response = nullptr;
            job->send_response = nullptr;
          }};
}

}  // namespace zephyr
