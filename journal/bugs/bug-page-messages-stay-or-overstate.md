# Two messages of the pages were false

**Found by** independent testing of the pages. "Using 400 ms" stayed after the slider had moved, and the dashboard said "failed repeatedly" after one cut.

**Cause.** Nothing cleared the notice, and a link is withheld after its first failure too.

**Fix.** The slider clears the notice, and the dashboard says "has just failed".

**Test.** `test_notice_of_an_invalid_delay_ends_with_a_new_delay`, in Chromium.
