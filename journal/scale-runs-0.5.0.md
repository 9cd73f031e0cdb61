# Runs at scale for release 0.5.0

[Where the time goes](where-the-time-goes.md) has the table of the latest run at full size. This entry has the questions, every run, and the traces of the stalls.

## The questions

Each was written down before its cluster started. 32 cores hold about 100 relays of the scale scenario with their clients, and have one scheduler and no queue in the network, so they answer none of them.

1. After the bug fixes and before any work on speed, which promises do 300 relays on separate machines keep, where does their time go, and what causes the stalls that have no stalled machine at either end?
2. Do two seeds keep every promise at 300 relays after the first gains and the fixes for those traces? Do the machines carry twice the share of full-rate, recorded phones?
3. Do two seeds keep every promise at 300 relays with all the work on speed?
4. In both of those runs one client machine lost 40 to 70% of its time, and its tunnel saturated. Do two seeds keep every promise if the same clients have 30 machines instead of 15?
5. Seed 1 did. The load generator was late in the run of seed 2, which makes it inconclusive. Does a second seed keep every promise? Only then: which promises do 1,000 relays keep, and where does their time go?
