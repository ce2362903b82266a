# B1: a volume that was mounted under a running node was overwritten

Found by an independent review of `8d8a9ea`.

**How it showed.** Three nodes were started without their volumes, which were then mounted, as the manual said. The nodes wrote their
own files over the only copies: 257 of 600 sold seats could not be read. `init` likewise replaced the `member` files of volumes that came late.

**Cause.** Files were opened by path, and the directory was judged only once, at the start.

**Fix.** `wal.Dir` holds `--dir` and `store` open, and makes every call relative to them, so what comes to be at their paths cannot be reached.
Each call first checks that the paths still lead there, and so does a watch, once a second. If not, the node ends, and says so; `init` fails.
Admission also reads `member` again before it writes one, for files that are copied in while the node waits.

**Tests.** `wal.TestWhatComesToBeAtAPathIsNotTouched`, `cluster.TestARecordThatCameLateIsNotWrittenOver`, `disks.TestANodeEndsOnceItsPathLeadsElsewhere`;
the original cases, `disks.TestAVolumeThatIsMountedUnderARunningNodeIsKept` and `disks.TestInitSparesVolumesThatCameLate`.

**Cost.** Two open files, and four `stat` calls a second and for each use of a name; none for a frame of the log. A directory cannot be renamed under a running node.
A link that leads out of `--dir`, as `store` or as a file in it, is refused: give `--dir` the real place, or mount it.
For up to a second the node goes on in the covered directory. The volume is then an old or another disk, and is treated as one.

**Review.** An independent review followed every use of a name by a node, and found no way to touch what comes late. But the fix had made a relative `--dir` absolute by `$PWD`,
which may go through a link: `../data` became another, empty directory, and a node ended when the link was switched to the next release. `wal.Abs` now starts from where the process really is
(`wal.TestARelativePathGoesThroughNoLinkThatLedHere`). A `store` that is a link is now refused in plain words.
