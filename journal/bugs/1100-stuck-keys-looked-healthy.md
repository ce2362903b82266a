# B1100: A group with stuck keys was reported as healthy

**Who found it.** The models that found [B735](735-lent-key-never-comes-back.md) and [B823](823-a-handoff-over-a-cut-link.md). Their fixes removed two causes of stuck keys, and left the signals as they were.

**How it showed.** While a home had no majority, the keys that it had borrowed got `TRYAGAIN`. Their own group still counted as whole, and its nodes as ready.
If both groups could commit and no path joined them, `tappet status` exited 0. The same held for slots whose handoff could not end.

**Cause.** A leader's `Condition` said only whether its group could commit, and which writes it refused.

**Fix.** A leader reports `KeysStuck` once a loan has been open for 4 s, or one handoff has kept slots paused or given for that long. It goes by its state, so it needs no client to ask for those keys.
The group then counts as stopped in `tappet status`, the metrics, the alert and the status page, and `/readyz` fails on its nodes. `/ok-to-stop` is unchanged.

**Tests.** `group.TestALeaderSaysWhenALoanIsStuck`, `group.TestALeaderSaysWhenAHandoffIsStuck`, `cluster.TestNotReadyWhileAGroupHasKeysStuck`, and a case each in the tests of `admin` and `monitor`.

**Cost.** If one cell fails while it has keys of another, the nodes of both are unready. A balancer that goes only by `/readyz` then drops nodes that still serve most keys.
Gossip has one more field, which older nodes ignore. A new leader counts a handoff's 4 s afresh.
