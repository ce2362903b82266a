# B49: with credentials, two wrong clocks stopped the cluster

Found by an independent review of `8d8a9ea`.

**How it showed.** Two nodes restarted with clocks 48 hours behind, and a third was killed. The two refused their own certificate, and their peers'.

**Cause.** Certificates' dates were judged by the wall clock, which may be wrong by any amount. They begin a day before they are made.

**Fix.** No node's certificate is too new, for that only shows that the judge's clock is behind. And a node whose clock is outside the dates of its own certificate
judges as of that one's first day. Both ends of a peer's connection now use this one check. With a right clock and a valid certificate of its own, a node refuses an expired peer as before.

**Tests.** `security.TestANodeWithAWrongClockLoadsItsCredentials`, with clocks from 2000 to a century ahead, and `security.TestAnExpiredCertificateReplacesNoNewerOne`.

**Cost.** A node cannot tell an expired certificate of its own from a clock that is ahead. So it starts with one, warns, and takes any peer whose certificate
was still valid when its own was made. Clients go by their own clocks, and refuse it. To shut out a leaked key, change the authority, as before.

**Review.** An independent review found that both ends still check the authority, the name and the uses, and that a stranger's dates can only move the time forward. It found no hole beyond the cost above.
