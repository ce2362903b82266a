# Restoring from the archive

**The problem.** A model played an operator whose deploy had deleted 10,000 tickets. The night's backup brought back 9,000, and also 200 that had been refunded. Backups went only to a local directory, uncompressed and unencrypted.
This page is about places, and about reading the archive. [marks.md](marks.md) says how its logs are cut, and [docs/archive.md](../docs/archive.md) is the manual. Unless a figure is given, an option was rejected by reasoning alone.

## A cut is a source for the old restore

| Option | Verdict |
|---|---|
| Replay into an ordinary backup on disk, and restore that, as the first study proposed | It needs room for the whole cluster, and leaves decrypted data on a disk. |
| Hold all groups in memory | 100M tickets would need some 10 GB in the command. |
| Give `backup.Restore` an interface that loads one group's state | **Chosen.** Closing, resuming, spent tokens and the eras of feeds all come with it. |

A restore loads each group twice: once to check everything and gather the outcomes of writes across groups, and once to write. So a cut is replayed twice, three groups at a time.
A piece holds a second of all the groups that one node led, so 20 groups would fetch and decrypt each piece 14 times. Instead each is fetched once, and its runs go to a temporary file. That has no name, and its key is only in memory.

`--at latest` may name another cut when an interrupted restore is run again, and the cluster would refuse that as a different backup. So the command prints the exact time first.

## Which keys changed

`--changed-until` must tell the deploy's deletes from later refunds.

| Option | Verdict |
|---|---|
| Compare the states at the two times with the live cluster | A ticket that the deploy deleted, and that was then sold again and refunded, is absent both at the second time and now. It would come back. |
| Read the log's effects only | The archive is a second behind, and may have holes. A key that was changed just now would be overwritten. |
| Both | **Chosen.** The effects choose the keys. Each is then written only while the cluster has the value that it had at the second time. |

What is left is a key that changes and changes back within what the archive lacks. The command says so. A hole between the two times is refused, since keys would silently be missing.

The walk through the effects keeps no keys, only each slot's tenure. Without that, every split would look like a write of all its keys, and then a flush.
A line of `archive history` begins with the last time *without* its change, because that is the one an operator needs. The first version reported holes when it planned a batch, so they came before earlier changes. A unit test showed that.

The keys are written by the importer, which already builds large collections under a draft name, and guards a write with a watch. Its source is the replayed state, on which the ordinary read commands run.
A restored hold ends when it would have. A whole restore instead gives it the time that it had left, because there the old cluster's clock has stopped.

## Recovering lost groups

The first idea was to use each log's end alone. But a taker's Take may be in its lost last second, while the giver's log shows the Drop. The slot would then be in no state. So the last cut goes in too, as a second backup (F14 of [spec/recover.md](../spec/recover.md)).

Ten nodes lost a cell of five, disks and all, under 32 buyers whose every journey crossed the cells:

| Run | Whole | Torn | Listed |
|---|--:|--:|--:|
| At once after the loss | 4,036 | 1,207 | 1,180 |
| After waiting until 6 s after the last cut | 3,923 | 1,143 | the same 1,143 |
| The same, killed while it filled the groups, and run again | 3,838 | 1,192 | the same 1,192 |
| The lost cell had group 0 | 3,924 | 1,274 | 0 |

In the first run the survivors had not yet stored their last piece, which is why the command now waits. In the last, nobody wrote manifests after the loss, and a piece means nothing without one. The command and the manual say so.
Pieces with signed headers would cure that. The last two runs were made once each, and are not among the tests.

## Backups

A backup without `--encrypt-to` has the files that it had, so release 1.1 and `sha256sum` still read it. Compressing by default would save 73%, but would break the first for no need of ours.
The writer used to load each file after writing it. It has no secret key, so it now loads the stream on its way out, and at the end compares the stored bytes with their checksum.

Three traps were in the libraries. minio-go ends a listing silently when its context ends, and takes a source's `io.ErrUnexpectedEOF` for the end of the object. zstd takes a stream that breaks off before its first frame for an empty one, which a test of every truncation found.
Credentials come only from the environment, since the library's usual chain would ask a metadata address.

## Taking over a name

Founding the new cluster under the old id would need no code in the nodes, but old nodes could then join it. So the new cluster keeps its own id among peers, and the setting `former-id` only lets clients in.
The Go client of release 1.1 hangs up on a node whose id is not the one that it named, so each connection is shown the id that it gave. The setting is made after the data is in, so old clients never see an empty store.
Nothing can stop an old cluster that is only cut off, as in B970. The command refuses while the archive is still growing, which catches the likeliest mistake.

## What was measured

```sh
go test ./internal/lab/e2e/restores -timeout 30m -run EverySecond -v -rounds 18 -restores 100
go test ./internal/lab/e2e/restores -timeout 20m -run xxx -bench Restore -benchtime 1x -v -tickets 10000000
```

The first ran 24 writers for 171 s, with 18 splits and 18 kills, and every write had keys in several slots. No second lay in a gap. All 171 were read, and 100 random ones were restored into new clusters.
Each had only values that its history allows, no write in half, and every write that was acknowledged 2 s earlier.

The second had 10M tickets in 20 groups, and a directory for its place. The command and all the nodes shared three cores of a busy machine. It ran twice.

| | Seconds | The command's memory |
|---|--:|--:|
| Backup, 780 MB | 5.7, 5.9 | 251 MB |
| Encrypted backup, 209 MB | 6.7, 6.1 | 329 MB |
| Restore of the archive into five nodes | 46.1, 40.8 | 238 MB |
| `restore --verify` of the archive | 5.1, 3.8 | 362 MB |
| `archive history` | 2.9, 2.7 | 135 MB |
| `--match` that writes 1M keys, once | 46.1 | 237 MB |

The nodes used 86% of the restore's CPU, so replaying is not the limit. `--match` reads and writes each key by itself, and is ten times slower. The importer's bulk path would be the next step.

## A hundred million tickets

The target is ten minutes. On a quiet machine of 32 cores (AMD EPYC), a restore of a backup of that size into one node took 204 s. Our time limit ended that run during the restore into five nodes.
A restore kept only three batches under way, one for each group that it had in memory. Each was encoded, decoded, run and synced before the next was begun, so more cores were of no use.

| Option | Verdict |
|---|---|
| Hold more groups in memory | Each takes 500 MB at this size. |
| A binary form for batches, in place of JSON | It would shorten each step, but nodes of release 1.1 would need the old form too. Not built. |
| Let four goroutines read each group | Reading a state counts its effort, so they would race. |
| Deal a group's slots into four lanes, each with a batch under way | **Chosen.** A slot keeps its order. |

Four times the data at once would undo [B769](bugs/769-restore-on-lossy-links.md)'s fix on a slow link. So a restore begins with three batches, adds one for each that is quick, and goes back to three after one that is slow.
With 5M keys and five nodes on 18 cores, in turn, a restore took 12.6 and 12.5 s before, and 7.8 and 9.4 s after.

```sh
go test ./internal/lab/e2e/restores -timeout 20m -run xxx -bench Restore/whole -benchtime 1x -v -tickets 100000000
```

| Tickets | Cores for everything | From the archive into five nodes | The command's memory | Each node's memory; disk |
|--:|--:|--:|--:|---|
| 20M | 4, of a busy machine | 45 s | 387 MB | 2.9; 1.9 GB |
| 100M | 32 | **199 s** | 1,509 MB | 10.3; 9.8 GB |

Each ran once, from an encrypted directory, with all five nodes on one disk. Afterwards 10,000 random tickets were read back. The backup into one node now took 168 s. A restore from S3 has not been timed.
