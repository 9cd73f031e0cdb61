# Three pages omitted or misstated a cause

Found by independent testing of the pages. Each test runs in Chromium.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| "Nobody is broadcasting" for a live stream beyond a partition | The state of both an absent and an unreachable stream is `unknown`, and the hint assumed the former. | The hint names both. Telling them apart would need a negative reply from the directory. | `test_partitioned_player_does_not_deny_the_broadcast` |
| No sound and no reason with a short delay | Audio past its playout time was dropped silently. | A warning after 1 s of it | `test_player_names_a_delay_that_is_too_short_for_sound` |
| Restore did nothing visible on a dead site's link | The link was restored, but stays down. The button must stay, since a site whose links are all cut looks the same. | The problem list names the link. | `test_restore_names_the_dead_site_of_a_link` |
