# Two broadcasts shared a generation

Found by independent testing of client histories.

**Symptom.** Two encoders that started within 15 ms got one generation in about half of 40 tries. Deleting the superseded broadcast erased the running one.

**Cause.** A reservation only meant "at least this generation", so a registrar confirmed one number to both starts. Only the start nonce ordered them, but seals, deletions and the API use the generation alone.

**Fix.** A registrar reserves each generation for one start, and a ticket needs the same number from a quorum. A start that finds its number taken skips 1 to 64 at random; without that, two starts at a bare quorum can collide in every round.
Dividing the numbers among the registrars would need no retry, but the first generation would not be 1, and a member with a lost disk could repeat its numbers.

**Cost.** None without a collision. An edge or a registrar of 0.4.0 can still share a generation during the upgrade.

**Tests.** `GenerationTest`.
