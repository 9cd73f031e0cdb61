# PCM and DTS audio over SRT were dropped silently

Found by independent testing of the connectors. The broadcast had no audio, and the log no reason.

**Cause.** The program map's parser took these types for metadata.

**Fix.** They and the other registered audio and video types are refused by name.

**Test.** `ProgramMapTest.NamesUnsupportedAudio`.
