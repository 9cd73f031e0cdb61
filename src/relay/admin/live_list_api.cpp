#include "relay/admin/live_list_api.h"

#include <boost/asio/post.hpp>

#include "base/digest.h"

namespace zephyr {
namespace {

/// A request starts the next collection this long after the last one has finished, and waits for it
/// from `list_lifetime` on. With `LiveListCollection::timeout`, no answer is over 4.5 s old.
constexpr Duration list_refresh_age = 500ms;
constexpr Duration list_lifetime = 1500ms;
constexpr Duration collection_poll_interval = 5ms;
constexpr size_t max_waiting_list_requests = 256;

}  // namespace

LiveListApi::~LiveListApi() {
  thread_.stop();
  thread_.join();
}

void LiveListApi::set_handlers(AdminRouter& router) {
  router.set_handler("listStreams", [this](const auto& request, const auto& respond) {
    if (const std::optional<AdminResponse> error = LiveList::find_cursor_error(request)) {
      respond(*error);
    } else {
      boost::asio::post(thread_, [=, this] { handle_request(request, respond); });
    }
  });
}

void LiveListApi::post_page(ByteSpan payload) {
  boost::asio::post(thread_, [this, page = to_bytes(payload)] {
    if (collection_) {
      collection_->handle_page(page);
    }
  });
}

void LiveListApi::handle_request(const AdminRequest& request, const AdminResponder& respond) {
  const TimePoint now = clock_.get_time();
  const Duration age = list_ ? now - finish_time_ : Duration::max();
  if (age >= list_refresh_age && !std::exchange(is_collecting_, true)) {
    start_collection();
  }
  if (list_ && age < list_lifetime) {
    respond(list_->create_page(request, now));
  } else if (waiting_requests_.size() < max_waiting_list_requests) {
    waiting_requests_.emplace_back(request, respond);
  } else {
    respond(make_error_response(
        503, fmt::format("{} requests wait for the list; retry later", waiting_requests_.size())));
  }
}

void LiveListApi::start_collection() {
  tasks_.post_task([this](TimePoint now) {
    auto collection = std::make_shared<LiveListCollection>(
        core_.get_backbone().get_network_view(), departures_, generate_random_uint64() >> 1, now);
    boost::asio::post(thread_, [this, collection = std::move(collection)] {
      collection_ = collection;
      advance_collection();
    });
  });
}

void LiveListApi::advance_collection() {
  if (collection_->is_finished(clock_.get_time())) {
    const LiveList& list = list_.emplace(std::exchange(collection_, nullptr)->take_list());
    // A pause of this process can have prolonged the collection.
    finish_time_ = std::min(clock_.get_time(), list.get_start_time() + LiveListCollection::timeout);
    if (clock_.get_time() - finish_time_ >= list_lifetime) {
      start_collection();
      return;
    }
    is_collecting_ = false;
    for (const auto& [request, respond] : std::exchange(waiting_requests_, {})) {
      respond(list.create_page(request, clock_.get_time()));
    }
    return;
  }
  if (auto queries = collection_->take_queries(clock_.get_time()); !queries.empty()) {
    tasks_.post_task([this, queries = std::move(queries)](TimePoint now) {
      for (const auto& [destination, payload] : queries) {
        core_.send_admin_message(destination, payload, now, Service::live_query);
      }
    });
  }
  timer_.expires_after(collection_poll_interval);
  timer_.async_wait([this](const boost::system::error_code& error) {
    if (!error) {
      advance_collection();
    }
  });
}

}  // namespace zephyr
