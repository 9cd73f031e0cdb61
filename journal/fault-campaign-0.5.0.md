# Random whole-system seeds of 0.5.0

A seed takes 5.7 s of a core, so 10,000 take 16 core-hours. They ran at the lowest priority beside other work, and did not reach that number.

| Build | Seeds | Failures |
| --- | --- | --- |
| d6d3aded | 4,000,000 to 4,002,599 | 3 |
| 2207f414 | 5,000,000 to 5,000,599 | 0 |

| Seed | Violation | Result |
| --- | --- | --- |
| 4000246 | A frame arrived after 510.6 ms | Not fixed, and not traced in full. A clock ran 23,000 ppm slow while another relay's shard was paused for 7 s; `deadline` assumes 400 ppm. The checker is unchanged. |
| 4000946 | A listing brought back a trimmed segment | [Fixed](bugs/bug-uncommitted-order-restored-trimmed-segments.md) |
| 4001880 | A position got another entry | [Fixed](bugs/bug-late-accept-replaced-a-listed-segment.md), except for a conflict under a broadcast's fence, which no seed has shown |
