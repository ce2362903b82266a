# B824: One fast clock and one stopped node made a healthy cluster refuse tokens later

A model that tested replication found this. One clock of three was 50 s ahead, and another node was stopped for 12 s, while a stock client wrote at a plain address.
After both were mended, every token was refused for 12 s.

## Cause and fix

With one node stopped, a node told forwarders the later of the two clocks that were left. Their tokens used up times that were still to come.
A stopped node's clock now counts in [the agreed time](../agreed-time.md). If a node has never heard some voters, and so cannot tell which clock is right, it tells forwarders the earliest whose time is not used up.

## Test

`sim.TestForwardersAreNeverToldATimeThatIsStillToCome` has minorities of fast clocks among three and five nodes, with the others stopped or never heard. The tester's script passes.

## Cost

While a node cannot tell, forwarders may date tokens by a clock that is behind. That uses up only times that have passed.
