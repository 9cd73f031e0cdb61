# Recurring short outages counted as no loss

**Found by** independent testing of the live core. A link that dropped everything for 80 ms in every 240 ms was advertised with 0% loss, and
15% of the frames were lost beside a clean path.

**Cause.** The loss estimator leaves out bursts from 60 ms as outages, but a channel is down only after 200 to 350 ms. Nothing counted those in between.

**Fix.** The estimate for routing adds the time in such outages over the last 5 s, without the first, so that one outage still moves no stream. Parity
ignores them as before, since no block spans them.

**Test.** `ChannelTest.CountsRecurringShortOutagesAsLoss`.
