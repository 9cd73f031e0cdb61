# Replacing a registrar stopped the index while another member was down

Found by independent testing of operations.

**Symptom.** In a cell of five with one member down, a replacement ended all acknowledgements, and every member answered 503.

**Cause.** Every member dropped its recovered state at the change, and then needed all the others.

**Fix.** A recovered member that stays keeps voting, as a registrar does. One member changes at a time, so a quorum of those that stay
intersects every old quorum, and the new member merges such a quorum. Members of a cell of fewer than three still recover again.

**Test.** `ReplayTest.AcknowledgesAfterReplacementOfMemberWhileAnotherIsDown`.
