# Generations repeated after an undeclared restore of all nodes

**Found by** a review of [what cannot be detected](../incarnations.md#what-cannot-be-detected).

**Symptom.** If the cell had started cold since the backup, the restored cell opened the same incarnation again.

**Cause.** No restored disk knows of the later incarnations.

**Fix.** The relays recognize the copy, so the wall clock can stand in: such a reset raises the floor to one incarnation for each 2,048 s since 2026. It voids no further ticket, so the members' clocks need not agree.

**Cost.** `zephyr_session_incarnation` jumps to over 15,000, also when a sole registrar's directory is moved, and a later declaration must exceed that.

**Open.** Generations still repeat if the lost history was ahead of the clock: after an earlier restore that was followed by more cold starts than periods of 2,048 s, after a higher declaration, or with a wrong clock. The clock is the only input that differs, and a finer unit would use up the 2^21 incarnations.

**Tests.** `test_superseded_ticket_is_refused_after_an_undeclared_restore`, whose last step was an expected failure; `test_generation_rises_after_a_prompt_second_restore` is one.
