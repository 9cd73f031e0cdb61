# `CApiTest.NamesInvalidArguments` failed now and then under ThreadSanitizer

Found by repeating the test: 2 of 25 runs reported a race between reading an exception's message and its destruction on the client's
thread. It is no real race: the reference count that orders them is in libstdc++, which is not instrumented.

`ClientThread::run_task` now passes the exception to the calling thread, which also destroys it. No suppression was added.
