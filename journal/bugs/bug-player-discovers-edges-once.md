# A player that opened while its edge was cut off never failed over

**Found by** independent testing of the pages. It retried only that edge.

**Cause.** It requested `/v1/edges` once per connection, and ignored a failure.

**Fix.** It repeats the request every second until one succeeds.

**Test.** `test_player_repeats_a_failed_discovery`, in Chromium.
