# One SDP offer blocked a worker for 45 s, or retained 8 MB

Found by independent testing of access control. An `m=` line that repeated one payload type 128 times made 128 copies of its `a=fmtp`
value, and the value of each RTX format was split again for each video format.

A payload type is now listed once, and each value is split once. The list of `a=simulcast` had the same product with the attributes; its
first 16 layers are examined. Ordinary offers get the same answer.

Tests: `SdpTest.KeepsRepeatedPayloadTypeOnce`, `SdpTest.SearchesDoNotMultiplyTheCostOfLongLists`.
