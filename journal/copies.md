# Copied directories, and witnesses that roll back

## The problem

Trials as an operator sold a seat twice in two ways, on real processes at `cd4e996`. The assumptions excluded both, but both are ordinary things to do.

- **A move to new machines.** Stop a cluster, copy each directory, start the copies, and sell a seat. Then the old machines start, and sell it again. The copies looked like a power cut, and the originals like a restart.
  [B2](bugs/02-old-founder.md) had been put down to single nodes, but any majority will do.
- **A witness on the data's volume.** One such volume of three was rolled back while another node was down. The witness went back with it, and vouched for it.

## Telling a copy from its original (R9)

No node can tell from the files, so it asks the file system for something that a copy does not keep.

| Option | Why, or why not |
|---|---|
| The inode's number | Overlay and network file systems renumber files, and a false alarm on every node stops a cluster. It is used only on APFS, where copies keep the time of birth |
| The device, or the file system's id | Device numbers change across boots, and when a volume is attached elsewhere, which is a safe move |
| **The directory's time of birth** | On Linux no program can set it, and a file system that keeps none says so. It needs no list of file systems |

It was run on ext4, and on an overlay that was mounted again at another path. The other rows, and the code for macOS, rest on reading.

**Putting a directory back** is a step in the guide, and people do it with `rm` and `cp`, which gives a new time of birth. So a home also has a *place*: the machine's id and name, the path, the parent's birth, and the witness directory.
Either will do. A directory in the same place is at worst a rollback, which the witness and R4 already judge. The path and the parent were not enough, since machines from one image agree in both.
The parent is one on the same volume, because a volume that was mounted there before still exists. At first the home was that of `--dir`, which was [a mistake](bugs/160-a-directory-from-the-image.md); it is now that of `store`. We also considered making such a directory an amnesiac that takes a forced vouch.
Then three nodes, of which one had been restored, would no longer recover from a power cut by themselves.

**What a copy becomes.** The prototype wrote amnesia into the log, and adopted the whole directory once every group had caught up. That had three costs: a copy that had been started in vain could not be told from a damaged disk, and so could not be salvaged as whole;
it could not be moved back; and a restart before the last group had caught up undid all the others. So instead `identity` lists the homes and the batch at which each began, and a replica counts only in the home where its last base was written.
A copied replica is provisional, as an interrupted one is, so it writes its next base only once its group has recorded it. There is no step of adoption.

A copy takes no vouch, even with `--force`: the operator's word is about what the disk has forgotten, and the danger is what the original will do. The model loses a write without that (`CopyTakesNoVouch`).
A copy of a single node could never count, so it does not start.

## A wrong guess: what a move leaves behind

We believed that after a move of one node at a time, the originals serve nothing, since each group's log disowns them. That held only until their machines rebooted, which is just when a service file starts them.
Then they were suspects, each drew a new generation, and three suspects of three are a quorum. `sim.TestOriginalsThatRebootAfterAMoveServeNothing` lost a committed entry.

A suspect cannot go by a higher generation in the log, as it may have drawn that itself and crashed. To remember all its own draws would need a new record, and would also condemn disks that were merely rolled back.
Instead the top 12 bits of a generation's count are the number of homes that the replica has left, and only a copy's draw raises them. Earlier directories have zeros there, so no format changed.
The model loses a write without the rule (`LeftHomeNeverCounts`), and passes with it.

## The witness (W6)

The first design refused to start with a witness that is not in memory. That would have stopped nodes that follow the last release's guide, and every node on macOS. Treating it as missing keeps them running, at the price of a reboot's caution at each restart.
It is not quite ignored: it still exposes a log that lacks what it saw. Otherwise two directories that were restored without their witnesses, which the last release caught, would have become two deceivers.

A deleted witness is found by reading it again through its path, once a second and as the node stops. Comparing the note, and not the inode, also finds one that was replaced by an old copy.

## What remains

A clone that is made block by block keeps the time of birth. So a majority that is cloned, and later started on its originals, can still serve its past. That is now assumption 3, and the only one about copies.
