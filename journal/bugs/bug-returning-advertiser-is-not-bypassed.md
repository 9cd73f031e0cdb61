# A node that returned as the advertiser was not bypassed

Found by varying the simulator's seeds. A node that returned from its second outage could become its site's advertiser, and then kept its streams.

**Cause.** It had recorded its outage as one of all other nodes.

**Fix.** A cut-off node records its own outage, and forgets the absence of the others.

**Cost.** It also forgets their earlier outages.

**Test.** `SecondOutageTest.NodeIsBypassedWheneverItReturns`, with 200 seeds.
