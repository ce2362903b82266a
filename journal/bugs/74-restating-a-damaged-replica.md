# B74: a replica that has lost records is restated in one record (open)

**How it shows.** Found by reading, beside [B28](28-restating.md), and shown in a unit test: 32 MiB of log since the snapshot become one record of 32 MiB. That log can be as long as `--memory-bytes`,
and a record is copied four more times on its way to the disk. An independent review put back an old copy of a single node, taken amid writes to one group of 250 MiB, with a limit of 320 MiB.
`vouch --force` wrote one record of 350 MiB, and the process reached 1,752 MiB, against a bound of 1,472. It went on to serve.

**Cause.** Such a replica writes nothing until it is cleared, or vouched for ([damage.md](../damage.md)). Its base then rests on its old snapshot, unless the leader has sent one, so it must hold every entry since.

**Not mended.** It could take a checkpoint in place of that base, since one that is not saved replaces nothing. But it would then be cleared only once the file is saved, and a vouch would have to wait for that too,
which changes when a replica counts. It has not been tried.
A start would also have to keep that checkpoint apart from a replica whose files have been put back, and a forced vouch would have to keep the log until the file is saved.
To split the record within one batch would pass the test, and save only one of the copies.

**Test.** `consensus.TestAReplicaThatLostRecordsIsNotRestatedInOneRecord`, marked.
