# B859: an import undid deletes that the target made while it ran

**How it showed.** Found by a model that tested the clients and connectors. 100 sales from an earlier import were refunded between the passes of a second, which wrote them again.

**Cause.** An absent key was taken to equal the nothing that this import had written.

**Fix.** The first pass notes that the target had the key. Whatever becomes of it afterwards is then the target's own doing, and a difference is listed.

**Test.** `imports.TestARefundDuringASecondImportStands`.

**Cost.** A key of the target's own that expires between the passes is listed too. The next run copies it.
