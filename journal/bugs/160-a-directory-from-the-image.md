# B160: a copy goes unnoticed in a directory that came with the machine's image

**How it showed.** A review by a model made one ext4 image with an empty data directory, and mounted six clones of it. Three nodes ran on three of them, and stopped.
Their files were copied into the other three with `cp -a`. The copies sold a seat, and then the originals sold it again.

**What happened.** A copy was told from its original by the time of birth of `--dir`. But the node often does not make that directory. A package or an image does, and then every machine has the same time.
By reading, the roots of volumes have the same fault: ext4 gives them the second in which they were formatted, and a root with no time of birth turned the check off.

**Fix.** The node goes by `store`, which it makes itself once it belongs to a cluster. It asks only when that exists, so a store that replaces one that was set aside gets its own time.
A `store` may still be put back by copying, so a directory that is a mount point now has a place too, which is tied to that volume's root.

**What it costs.** A container that gets a new host name, and whose `store` has also been put back by copying, is now taken for a copy. It catches up from its peers, or is salvaged.

**What that left.** A new machine that has the old one's image, host name and `/etc/machine-id` looks like the old machine with its files put back.
The two cases have the same files and the same machine, so to refuse one is to refuse the other, and a directory could then no longer be put back.
A copy also goes unnoticed in `tappet dev`, if it is from before 1.0, and on most file systems with no times of birth.

**A second attempt** narrowed that last case. The ext file systems and XFS keep an inode's number and its random generation on the disk, so those now stand in where there is no time of birth.
Four tests of copies in package `disks` passed on an ext4 image with inodes of 128 bytes, where a directory had had no identity before. `disk.TestAnInodeStandsInForATimeOfBirth` covers it.
An inode cannot be compared with a time, so a copy between the two kinds still goes unnoticed. To refuse it would also refuse a directory whose kernel has just begun to show times.
Overlay and network file systems may renumber their files, which would stop a whole cluster. There the change time of a file that is never written might stand in, but a `chown -R` moves it. That was not tried.

**A third attempt** narrowed the first case. No image brings along the addresses with which a machine's network cards were made, and any user can read them on Linux. The directory now records them,
and a machine that shares none of them is another machine. So that case is left only where no card shows, as in most containers and on macOS, or where a clone was given its original's addresses.
It costs a machine whose cards have all been replaced, and whose files have also been put back by copying, since its last start: that is now taken for a copy. The firmware's id would need root, and the boot's id would refuse files that are put back after a reboot.
This was tried only with a stand-in for `/sys/class/net`, and on no real clone.

**The fourth attempt** fixed it, by giving up on telling the two cases apart. Only the witness proves that the original ran on this machine. New files with no witness are now amnesiacs, and no longer suspects.
One such node catches up by itself. A majority waits for `vouch --force`, so files can still be put back after a reboot. A single node is left as it was, since it never serves without its witness until it is vouched for.
As a false alarm now costs no more than that, a weaker sign will do where there are no times of birth: both the inode and the change time of `lock` differ. A `chown` moves only one, and so does renumbering.
That was tested with made-up stamps and a real copy of the file, and on no real network file system. A copy there whose `lock` happens to get its original's inode number is a clone, like a snapshot of a volume.

**Its cost.** If the files of so many nodes are put back after a reboot that the rest are no quorum, the cluster needs `vouch --force`, where it used to serve unasked.
Torture, the audit and three tests in package `disks` played a rollback by copying the directory, which the node would now notice. They now keep `store` and `lock` in place, so that the disk still deceives.

**Tests.** `disk.TestNewFilesInTheOldPlaceCountOnlyUnderTheirWitness`, `TestAStartThatFailsDoesNotHideACopy`, `disks.TestCopiesOnLikeMachinesWaitForAForcedVouch` and `disk.TestACopyOnALikeMachineIsToldByItsNetworkCards`. `disks.TestACopyIsNoticedInADirectoryFromTheSameImage` failed before the fix. `disk.TestAStoreThatReplacesOneSetAsideHasItsOwnHome` covers the order.
