# A video pause makes `zephyr publish` skip a lower rendition

**Found by** independent testing of recent fixes. 0.3.0 has the bug too.

**Symptom.** The lower rendition has B-frames, and a lower frame rate or more B-frames than the main one. After a pause of 0.4 s or a timestamp jump, its viewers lose
the pictures up to its next keyframe. With B-frames only in the main input, the lower one is presented 67 ms late after a jump.

**Cause.** `RenditionInput::align_source` matches decode times, and assumes that forward steps are equal in all inputs. With a longer reordering delay, the step reaches
the lower input's decode times later, so a picture seems to lag by over `max_picture_delay`. The cause of the late presentation has not been examined.

**Fix.** Pictures are matched by presentation time; see [the timeline](../publisher-timeline.md).
