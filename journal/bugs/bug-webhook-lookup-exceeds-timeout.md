# A slow name server dropped all webhooks, and delayed the stop

Found by independent testing of dependencies. The 3 s of an attempt included the lookup, which takes 5 s while the first name server is
silent. libcurl then waited for its lookup thread, up to 20 s into a stop, and discarded the result.

The sender now resolves the host first, for up to 15 s or until the relay stops, into a cache that a failed attempt clears.
`CURLOPT_QUICK_EXIT` abandons an incomplete lookup. Without any name server, a batch now takes up to 94 s to be dropped.

Tests: `test_webhook_survives_lookup_longer_than_its_timeout`, `test_stop_does_not_wait_for_webhook_lookup` in
`tests/e2e/test_process_environment.py`.
