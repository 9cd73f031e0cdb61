# ThreadSanitizer in CI

## Problem

The sharded data path moves state between threads at run time, and the simulator runs every shard on one
thread, so no test could see a missing lock.

## Design

- **Clang 19**, which the fuzzers already use. g++ 12 was not tried.
- **Report files, not exit codes.** The testbed ends its relays with SIGKILL, so their exit code 66 never
  appears. Every process writes to one directory, and any file there fails the run.
- **Workloads of their own.** The ordinary end-to-end tests assert deadlines that an instrumented relay misses.
  `race_workloads.py` waits until a metric shows that each transition has happened, and asserts no duration.
- **No simulations.** They have one thread. With them the unit tests took 124 s, without them 26 s.

## What it found

| Report | Verdict |
| --- | --- |
| `EdgeSelection::set_candidates` against `/v1/edges`; `WebhookSender::set_config` against the sender's thread | A race in the language's model: `std::atomic<std::shared_ptr>::load` of libstdc++ 12 releases its lock bit with relaxed order. x86 does not reorder those accesses. Both, and the edge's TLS context, now use `SynchronizedValue`. |
| `~CUDT` destroys a mutex; a lock order cycle | Both stacks are inside libsrt, which is not instrumented. `race:` and `deadlock:` by library name would also hide a race in our handshake callback, since libsrt calls it. `called_from_lib:` removes both reports and leaves the callback checked; nothing is reported in it. |
| 72 SIGBUS and SIGSEGV | The storage tests crash a child process on damaged databases on purpose. The sanitizer no longer handles those signals. |

It reported nothing in the shards, the mailboxes or the inline workers.

## A planted race

Without the lock in `ShardPool::collect_metrics`, the unit tests pass and `make test-thread` fails: one scenario
gives 919 reports in six relay processes, each with that function in a stack.

## What failed

The first two workloads for inline workers waited for that mode. On a busy machine the instrumented relay used over
70% of a core at the message rate that the mode needs, so the wait was a speed limit in disguise and timed out. The
workload now only offers the rate; a unit test forces the transitions.
