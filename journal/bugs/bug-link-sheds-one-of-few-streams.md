# A link shed one of few streams beside an idle path

**Found by** varying the simulator's seeds. Viewers stalled for 1.3 to 2 s.

**Cause.** Streams leave an overloaded link at random, and of few streams too few may do so in the second before it sheds. The shed level applied with the next frame,
but a move had to wait for the stream's next rebalance, and then for a keyframe.

**Fix.** The review that would shed a stream first moves it, with a probability at which the alternates could take the link's whole load.
An earlier attempt moved two more streams on average before the shedding; it shed as many frames and missed 12% more.

**Cost.** One search for alternates per stream that is about to be shed. If they have less spare capacity than the link has load, a stream can still be shed for a while.

**Test.** `PlacementTest.MovesOneOfFewStreamsBeforeTheirLinkSheds` shed in 3 of 100 runs.
