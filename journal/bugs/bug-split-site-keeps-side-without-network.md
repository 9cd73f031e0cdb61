# A split site keeps the side that reaches only a leaf site

Found by review, and shown in the simulator. The larger side of a split kept only its link to a site without other links. It won, so
both sites were cut off, although the smaller side reached the leaf and the rest of the network.

**Cause.** The election asked only whether a side had any link.

**Fix.** A side that reaches over half of the other sites ranks first. An exact count would move every client of the site whenever one
side notices a failure before the other. No cost.

**Test.** `LeafSiteTest.SideOfASplitThatReachesOnlyTheLeafLoses`.
