# A network snapshot made every storage command four times as large

Found by `zephyr simulate --topology-changes`, in about one of 50 seeds. It was never released.

**Symptom.** A replay failed with "the storage queue of this edge is full": 83 segment requests had filled the campaign's 50 KB.

**Cause.** `NetworkSnapshot` had gained an inline array with one index for each site. It is an alternative of `StorageCommand`, so each request and each recorded frame occupied 608 bytes instead of 160.

**Fix.** The array is on the heap.

**Cost.** One allocation for each snapshot.

**Test.** A `static_assert` limits the size of `StorageCommand`.
