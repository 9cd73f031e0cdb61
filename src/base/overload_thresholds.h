#pragma once

#include "base/time.h"

/// What a relay does as its threads fall behind, from the mildest action to the most severe. Each
/// threshold applies to a measurement of `LoopMonitor`; see docs/internals/overload.md.
namespace zephyr::overload {

/// Batch: the interval between two iterations grows by its configured value with each step of the
/// utilization. That saves 9 to 20% of a busy thread's time; see journal/herd-control.md.
inline constexpr double batch_utilization_step = 0.12;
inline constexpr int max_batch_factor = 4;
/// It also grows to its maximum between these shares of time spent waiting for a CPU. The wake-ups
/// of many lightly loaded threads can fill a host; see journal/bugs/bug-relays-on-busy-machine.md.
inline constexpr double min_batch_cpu_wait_ratio = 0.02;
inline constexpr double max_batch_cpu_wait_ratio = 0.08;

/// Reduce parity: above this smoothed queueing delay, or while a neighbor has `lag_delay`.
inline constexpr Duration parity_delay = 8ms;

/// Leave ownership: a longer queueing delay counts as lag, by which a site finds its slow nodes.
/// Half the default suspect timeout, and several batch intervals.
inline constexpr Duration lag_delay = 30ms;

/// Refuse clients: above the first utilization, with a standing queue or after
/// `saturation_duration`, until it is below the second; and while shedding.
inline constexpr double saturated_utilization = 0.9;
inline constexpr double recovered_utilization = 0.8;
inline constexpr Duration saturation_duration = 1s;

/// Shed: the demand on a thread is its utilization, plus the input that it falls behind by or
/// drops, plus what drains the queue beyond `tolerated_delay` in `drain_time`. Once that has
/// exceeded 1, `ShedController` holds it at the first target. A thread that waits for a CPU has a
/// capacity that others change, so its target tends to the second.
inline constexpr Duration tolerated_delay = 20ms;
inline constexpr Duration drain_time = 1s;
inline constexpr double target_utilization = 0.95;
inline constexpr double competing_target_utilization = 0.8;
/// The delay of an edge worker counts only if it waits this much for a CPU, which shedding frees.
/// Otherwise its own clients are the cause, and the node's other streams should not suffer for
/// them.
inline constexpr double competition_cpu_wait_ratio = 0.2;

/// Discard: a thread with a standing queue drops older large datagrams undecrypted, so that its
/// iterations stay short and it stays live until shedding takes effect. Younger ones would be sent
/// again, with parity.
inline constexpr Duration discard_delay = relay_frame_deadline;

}  // namespace zephyr::overload
