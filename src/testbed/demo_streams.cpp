#include "testbed/demo_streams.h"

#include <absl/strings/str_split.h>

namespace zephyr {
namespace {

constexpr Duration token_lifetime = 24h;
constexpr std::string_view encoder_options =
    "-c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g 30 -c:a aac -f flv";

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

std::string make_publish_url(const std::filesystem::path& state_directory, const SiteSpec& site,
                             const std::string& name) {
  return fmt::format(
      "{}/live/{}?token={}", site.nodes.front().rtmp_url, name,
      create_cluster_token(state_directory, TokenScope::publish,
                           get_value_or_throw(StreamName::parse(name)), token_lifetime));
}

}  // namespace

std::vector<std::unique_ptr<ChildProcess>> start_demo_streams(
    const Scenario& scenario, const Cluster& cluster,
    const std::filesystem::path& state_directory) {
  const auto [first, second] = find_most_distant_sites(cluster.get_topology());
  std::vector<std::unique_ptr<ChildProcess>> encoders;
  const auto start_stream = [&](const SiteSpec& source, const SiteSpec& destination,
                                const std::string& pattern) {
    const std::string name = fmt::format("{}.{}", source.region, pattern);
    // ffmpeg's error messages contain the URL and its token, so its log is disabled.
    std::vector<std::string> arguments = absl::StrSplit(
        fmt::format("ffmpeg -loglevel quiet -re -f lavfi -i {}=size=640x360:rate=30 -re -f lavfi "
                    "-i sine=frequency=440:beep_factor=2 -b:v 1M {}",
                    pattern, encoder_options),
        ' ');
    arguments.push_back(make_publish_url(state_directory, source, name));
    encoders.push_back(std::make_unique<ChildProcess>(arguments, state_directory / "demo.log"));
    fmt::print("\nWatch {} at {}, published at {}:\n  ffplay -fflags nobuffer {}/live/{}.flv\n",
               name, destination.name, source.name, destination.nodes.front().http_url, name);
  };
  start_stream(*first, *second, "testsrc2");
  start_stream(*second, *first, "testsrc");

  const std::string name = first->region + ".my-stream";
  fmt::print("\nPublish your own at {} (OBS takes the same URL), and watch it at {}:\n",
             first->name, second->name);
  fmt::print("  ffmpeg -re -i VIDEO_FILE {} '{}'\n  ffplay -fflags nobuffer {}/live/{}.flv\n",
             encoder_options, make_publish_url(state_directory, *first, name),
             second->nodes.front().http_url, name);
  if (!scenario.links.empty()) {
    fmt::print("\nFail a link while you watch:\n  {} fault --state-dir '{}' ", get_own_executable(),
               state_directory.string());
    fmt::print(R"('{{"type": "fail_link", "sites": ["{}", "{}"]}}')"
               "\n",
               scenario.get_site(scenario.links.front().first).name,
               scenario.get_site(scenario.links.front().second).name);
  }
  return encoders;
}

}  // namespace zephyr
