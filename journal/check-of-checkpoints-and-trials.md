# An independent check of checkpoints, trials, shared loans and fields

A model that had written none of the code read what had changed since `cba22a2e`, and added P142 to P148 to [the promises](../audit/promises.md). It then recorded what clients sent and got back while nodes failed.
It found one wrong answer, by reading: [B2260](bugs/2260-a-rider-shortened-a-field.md), in which a field's hold could end early on a shared loan. No release has it.
The runs found no lost write, stale read or doubled write, and one broken promise: [B2261](bugs/2261-a-lease-answered-writes.md), in which a minority with a lease answered the repeat of a write. Both are fixed.

Two to four clusters shared five cores, often with a compiler. So the loads were light, and threads seldom ran at the same instant. The runs add up to about 20 minutes.

## The new load

The audit's mirrors give up their keys whenever a fault leaves them in doubt, so little of their data lives through a chain of patches. The cases P142 therefore have four new kinds of users, all at once.

| User | What it does | What must hold |
|---|---|---|
| [Keepers](../audit/keepers.go) | Edit long strings and large collections beside 20,000 keys that seldom change, also across groups. They resend each write with its token. | Each reply is Redis's. So is every key after a restart of all nodes, and again in a restored backup. |
| [Gauges](../audit/gauges.go) | Send pipelines of a script that seldom writes, directly and through forwarders. Its source changes every second. Some raise two groups' keys in convoys. | No count is older than one that was told, or out of its pipeline's order. No raise runs twice. A token gets the same reply again. |
| [Holders](../audit/fields.go) | Hold fields directly, on loans and in copies, and keep asking for the time that is left. | No answer shows an end that is early by over 3 ms, and no field comes back. |
| A reloader | Replaces a function three times a second, while eight callers use it. | No key gets an older version than some key has had. |

The replicas compare their digests every 2 s, and a backup is taken and verified every 8 s.

## What ran

The audit's runs were on `8689856a`, which has the fix. The last three rows were on `0f53e75e`, with `-tags checked`.

| Faults | Keepers' replies | Gauges' | Holders' | Result |
|---|---|---|---|---|
| 9 kills, each aimed at a node with an unfinished checkpoint, and some of all nodes | 107,000 | 444,000 | 33,000 | Held |
| 12 splits of the network, delays and pauses, with leases | 88,000 | 165,000 | 10,000 | Held |
| 5 patches spoilt or nodes wiped | 93,000 | 251,000 | 15,000 | Held |
| A split from 10 groups to 28 and then merges, with 6 faults | 96,000 | 304,000 | 19,000 | Held |
| Full memory with restarts, and two nodes that can write no file | 143,000 | 636,000 | 66,000 | Held |
| A rolling upgrade from 1.1.0 with two nodes going back, `upgrade finish`, and 4 more faults | 108,000 | 523,000 | 10,000 | Held |
| `tappet torture`, with scripts, journeys and a hot seat: 8 faults | | | | Passed, with 686,000 operations |
| `tappet bench backend --journeys 0.3 --rush 6000 --event kill` | | | | Valid, with 109,000 operations. It was overloaded, and 41,000 requests timed out |
| `tappet bench backend --journeys 0.3 --proxy --event pause` | | | | Valid, with 51,000 operations |

Later runs were on `29391bd0`. The spoilt patches held again, now with so low a `GOMEMLIMIT` that copies come from files. So did P132, and the backend load with journeys. P122 with leases showed B2261.
One run of the kills with `-race` reported no race, but was stopped after 75 s, before its final reading.

At the end of a case, the five nodes came back from 13 to 650 patches.

The simulator now has [trials](../internal/lab/sim/trials_test.go) too: 40 random runs with handoffs and loans, in which 17,700 scripts were tried, a deposed leader in a rush, and late copies of attempts that had lost. All passed.
Two planted bugs show that the last two can fail.

To see that the audit can fail too, one build lacked the rule that a trial may not pass a write of its own connection. The gauges caught that within seconds.
The same build counted how often a transfer or a backup was read from files, which was nearly every time.

## Mistakes in the new cases

Three first runs failed for reasons of the cases' own, which were then changed. No other promise was broken in them.

- The upgrade sent `FCALL` to a proxy of 1.1.0, which has no functions. Those callers now avoid the proxy.
- No merge began while a backup was taken every 8 s, as [the thresholds](../spec/thresholds.md) say. That case now stops its backups before the merges.
- Three rounds of filling did not fit in the 172 s that the run was given. There are now two.

## What was not checked

- Load near a node's capacity, and so most races between trials or between the helpers that apply entries.
- Wall clocks that differ, under the new load. B2260 needs those, so only its own test shows it.
- Pops through numbered batches, and giving a key back with its expiry, whose code was only read.
- Patches of states of more than about 100 MB, a loss of power under real processes, feeds on hashes whose fields expire, the archive and the standby.

## On the final code

The model that led the work ran the checker's eleven strongest cases again on `a2c73d63`, which has the tallies and every fix above. They ran side by side, at first beside other tests.
Ten passed: resends, pipelines, nodes killed while they saved, network faults, spoilt patches, splits and merges, full memory and disks, a rolling upgrade, torture and a rush.

The eleventh, journeys through a proxy, never began, because one of the generator's first bookings timed out. A run with an event gives those only 500 ms too, and the machine was overloaded.
Run again by itself, it had a valid history of 110,092 operations. The same failure to begin was seen [on real machines](real-machines.md#two-wrong-ways-to-load-a-large-cluster), and we have traced neither.
