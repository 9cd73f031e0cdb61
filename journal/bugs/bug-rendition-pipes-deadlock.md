# `zephyr publish` and ffmpeg deadlocked on the pipes of renditions

**Found by** independent testing of clients.

**Symptom.** The documented command hung for good, with a live session, when the source's audio paused for 12 s or ended early. 60 of 600 pictures were recorded.

**Cause.** ffmpeg interleaves the main output, so it holds its video for up to 10 s while no audio comes. The lower outputs have no audio and continue.
`RenditionInput` read them only 256 frames ahead, so ffmpeg blocked on their pipes before it released the main output.

**Fix.** The lower inputs are read 4,096 pictures ahead, which covers that hold at 240 frames per second. Without any bound, an unpaced writer
of a lower input would fill the memory; discarding its oldest frames would lose its rendition.

**Cost.** A lower input that is a file occupies up to 4,096 pictures of memory, 22 MB at 1.3 Mbit/s and 30 frames per second.

**Test.** `test_publishes_while_ffmpeg_holds_the_main_output_for_its_audio`.
