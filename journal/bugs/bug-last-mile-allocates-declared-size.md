# One byte at a large offset allocated a whole last-mile message

Suspected by independent testing of access control. `MessageAssembler` reserved the declared size and zeroed it up to the chunk's offset:
up to 8 MiB for a publisher's packet. Overlapping chunks also completed a message with a hole of zeros.

Chunks after a hole are now stored separately, the buffer grows eightfold as bytes arrive, and an overlap with a later chunk is an error.
A message above 9 KB is copied once or a few times more.

Tests: `MessageAssemblerTest`.
