#include "testbed/demo_streams.h"

#include <absl/strings/str_split.h>

#include "auth/publish_token.h"

namespace zephyr {
namespace {

constexpr Duration token_lifetime = 24h;
constexpr std::string_view encoder_options =
    "-c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g 30 -b:v 2500k "
    "-c:a aac -f flv";

std::pair<const SiteSpec*, const SiteSpec*> find_most_distant_sites(const Topology& topology) {
  std::pair pair(&topology.sites.front(), &topology.sites.front());
  double max_distance_km = 0;
  for (const SiteSpec& first : topology.sites) {
    for (const SiteSpec& second : topology.sites) {
      const double distance_km =
          compute_distance_km(first.latitude, first.longitude, second.latitude, second.longitude);
      if (distance_km > max_distance_km) {
        max_distance_km = distance_km;
        pair = {&first, &second};
      }
    }
  }
  return pair;
}

std::string create_publish_token(const std::filesystem::path& state_directory,
                                 const std::string& name) {
  return create_token(read_token_key(state_directory), TokenScope::publish,
                      get_value_or_throw(StreamName::parse(name)),
                      Clock().get_wall_time() + token_lifetime);
}

std::string make_rtmp_url(const SiteSpec& site, const std::string& name) {
  return fmt::format("{}/live/{}", site.nodes.front().rtmp_url, name);
}

std::string make_player_url(const SiteSpec& site, const std::string& name) {
  return fmt::format("{}/live/{}", site.nodes.front().http_url, name);
}

}  // namespace

std::vector<std::unique_ptr<ChildProcess>> start_demo_streams(
    const Cluster& cluster, const std::filesystem::path& state_directory) {
  const auto [first, second] = find_most_distant_sites(cluster.get_topology());
  std::vector<std::unique_ptr<ChildProcess>> encoders;
  const auto start_stream = [&](const SiteSpec& source, const std::string& id,
                                std::string_view pattern, int tone_hz) {
    std::string name = fmt::format("{}.{}", source.region, id);
    // ffmpeg's error messages contain the URL and its token, so its log is disabled.
    std::vector<std::string> arguments = absl::StrSplit(
        fmt::format("ffmpeg -loglevel quiet -re -f lavfi -i {}=size=640x360:rate=30 -re -f lavfi "
                    "-i sine=frequency={}:beep_factor=2 {}",
                    pattern, tone_hz, encoder_options),
        ' ');
    arguments.push_back(make_rtmp_url(source, name) +
                        "?token=" + create_publish_token(state_directory, name));
    encoders.push_back(std::make_unique<ChildProcess>(arguments, state_directory / "demo.log"));
    return name;
  };
  const std::string host_name = start_stream(*first, "host", "testsrc2", 440);
  const std::string guest_name = start_stream(*second, "guest", "testsrc", 330);
  const std::string own_name = first->region + ".my-stream";

  fmt::print(
      R"(
Two streams are live: {host} from {first}, and {guest} from {second}.

Open the dashboard, and cut a link of the stream's path while it plays:
  http://{admin_address}/?stream={host}&site={second}

Watch at {second}:
  {host_url}
  {host_url}?battle={guest}
  {edge_url}/feed?streams={host},{guest}
  ffplay -fflags nobuffer {host_url}.flv

Go live at {first} from your camera, or from a file (OBS takes the same RTMP URL):
  {own_page_url}/publish?token={token}
  ffmpeg -re -i VIDEO_FILE {encoder_options} '{own_rtmp_url}?token={token}'
and watch it at {second}:
  {own_player_url}
)",
      fmt::arg("host", host_name), fmt::arg("guest", guest_name), fmt::arg("first", first->name),
      fmt::arg("second", second->name),
      fmt::arg("admin_address",
               cluster.get_layout().nodes.at({second->id, 0}).get_listen_address(PortRole::admin)),
      fmt::arg("host_url", make_player_url(*second, host_name)),
      fmt::arg("edge_url", second->nodes.front().http_url),
      fmt::arg("own_page_url", make_player_url(*first, own_name)),
      fmt::arg("own_rtmp_url", make_rtmp_url(*first, own_name)),
      fmt::arg("own_player_url", make_player_url(*second, own_name)),
      fmt::arg("token", create_publish_token(state_directory, own_name)),
      fmt::arg("encoder_options", encoder_options));
  return encoders;
}

}  // namespace zephyr
