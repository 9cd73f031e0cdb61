# The library accepted metadata that no frame would carry

**Found by** independent testing of the client library.

**Symptom.** `zephyr_send_metadata` returned true for an audio-only broadcast, and after the broadcast's end.

**Cause.** It checked only the item and the rate.

**Fix.** It also checks the publisher's state and the latest codec configuration. Before the first configuration, an item waits for a frame.

**Cost.** None.

**Tests.** `PublisherTest.RefusesMetadataThatNoFrameWillCarry`.
