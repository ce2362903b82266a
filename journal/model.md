# A model before the code

## The problem

The first recovery protocol passed 100,000 simulated seeds and twelve audits, and a reader broke it in half an hour
([suspects.md](suspects.md)). The shortest of those losses takes 22 steps in one order, among them a move, a wipe and a
rollback. Random faults do not line up like that. A checker that visits every state of a small group does not need luck.

The rules, the model and all figures are in [spec/](../spec). This page is about the choices.

## Which checker

Debian has Spin and Rumur. Spin is faster for each state, and can sample a space that it cannot finish. Rumur uses all cores,
merges states that differ only in the names of ids, which is up to 120 to one with five voters, and its language has
records and functions. We wanted a model that can be read as the statement of the rules, and answers that say "all", so we
took Rumur. We did not write the model twice, so the comparison is a judgement and not a measurement.

Rumur then turned out to be slow: 5,000 states a second on one core, half of it in two routines that unpack a variable of any
width. Short cuts for variables that fit in a byte ([fast.h](../spec/fast.h)) made it four times as fast, and at `-O1` the
checker compiles in less than half the time. Writing and compiling a checker for each size is still most of what the test costs.
Rumur copies a routine at each call, and a variable's whole type at each mention, so small records passed as parameters matter:
with everything in one record and reached through aliases, writing a checker took 25 s in place of 8.

## Making it small

A model with a bag of messages and a copy of each old disk would not have finished with three voters. The
[README](../spec/README.md#why-so-little-state-is-enough) lists what we did instead. Three ideas did most of it.

- **A rollback goes to the first state.** "Any earlier state" seemed to need the history of every disk. But old appends may
  still be in flight, so a replica that has forgotten everything can be led to any state that it once had.
- **Messages are facts about a leader's log,** so nothing is ever in flight.
- **R1 removes nodes.** The old protocol reasoned from one id to another on the same node, and its model needs a relation
  between ids and four more rules. In the new one a wipe is no step at all. How little the model needs was the best evidence
  that the design had become simpler.

Two smaller ones halved the states each, on a move with a deceiver: forgetting acknowledgements of what is committed (1.12M
to 0.53M), and letting a follower learn of a commit only as it stands (to 0.29M). Exact symmetry, in place of Rumur's
heuristic, saved under 1% there and took five times as long.

## What it found

The core of the design passed at the first run, and has passed since. The edges did not.

- **A candidate that learns of a commit can win though it is no longer a voter,** and the library then panics. So a report ends
  a campaign.
- **A learner must have acknowledged the entry that added it.** Otherwise an old id that has been added again can become a
  voter, and then delete itself on a late report of its removal.
- **A group of one.** See below.

It also corrected us about what is needed. We thought it unsafe to take a reported commit without the reporter's term, as the
library acknowledges anything below its commit index unseen. The false acknowledgement is real, but no wrong answer follows:
the stale leader's majority must include someone who voted for its successor, and that one has the term already. Nor does a
replica need to forget the answers of an incarnation that has been replaced. And R5's demand that a replica *hold* the entry
that clears it can be dropped with three voters and one deceiver, but not with a change of voters and two. A rule that looks needless at one size may not be.

## The model was wrong too

Nobody can check a sole voter, so the first rules took a suspect at its word if it was alone, and the documents exclude a disk
that goes back to a time when it was. The first model excluded more: any disk that had *ever* been alone. It passed. An
independent review of the code then lost a write in the gap, by shrinking a group to one and rolling that disk back to before.

The first mend distrusted a sole voter in the incoming half of a joint configuration. With the model's assumption made exact,
the checker broke that mend in seconds, in two ways: through the outgoing half, and through a report that makes a rolled-back
replica sole again. So the count no longer excuses a sole voter. Instead a reboot raises no doubt in a replica that its own disk
makes the only voter, which is the documented limit and nothing more. One exception came back, so that growing from a single node
needs no operator: a founder that has always been alone has no earlier state that the fault model allows. It is the one disk
whose history the model has to keep. That exception was wrong too, and both are now gone ([B2](bugs/02-old-founder.md)).

An assumption in a model is a claim like any other, and the checker cannot test it. Each that remains is a switch, and is
worded as the documents word it.

## Copies of a directory

An independent review lost a write with one old directory and no reboot. A node ran on another machine for a while, and went
back to the first, whose idle witness took the old copy for sound. The model had no such fault: in it, a rollback was either
exposed or made a suspect. With the fault added, the checker loses that write in 18 steps.

No local file can know that its directory has since run elsewhere, so the peers must. The log now records a generation for
each replica, and the same record clears it. That replaced the heartbeat that named an incarnation, and the leader's own case.

| Option | Outcome |
|---|---|
| Every request names the addressee's generation, and an addressee that has a lower one turns amnesiac before it answers | Not modelled. It needs a field in five kinds of request. On paper it also fails with leases: a request sent before the record was made reaches the old copy after the new one has voted in a later term |
| The receiver of an answer compares the sender's generation with its own log | Taken. Messages already say who sent them, and safety does not wait for the old copy to find out |

What the model changed:

- **A record must outlive its member.** Otherwise the old copy joins again with its low generation, and the newer copy, which
  has been idle since, is the one that deceives. Nothing outdates it.
- **A replica that becomes sound must acknowledge again.** A change that it acknowledged as a suspect could not commit, no other
  change could follow, and in an idle group the next suspect stayed one. The check that every replica can become sound found
  this at its first run.
- **A copy deceives before anything has gone back.** The answers that it gives on the second machine are the ones that will be
  forgotten, so they must not share a quorum with another deceiver's. With five voters that gives two leaders in one term.

One gap was found by reading. An old copy that hears only from leaders never finds out in a group that cannot elect without it, and
an operator's vouch does nothing for a replica that takes itself for sound. So a report tells it too.

We expected to need a further limit, one old copy at a time, as two of them and a laggard are a majority of five. It follows from the
others. The second copy was taken after the first was outdated, so it or the laggard holds that record.

The same review found that a leader was sound before its disk was, and that the model weighed a held answer at the sync where the
code weighs it as it is made. The model had both all along, and showed them at a size that nobody had run: a move, a slow disk, a
crash and two deceivers together, one entry and one deceiver beyond "move, slow disk".

## Would it have caught the old faults?

Yes, all six, with three voters and at most five entries. The two losses of data take one to three million states with no
steering but the budget of faults. We knew what to look for, though. The old protocol's model makes an inquiry one step, so it
could find faults but not show that there are no more, and we chose each size with its fault in mind.
That model shared most of its files with this one, and was deleted when generations changed them. Commit ecca3b1 has it.

## Wrong guesses

- The model let a replica know of the commit that clears it without learning the term. With three terms and a slow disk, a suspect
  then cleared itself while it led an earlier term, and committed there. No message of the protocol tells a commit without its term.
- Five switches survived their first test. Two needed a larger size, and one is the term above. In the other two, the model had thrown away the very message that the rule guards against:
  a vote, and a clearing, for an earlier incarnation. A model that passes proves little until each of its rules has been seen to fail.
- "Every move can end" passed with two rules removed, because a further fault or a stale map could always shake the group
  loose. It now has to hold after those have ceased.
- The model listed as former only the voters that left, so after adding a voter it had no seal. The progress check failed, and
  the code, which lists the whole old half, was right.
