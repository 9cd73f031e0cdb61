# A test took a loaded node for an idle one

Found by a repeated run of the tests of time bounds on busy cores: `test_inline_workers_keep_every_promise_under_faults` failed, because `cgk` had run
two inline iterations instead of none.

The test was wrong. Its publisher switch moves about half of the 80 publishers to `cgk`, which ingested 4,013 frames in 5 s beside their claims and segments.
The mean is thus over half of the threshold of 1,500 messages per second, which a backlog after the switch can reach; that peak was not measured.
`InlineControllerTest.FollowsMessageRateWithHysteresis` checks the threshold itself.

`test_workers_do_not_run_inline_under_light_load` now makes that assertion for all four nodes, under the same faults with six streams. The first test keeps
its workload and its other assertions.
