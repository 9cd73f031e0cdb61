#include "testbed/scenario.h"

#include <gmock/gmock.h>

#include "testbed/history_fixture.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

Scenario parse_with_suffix(std::string_view suffix) {
  return parse_scenario(fmt::format("{}{}", triangle_scenario, suffix), "triangle.toml");
}

TEST(ScenarioTest, LoadsEveryCommittedScenario) {
  for (const auto& entry : std::filesystem::directory_iterator(ZEPHYR_SOURCE_DIR "/scenarios")) {
    if (entry.path().extension() == ".toml") {
      EXPECT_EQ(load_scenario(entry.path()).name, entry.path().stem());
    }
  }
}

TEST(ScenarioTest, SharesConnectionsOnlyInLargeScenariosUnlessTheKeySaysOtherwise) {
  EXPECT_FALSE(load_scenario(ZEPHYR_SOURCE_DIR "/scenarios/steady.toml").has_shared_connections);
  const Scenario herd = load_scenario(ZEPHYR_SOURCE_DIR "/scenarios/herd.toml");
  EXPECT_TRUE(herd.has_shared_connections);
  EXPECT_FALSE(parse_scenario("shared_connections = false\n" + herd.source_text, "herd.toml")
                   .has_shared_connections);
}

TEST(ScenarioTest, FillsInDefaults) {
  const Scenario scenario = parse_with_suffix("");
  EXPECT_EQ(scenario.name, "triangle");
  EXPECT_EQ(scenario.list_nodes().size(), 3);
  EXPECT_EQ(scenario.publishers[0].stop, scenario.duration);
  EXPECT_TRUE(scenario.publishers[0].record);
  EXPECT_EQ(scenario.viewers[0].mean_watch, std::nullopt);
}

TEST(ScenarioTest, SortsEventsAndResolvesDirections) {
  const Scenario scenario = parse_with_suffix(R"(events = [
      {at_s = 2, type = "partition", sides = [["sin"], ["dxb", "fra"]]},
      {at_s = 1, type = "fail_link", sites = ["fra", "dxb"], one_way = true}])");
  EXPECT_THAT(scenario.events[0].directions, ElementsAre(3));
  EXPECT_THAT(scenario.events[1].directions, ElementsAre(0, 1, 4, 5));
}

TEST(ScenarioTest, NamesLineKeyAndValueOfError) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {"sedd = 1", "sedd"},
      {"seed = ", "parsing"},
      {R"(events = [{at_s = 1, type = "kill_site", site = "sni"}])", R"(unknown site "sni")"},
      {R"(events = [{at_s = 1, type = "kill_node", site = "sin", node = 1}])", "node"},
      {R"(events = [{at_s = 1, type = "explode"}])", "explode"},
      {R"(events = [{type = "kill_site", site = "sin"}])", "at_s is missing"},
      {R"(events = [{at_s = 11, type = "kill_site", site = "sin"}])", "after the end of the run"},
      {R"(events = [{at_s = 1, type = "set_link", sites = ["sin", "fra"], loss = 1}])", "loss"},
      {R"(events = [{at_s = 1, type = "set_link", sites = ["sin", "fra"], loss_percent = 101}])",
       "loss_percent"},
      {R"(events = [{at_s = 1, type = "heal", sides = [["sin"], ["sin"]]}])", "on both sides"},
      {R"(events = [{at_s = 1, type = "replay", group = "tail"}])", "tail"},
      {R"(battles = [{streams = ["live-0", "live-1"]}])", R"(unknown stream "live-1")"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { parse_with_suffix(test_case.first); },
                ThrowsMessage<std::runtime_error>(
                    testing::AllOf(HasSubstr("triangle.toml:11:"), HasSubstr(test_case.second))))
        << test_case.first;
  }
}

TEST(ScenarioTest, ParsesJsonEvents) {
  const Scenario scenario = parse_with_suffix("");
  const ScenarioEvent event =
      parse_json_event(R"({"type": "set_link", "sites": ["sin", "fra"], "delay_ms": 5})", scenario);
  LinkModel model({.loss_percent = 2}, 1);
  apply_link_event(event, model);
  EXPECT_EQ(model.get_conditions(), (LinkConditions{.delay_ms = 5, .loss_percent = 2}));
  for (const char* text : {"", "[]", R"({"type": null})", R"({"type": "fail_link"})"}) {
    EXPECT_THROW(parse_json_event(text, scenario), std::runtime_error) << text;
  }
}

}  // namespace
}  // namespace zephyr
