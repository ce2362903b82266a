# B11: a late copy of a vouch counted after a later rollback

Found by an independent review of `8d8a9ea`.

**How it showed.** An operator vouched for a rebooted node, rightly. The node was later rolled back, and the network delivered a copy of
the request. The old disk counted, and a sold seat read as free.

**Cause.** The request named neither a node nor a process, so it spoke for whatever disk was behind the address when it arrived.

**Fix.** `tappet node vouch` first asks for a ticket, which is the process's random nonce and the number of vouches that it has taken. A vouch counts only
with the present ticket, and uses it up. A disk cannot be changed under a process, so the word is for one disk. Nor can a copy of `--force` clear a doubt that arose
later in the same process.

**Tests.** `cluster.TestAVouchCountsOnceAndInOneProcess`; `disks.TestALateCopyOfAVouchCountsForNothing`, the original case.

**Cost.** One more round trip. The command and the node must be of one version: a node refuses the earlier form.

**Review.** An independent review went through repeated and late copies of both requests, a restart between them, and two operators at once. It found nothing.
