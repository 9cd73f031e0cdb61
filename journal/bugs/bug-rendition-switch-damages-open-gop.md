# A rendition switch in an open group of pictures delivered damaged pictures

**Found by** independent testing of the clients.

**Symptom.** At each switch, `zephyr watch -o` wrote three pictures that were in neither rendition.

**Cause.** The B-frames that follow a recovery point and are presented before it refer to pictures that the viewer got from the other rendition.

**Fix.** After a switch, the edge reports those leading pictures as disposable gaps.

**Cost.** The previous picture stays for their duration.

**Test.** `RenditionTest.SkipsLeadingPicturesOnlyAtSwitch`.
