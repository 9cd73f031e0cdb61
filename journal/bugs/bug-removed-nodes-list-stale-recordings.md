# Removed nodes listed incomplete recordings and served deleted ones

Found by independent testing of the operator's tools. After an unforced removal of two sites of four, or one of two, a removed node that kept running answered listings with 200.

**Cause.** The last version never reaches the nodes that it drops. In the one before, they widen the shard of a small cell, and were a read quorum of it.

**Fix.** While nodes leave, a read of such a shard needs a member that stays. Sending the last version to removed nodes would not cover one that is cut off.

**Cost.** During the removal, those streams have no listing while every remaining member is down.

**Test.** `RemovedStoreTest.ListsNothingWithoutARemainingMember`.
