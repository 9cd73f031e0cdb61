# Running the workers on the control thread

In `steady`, a relay of the release woke up 4,300 times per second, and a third of its profile was the scheduler.
