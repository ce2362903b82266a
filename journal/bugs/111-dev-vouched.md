# B111: `tappet dev` vouched for an old copy of its directory

**How it showed.** Found by an independent AI model that tested [B2](02-old-founder.md)'s last fix, and left open by [B101](101-dev-vouched-too-soon.md). Copy the directory of `dev --nodes 1` or `--nodes 2`, sell a seat,
reboot, and run dev on the copy. After 3 s it served, and the sold seat was read as free.

**Cause.** So few nodes wait for an operator, since nothing that they have can show a rollback. dev gave that word for its user, and knew no more than they did.

**Fix.** That code is deleted. dev keeps the nodes running for as long as they wait; before, it ended them after two minutes. After 3 s it prints each node's reason,
and where a vouch would help, the command for it. No other tool vouches: `bench`, `torture` and `demo` take only an empty directory.

**Test.** `tools.TestDevLeavesVouchingToItsUser`, on real processes. Without the fix it reads the sold seat as free, with one node and with two. It replaces a test that required dev to vouch,
and still requires that the newest directory resumes, now by the printed command. `TestDevResumesAnInterruptedFounding` runs that command too, if a single node asks for it.

**Cost.** After a reboot, dev with one or two nodes serves nothing until its user has run one command for each. So may a single node whose founding was interrupted.
Three or five nodes resume unaided after Ctrl-C, `kill -9` and a reboot, as before. No format or protocol changes.

**What is assumed.** Three nodes or more ask for no word, since they check each other. If all of dev's directory goes back across a reboot, every disk deceives at once,
which [assumption 1](../../docs/guarantees.md#what-is-assumed) excludes, for dev as for any cluster. Its help says so.

**Review.** An independent AI model ran `dev` on one, two, three and five nodes, with old copies, reboots and the printed commands, and got no stale read.
