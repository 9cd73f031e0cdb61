# A QUIC client that returned to its previous address aborted the relay

Found by random QUIC frames from changing ports, within seconds. It takes only a packet from a new address and then one from the old
address before the validation ends, so an unstable NAT can cause it too. ngtcp2 1.11 then restarts path MTU discovery, and asserts that
`no_pmtud` is not set.

Discovery is now enabled, with one probe size that fits no buffer, so still no probe is sent.

Test: `QuicConnectionTest.FollowsClientBackToItsFirstAddress`.
