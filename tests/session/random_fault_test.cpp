// Random schedules on an adversarial network. GoogleTest's --gtest_random_seed with --gtest_shuffle
// and --gtest_repeat runs further seeds.

#include <gmock/gmock.h>

#include <numeric>

#include "session/session_cluster.h"

namespace zephyr {
namespace {

constexpr size_t node_count = 7;
constexpr std::array<std::string_view, 2> stream_names{"home.phone", "unprefixed"};

SessionConfig create_config(uint64_t seed, bool deletes_names) {
  SessionConfig config{.max_batch_size = 1 + seed % 4, .max_page_bytes = 1};
  if (deletes_names) {
    config.max_stream_count = stream_names.size();
    config.unused_name_timeout = 2s;
  }
  return config;
}

class RandomSchedule {
 public:
  RandomSchedule(uint64_t seed, bool deletes_names)
      : deletes_names_(deletes_names),
        random_(seed),
        members_(seed % 3 == 0 ? 5 : 3),
        cluster_(node_count, members_.size(), create_config(seed, deletes_names)) {
    std::iota(members_.begin(), members_.end(), 0);
    cluster_.set_duplicate_percent(10);
    cluster_.set_delay_function([this](size_t, size_t, const auto&) -> std::optional<Duration> {
      const size_t percentile = draw_number(100);
      if (percentile < 5) {
        return std::nullopt;
      }
      return 1ms * draw_number(percentile < 8 ? 3000 : percentile < 20 ? 400 : 30);
    });
    for (size_t node = 0; node < node_count; ++node) {
      cluster_.set_clock_rate(node, 0.977 + 0.046 * static_cast<double>(draw_number(2)));
    }
  }

  /// Half of the later claims use `SessionCluster::claim_after_closing`.
  void enable_closed_attempts() { closes_attempts_ = true; }

  void run_faults(Duration duration) {
    const TimePoint end = cluster_.get_time() + duration;
    while (cluster_.get_time() < end) {
      cluster_.run_for(1ms * draw_number(300));
      std::erase_if(damaged_nodes_, [&](size_t node) {
        return cluster_.is_running(node) && cluster_.get_sessions(node).is_recovered();
      });
      if (draw_number(3) == 0) {
        inject_fault(draw_number(node_count));
      } else {
        run_client_action(draw_number(node_count));
      }
    }
  }

  /// Restarts a quorum or more with stale or empty disks, while the other nodes are reachable.
  void lose_quorum() {
    end_faults();
    const size_t quorum_size = members_.size() / 2 + 1;
    std::ranges::shuffle(members_, random_);
    const size_t lost_count = quorum_size + draw_number(members_.size() - quorum_size + 1);
    for (const size_t member : std::span(members_).first(lost_count)) {
      cluster_.stop_node(member);
      cluster_.get_disk(member).restore_snapshot(
          draw_number(2) == 0 ? snapshots_[member] : MemoryKeyValueStore::Entries());
    }
    for (const size_t member : std::span(members_).first(lost_count)) {
      cluster_.restart_node(member);
      cluster_.run_for(1ms * draw_number(1000));
    }
    for (int step = 0; step < 50; ++step) {
      run_client_action(draw_number(node_count));
      cluster_.run_for(1ms * draw_number(300));
    }
    ASSERT_TRUE(cluster_.run_until_ready());
  }

  /// Ends every fault; the cell must then accept a new session.
  void expect_recovery() {
    cluster_.set_delay_function({});
    end_faults();
    const Bytes ticket = cluster_.obtain_ticket(members_[0], stream_names[0]);
    EXPECT_TRUE(cluster_.run_until_accepted(
        cluster_.claim_stream(members_[1], stream_names[0], ticket, 0)));
    cluster_.run_for(1s);
    EXPECT_THAT(cluster_.get_violations(), testing::IsEmpty());
  }

 private:
  size_t draw_number(size_t limit) { return random_() % limit; }

  void end_faults() {
    cluster_.restore_links();
    for (size_t node = 0; node < node_count; ++node) {
      cluster_.get_disk(node).set_full(false);
      if (!cluster_.is_running(node)) {
        cluster_.restart_node(node);
      }
    }
    cluster_.run_for(8s);
    ASSERT_TRUE(cluster_.run_until_ready());
  }

  void run_client_action(size_t node) {
    if (!cluster_.is_running(node)) {
      cluster_.restart_node(node);
      return;
    }
    const size_t action = draw_number(10);
    if (action < 2 || starts_.empty()) {
      starts_.push_back(cluster_.request_ticket(node, stream_names[draw_number(2)]));
    } else if (action < 9 || claims_.empty()) {
      // One of the last three starts, or any if names are deleted, with an attempt that may be
      // outdated.
      const size_t age =
          draw_number(deletes_names_ ? starts_.size() : std::min<size_t>(starts_.size(), 3));
      const PublisherHistory start = cluster_.get_history(starts_[starts_.size() - 1 - age]);
      if (!start.ticket.empty()) {
        const std::string& name = start.name.get_text();
        const uint32_t attempt = claims_.size() + draw_number(4);
        claims_.push_back(closes_attempts_ && draw_number(2) == 0
                              ? cluster_.claim_after_closing(node, name, start.ticket, attempt)
                              : cluster_.claim_stream(node, name, start.ticket, attempt));
      }
    } else {
      cluster_.close_publisher(claims_.back(), draw_number(2) == 0);
    }
  }

  void inject_fault(size_t node) {
    const size_t other = draw_number(node_count);
    switch (draw_number(14)) {
      case 0:
        cluster_.stop_node(node);
        break;
      case 1:
        restart_with_stale_disk(node);
        break;
      case 2:
        cluster_.pause_node(node, 1ms * draw_number(3000));
        break;
      case 3:
        cluster_.isolate_node(node);
        break;
      case 4:
      case 5:
        cluster_.disconnect_node(node, {other, draw_number(node_count)});
        break;
      case 6:
        cluster_.set_link(node, other, false);
        break;
      case 7:
        cluster_.get_disk(node).set_full(draw_number(3) == 0);
        break;
      case 8:
        snapshots_[node] = cluster_.get_disk(node).get_snapshot();
        break;
      case 9:
        replace_member(node);
        break;
      case 10:
        cluster_.restore_links();
        if (deletes_names_) {
          restart_cell_after_deletion();
        }
        break;
      default:
        cluster_.restore_links();
    }
  }

  void restart_cell_after_deletion() {
    for (const size_t member : members_) {
      cluster_.get_disk(member).set_full(false);
      if (!cluster_.is_running(member)) {
        cluster_.restart_node(member);
      }
    }
    for (const PublisherId claim : claims_) {
      if (!cluster_.get_history(claim).is_gone) {
        cluster_.close_publisher(claim, /*ends_stream=*/true);
      }
    }
    cluster_.run_for(10s);
    restart_with_stale_disk(members_[0]);
    restart_with_stale_disk(members_[1]);
    for (const size_t member : members_) {
      if (draw_number(6) != 0) {
        cluster_.restart_node(member);
      }
    }
    cluster_.run_for(1ms * draw_number(6000));
  }

  /// Stays within the fault limit: only a minority lacks data at one time.
  void restart_with_stale_disk(size_t node) {
    if (damaged_nodes_.size() < members_.size() / 2) {
      damaged_nodes_.insert(node);
      cluster_.get_disk(node).restore_snapshot(snapshots_[node]);
    }
    cluster_.restart_node(node);
  }

  /// Follows the operator's procedure: one change at a time, on a recovered cell. About half of
  /// the other nodes keep their old topology.
  void replace_member(size_t new_member) {
    const auto is_recovered = [&](size_t node) {
      return cluster_.is_running(node) && cluster_.get_sessions(node).is_recovered();
    };
    if (version_ > 1 || !damaged_nodes_.empty() || std::ranges::count(members_, new_member) != 0 ||
        !std::ranges::all_of(members_, is_recovered)) {
      return;
    }
    members_[draw_number(members_.size())] = new_member;
    damaged_nodes_.insert(new_member);
    ++version_;
    for (size_t node = 0; node < node_count; ++node) {
      if (node == new_member || draw_number(2) == 0) {
        cluster_.reload_members(node, version_, members_);
      }
    }
  }

  bool closes_attempts_ = false;
  bool deletes_names_;
  std::mt19937_64 random_;
  std::vector<size_t> members_;
  uint32_t version_ = 1;
  SessionCluster cluster_;
  std::vector<PublisherId> starts_;
  std::vector<PublisherId> claims_;
  std::set<size_t> damaged_nodes_;
  std::array<MemoryKeyValueStore::Entries, node_count> snapshots_;
};

void run_schedules(bool deletes_names, const std::function<void(RandomSchedule&)>& run_faults) {
  constexpr uint64_t seed_count = 40;
  const uint64_t batch =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  for (uint64_t seed = batch * seed_count; seed < (batch + 1) * seed_count; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomSchedule schedule(seed, deletes_names);
    run_faults(schedule);
    schedule.expect_recovery();
  }
}

TEST(RandomFaultTest, KeepsOneLeaseHolderAndRecovers) {
  run_schedules(/*deletes_names=*/false,
                [](RandomSchedule& schedule) { schedule.run_faults(60s); });
}

TEST(RandomFaultTest, OverlapsOnlyTheLeasesOfAttemptsThatTheirClientHasClosed) {
  run_schedules(/*deletes_names=*/false, [](RandomSchedule& schedule) {
    schedule.enable_closed_attempts();
    schedule.run_faults(60s);
  });
}

TEST(RandomFaultTest, KeepsOneLeaseHolderWhileNamesAreDeleted) {
  run_schedules(/*deletes_names=*/true,
                [](RandomSchedule& schedule) { schedule.run_faults(150s); });
}

TEST(RandomFaultTest, KeepsOneLeaseHolderAfterLostQuorums) {
  run_schedules(/*deletes_names=*/false, [](RandomSchedule& schedule) {
    for (int round = 0; round < 2; ++round) {
      schedule.run_faults(15s);
      schedule.lose_quorum();
    }
  });
}

}  // namespace
}  // namespace zephyr
