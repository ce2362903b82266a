# B48: the Go client refused for two minutes at 30% load

Found by an independent review of `8d8a9ea`.

**How it showed.** An overload ended, but one call in a hundred was a write that took 600 ms. The client went on refusing most
calls. Three tests of overload had also been loosened, and their old forms failed.

**Cause.** The distance was what one lone call took, and stayed so until the link was next empty. A quick read made the writes' wait
look like a queue, and a network that had been slow hid a real queue. The rate was measured while the limit itself held it down.
And what came during a node's short silences was never counted as excess.

**Fix.** No call is special. The distance is at least the node's silence and at most the oldest call's wait, at all times. The rate
falls only while calls queue. A silence under 500 ms is part of the node's pace, and a longer one clears the excess. A limit ends for
distance at a second, not at 500 ms, which the old test from 700 ms away requires.

**Tests.** `dispatch.TestALimitEndsThoughOnlyWritesAreSlow`; the three as they were, `TestOverloadIsSeenThoughMostOfItComesInShortSilences`,
`TestOverloadIsRefusedFromFarAway` and `TestOverloadIsSeenAsSoonWhateverCameBefore`; and against refusing too much,
`TestNothingIsRefusedOnANetworkThatDeliversInClumps` and `TestNothingIsRefusedInTwoElectionsRunning`.

**Cost.** Under a limit, a node that answers in fits has a longer queue: in the model, 0.54 s against 0.39 with silences of 300 ms.
Silences of 400 ms with little between them look like overload, and can begin a limit.

**Review.** An independent review found the three tests to be as they were. One row of `TestWhatEndsALimit` ended a limit at 600 ms, which the test from 700 ms away
forbids; two rows now hold the second from both sides. In 700 random models, no limit outlasted its overload by more than 11 s. But in 10 with no overload, where a node fell silent again and again and the network
then slowed, calls were refused for up to 19 s, and by the old rule never: each silence added to the excess, and nothing took it off. Now what is made up for is taken off
(`TestShortSilencesDoNotAddUpOnASlowNetwork`), and overload is seen as before. Three remain, where a silence and the slowing together come to 0.7 to 1 s: about 3% of the calls of 30 s are refused, within 6 s.

A second review found that this remainder is common where it was sought: in a grid of 810 models with silences of 300 to 450 ms and a network that slows by 400 to 900 ms, at least 70 refuse, up to an eighth of the calls of 15 s.

**The remainder.** A queue was long at 500 ms more than the distance, and the distance shows one silence. But a wait at a node with time to spare can hold three: one that it could not make up for because the network slowed,
the one that the slowing made, and the present one. So a limit now begins only at a queue of 500 ms and two more silences, of at most 500 ms each. That is one term, and no new case. And a silence
that passed 500 ms between two intervals did not clear the excess; now it does. Raising the bound on the excess instead left some cases, as the rate that it goes by falls in silences.

Of 3,000 random models with no overload, silences of 100 to 900 ms and a network that slows to between 0.3 and 1.8 s, none refuses a call; about one in 90 did. Nor does any of a grid of 2,688.
The tests are `TestNothingIsRefusedWhenTheNetworkSlowsAfterAShortSilence` and `TestNothingIsRefusedHoweverSilencesAndSlowingMeet`.
The cost is that overload at a distant node, or one that answers in fits, is seen only once calls wait up to a second longer.

A third review saw both of those tests fail with the rule as it was.
