# One token could hold every SRT connection of an edge

**Found by** a review of the limits.

**Symptom.** Callers with one stream's token filled the limit on publishers, so another stream's publisher was refused.

**Cause.** A connection that sends no frame claims nothing, so it supersedes no other, and stays for 30 s. Publishers are exempt from eviction.

**Fix.** A worker has at most 16 publications of one stream, with any protocol.

**Cost.** A further publisher of that stream must retry. A token for a prefix can still open many streams, as it may publish them.

**Test.** `test_callers_of_one_stream_leave_room_for_others`.
