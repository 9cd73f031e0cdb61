# HTTP requests aborted the relay or grew without a limit

Independent testing of access control found that a trailer field of 70,000 bytes aborted the relay on the HTTP and admin ports,
and that the admin port buffered an endless chunk extension. Reading Beast 1.81 found two more, both confirmed on a relay:

- A valid chunked request aborted it if TCP delivered `0\r\n`, `\r` and `\n` separately (assertion `n >= 5`).
- A header of any size was stored if each read ended just after a field.

Beast's `header_limit` applies to each call, and not to chunk headers or trailers; above 65,535 bytes it throws. Both ports now use
`HttpRequestParser`, which limits all three to 16 KiB and never resumes a chunked body with less than 5 bytes.
The admin port answers a malformed request with 400, and ignores a body of up to 64 KiB instead of closing the connection.

Tests: `HttpRequestParserTest`, `AdminServerTest.LimitsChunkHeaderAndTrailer`.
