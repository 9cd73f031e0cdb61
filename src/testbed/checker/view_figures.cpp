#include "testbed/checker/view_figures.h"

#include <algorithm>
#include <map>

#include "testbed/report.h"

namespace zephyr {
namespace {

struct ViewTotals {
  DurationHistogram join;
  DurationHistogram cold_join;
  DurationHistogram warm_join;
  DurationHistogram swipe_join;
  uint64_t view_count = 0;
  uint64_t picture_count = 0;
  uint64_t freeze_count = 0;

  void add_view(const View& view, bool is_warm, bool is_swipe) {
    ++view_count;
    picture_count += view.picture_time ? 1 : 0;
    freeze_count += view.has_freeze ? 1 : 0;
    if (view.join_delay) {
      join.add_sample(*view.join_delay);
      (is_warm ? warm_join : cold_join).add_sample(*view.join_delay);
      if (is_swipe) {
        swipe_join.add_sample(*view.join_delay);
      }
    }
  }

  [[nodiscard]] Report compute_freeze_free_ratio() const {
    return divide_counts(picture_count - freeze_count, picture_count);
  }
};

/// Returns for each of `views`, which are ordered by subscribe time, whether another viewer at its
/// site was displaying the stream at that time.
std::vector<bool> find_warm_views(const std::vector<View>& views) {
  std::map<std::pair<StreamIndex, SiteId>, std::vector<const View*>> active_views;
  std::vector<bool> is_warm;
  for (const View& view : views) {
    const Duration time = view.viewer->subscribe_time;
    std::vector<const View*>& others = active_views[{view.viewer->stream, view.viewer->site}];
    const auto is_displaying = [&](const View* other) {
      return other->picture_time <= time && time < other->viewer->leave_time;
    };
    while (!others.empty() && others.back()->viewer->leave_time <= time) {
      others.pop_back();
    }
    is_warm.push_back(std::ranges::any_of(others, is_displaying));
    if (view.picture_time) {
      others.push_back(&view);
    }
  }
  return is_warm;
}

}  // namespace

nlohmann::ordered_json describe_views(const Scenario& scenario, const History& history,
                                      std::vector<View> views) {
  std::map<uint32_t, std::string> profile_names;
  for (const LastMileHistory& link : history.last_miles) {
    if (link.role == ClientRole::viewer && link.profile_index < scenario.profiles.size()) {
      profile_names[link.client_id] = scenario.profiles[link.profile_index].name;
    }
  }
  std::ranges::sort(views, {}, [](const View& view) { return view.viewer->subscribe_time; });
  const std::vector<bool> is_warm = find_warm_views(views);
  ViewTotals overall;
  std::map<std::string, ViewTotals> totals_by_profile;
  std::map<uint32_t, Duration> first_leave_times;
  for (size_t index = 0; index < views.size(); ++index) {
    const ViewerHistory& viewer = *views[index].viewer;
    const bool is_swipe =
        viewer.subscribe_time >=
        first_leave_times.try_emplace(viewer.viewer_id, viewer.leave_time).first->second;
    const auto name = profile_names.find(viewer.viewer_id);
    for (ViewTotals* totals :
         {&overall, &totals_by_profile[name == profile_names.end() ? "none" : name->second]}) {
      totals->add_view(views[index], is_warm[index], is_swipe);
    }
  }
  nlohmann::ordered_json figures{{"freeze_free_view_ratio", overall.compute_freeze_free_ratio()},
                                 {"views_by_profile", nlohmann::ordered_json::object()}};
  for (const auto& [name, totals] : totals_by_profile) {
    figures["views_by_profile"][name] = {
        {"views", totals.view_count},
        {"views_with_picture", totals.picture_count},
        {"freeze_free_view_ratio", totals.compute_freeze_free_ratio()},
        {"join_ms", describe_distribution(totals.join)},
        {"cold_join_ms", describe_distribution(totals.cold_join)},
        {"warm_join_ms", describe_distribution(totals.warm_join)},
        {"swipe_join_ms", describe_distribution(totals.swipe_join)}};
  }
  return figures;
}

}  // namespace zephyr
