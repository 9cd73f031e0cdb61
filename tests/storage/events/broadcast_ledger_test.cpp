#include "storage/events/broadcast_ledger.h"

#include <gmock/gmock.h>

#include "base/stop_epoch.h"
#include "storage/events/event_reader.h"

namespace zephyr::storage {
namespace {

using testing::ElementsAre;

class EmptyEventDisk final : public SortedReader {
  std::optional<Bytes> find_value(std::string_view /*key*/) override { return std::nullopt; }
  void scan_range(std::string_view /*first*/, std::string_view /*end*/,
                  Visitor /*visitor*/) override {}
};

struct MemberLog {
  void add_fact(event_pb::Type type, const Epoch& epoch, uint64_t stop_generation = 0) {
    event_pb::Event fact;
    fact.set_type(type);
    fact.set_stream("show");
    fact.set_stop_generation(stop_generation);
    to_proto(epoch, fact.mutable_epoch());
    apply_fact(log, fact);
  }
  void accept_session(const Epoch& epoch) { add_fact(event_pb::BROADCAST_STARTED, epoch); }
  void end_session(const Epoch& epoch) { add_fact(event_pb::BROADCAST_ENDED, epoch); }

  void copy_log(MemberLog& other) {
    const event_pb::Page page = other.log.read_page(0, SIZE_MAX);
    for (const event_pb::Event& event : page.events()) {
      copy_event(log, event);
    }
  }

  /// Each is `GENERATION TYPE`, followed by a reason other than `END_FINISHED`.
  std::vector<std::string> list_events() {
    constexpr std::array reasons{"", " superseded", " stopped"};
    std::vector<std::string> events;
    const event_pb::Page page = log.read_page(0, SIZE_MAX);
    for (const event_pb::Event& event : page.events()) {
      const std::string_view name = event_type_names.at(event.type());
      events.push_back(fmt::format("{} {}{}", event.epoch().generation(),
                                   name.substr(name.find('.') + 1), reasons.at(event.reason())));
    }
    return events;
  }

  EmptyEventDisk disk;
  WriteBuffer buffer{disk};
  EventLog log{buffer, {.name = "asia", .run_id = 1}};
};

TEST(BroadcastLedgerTest, ReconnectsAndRepeatedFactsAddNoEvent) {
  MemberLog member;
  for (const uint32_t attempt : {1, 1, 3, 2}) {
    member.accept_session({7, 5, attempt});
  }
  member.end_session({7, 5, 2});
  EXPECT_THAT(member.list_events(), ElementsAre("7 started"));
  for (int count = 0; count < 2; ++count) {
    member.end_session({7, 5, 3});
    member.accept_session({7, 5, 3});
  }
  EXPECT_THAT(member.list_events(), ElementsAre("7 started", "7 ended"));
}

TEST(BroadcastLedgerTest, LaterEpochsEndABroadcastForGood) {
  MemberLog member;
  member.accept_session({1});
  member.accept_session({2});
  member.end_session({3, stop_start_nonce});
  member.accept_session({2, 0, 1});
  member.accept_session({4});
  member.add_fact(event_pb::BROADCAST_STARTED, {6}, /*stop_generation=*/5);
  EXPECT_THAT(member.list_events(),
              ElementsAre("1 started", "1 ended superseded", "2 started", "2 ended stopped",
                          "4 started", "4 ended stopped", "6 started"));
}

TEST(BroadcastLedgerTest, BroadcastThatReturnsAfterItsEndIsResumed) {
  MemberLog member;
  for (const uint32_t attempt : {1, 2, 3}) {
    member.accept_session({7, 5, attempt});
    member.end_session({7, 5, attempt});
  }
  EXPECT_THAT(member.list_events(),
              ElementsAre("7 started", "7 ended", "7 resumed", "7 resumption_ended", "7 resumed",
                          "7 resumption_ended"));
}

TEST(BroadcastLedgerTest, MembersDeriveTheSameIds) {
  MemberLog first;
  MemberLog second;
  first.accept_session({7, 5, 1});
  first.end_session({7, 5, 2});
  second.accept_session({7, 5, 2});
  second.accept_session({8});
  first.copy_log(second);
  second.copy_log(first);
  EXPECT_THAT(first.list_events(), ElementsAre("7 started", "7 ended", "8 started"));
  EXPECT_THAT(second.list_events(), ElementsAre("7 started", "7 ended superseded", "8 started"));
}

TEST(BroadcastLedgerTest, CopiedBroadcastEndsOneThatItsSourceHasMissed) {
  MemberLog first;
  MemberLog second;
  first.accept_session({7});
  second.accept_session({8});
  first.copy_log(second);
  second.copy_log(first);
  EXPECT_THAT(first.list_events(), ElementsAre("7 started", "7 ended superseded", "8 started"));
  EXPECT_THAT(second.list_events(), ElementsAre("8 started", "7 started", "7 ended superseded"));
}

TEST(BroadcastLedgerTest, TrimmedBroadcastLeavesNoKey) {
  MemberLog member;
  member.accept_session({1});
  member.end_session({1});
  member.add_fact(event_pb::RECORDING_COMPLETED, {1});
  for (const auto& event : member.log.trim_events([](const auto&, uint64_t) { return true; })) {
    erase_event_indexes(member.log, event);
  }
  for (const auto& [key, value] : member.buffer.get_writes()) {
    EXPECT_EQ(value, std::nullopt) << key;
  }
  EXPECT_TRUE(member.log.read_page(2, 10).has_expired_events());
  EXPECT_FALSE(member.log.read_page(3, 10).has_expired_events());
}

TEST(EventLogTest, PositionBeyondALostEndSkipsNoLaterEvent) {
  MemberLog member;
  member.accept_session({1});
  member.log.save_head();
  event_pb::Position position = member.log.read_page(0, 10).position();
  position.set_sequence(3);
  EventLog next_run(member.buffer, {.name = "asia", .run_id = 2});
  next_run.append_event({});
  next_run.append_event({});
  EXPECT_EQ(next_run.resolve_position(position), 1);
  position.set_run_id(9);
  EXPECT_EQ(next_run.resolve_position(position), std::nullopt);
}

TEST(EventCursorTest, RefusesOtherText) {
  for (const char* text : {"now", "123", "a b", "EAE"}) {
    EXPECT_FALSE(parse_event_cursor(text)) << text;
  }
}

}  // namespace
}  // namespace zephyr::storage
