# B923: A crowd that borrows one key makes `/readyz` fail

[An audit](../audit-release.md#a-crowd-that-borrows-one-key) found this, and it was then listed as a limit of the design. With no fault, 4,502 of 5,349 writes got `UNCERTAIN`.

**Cause.** A key is lent to one home at a time, and nothing bounds its queue by what can be served before the deadline. A leader that has held any request for 1.4 s calls its whole group stopped (`keepsWaiting` in package `group`).
A cure would turn away at once what cannot be served in time.

It is open, and no fix has been tried. `open.TestCrowdBorrowsOneKey` shows it, and is marked as expected to fail.
