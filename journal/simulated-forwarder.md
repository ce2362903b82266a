# The forwarder under the simulator

## The problem

Most of the bugs that fixes caused after release 1.0 were in the forwarder, and no seeded test ran it. Its rules lay in `client`, among 65 uses of clocks and 19 goroutines, and one call's state was spread over five fields.

## What we did

The decisions moved to [package retry](../internal/core/retry), which has no I/O and no clock. A call has a *doubt* (`Clear`, `InDoubt` or `Settling`) and a *stage* (`Prompt`, `InTries` or `Fetching`).
The client tells it what happened, and carries out the step that it returns. A stream decides what goes in the next batch, and what fails with one. [Package patience](forwarder-patience.md) has the other half of the rules.

We considered one `Step(now, event)` for the whole client, with its links and routes inside. But a wrong route costs only time, and the links are where the client's speed is. So we moved only what a right answer depends on.
The price is that the simulator has its own small stand-ins for the sockets and loops, and finds no bug in the real ones. It does not run a client's own tokens, detours, scripts, or a forwarder that pauses or dies.

Each seed draws two forwarders and eight clients:

| Of | Drawn |
|---|---|
| A client | its timeout, and whether that is for a reply or a whole pipeline; the length of its pipelines; whether it closes; how often, how soon, what and where it resends; whether its writes are all alike |
| A forwarder | its patience; how many requests it takes at once; the length of a try, from 0.3 to 10 s; how long it waits for an attempt; how often the network repeats one |
| The 30 s of a token | they stay a constant, but tokens are made up to 24 s old, and cuts last up to 105 s |

Every write pushes a value to a list, so the lists show how often each ran. Runs must not outnumber calls, no acknowledged value may be missing, and a connection's writes must keep their order.
An item may be lost only to a pop whose client has left. `TestForwarderSeeds` has mild faults, and so also forbids any error while all is well, and any error to a patient client unless a replica has restarted.
`TestRandomRunsWithForwarders` adds the forwarders to the ordinary runs, with all their faults and moving slots. The ordinary seeds' runs are unchanged.

## What it found

- The first 40 seeds had three writes that ran twice, all in pipelines that were being served when their clients timed out. One cause was fixed ([B1731](bugs/1731-a-reset-dropped-marks.md)), and the other is open ([B1730](bugs/1730-a-reply-crosses-a-timeout.md)).
- Our first guess was that only a client which no library resembles could do that. With that client left out, the next run showed it with go-redis's habits.
- It found nothing in the rules for tokens, tries and awaited records.

Six bugs are [planted](../internal/lab/sim/planted/forwarders_test.go), among them B710, B940, B711 and B1482, and a scenario catches each.
The random runs find them too: of 100 seeds of `TestForwarderSeeds`, 42 failed with B710 put back, and 4 with B940.

## What it cost

The client's `BenchmarkGo` turned out to be broken: its mock named another cluster, so it had measured only timeouts. Once mended, it took 710 to 961 ns a call before the move, and 722 to 898 ns after, in five runs each by turns on a busy machine. Neither allocates.
`client` and `forward` lost 167 lines, and package retry has 511, so the whole is larger. Each of the two seeded tests plays 100 seeds by default.
