# B3038: a rolling restart dropped the writes that were held for the archive

A model that tested Tappet against the services that it relies on let the nodes' token for S3 expire, wrote 40 MB, and gave them a new one by a rolling restart. The archive had a gap of 27 s.

**Cause.** The spool and the kept entries were only in memory. A start forgets the log before the replica's checkpoint, and checkpoints took no notice of the archive. A replica that had just started also trimmed its log before its shipper could say what to keep.

**Fix.** Rule A11 of [the specification](../../spec/archive.md), which also gives [the bounds](../../spec/archive.md#bounds). A checkpoint is saved as before, but the replica does not rest on it while it keeps earlier entries for the archive. A standby already had such a hold, for 5 s.

| Option | Verdict |
|---|---|
| Read credentials from a file that is reloaded. | It is a feature, and any other restart during an outage would still make a gap. |
| A spool on disk. | It needs a stored form and its own recovery, for entries that the log on disk already has. |
| Have `/ok-to-stop` refuse. | The restart is the cure, so it would wait for ever. |
| **Hold checkpoints back.** | Chosen. It has no new stored form, and the room in memory bounds what a start must read. |

A first version left one hole. Once the sealer's own node had restarted, nobody could tell a restarted node where the archive ended, so it spent its room on entries that the archive had. The nodes now pass that on through the sealer, at format level 13.

**Cost.** With the archive on, each checkpoint takes effect about 1.5 s later. During an outage a node's log on disk can grow by 1 GiB more, and it keeps two checkpoints of each group. Both give way when the disk runs short. Nothing changes on the path of requests.

**Tests.** `sim.TestARollingRestartWhileThePlaceIsDownMakesNoGap`, with a planted bug, and `sim.TestRestartedNodesLearnWhereTheArchiveEndsThoughThePlaceIsDown`.
The planted bug "followers that fill no hole" was no longer caught by its scenario, since a restarted leader now has the entries itself. It now names the scenario of [B3055](3055-a-move-left-a-gap.md), which catches it.
