# The browser player dropped the center channel of 7.1 audio

**Found by** independent testing of clients, as a lead from reading the code; the test below confirmed it.

**Symptom.** With 3, 5, 7 or 8 channels of AAC or Opus, a stereo device played only front left and right, so speech in the center was silent.

**Cause.** Web Audio mixes only 1, 2, 4 and 6 channels by speaker, and otherwise drops those beyond the device's count. It takes four channels as
quadraphonic, although those of AAC have a front and a back center.

**Fix.** The player mixes these layouts into 5.1. `AudioData` names no layout, so the count and the codec select it: the LFE of 2.1 goes to the center,
and the back channels of quadraphonic AAC do too.

**Cost.** One more copy of the samples.

**Test.** `test_stereo_output_has_every_channel_on_its_side`.
