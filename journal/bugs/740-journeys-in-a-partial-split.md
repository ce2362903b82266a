# B740: with three broken links, a third of the journeys between two leaders failed

**Who found it.** A model that tested a record of requests against every promise, on real processes of 0d1a02ad.

**How it showed.** Of five nodes, n3-n4, n2-n3 and n4-n5 were cut, so every node reached a majority. About a third of the `MSET`s between groups of n3 and n4 got `TRYAGAIN`, each on keys that no other client wrote.

**Cause.** Each letter took a relay at random. Only n1 would do, so a question and its answer got through one time in nine, and were tried every 200 ms.

**Fix.** A node remembers which one brought it a group's latest letter, and writes back that way too. It finds the first way by the search that B735 describes.

**Tests.** `sim.TestTwoLeadersLendThroughTheOneNodeThatReachesBoth`.

**Cost.** While two leaders are cut off from each other, a letter is sent three times and not twice.
