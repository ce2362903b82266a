# One way to read a frozen state

**The problem.** Two pieces of work change who reads a group's frozen state. The archive adds a reader, and compact pages outside Go's heap change what is read.
Today `State.Freeze` returns a `kv.Frozen` that lasts for as long as somebody points to it, and the collector ends it. Memory that we manage ourselves needs to be told.
If the archive were written against today's type, the work on memory would have to rewrite it.

The readers are the snapshot on disk, the transfer to a peer, the digest, the export of moving slots, backups, `salvage` and the refounding of a group.

**The decision.** A reader outside `kv` may use a frozen state in only these ways, and must end it.

| Method | What it gives | Who uses it |
|---|---|---|
| `WriteTo(io.Writer)` | the whole state, as the snapshot stream that `kv.Load` reads | the disk, transfers, backups, and the archive's bases |
| `Comparable` and `Compared` | the same, without what may differ between sound replicas | digests and `salvage` |
| `End()` | nothing. The state may then reuse the memory | every reader, once |

Every frozen state has had `End` since [the arena](arena.md), and `Share` gives a second reader a handle of its own.
The export of moving slots stays inside `kv`. Nothing outside may keep a key or a value that points into a frozen state.

**Options that we rejected, by reasoning alone.**

- *An iterator over records.* It would let a restore filter keys as they are read. But every record would point into a page that a later change may move, and a restore must replay the log before it filters anyway.
- *Reading the checkpoint's files.* That is where transfers and backups should end up, since it needs no second copy in memory. It can be done behind `WriteTo`, so no reader has to know. [It has since been built](checkpoints.md#readers-of-frozen-states), as `disk.Copy`.
- *Declaring a Go interface now.* It would have one implementation and no user.

## The layout

The same review had us gather the small packages under `internal/base`, move `resp` out of `front`, and move scans and flushes to `front/survey`.
It also proposed to put `release` into `format`. We tried that, and the test of the layers refused it: the core imports `format`, and may not import `runtime/debug`. So it is `base/release`.
