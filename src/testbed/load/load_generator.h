#pragma once

#include <memory>

#include "base/time.h"
#include "net/tls_session.h"
#include "testbed/cluster_layout.h"
#include "testbed/history.h"

namespace zephyr {

struct LoadOptions {
  /// Signs the publish and play tokens; see `derive_token_key`.
  Bytes token_key;
  /// Run time 0 on a default-constructed `Clock`. May be in the future.
  TimePoint start_time;
  /// 0 derives it from the workload's frame and byte rates and the number of cores.
  size_t thread_count = 0;
  /// The most publishers or subscriptions on a shared connection.
  size_t clients_per_connection = 64;
  /// For a layout with TLS; see `load_tls_client_context`.
  TlsContext tls_context;
};

/// Totals since the start of the run, except where stated.
struct LoadProgress {
  /// Current values.
  uint64_t publisher_count = 0;
  uint64_t subscription_count = 0;

  uint64_t sent_frame_count = 0;
  uint64_t received_frame_count = 0;
  uint64_t received_bytes = 0;
  uint64_t gap_frame_count = 0;
  uint64_t acknowledged_segment_count = 0;
};

/// Runs the publishers, viewers and workload events that `layout` gives this machine with the
/// client library, on threads of its own. The workload is a function of the scenario and its seed,
/// so the machines of a run agree on it without communication.
class LoadGenerator {
 public:
  /// Starts the threads. `scenario` must outlive the generator.
  LoadGenerator(const Scenario& scenario, const ClusterLayout& layout, LoadOptions options);
  ~LoadGenerator();

  [[nodiscard]] LoadProgress get_progress() const;

  /// True once the viewers have drained, the publishers have their last acknowledgements and the
  /// replays have ended; at the latest 60 s after the scenario's duration.
  [[nodiscard]] bool is_finished() const;

  /// Stops the threads and returns what the clients recorded. Call it once.
  History take_history();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace zephyr
