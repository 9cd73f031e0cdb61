# A replaced site left before its revocations were copied

Suspected by independent testing of the operator procedures, and reproduced in a simulation: a change dropped the only site with the whole list while its successor was still copying it.

**Cause.** The steps of a change waited for the catalog and the event log, but not for the revocations.

**Fix.** A node also advertises that it is catching up while revocations are arriving.

**Cost.** A node whose list cannot be completed, because others are absent, delays a step for up to 5 s after its boot.

**Test.** `RevocationHandoverTest`.
