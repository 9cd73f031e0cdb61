# Copies in a truncated log file stayed durable

**Found by** independent testing of storage.

**Symptom.** The log files of a running store were truncated to 0. The segments of the open file stayed listed as durable, and were not repaired.

**Cause.** The next write went to the old offset, which filled the file's start with a hole, and the file check accepted any bytes that it could read.

**Fix.** A file that is shorter than what was written gets no further write. The check verifies the file header, the last record's tag
and the size. Only a change to invalid is reported, or a file with a damaged header would be read in full at each of its checks.

**Cost.** One `stat` and one HMAC per second.

**Limit.** Zeros between an intact header and an intact last record are found by a read or by the scrubber.

**Tests.** `TruncatedLogTest`.
