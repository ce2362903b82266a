# B3085: two kinds of refusal could not be traced

A model that tested the users and the audit log found no line for a limited user's `SORT … GET`, and only the proxy's address in the line for a read-only user's script.

**Cause.** `SORT` failed with a plain error. A forwarded script had its client's label only if its user had limits, or was an admin.

**Fix.** `SORT` reports its refusal. With an audit log, every forwarded script and `SORT` has the label.

**Cost.** With an audit log, each forwarded script takes three small allocations. We did not measure that.

**Test.** `front.TestWhatTheStoreRefusesIsRecordedWithAForwardersClient`.
