# Judging a run

## Problem

The report decides whether the product works, so it must not take a relay's word, and must be able to
fail. It also needs to know when a promise has an exception, such as the lack of a healthy path.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| When to judge | In each viewer, during the run. A viewer does not know what was sent, and on several machines cannot ask. | Afterwards, from histories. Clients only verify bytes. |
| What is expected | What arrived or was reported. A relay that sends nothing would score 100%. | Every sent frame, from one keyframe interval plus 1 s after subscribing at the latest. |
| Exceptions | The relays' link state. A relay that wrongly declares a link down would excuse itself. | A replay of the scenario's events over the true topology. |
| A run without frames, or a replay that never ran | Passing, since nothing was violated | Inconclusive; a violation |

The rejected options were not built. `tests/testbed` feeds the checker one bad history for each rule,
and an end-to-end test sends 4 Mbit/s through a 1 Mbit/s link and expects exit code 2.

## A starved machine

The first `steady` runs were 83 to 96% on time, and the harness reported no saturation: the emulator
runs at raised priority and the load generator kept up, while compilers took the relays' processors
(load average 105 on 32 cores). The same commit was 99.99998% on time on a quiet machine. The report now
has the relays' run-queue wait beside their CPU time. It does not change the verdict, because relays that
wait for each other are a result, not a fault of the harness. It does not see a hypervisor's steal.

`relay_cpu_s` first counted each relay's whole life. Across machines that includes a minute of waiting
for the start, so it is now sampled each second of the workload.

## The emulator's tick

The emulator sleeps between ticks instead of waiting on its sockets, so a relay's send wakes nobody and
its own sends are batched. A packet enters the link model at its kernel timestamp, so the tick adds no
error to the queue or the loss, only up to 0.5 ms of delay. On a VM, 2,000 ticks per second with 25,000
packets cost 0.24 cores; `--emulator-tick-ms` trades that for delay.
