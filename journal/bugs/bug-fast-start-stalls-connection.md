# A fast start stalled the other streams of its connection

**Found by** independent testing of the clients.

**Symptom.** Another stream had no frame for up to 2.8 s.

**Cause.** The burst has no deadline, and was written without regard to the downlink.

**Fix.** A burst that would occupy the path for over half a deadline becomes an ordinary join. Pacing it would not help: its own live frames
would expire behind it.

**Cost.** Such a viewer waits for a keyframe. On a shared connection that includes a path that is fast but has not shown it.

**Tests.** `FastStartTest.IsRefusedIfItWouldDelayAnotherStream`.
