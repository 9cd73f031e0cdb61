# `zephyr watch` missed the end of a broadcast that gave it no frame

**Found by** independent testing of the clients.

**Symptom.** It kept running, and wrote the next broadcast without `--follow`.

**Cause.** Only a frame named the broadcast whose end it awaited.

**Fix.** The state `live` names it too.

**Cost.** None.

**Tests.** `test_watch_ends_without_a_frame_and_replay_reports_a_full_output`.
