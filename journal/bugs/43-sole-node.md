# B43: a sole node never started again, or started without its store

Found by an independent review of `8d8a9ea`.

**How it showed.** A cluster's only node was started while the end of its log was missing. Once that was put back, it refused to start. And with no `store` at all it made a new one, and ran.

**Cause.** The first start began a new file, so as to write over nothing. Its first frame did not follow the whole log, which looked like lost frames. And an empty `store` was always taken for a new one.

**Fix.** A gap that ends at such a fork does not stop a sole node. All before it is doubted already, so the node serves nothing until `tappet node vouch --force`.
A sole node that is not founding exits if its `store` is missing or empty, and changes nothing.

**Tests.** The original cases: `sim.TestASoleNodeStartsOnceTheEndOfItsLogIsPutBack`, `disks.TestASoleNodeDoesNotStartWithoutItsStore`.

**Cost.** None.

**Review.** An independent review read the rule against further starts, a reboot and a second missing file, and found no case in which the node serves unvouched. A sole founder that ends before its first frames is [B44](44-two-inits.md).
