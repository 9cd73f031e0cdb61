# The browser player drops audio beside video of 1 to 3 frames per second (open)

**Found by** independent testing of the clients.

**Symptom.** At 1 frame per second, a quarter of the audio played, without a warning.

**Cause.** ffmpeg's interleaving sends the audio in bursts of one picture interval. The player dates a burst by its last frame, so its start is overdue. A burst of 32 frames also
replaced the decoder, and each played buffer reset the count for the warning.

**Fixed in part.** The decoder takes 512 frames, and the page warns if over a tenth of the audio is dropped. A third now plays.

**Why it is open.** One second of audio that is ingested at one instant cannot be played within 500 ms of it. Shorter bursts would fit only with no time left for the network.

**Test.** `browser_drops_audio_of_low_frame_rate`, expected to fail.
