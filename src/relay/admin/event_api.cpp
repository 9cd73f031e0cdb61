#include "relay/admin/event_api.h"

#include <boost/asio/post.hpp>

#include "relay/admin/event_json.h"

namespace zephyr {
namespace {

using nlohmann::json;

constexpr size_t max_event_request_count = 64;

/// By `PublicationEventType`.
constexpr std::array publication_event_types{
    event_pb::SESSION_STARTED,      event_pb::SESSION_ENDED,  event_pb::SESSION_DISCONNECTED,
    event_pb::SESSION_SUPERSEDED,   event_pb::SESSION_CLOSED, event_pb::SEGMENT_ACKNOWLEDGED,
    event_pb::SEGMENT_STORE_FAILED, event_pb::SEGMENT_LOST,   event_pb::SESSION_STOPPED};

void write_view(const ViewRecord& record, event_pb::View& view) {
  if (record.user_id) {
    view.set_user_id(*record.user_id);
  }
  view.set_transport(std::string(record.transport));
  view.set_duration_us((record.end_time - record.start_time).count());
  if (record.join_delay) {
    view.set_join_delay_us(record.join_delay->count());
  }
  view.set_frame_count(record.frame_count);
  for (const ViewRecord::Loss& loss : record.losses) {
    event_pb::View::Loss& output = *view.add_losses();
    output.set_gap_count(loss.gap_count);
    output.set_frame_count(loss.frame_count);
    output.set_stall_count(loss.stall_count);
    output.set_stall_duration_us(loss.stall_duration.count());
  }
  if (record.longest_stall > Duration::zero()) {
    view.set_longest_stall_us(record.longest_stall.count());
    view.set_longest_stall_age_us((record.end_time - record.longest_stall_time).count());
  }
}

AdminResponse make_event_list_response(const EventList& list) {
  json events = json::array();
  std::ranges::transform(list.events, std::back_inserter(events), describe_event);
  return make_json_response({{"events", std::move(events)},
                             {"next_cursor", format_event_cursor(list.next_cursor)},
                             {"has_more", list.has_more},
                             {"has_expired_events", list.has_expired_events},
                             {"unreachable_cells", list.unreachable_regions}});
}

}  // namespace

void EventApi::set_handlers(AdminRouter& router) {
  router.set_handler("listEvents", std::bind_front(&EventApi::list_events, this));
}

void EventApi::list_events(const AdminRequest& request, const AdminResponder& respond) {
  const auto cursor = parse_event_cursor(request.find_field<std::string>("after").value_or(""));
  if (!cursor) {
    respond(make_field_error("after", "must be the next_cursor of an earlier reply"));
    return;
  }
  if (request_count_ >= max_event_request_count) {
    respond(make_error_response(
        429, fmt::format("{} requests for events are in progress", max_event_request_count)));
    return;
  }
  ++request_count_;
  const auto send_list = [this, respond](EventList list) {
    // A page of 10,000 events would hold up the recordings.
    boost::asio::post(formatting_thread_, [this, respond, list = std::move(list)] {
      respond(make_event_list_response(list));
      --request_count_;
    });
  };
  storage_tasks_.post_task(
      [this, cursor = *cursor, limit = request.get_field<size_t>("limit"),
       send_list](TimePoint now) { service_.read_events(cursor, limit, send_list, now); });
}

void EventApi::set_webhook(const std::optional<WebhookConfig>& config) {
  storage_tasks_.post_task(
      [this, target = config.transform(std::bind_front(&WebhookSender::create_target, &sender_))](
          TimePoint now) { service_.set_webhook(target, now); });
  selected_types_ = config ? config->types.to_ullong() : 0;
}

void EventApi::add_publication_event(const PublicationEvent& event) {
  const event_pb::Type type = publication_event_types.at(std::to_underlying(event.type));
  if (!is_selected(type)) {
    return;
  }
  event_pb::Event message;
  message.set_type(type);
  message.set_time_us(clock_.get_wall_time().time_since_epoch() / 1us);
  message.set_stream(event.name.get_text());
  to_proto(event.epoch, message.mutable_epoch());
  if (event.segment_index) {
    message.set_segment_index(*event.segment_index);
  }
  add_events({std::move(message)});
}

void EventApi::add_views(const std::vector<ViewRecord>& records) {
  const Duration wall_offset =
      std::chrono::duration_cast<Duration>(clock_.get_wall_time().time_since_epoch()) -
      clock_.get_time().time_since_epoch();
  std::vector<event_pb::Event> events;
  for (const ViewRecord& record : records) {
    event_pb::Event& event = events.emplace_back();
    event.set_type(event_pb::VIEW_ENDED);
    event.set_time_us((record.end_time.time_since_epoch() + wall_offset).count());
    event.set_stream(record.name.get_text());
    to_proto(record.epoch, event.mutable_epoch());
    write_view(record, *event.mutable_view());
  }
  add_events(std::move(events));
}

void EventApi::add_events(std::vector<event_pb::Event> events) {
  ++queued_count_;
  storage_tasks_.post_task([this, events = std::move(events)](TimePoint now) mutable {
    for (event_pb::Event& event : events) {
      service_.add_node_event(std::move(event), now);
    }
    --queued_count_;
  });
}

}  // namespace zephyr
