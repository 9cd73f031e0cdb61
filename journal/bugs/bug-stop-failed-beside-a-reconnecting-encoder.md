# An undelayed stop got 503 while its encoder kept reconnecting

Found by independent testing of the control API. It was a regression of the check for [delayed requests](../stops-and-bans.md#delayed-requests), and in no release.

**Symptom.** With registrars 250 ms apart and no fault, 3 of 150 stops without `ban_s` got `the request was delayed`.

**Cause.** If the registrars disagree on the next generation, as during a reconnect, a reservation needs a second round. That starts a round trip after the arrival, but had the tolerance of the first round, so the encoder's next ticket counted as later.

**Fix.** In the second round of a stop without a ban, the tolerance also includes the longest round trip to the cell. Leaving that round unchecked was rejected: a stop may share its generation with a ticket, so a delayed second round could stop a later broadcast.

**Cost.** Such a stop counts a ticket as simultaneous for one more round trip. The order of bans and unbans is unchanged.

**Test.** `ModerationTest.SecondRoundOfAStopFailsBesideALaterTicketOnlyIfItIsDelayed`.
