# A delayed claim ends the broadcast if its client opens another channel

**Found by** independent testing of the clients. It was a regression of the claim's delay in a handover, and was never released.

**Symptom.** At a drain, a client that published and watched lost its broadcast for good: "a new channel's id must exceed 2; it is 1".

**Cause.** The session took its channel id at once but sent its claim later. The viewer opened a higher id in between, and an edge
rejects an id that does not exceed the last opened one.

**Fix.** A delayed claim takes a new id when it is sent (`EdgeChannel::renew_id`).

**Cost.** None.

**Test.** `PublisherTest.DelayedClaimHasHigherChannelIdThanChannelsOpenedDuringDelay`.
