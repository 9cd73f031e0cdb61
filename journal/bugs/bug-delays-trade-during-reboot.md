# Frames looked younger if a link's delays traded during a reboot

A known limit of the [clock offset](../clock-offset.md). A link grew from 20 to 220 ms in each direction, and changed to 420 and 20 ms while one end rebooted. Its frames then looked 200 ms younger.

**Cause.** The new session inherited the base delay of 220 ms. Only the previous offset had shown that both directions have that delay, and the reboot had made that offset useless.

**Fix.** If the first sample contradicts the inherited bounds of the offset, the session starts from the lowest base delay that the link has had.

**Cost.** If both directions really still have the delay, frames look older by the rise, until the round trip falls or both sites restart together. The charge stays below the round trip.
A link whose delay has not risen, and a relay that restarts without a reboot, are unaffected.

**Tests.** `MakesNoFrameYoungerIfTheDelaysTradeDuringAReboot` and `ChargesAtMostTheRiseOfAnUnchangedRoute`. `MakesNoFrameYoungerForRandomDelayChangesDriftAndReboots` now includes falls during a reboot.
