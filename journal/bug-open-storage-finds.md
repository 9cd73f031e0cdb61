# Storage bugs without a fix yet

Found by independent testing of storage and of the backbone. No fix has been tried.

| Script | Cause |
| --- | --- |
| `pinned_playlist_changes` | A gap after the redirect is known to one process only. |
