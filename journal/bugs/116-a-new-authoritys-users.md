# B116: the manual's move to a new authority never installed the new users

**How it showed.** Found by an independent AI model that tested the operator's tools, which followed the manual. To keep the users was optional. Without that, the new logins were refused and the old passwords went on working,
until the next renewal of the certificate stopped them all at once.

**Cause.** No step gave the nodes the new directory's `users`.

**Fix.** The first step always carries the users over. A last one changes the passwords after a leak, in the way that needs no gap.

**Test.** `tools.TestTheDocumentedMoveToANewAuthorityKeepsItsUsers` runs that first step from the manual. With the users kept, the reproducing script could log in at every step.

**Review.** An independent AI model followed all six steps, with kills, a renewal and joins. A stolen key was refused after the fourth, and a stolen password after the last.

**Cost.** None.
