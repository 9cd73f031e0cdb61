# A few hundred addresses could hold every connection, and 20 GB

Known from [an earlier fix](bug-one-address-holds-every-connection.md), by arithmetic.

**Symptom.** The square root of N addresses could hold the N connections of a worker, each with about 200 KiB of requests.

**Cause.** Eviction needed one address with more connections than there were addresses, and input had limits only for each connection. A header of 16 KiB could also have 4,000 fields, each allocated separately.

**Fix.** A full worker also evicts while its addresses hold over 4 connections on average, so holding it takes N/4 addresses. Input beyond 16 KiB for each connection without a publisher shares 128 MiB, and its largest holder is evicted. A request has at most 128 fields.

**Cost.** A full edge whose clients share few addresses moves some of them to another edge, instead of refusing a newcomer from another address.

**Test.** `test_square_root_of_addresses_cannot_hold_every_connection`, `EvictsLargestHoldersOfInputBeyondTheirTotalLimit`, `LimitsNumberOfFields`.
