# B2011: a pipeline ran twice if a short mark hid another node's warning of it

Releases 1.0 and 1.1 have no warnings, so they run such a copy in any case.

**How it showed.** A model found it by reading, while it fixed [B1841](1841-a-copy-outruns-its-warning.md).

**Cause.** A node looked at warnings only if it had no mark of its own for the first write. If one of its own clients had given up an equal lone write, it refused that one write of the copy, and ran the rest.

**Fix.** The mark or warning that stands for the most requests applies.

**Cost.** Such a copy may be held for up to 0.4 s before it is refused.

**Test.** `patience.TestAShortMarkDoesNotHideTheWarningOfALongerVolley`.
