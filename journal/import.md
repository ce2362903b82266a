# Importing a running Redis

## The problem

Someone who moves to Tappet has data in a Redis that is still serving, and perhaps a target that serves too. A copy must be provably right, and must never undo a sale.

## How to read the source

| Option | Verdict |
|---|---|
| Pose as a replica, and parse the dump | Not built. It gives a snapshot and then every change. But hosted servers forbid it, it forks the source, and the dump's format changes with each release and differs between Redis and Valkey |
| `DUMP` each key | Not built. It has the same formats, and a huge key blocks the source |
| `SCAN`, and ordinary reads a page at a time | Chosen. It needs only a reader's rights. The target takes the same commands, so one reader serves both to copy and to compare. The price is that it is no snapshot |

## Whose write wins

The first design compared the two sides and overwrote the target wherever they differed. That would free a seat which the target had sold between the two passes.
So the import remembers a digest of what it wrote, and overwrites only that, under a watch. Any other difference is listed, and needs `--replace`.
The first pass needs no read of the target, because it writes with `NX` or `RENAMENX`.

A collection is built under a name of its own in the same slot, with a short expiry, and then renamed. So no client sees half of it, and an import that was killed needs no file to start again.

An expiry travels as a length, and is counted from when the source's reply arrived. So no clock matters, and a hold cannot end early.

A stream's entry can be pending after it has been deleted, and only an entry that exists can be claimed. The import adds a stand-in, claims it, and removes it.
A hash with fields that expire is left out, since its copy would keep them for ever.


The tests' first run hung for ten minutes. The fault was theirs: a blank line in a script became an empty command, which no server answers.
