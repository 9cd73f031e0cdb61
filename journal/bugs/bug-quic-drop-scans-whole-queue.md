# QUIC subscriptions without feedback stalled other viewers

Found by independent testing of access control, with 4,096 subscriptions on each connection. To drop the video that depends on an expired
frame, `SendQueue` scanned all later messages, once for each channel.

It now keeps the video messages in a set ordered by channel. Only a drop extends the set, so a session without drops pays one comparison
for each message. The longest stall of other viewers fell from 2.2-3.9 s to 0.18 s in one run.

Test: `SendQueueTest.CostOfDropsIsIndependentOfChannelCount`.
