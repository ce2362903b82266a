# Cutting the logs by marks

**The problem.** A backup stops all loans for a moment, and freezes every group. A continuous archive cannot do that four times a second, and yet each second that it restores must be one state of the whole cluster.
Groups have separate logs and separate clocks, and loans and handoffs run between them.

This page is about the first step, which is the marks. [spec/marks.md](../spec/marks.md) has the rules. [archive-writer.md](archive-writer.md) is about the archive, which came later and turns them on.

## The options

A model studied these in a small seeded program, before anything was built.

| Cut by | Seeds of 3,000 that tore a write | Verdict |
|---|--:|---|
| Wall clocks that are perfect | 0 | No machine has one. |
| Wall clocks that differ a little | 1,243 | A wrong clock must not cost a right answer. |
| Marks that travel with every letter | 0, and 0 of 30,000 | **Chosen.** In 6% of the seeds, a cut had the later of two unrelated clients' writes alone. |
| The same, with replies held until all groups have the mark | 0 | It closes that gap, but one slow group would delay all. It was not built. |

That program did not catch a group being retired too early, so that rule was only reasoned. The Murphi model finds the torn write after 101,365 states, and `TestCutsAreWholeThoughALenderIsMergedAway` plays it on the real code.

## Where we left the study's design

- **A mark need not begin an entry.** The study had the leader seal its open entry first, and warned that a request in slices keeps one open. Instead `Overlay.Stamp` logs the mark, since every effect follows a stamp.
  That one place serves requests, letters, the reaper and slices alike. A reader splits the entry with `kv.BeforeMark`.
- **A new group does not start with a mark.** Its first state comes from the map, and a mark in the map would make a new version four times a second. Instead no handoff to it starts until it has logged one, which costs a split one cut's time.
- **The cutter does not track which cuts are sealed.** Only the archive needs to know, and it has the logs.

## What was checked

The simulator had a stand-in for the archive then. It read every sealed cut with the shipped reader, and required one owner for each slot, no half of a journey, a transfer or a count,
one client's writes in order, and all that was acknowledged before the mark. Eleven planted bugs each break one rule, and each is caught.
In 400 random runs with every kind of fault, it read 12,450 cuts, with 1,648 loans settled, 301 slots cut in a handoff and 173 groups retired. None was torn.

Our first scenario cut every 250 ms, and only 2 of its 284 cuts fell between a Give and its Take. The scenario for handoffs now cuts every 20 ms.
The stand-in also stopped cutting while clients rested, and clusters then never settled, since their handoffs waited for a mark. The real cutter must never rest either.

With marks off, twelve seeds gave the same fingerprints before and after the change, and six of those had journeys and merges. A request pays one comparison as it arrives, another at its stamp, and copies of one number. We did not time that, or the cost with marks on.

## What is left

**Marks are not carried between nodes (C6).** A connection to a node carries them, in `group.Pipeline`. The forwarder's batches and the Go client would need a field for it, both ways.
A mark from outside must be checked before it reaches `Batch.Mark`: one that was never issued would end every cut up to it at once, so they would all lack later writes. Group 0 could sign its marks. Forwarders have [since come to carry signed marks](bugs/3045-a-later-write-without-an-earlier.md).
We left this while `front` and `forward` were being rebuilt for speed. [Cuts now keep the order of all writes](ordered-cuts.md).
