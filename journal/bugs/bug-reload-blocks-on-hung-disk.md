# A reload on a hung disk stopped the admin API and SIGTERM

**Found by** independent testing of assumptions about the kernel, with a frozen file system.

**Cause.** The reload wrote and synced `token-key-source` on the thread of the admin API and the signals. The site ids had a similar fault: the control
thread waited for one write before the next, and started a thread for each, which throws at the task limit.

**Fix.** One thread, started with the relay, writes both files in order. A reload is applied at once, and logged once its file is written. The process still
waits for those writes before it exits.

**Test.** `test_reload_on_a_hung_disk_leaves_the_admin_api_running`.
