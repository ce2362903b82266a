# Leave any one suspect out

## The problem

[The first design](rejoining.md) had two ways back for a rebooted node: a new Raft id if there was a leader, and a fence
and a floor if there was none. It passed 100,000 seeds and twelve audits. Then a reader lost an acknowledged write with
it in half an hour, twice, and stopped a group for good in three more ways ([bugs.md](bugs.md)).

All five were where the two ways met. A node under a new id had given up its vote, so others waited for an id that would
never answer; we mended that by excusing an id whose node had another; that rule was wrong in an old configuration, and
for a directory that came back. The floor could be held by a learner; we mended that by counting only voters; a voter
could think that it was a learner. Each patch was right for the seed that prompted it.

## Options

All were worked on paper first, and the last is the one that [the model](../spec) checks.

1. **Always a fence.** One way back, and no heirs. But every reboot then deposes the leader of all of that node's groups,
   which the documents promise not to do, and the floor still needs its own cure for a holder that dies. Writing out its
   proof, we also found a hole. The fence is the witnesses' highest term plus two, and rests on nobody being more than one
   term ahead of a majority. But a fence itself puts a replica two ahead. With two disks deceiving one after the other, a
   forgotten vote can lie beyond it.
2. **Always a new id.** Raft's own proof applies, but after a power failure nobody is left to let anyone in.
3. **Put a term on a majority before asking for votes in it,** so that no fence is needed while there is a leader. That
   promise can itself be forgotten, and any number of such rounds falls to as many rollbacks in turn.
4. **Leave any one suspect out.** Chosen.

## The rule

At most one disk deceives. So let suspects take part as usual, but mark what they say, and believe a quorum only if it
would still meet every majority without any one of them: four of five, three of three. Whichever is the deceiver, the
library then decides what it would have decided with that node down. We add no decision of our own to Raft's. We only hold
back marked votes and acknowledgements, as a slow network might.

A suspect is sound again once it holds a committed entry that was made after it started. The first journal page says that
the forgotten vote cannot be dealt with without raising the term. That was a wrong guess. It is true of *confirming* a term.
But a candidate that has the forgotten vote lacks the new entry, and somebody in each of its majorities has that entry, so
it can never win. The new id had worked for just that reason: the entry that let it in was such an entry.

Gone with that: heirs, fences, floors, the reports of logs, the bound on terms and both pre-vote rules that kept it, and the
rule that a vote request waits for the disk. A reboot costs one empty entry, where it cost three changes of members, and
an election has one sync fewer.

## What the rule needed

Each of these came from trying to prove it, before any code. Each has a scenario that fails without it.

- **Votes are for an incarnation.** A rolled-back leader could ask the same voters for the same term, and the library grants
  an id twice. Leaving out a suspect does not help, as those voters are sound.
- **Suspects count only if they were heard of before the term began.** Otherwise a paused candidate can collect one answer
  from a deceiver that then recovers, and a second from the next. It takes two rollbacks during one pause, but it is
  within the documented faults. The price is that a leader steps down if it needs suspects that came later.
- **A heartbeat's commit index is checked.** The library believes it unseen, and a rollback can bring back an entry that was
  never committed.
- **A follower that has really forgotten gets a snapshot.** The library never resends what was acknowledged in this term. A new
  term would also do, in fewer lines, but it disturbs the leader.

## Two things that we could have dropped, and kept

The same argument covers a wiped disk: it could keep its id and count for nothing until it has caught up, and there would be
no new ids at all. But the machine that was replaced may wake up, with that id and a sound memory. Under two ids they are
just two members.

A disk that the witness shows to be old used to be set aside, which is how an old witness came to condemn healthy disks. It
could simply be a suspect. But then two such disks would be two deceivers, and any number of them is promised. So it has a
standing of its own, amnesiac, which costs one more case in the count. The witness now moves no file.

## What a reader found in it

The model passed the rules, and so did 10,000 seeds. An independent review then found five faults in half an hour, none in the rule itself.

- **The witness compared batch numbers.** A log whose numbers were all above the witness's was taken for one that had merely run without it.
  But after a rollback there are two histories, and the one given up can be the longer. That lost a write. A directory now
  records where it stood at each start that had no witness, and any other mismatch is amnesia.
- **A sole voter was taken at its word,** also as the incoming half of a joint configuration. That lost a write in a group that had shrunk to one and grown again.
  We excluded that half, in the code first. The model, once it allowed that rollback, showed two more ways within minutes. The exception was in the wrong
  place: a quorum now has none, but for a founder that was always alone, and a replica that is alone on its own disk is never doubted. (Those two went [later](bugs/02-old-founder.md).)
- **"Those it hears from" included a node with a hung disk,** so the leader never made way for the two suspects that could have replaced it.
  Our first fix added that case. Then the simulator found the same hole with no suspect in it, in a partial split, and one rule replaced both:
  a leader that commits nothing resigns if it has no quorum and the next leader might.
- A note of the last change of members was not lowered when the log was cut, which stopped all changes in an idle group.
- A message told the operator to put the newer directory back, which by then was doubted too.

It also found that we had weakened the simulator's audit of votes more than the new rule required, and that one ported scenario tested nothing.

A third reading found two more lost writes, with one cause, and again in the part that the model takes for granted: that the witness can tell two histories apart.
One backup, started twice, wrote the same first frame. Every fork begins with such a frame, so it now carries a random number. No rule changed.
We first put the number in each replica's record. A fourth reading lost a write with a directory that had no replicas; it is now [in every frame](witness.md).

## Why the old tests missed it

The losses need a rollback to *before a change of members*, in the moments when a new id exists but is still empty. The
simulator took its backups seconds before using them, allowed no rollback while another disk was recovering, and healed
the cluster before it asked whether a leader could be elected. Above all, we had chosen its faults by thinking about the same
argument that the code came from. [simulator.md](simulator.md) says what it does now.
