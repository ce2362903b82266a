# The audit of release 1.0

A model that wrote none of the store made this check, and all its verdicts are model-made. No person or outside firm has reviewed it.
The promises are numbered in [audit/promises.md](../audit/promises.md), where P126 to P130 are new.

**No run lost data or gave a wrong answer.** It found two ways in which requests across groups lose most of their throughput. Both are still there, and are among [the known issues](../docs/known-issues.md#limits-of-the-design), with no marked test.
One seed of the simulator in 103,020 missed the 5 s (B630).
The audit missed B640, in which `tappet recover` lost keys. [A close reading](review-of-the-client-and-merges.md) found that at the same time. No case here recovers from a survivor that has missed a handoff.

## The new cases

- **Pipelines across groups (P122).** Each of 12 callers owns five keys in different slots. It pipelines up to 15 reads, writes, transactions and scripts on one to three of them, at the proxy, a plain address or a cluster address.
  Each write stores its own number. So a read must see the last write before it that succeeded, or an earlier one that was left in doubt.
- **Operators beside a crowd (P126).** The proxy, a plain address and a cluster address each have 300 connections that count, and 30 that wait to be killed while they block, subscribe or queue a transaction.
  Others send `CLIENT LIST`, `CLIENT KILL`, `SLOWLOG`, `INFO` and the like, read the HTTP paths, and run `top`, `status`, `config` and `backup`. The banks of [the last audit](audit-journeys.md) run too, and nodes are killed and paused.
  Each list must name each lasting connection once, each count must be exact, and no log may show a crash.
- **Recovery while keys are lent (P111, P115).** Three nodes of one cell are lost amid transfers with another cell. A partial backup must finish. After the recovery, earlier and later transfers must be whole, and no key may stay lent.
- Two small cases try a tagged script outside its slots (P117), and an admin's commands from another user (P127).

As a control, one build let a request across groups overtake earlier commands, and had B620 put back. The first case found 27 breaches, and the second found two crashed nodes. The other cases have had no control.

The case of the crowd was wrong at first, in three ways. Its author corrected them before it landed.

- The audit's relay looks through every open file of every node to learn who has dialled. Beside the crowd, that took 90% of the audit's CPU, and its own calls waited for over 30 s. The case now goes without the relay, and so without cuts.
- It took `ERR this node's slots have changed` from `DBSIZE` and `RANDOMKEY` for a fault. The refusal is right, but the manual gave it only for `SCAN`. It now names the others.
- It required `tappet status` to exit 0 under a load that starved the nodes. It now asks once the load has ended.

## The runs

Real nodes had four cores, shared with other work, on a machine whose load average was mostly between 200 and 350.

| Run | Build | Size | Result |
|---|---|---|---|
| Pipelines across groups, while processes fail, while the network fails, and through splits | `f7fd81b8`, `d47b9d23` | 186,117 values read, 246 faults | Held |
| The crowd, two cases at once, with the relay | `f7fd81b8` | 326,849 checks of lists | **Failed on time.** In one, every answer was right, but 574 of 2,851 requests through the proxy took over 2 s, and the nodes were twice unready for 40 s. We stopped the other |
| The crowd, one case at a time | `f2b6f839` | 668,677 checks of lists | Every answer was right. **83 of 16,978 requests through the proxy took over 2 s,** and the case made its last two mistakes |
| The crowd, corrected, on cores that were less busy | `d47b9d23`, `16272a55` | 582,626 checks of lists | Held |
| Recovery while keys are lent, three times; the two small cases | up to `16272a55` | | Held |
| Ten older cases: banks through failing processes, networks and disks, merges and rot; feeds; salvage; recovery; a partial backup; an upgrade from `cd4e996` | `16272a55` | 549,351 operations | Held |
| The second auditor, with and without leases | `8f1196c1` | 1,860,872 operations | Held. go-redis reordered 2 of 8,562 pipelines at cluster addresses, which the manual warns of |
| Torture with journeys, at 28,000 a second, and with leases | `8f1196c1` | 3,312,687 operations, 16 faults | Held |
| Torture with journeys through the proxy | `8f1196c1` | 653,024 operations | Valid, but **it failed,** since only 36% of its requests were answered |
| All new cases but that of tagged scripts, once more | `4d26f9f8` | 165 faults | Held |
| The simulator's plain seeds, from 9630000000 | 58,000 on `16272a55`, and the rest on `f7fd81b8` and `d47b9d23` | 93,000 | One failed |
| Its seeds with journeys, merges, scrubbing, undeclared keys or groups side by side, from 9640000000 | the same three | 10,020 | One failed |

## The seeds that failed

**Seed 9630075500 misses the 5 s. That is B630, which is open,** and `3892c4e4` has it too. Four of a group's five nodes are up, and two of those have rebooted, so an election needs all four votes. Leases are on, and clocks drift by up to 25%.
The first election takes 2 s, and a snapshot almost 1 s. The leader then hands over to a node that stands without its last entry, and so refuses it its vote.
Nobody is elected in the next 2 s, and we have not traced why. The seed now has a marked test.

Seed 9640023013 of the runs with journeys said "a healed cluster did not settle in 1m0s" on `d47b9d23`. That is a false alarm.
The simulator was copying a slot of 1 MB in parts of 2 KiB, where a real node uses 256 KiB. It sent 813 parts in that minute at a steady pace, the backlog was shrinking, and clients were served throughout.

## Journeys on a shared connection

Torture with journeys through the proxy has now failed three times. The last audit blamed a shortage of CPU, and that was a wrong guess, at least for this run. Four runs of 15 s, with seed 1799436031, `--scripts 0.3` and `--watching 0.2`, show what it takes:

| `--forwarded` | `--journeys 0.2` | Fault | Requests answered |
|---|---|---|---|
| yes | yes | delays of up to 15 to 40 ms | **39%** |
| no | yes | the same | 100% |
| yes | no | the same | 100% |
| yes | yes | clock drift | 100% |

The rest is from reading the code. Torture puts all of its clients on two connections to each forwarder. If two requests of a connection share a slot and one of them spans slots, the later waits for every earlier reply,
and the connection takes nothing more meanwhile (`mayOvertake` in package `front`). Popular trains make that frequent, and each wait lasts for some commits. A cure would hold back only the commands that share a slot.

## A crowd that borrows one key

In the starved runs, a group was called stopped though all five replicas were up to date. So we sent one command over and over, from many connections to a plain address of `tappet dev`. Each row is one run of 8 s.

| Connections | Command | `OK` a second | `UNCERTAIN` a second | `/readyz` said 503 |
|---|---|---|---|---|
| 10 | `MSET own 1 hot 1` | 298 | 0 | 0 of 35 times |
| 100 | the same | 283 | 0 | 0 of 35 |
| 1,000 | the same | **63** | 562 | **25 of 35** |
| 1,000 | `MSET hot 1 own 1` | 16,703 | 0 | 0 of 30 |

A key is lent to one home at a time. Once its queue is longer than a request's deadline, most requests time out, and the rate of those that succeed falls too.
A leader that has held any request for 1.4 s calls its group stopped, which makes all of its nodes unready. Yet another key of the same slot took 175 writes a second from one client, with no error.

## Each promise

*Held* means that these runs tried it and found no breach.

| Result | Promises |
|---|---|
| Held | P1 to P6, P10, P11, P97, P98, P103, P106, P115, P117, P120, P124, P126 |
| Broken | P7, in one seed (B630). The 1.8 s of P93, and P38 by the audit's limit of 40 s, both only in starved runs. P55, since a group that takes writes can be called stopped |
| Partly checked | P73: only the upgrade. P111: see B640 above. P122: the order, but not the number of commits. P123: not the thresholds. P127: not the profiles |
| Not checked | P128 to P130, and the figures of speed |

The other promises were checked only as far as the usual loads and torture touch them. Their own cases were not run.

## The manual

The model read every change to the manual, the README and the changelog since `3c53905a`. No step of the upgrade changed. The thresholds and fine print that left the manual are in `spec/`, or beside their packages.

- One promise was lost, and is back: a node with time to spare slows nobody.
- One is narrower, because the old one was untrue. BullMQ needs `enableReadyCheck: false` at a cluster address.
- The headline figure is lower, because it was measured again.

## The changes to tests since `f41d9df6`

The model read every change to an existing test or helper up to `2f3efff8`. **No check of lost data or of a wrong answer was eased,** and no existing test got a mark.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `e2e.AskLeader` bears a refused connection | Yes. A node that has just started need not listen yet | **It was weaker,** since it passed over that node. It now waits for it (`01964955`) |
| The comparisons with Valkey begin a script again at a new leader | Yes. A leader that is short of CPU may hand over | On every reply, yes. **It is weaker on elections.** It bore any number of changes of leader, and now bears two |
| BullMQ's test turns off ioredis's ready check | It rested on a fault of ioredis, which its author also showed on Valkey | The assertions are the same, but **it no longer covers the default settings** |
| `sumOfTerms` takes the later of two views | Yes. A stale first count made the founding look like elections | Yes. The first count gains only terms that had already begun, and the second can only rise |
| `3892c4e4`: the audit's scripts declare a bare tag, and `BLMOVE` may wait at the proxy | Yes, once tagged scripts could no longer leave their slots | Yes, and it adds a check. The refusal of tagged scripts now has a case |
| The simulator's deadline for a blocked request after a pause | Yes. It mixed true time with the node's clock | Yes, by the node's clock, as in the rest of that audit |
| The test of a client that does not read gives the ticks itself | Yes. It also timed the machine | Yes, with the same load, and all of the grace passes |
| The test of the shared window runs no command after its release | No, only costly | Yes. Nobody read those replies |
| Lua's tail calls go 21,000 deep, and not 100,000 | Yes. It came near a script's 100 ms | Yes, for tail calls, since that is still deeper than the stack |
| `TestTheLogIsKeptWhileAFileIsMissing` always writes its keys | Yes. It could look for keys that it had not written | Yes |
| Three tests of `client` lose a live client, a real clock and a double close | Yes. They raced | Yes |
| Two tests wait, one for preferred leaders before its faults, and one for a node to start before its last backup; `IncrementOnce` follows `MOVED` round twice | Yes. They assumed what is not promised | Yes |
| Four tests move to `chaos/loads`; rigs hold their ports; failures keep stacks; times are logged; a planted bug follows its line | No | Yes, and CI still runs them all |
| The planted read of a lent key must fail a new, directed scenario | Yes. The random one met it only by luck | Yes. The random one is unchanged, though it no longer meets that bug |
| The simulator notices a lock that is taken twice | It missed B530 | Stricter |
