# Small mistakes by the thousand

## The problem

An independent review made 36 subtle mistakes in the core by hand, and 20 passed every scenario and 1,000 seeds. Nine of
those were real bugs. Our own [planted bugs](simulator.md) could not have shown that: we plant the bugs that we have
thought of, and those are the ones that we have tested for.

## Options

1. **More by hand.** It has the same blind spot, and every redesign of the core makes the list stale.
2. **A ready-made tool,** such as Gremlins or go-mutesting. Not tried. They compile each mutant and run whole packages
   against it, and ours are judged mostly from another package, the simulator, whose tests took over 4 s a time without seeds.
3. **A generator of our own, with one build.** Chosen: `internal/lab/mutate`, 650 lines.

It forces each condition, and each part of one, to true or false; moves the boundary of each comparison; takes either side
of each `min` and `max`; and leaves out each statement, each part of an assignment, each early exit and each `± 1`. Every
change is a switch in a copy of the source. A first run of each test notes which switches would have made a difference to
it, and a mutant then faces only those tests, cheapest first, until one fails. Seeds come last. A scenario that fails
because its script got stuck does not count: it never set its trap.

## Numbers

`go run ./internal/lab/mutate -cores 8`, on a shared machine. The first run had `-seeds 200`, and the core grew between the two.
A mutant is counted under the first test that kills it, and unit tests go first.

| | Before | After |
|---|---|---|
| Mutants | 1,472 | 1,596 |
| Killed by a unit test | 234 | 1,360 |
| by a scenario | 750 | 134 |
| only by a seed | 51 | 0 |
| by looping for ever | 20 | 17 |
| Survived | 417 | 85, each [with its reason](../internal/lab/mutate/harmless.txt) |
| Minutes | 10 | 8 |

## What the survivors taught

**A simulator that checks only answers cannot see a feature that is off.** Leases could be disabled in eleven different
ways, and all passed: reads were confirmed instead, and were right. The same went for trimming the log, deleting old
snapshots, and proposing a write in its own turn and not at the next tick.

**Rules that guard against a second accident were untested.** Each of these passed everything:

- a vote that is not written to disk, if its term already was;
- votes of an earlier term, or a rival's request for votes, counted towards a quorum that lets an amnesiac's word through;
- a standing that is lost with a new base record, or that improves at a reboot;
- a learner promoted before it has the entry that added it, and a replica deleted on an old report (the model checker shows that the first can cost a needed voter);
- a write that a snapshot may hold, answered as never applied;
- a snapshot or a log deleted before what replaces it is synced;
- the last frame of the log not synced at a start, and some thirty errors of the file system ignored;
- the only copy of a damaged directory set aside, and another node's directory taken for one's own.

Random runs seldom arrange two accidents at one spot. A scenario can, in thirty lines. But the core has no I/O, so a test
can also play all the peers of one replica, and put it in any state in five. So the new tests are unit tests: the model and
the simulator show that the rules suffice, and these hold the code to each rule. They take a few seconds together.

**One bug,** which cost only time: a replica that a heartbeat had exposed went on counting itself as heard ([bugs.md](bugs.md)).

**Code that did nothing** was deleted: a second round of sending in `Flush`, three resets of tallies that the next campaign
makes anyway, two halves of conditions, and a function that nobody called.

## After the data path was rewritten

Effects in the log, the overlay, `command`, direct writes and generations were all new, and the list of files in scope had missed much of
that. So whole packages are now in scope: `kv`, `command`, `group`, `consensus`, `recovery`, `membership`, `engine`, `disk` and `wal`.
`spared` names the few files that are only about speed, who leads, or what is reported. `leading` is left out, as it cannot cause a wrong answer.

`go run ./internal/lab/mutate -cores 10`, on a busy machine. The first run had `-seeds 0 -slowest 150ms`, so seeds and longer scenarios
might have killed some of its survivors; and it lacked `kv`'s tables and pages, messages, hand-overs and the engine's turn.

| | Before | After |
|---|---|---|
| Mutants | 3,113 | 3,493 |
| Killed by a unit test | 2,300 | 3,039 |
| by a scenario | 212 | 174 |
| only by a seed | not run | 0 |
| by looping for ever | 61 | 68 |
| Survived | 540 | 212, each with its reason |
| Minutes | 5 | 25 |

The last column has three mutants moved, which got their tests after that run; only they and their neighbours were tried again.
With every scenario a survivor took over three minutes, a third of that in one about who leads. Hence `-slowest`.

**No survivor showed a bug in the store.** These showed rules that no unit test or short scenario held:

- an error lost from a retry record, so that a write with a token was told of success;
- a group closed for a restore over another client's uncommitted write;
- entries applied twice at a start, which makes holds longer;
- a queued write of the log taken for durable before it was reaped, or though it was short;
- a suspect's acknowledgement of an earlier term counted in this one, and a suspect cleared by a snapshot whose base was not synced;
- a lease that a change of members brought back after a hand-over;
- a sweep that changed a frozen page, and a snapshot that was written on past an error;
- a group founded a second time, and one node's frame that speaks for another;
- nearly every check on a malformed op, message or snapshot.

**Two tests could not fail.** Those of the queue skipped when it said that it was unsupported, which is also what it says if
`O_DIRECT` is never set; they now ask the system. And replicas are compared by digest, but a digest of nothing passed.

**One argument was wrong.** A frame with a bad header was said to fail its data's checksum anyway. One with no data does not, and a seed showed it.

Six conditions and bounds that did nothing were deleted.

## The log and the disk again

Hollows, bridges and held directories came after the last full run, and many of their mutants survived. One that touches a sync, a checksum or a deletion
could hide a loss, so we went through all of them.

`go run ./internal/lab/mutate -only '^internal/disk/' -cores 8 -seeds 20`, with `judges` cut down to `disk`, `wal`, `kv`, `tree` and the simulator, takes about five minutes.
The first run skipped the listed survivors, and one scenario that was failing with no mutant on. Between the runs, `disk` gained the code that notices copies.

| | Before | After |
|---|---|---|
| Mutants | 943 | 1,027 |
| Killed by a unit test | 784 | 890 |
| by a scenario | 22 | 20 |
| by running out of time or memory | 23 | 24 |
| Survived, with a reason in `harmless.txt` | 27 | 36 |
| Survived, in the witness and the identity of a directory | 25 | 57 |
| Survived, elsewhere | 62 | 0 |

Two mutants got their tests after the second run, and only they were tried again. **None showed a bug in the store.** These rules had no quick test:

- a hollow spares the segment that ends with the first needed batch, and the one being written; and none is made after a release;
- a bridge ends at a release or a restart. A stale one would call a replica sound that had lost a write;
- a replica that wrote inside a hollow is doubted, and not deleted;
- a last frame that fails its checksum is damage if a bad sector lies in its body;
- the identity is written before the log, and the new format before any new record;
- only this node's set-aside directories are deleted, also under a relative path;
- the pages of a failed sync are dropped before the log is read.

Two mutants that had been listed as harmless were not quite: a leftover that is written over changes a copy made with hard links, and a file that was
already gone held up a deletion. These are the new entries in the list:

| Survivor | Why no test should kill it |
|---|---|
| `r.next.bridge` is not set to nil | The mutant keeps the value from before the statement, which is nil too. With the assignment deleted by hand, a new test fails |
| `surplus` takes `i > 0` for `i >= 0` | Only a start calls `Keep`, before any release, so the first segment is a kept one |
| Eight in `finish`, `load` and `advance` | A buffer is kept longer, or made again |
| The queue probes its flags at every write | One more system call |

Four older entries come near a sync or a checksum. `SaveSnapshot` syncs a directory once more. An interrupted `fdatasync` ends the process instead of being tried again,
which no test can bring about. A bad block that is not cleared fails its checksum anyway. And a file of starts that fails its checksum decodes to nothing.

**The 57 are not shown to be harmless.** They decide where a witness may be kept, whether it is renewed, and whether a directory is a copy. Seven are in code for macOS,
which is not compiled here. Tests on real processes are no judges, so we do not know how many those would kill.

`kv/tree` is in scope now. Of its 219 mutants, 33 survived. One of those let a fork write into the tree that a snapshot reads, and has a test now; one is listed. The other 31 are not sorted yet.

## Once more, with scrubbing

The same command, with all the judges, no longer built: a new untyped constant had become an `int`. Nothing in CI would have shown that.
It then left 54 of 1,077 unexplained, and the code that rereads files added some 45 more, because only a test on real processes ran it. None showed a bug in the store. These had no quick test:

- a reread segment's checksums, its chain of frames, its length and its absence, and a file of zeros;
- a condemned segment is deleted and never reused, and a small file is rewritten with what it held;
- spare segments stay during heavy writing, and a quarter of the log afterwards;
- salvage applies the entries that no disk knows to be committed, and stops at a witness or a log that it cannot read.

With those tests, and `-quick`, 50 of 1,118 survive unlisted. None decides a sync, a checksum or a deletion, but they are not shown to be harmless.
41 are about the witness and a directory's identity, and five about refusing a directory with too few voters. One opens a flawed segment that it then never writes,
one rewrites the log needlessly, and two are about an error that comes with part of a reread piece. Thirty names in `harmless.txt`, all outside the disk, are of code that has gone.

## The kinds that it does not make

A second independent review made 40 by hand, of the kinds that the generator leaves out: a wrong term or index, swapped
variables, reordered statements, missing fields and changed constants. These passed every test, and each now has one that fails with it.
The last column is from 1,000 seeds with the simulator's [guards](simulator.md).

| Mistake | Now fails | Seeds alone |
|---|---|---|
| A configuration has the term of whoever applies it | `TestWhatOneReplicaReportsAnotherCanUse` | yes |
| A report has no term | the same | no |
| Every configuration is decoded as a founding one | a test that went with that flag ([B2](bugs/02-old-founder.md)) | yes |
| Answers are tallied by node, not by id | `TestALearnerDoesNotAnswerForItsNodesVoter`, and a scenario that loses a write | yes |
| An id has 8 random bits | `TestEmptyReplicasDrawDifferentIDs` | no |
| A held vote is marked as it leaves, not as it is cast | `TestAHeldVoteKeepsTheStandingThatItWasCastWith` | no |
| A confirmation goes by the log's term | `TestVoterOfTheNextTermPromisesNothing` | yes |
| Leases allow for 300 ms of drift | `TestLeadersClockLoses500ms`, `TestFollowersClocksGain500msAsTheLeaseIsRenewed` | no |
| A follower is cleared by a commit that it may not hold | the guard on clearing, in scenarios | yes |
| A report older than the replica's own configuration dismisses it | `TestAReplicaIsGivenUpOnlyOnTheNewestWord` | no |
| Reads take the size of the new half for the old one's too | `TestReachedNeedsAMajorityOfEachSet` | no |
| A change is recorded before it takes effect | a test that went with the flag for being alone ([B2](bugs/02-old-founder.md)) | no |

All 40 are now killed, three of them only by seeds. A lease counted from the latest round, and not the promised one, gave a stale read in
just 1 seed of 1,000, so it has `TestALatePromiseCountsFromItsOwnRound`.

We have shown no wrong answer from the last three rows. The first of those breaks
M3, and the second holds up reads while a group grows. The third leaves the disk wrong, until the next record, about whether the replica
is alone, and a reboot goes by that.

Two tests could not fail:

- **The drift scenarios took the drift from the constant that they tested,** so they shrank with it. They now have the 500 ms of the documents.
- **`TestLongestLogIsOnAVoterThatThinksItIsALearner` passed without M3's learning of the commit.** Its old leader came back with the change but
  not its commit, and the old voters alone elected it. Now that disk hangs before the change, so every log that could win needs the
  newcomer. A planted bug keeps it so. With five voters and all up, four are a quorum without the newcomer, so that case still passes either way.

## Wrong guesses, and limits

- We took a guard of 2 GB against mutants that loop to be generous. One scenario needs 1.5 GB, and in the first run it killed
  four mutants that only waste memory, most likely by that guard. The guard is wider now, and what it stops is counted apart.
- Seeds do not clear up after the scenarios: 200 killed one in nine of what was left.
- A kill shows that a test notices the change, not that the change is a wrong answer. Many unit tests hold the code to
  what it does now, and will have to change with it.
- A forced condition is still evaluated, so its side effects stay. The generator does not change constants, swap variables, reorder
  statements or leave fields out of a literal. And it cannot find a rule that is missing; that is the model's work.
