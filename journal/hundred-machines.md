# Clients on their own machines, and 100 nodes on 50 others

## The question that one machine left open

Twelve nodes of the scale scenario with their clients fill four cores, so 100 need over 32, and on one machine all relays share one scheduler and
a network without queues. Does this version keep the promises through the four events when relays and clients are on separate machines, whose
networks and processors stall on their own? And does a delivered Gbit cost the same at 100 nodes as at 12? The second question needs a run of
12 nodes on the same kind of machine, which also checks the set-up before the larger cluster starts.

After the first run, the question for the second cluster: which violations remain once viewers request a keyframe after a stall of their
path, and the clients' machines stay below their network's limit? Eight of the 62 machines had lost over 40% of their time to steal, so the cluster has
eight spares, and runs the scenario once on the machines with the least steal and once with the worst ones. That separates the faults of the
system from those that a slow machine causes.

The second cluster's first run left violations to trace, so it was given back without the other. The question for the third: with slow nodes that
move their clients, and the other changes since, do two seeds keep the promises on machines that nobody has selected? A fourth, of 8 machines, gives the
cost at 12 nodes for the same build and rates.
