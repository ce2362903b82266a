# B1730: a pipeline runs twice if its last reply crosses its client's timeout

**Who found it.** The simulator, in its first hundred seeds with forwarders.

**How it showed.** A client with one timeout for a whole pipeline, as go-redis has, sent 161 writes that took just under its second. The last reply was on its way when the client closed and sent them all again. All ran twice.

**Cause.** The forwarder saw a connection end that was owed nothing, and had never been silent. That is also how a client ends that has read all its replies. Only the reset tells the two apart, and that comes a round trip later, when the copy may have run.

A client that resends only its unanswered writes has a wider gap. Its copy is not known if any reply crosses its timeout, or if its pipeline is being served and has writes that the forwarder has yet to take.
We know of no library that both times a pipeline as a whole and resends only part of it, so for real ones this too needs a reply that leaves within one trip of the timeout.

**Why it is open.** The forwarder could mark every pipeline that took 0.85 s and whose connection then ends. But a script that runs the same long pipeline twice would then get `UNCERTAIN` for all of the second, every time, to close a gap of one trip across the network.
A whole cure would keep the closed connection for a round trip, to see whether a reset comes, and hold back equal writes until then. That was not built. Redis runs such a copy too.

**Test.** `sim.TestAPipelineWhoseLastReplyCrossesItsTimeout` is marked. The seeded runs allow one more run for just those volleys, and count them as "reply crossed a timeout".
