# Settling a write after its retry record has gone

## The problem

A retry record lasts 30 s. A job queue's forwarder that was cut off for longer could only say `UNCERTAIN`, which makes Celery queue a task twice and BullMQ fail a good job ([B711](bugs/711-errors-harmed-job-queues.md)).

The first idea was to keep every patient write's reply as pops' are kept, in a second record in the log. That is only half of the answer. It settles a write that ran. But in a cut, most writes in doubt never arrived,
and to run one afresh the group must show that it did *not* run. A missing copy shows that only if no copy has ever been left out, for want of room or by a leader of an older release.

## Options

| Design | Why not |
|---|---|
| Longer retry records for all | Every write would pay for them, at the peak too. |
| Longer records for patient writes | A busy queue reaches any bound in seconds. |
| Copies in the log, and a logged mark for each second in which one was left out | It logs each reply twice. It needs a new format level, and a rule for the marks in every handoff, restore and recovery. |
| Copies, and a mark that says "all are kept since then" | It must be there before the write. So idle groups would write it for ever, or the first write after a pause would have no cover. |
| Keep the last records of each forwarder that has fallen silent | It needs no confirmations. But it guesses at silence, and a burst before the cut fills the room. |
| **Each replica keeps them by itself, outside the replicated state** | Chosen. From format level 12, [snapshots and handoffs carry them too](#in-snapshots-and-handoffs). |

We weighed those by reasoning, and built only the last.

## The design

The forwarder marks the token of a patient write, in 22 of its random bits. A replica that applies the record of such an *awaited* token keeps it aside until it applies its confirmation.
It also keeps one number: the latest token time of which it may have missed a record. That rises when it drops a record, when it loads a snapshot, and when a time is closed for records that it never had.
A leader repeats a reply that it has kept, and voids a later token for which it has none.

- **Nothing new is stored or sent between nodes.** The mark is a valid UUIDv7, and the confirmation is the effect that pops already used. A leader of release 1.1 runs such a write as ever, and its followers keep the record all the same.
- **Replicas may differ in what they know, and each is right.** The number is what the closed times would be if kept records had not expired. Every way of losing records already had to close their times, so there was no new path to find.
- **The oldest record goes first,** since that costs only the tokens before it.

[void.murphi](../spec/void.murphi) has the rules, and shows that each is needed. One of them is that only a token's maker may confirm it, so a forwarder on a detour does not.

The price, at format level 11, is that a snapshot does not have these records. So a leader that has restarted during a long cut knows no more than before. Pops keep their copy in the log there for that reason.

## What it measured

With three nodes and a proxy, we dropped all that the nodes sent to the proxy for 45 s, while ten clients in database 1 each had a write under way and one waited in `XREADGROUP`.
Before, all ten got `UNCERTAIN` although their writes had run, and the reader lost its connection and its entry. After, all eleven got their replies, and each write had run once. Only the simulator has tried a write that never arrived, or a cut of minutes.

`valkey-benchmark --dbnum 1 -c 50 -n 100000 -r 1000 -t incr`, through a proxy with three nodes on four cores of a busy machine, made 9,700, 10,100 and 11,500 a second before, and 10,000, 12,900 and 10,500 after, in turns.
So any cost was within the noise. Confirmations gather for each slot, though. A patient login whose writes are all for different slots makes one more small write for each, which we did not measure.

## In snapshots and handoffs

Long cuts tend to come with restarts, so that price was paid when it mattered most. Level 12 has two new effects. `Vouch` says that a state's snapshots and exports have the records from now on, and a group logs it with its first write at that level.
It cannot wait for the first awaited write, since that may be the one that is lost. `Await` confirms a token, or keeps the record of a pop whose token has no mark, such as one from a proxy of release 1.1. It names its slot, so it follows a copy to the taker.

A snapshot gets a last section with the two lists and the one number. A handoff's copy begins with a `Vouch` that has the giver's number, and the taker notes that in the slot's tenure.
Its Take then closes the giver's times without forgetting them. Before, a Take made the taker forget for its own slots too.

| Question | Chosen | Rejected |
|---|---|---|
| Replicas differ in what they kept at level 11 | Each keeps what it knows, and the digests that scrubbing compares leave these records out, as they do the closed times. From a `Vouch` on, replicas that were equal stay equal, which the simulator's digests check | To reset all at the first `Vouch` would let scrubbing compare them. But `upgrade finish` would then itself lose the writes in doubt. |
| Where the giver's number travels | In the copy, from the replica that made it | Our first thought was the Take. But any later leader may send that, and it may know more than the one whose records were copied, so the taker could void a write that had run. |
| How a record travels once its retry record has gone | As a retry record that lasts 1 ms, so the taker needs no new code for it. Its 15 minutes begin again | An effect of its own, with a second way to attach a large reply. |
| Confirmed writes among the last 30 s of retry records | The copy says which they are | A taker, or a replica that loaded a snapshot, used to keep them all again. At over 1,000 writes a second they filled the 8 MiB, and crowded out those that mattered. |
| The second copy of a pop's record | It is made only at level 11, and `command/unconfirmed.go` can lose it when that level is no longer served | To keep it for unmarked tokens would have left two mechanisms for good. |

The rivals were weighed by reasoning, and not built. Pops and writes now share one bound of 8 MiB, where each had its own.

On three real nodes, the kernel dropped a proxy's packets for about 50 s. Twenty writes had run, twenty had never arrived, and twenty waiting pops had been given items. After 40 s, the nodes were struck:

| Meanwhile | Writes answered, as at level 11 | At level 12 |
|---|---|---|
| All nodes were killed, and started from snapshots | 0 of 40 | 40 of 40 |
| Two groups were split into eight | 10 of 40 | 40 of 40 |
| Both, on a cluster that had begun on release 1.1, gone back to it once, and then finished its upgrade | Not run | 40 of 40 |

The others got `UNCERTAIN`. At level 12 each write had run exactly once. All pops got their items in every run. Each figure is from one run, and the first column is this build with its use of level 12 switched off.

Without the second copy, large pops are faster. Three nodes, a proxy and `valkey-benchmark --dbnum 1 -c 50` shared three cores of a busy machine. These are requests a second, in three runs of each, in turns:

| Load | As at level 11 | At level 12 |
|---|---|---|
| `BLPOP` of 300 bytes | 14,500, 14,700, 14,200 | 14,400, 16,100, 13,100 |
| `BLPOP` of 50 kB | 1,170, 990, 1,150 | 1,690, 2,250, 1,990 |
| `INCR` | 17,000, 18,700, 20,100 | 17,400, 17,600, 19,300 |
