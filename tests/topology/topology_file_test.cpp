#include "topology/topology_file.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <sstream>

#include "base/file_io.h"

namespace zephyr {
namespace {

Topology create_topology() {
  return {.sites = {{SiteId{0}, "sin", "asia", 1.35, 103.82, {{"a:1", "a:2"}, {"[::1]:3"}}},
                    {SiteId{7}, "fra", "europe", 50.11, 8.68, {{"b:1"}}}},
          .links = {{SiteId{0}, SiteId{7}, 400}},
          .cells = {{"asia", 2, {{SiteId{0}, 1}, {SiteId{7}, 0}}}}};
}

Topology read_topology_text(const std::string& text, const SiteIds& known_ids = {}) {
  const std::string path = fmt::format("{}/{}-topology.toml", testing::TempDir(), getpid());
  write_file_atomically(path, text);
  const absl::Cleanup remover = [&] { std::filesystem::remove(path); };
  return read_topology_file(path, known_ids).topology;
}

void expect_error(const std::string& text, const std::string& expected) {
  EXPECT_THAT([&] { read_topology_text(text); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(expected)));
}

const std::string one_site = R"([[sites]]
name = "sin"
region = "asia"
latitude = 1
longitude = 103.8
nodes = [{backbone_address = "a:1"}]
)";

TEST(TopologyFileTest, RoundTrips) {
  EXPECT_EQ(read_topology_text(format_topology(create_topology())), create_topology());
}

/// Each character of `names` is a site without an `id` key.
SiteIds assign_ids(std::string_view names, const SiteIds& known_ids) {
  std::string text;
  for (const char name : names) {
    text += absl::StrReplaceAll(
        one_site, {{"sin", std::string(1, name)}, {"a:1", fmt::format("{}:1", name)}});
  }
  SiteIds ids;
  for (const SiteSpec& site : read_topology_text(text, known_ids).sites) {
    ids[site.name] = site.id;
  }
  return ids;
}

TEST(TopologyFileTest, SitesKeepTheirIds) {
  const auto create_ids = [](std::string_view names_by_id) {
    SiteIds ids;
    for (size_t id = 0; id < names_by_id.size(); ++id) {
      ids[std::string(1, names_by_id[id])] = static_cast<SiteId>(id);
    }
    ids.erase("-");
    return ids;
  };
  EXPECT_EQ(assign_ids("abcd", {}), create_ids("abcd"));
  EXPECT_EQ(assign_ids("acd", create_ids("abcd")), create_ids("a-cd"));
  EXPECT_EQ(assign_ids("dca", create_ids("a-cd")), create_ids("a-cd"));
  EXPECT_EQ(assign_ids("acdef", create_ids("a-cd")), create_ids("aecdf"));
  EXPECT_EQ(assign_ids("eab", create_ids("ab")), create_ids("abe"));
  EXPECT_EQ(assign_ids("axc", create_ids("abc")), create_ids("a-cx"));
  EXPECT_EQ(assign_ids("acb", create_ids("abc")), create_ids("abc"));
}

TEST(TopologyFileTest, SiteWithoutIdKeyAvoidsTheIdKeysOfOthers) {
  const std::string second_site = absl::StrReplaceAll(one_site, {{"sin", "fra"}, {"a:1", "b:1"}});
  const Topology topology = read_topology_text(
      absl::StrReplaceAll(one_site, {{"region", "id = 1\nregion"}}) + second_site);
  EXPECT_EQ(topology.find_site("fra")->id, SiteId{0});
}

TEST(TopologyFileTest, ReusesTheIdOfARemovedSiteOnlyIfNoOtherIsFree) {
  SiteIds known_ids{{"a", SiteId{0}}};
  for (size_t id = 1; id < max_site_count; ++id) {
    known_ids[fmt::format("removed{}", id)] = static_cast<SiteId>(id);
  }
  EXPECT_EQ(assign_ids("xa", known_ids).at("x"), SiteId{1});
}

TEST(TopologyFileTest, AcceptsByteOrderMark) {
  EXPECT_EQ(read_topology_text("\xEF\xBB\xBF" + one_site), read_topology_text(one_site));
}

TEST(TopologyFileTest, NamesLineAndCause) {
  expect_error(one_site + "colour = 1\n", "topology.toml:7: sites[0].colour is an unknown key");
  expect_error(one_site + "[[links]]\nsites = ['sin', 'sni']\n",
               R"(:8: links[0].sites names unknown site "sni"; defined sites: sin)");
  expect_error(one_site + one_site, R"(:8: sites[1].name repeats "sin")");
  expect_error(one_site + "id = 255\n", "sites[0].id is 255; expected an integer from 0 to 254");
  expect_error(one_site + "[[cells]]\nregion = 'asia'\nversion = 1\nmembers = ['sin/1']\n",
               R"(node "sin/1" does not exist)");
  expect_error("[[sites]\n", "topology.toml:1:");
  expect_error("", "sites is missing");
}

TEST(TopologyFileTest, RejectsCellAboveSizeLimit) {
  Topology topology{.cells = {{.region = "asia"}}};
  const auto add_member = [&] {
    const auto id = static_cast<uint8_t>(topology.sites.size());
    topology.sites.push_back(
        {SiteId{id}, fmt::format("s{}", id), "asia", 0, 0, {{fmt::format("s{}:1", id)}}});
    topology.cells[0].members.push_back({SiteId{id}, 0});
  };
  while (topology.sites.size() < 7) {
    add_member();
  }
  EXPECT_EQ(read_topology_text(format_topology(topology)), topology);
  add_member();
  expect_error(format_topology(topology), "cells[0].members has 8 entries; expected 1 to 7");
}

TEST(TopologyFileTest, RemovesTrailingSlashesFromClientUrls) {
  Topology topology = create_topology();
  topology.sites[1].nodes[0] = {"b:1", "", "rtmp://b/", "https://b:8080//"};
  EXPECT_EQ(read_topology_text(format_topology(topology)).sites[1].nodes[0],
            (NodeSpec{"b:1", "", "rtmp://b", "https://b:8080"}));
}

std::string collect_warnings(const Topology& topology) {
  std::ostringstream log;
  spdlog::default_logger()->sinks().push_back(
      std::make_shared<spdlog::sinks::ostream_sink_st>(log));
  const absl::Cleanup remover = [] { spdlog::default_logger()->sinks().pop_back(); };
  read_topology_text(format_topology(topology));
  return log.str();
}

TEST(TopologyFileTest, WarnsOfRegionsThatDifferOnlyInCase) {
  Topology topology = create_topology();
  topology.cells.clear();
  topology.sites[0].region = topology.sites[1].region = "east";
  EXPECT_EQ(collect_warnings(topology), "");
  topology.sites[1].region = "East";
  EXPECT_THAT(collect_warnings(topology), testing::HasSubstr(R"(sites[1].region is "East")"));
}

TEST(TopologyFileTest, WarnsOfUnusableNodeAddresses) {
  Topology topology = create_topology();
  topology.sites[1].nodes[0] = {"b:1", "tls://b:2", "rtmps://b", "http://b"};
  EXPECT_EQ(collect_warnings(topology), "");

  topology.sites[1].nodes[0] = {"a:1", "b", "http://b", "b:8080"};
  for (const std::string key : {"backbone_address", "native_address", "rtmp_url", "http_url"}) {
    EXPECT_THAT(collect_warnings(topology), testing::HasSubstr("sites[1].nodes[0]." + key));
  }
}

TEST(TomlOverrideTest, SetsTypedAndBareValues) {
  toml::table root;
  apply_toml_override(root, "rtmp.listen=127.0.0.1:1935");
  apply_toml_override(root, "edge.workers=4");
  EXPECT_EQ(root["rtmp"]["listen"].value<std::string>(), "127.0.0.1:1935");
  EXPECT_EQ(root["edge"]["workers"].value<int>(), 4);
  EXPECT_THROW(apply_toml_override(root, "edge.workers.count=4"), std::runtime_error);
  EXPECT_THROW(apply_toml_override(root, "edge.workers"), std::runtime_error);
}

}  // namespace
}  // namespace zephyr
