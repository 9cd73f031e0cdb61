# Where the time goes at full size

## The questions

Each was written down before its cluster started.

1. Is the limit of the machines' tunnels one of packets or of bytes? That decides how 1,000 relays fit on 256 machines. Three machines answer it.
2. Do five relays of 200, in 30 sites, stay below those limits, and with which placement? Do the scripts and the collection of the histories work? That takes 52 machines.
3. Where does the time go with 1,000 relays, and which promises hold? That takes 256 machines.
4. Does the run survive its slow machines once repair no longer multiplies packets? Which kind of halt polling stalls the fewest machines?
5. Do 512 clients on a connection relieve the client machines, and keep the promises? 100 relays on 26 machines answer it.
