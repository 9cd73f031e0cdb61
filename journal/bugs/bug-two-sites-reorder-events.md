# With two sites, a partition reordered a stream's events

Found by independent testing of the core. After the partition, one site listed the newest start before four earlier events.

**Cause.** One of two members is a read quorum, so it logged the fact in its peer's request before it had read that peer's log.

**Fix.** A fact from the peer waits for the peer's answer.

**Test.** `TwoMemberEventTest.LogsAnAdoptedFactAfterTheEarlierEventsOfItsSender`.
