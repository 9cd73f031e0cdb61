# Chromium cannot seek in open groups of pictures with B-frames (open)

Found while [testing recovery points](../recovery-points.md), where an added SEI message and an earlier IDR picture both failed. The first slices remove
reference pictures that a seeking decoder lacks, which Chromium makes fatal.

Only generated reference pictures worked there. They cannot go into a replay: a player fetches the same segment after a seek as in sequence, and in
sequence they would replace the real references of the leading B-frames. A fix needs transcoding; we made no further attempt.

**Test.** `chromium_cannot_seek_in_open_gop`, expected to fail.
