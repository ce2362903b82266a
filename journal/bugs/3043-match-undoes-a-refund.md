# B3043: undoing a deploy brought back tickets that had just been refunded

**Who found it.** A model that tested the archive, restores and salvage on real processes.

**How it showed.** Seats were sold again and refunded just before the command began. Their old tickets came back.

**Cause.** The archive is a second behind, and a key that is absent shows nothing of what has happened to it.

**Fix.** The command asks the cluster for its time, and waits until the archive has a later cut. If the archive stands still for 10 s, or a gap follows the window, it does its work and exits 3, provided that it has created some key. To refuse would leave the operator only the same command without `--changed-until`, which undoes every refund.

**What is left.** A key that is sold and refunded while the command runs can still come back. So it waits for the archive once more at the end, lists such keys, and exits 3. It does not delete them, since a ticket that was put back, refunded and sold again looks the same. A cure would be to watch each key from before the archive is read, but which keys those are is known only afterwards.

**Tests.** `replay.TestARefundWhileKeysArePutBackIsFoundAfterwards`, `TestABadDeployIsUndone` and `TestKeysOfEveryKindArePutBack`.

**Cost.** The command takes about three seconds longer. It reads the groups' bases and logs once more, and keeps the name of each key that it creates.
