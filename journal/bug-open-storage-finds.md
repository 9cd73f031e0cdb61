# Storage bugs without a fix yet

Found by independent testing of storage and of the backbone. No fix has been tried.

| Script | Cause |
| --- | --- |
| `size_limit_repair_traffic`, `size_limit_blocks_repair_reports` | Each eviction is repaired to a store that evicts in turn, and an extent that every store refuses stays in the single-region count, which repair reports need at 0. Both came with the repair of evicted copies. Leaving it out of the count would hide a sole copy from the operator. |
| `pinned_playlist_changes` | A gap after the redirect is known to one process only. |
| `seek_beyond_timestamp_wrap` | Probably the 33-bit timestamps of MPEG-TS. |
