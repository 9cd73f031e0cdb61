# An open ticket channel started a broadcast after its key's removal

Found by independent testing of access control.

**Symptom.** A client requested a ticket and kept the channel. 13 s after the key's removal, a claim without a token was accepted there.

**Cause.** Only the message that opened a channel was authorized.

**Fix.** The claim checks the channel's token against the current keys. Its expiry is still ignored, as for any open connection.
In passing, a play grant that cannot be renewed is now tried once a minute, not at every ping.

**Test.** `NativeSessionTest.OpenChannelOutlivesItsTokenButNotItsKey`.
