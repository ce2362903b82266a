# B3081: a change of role and back lifted a user's limits

A model that tested the users and the audit log made a limited user an admin, and then `read-write` again. It then had every key and channel.

**Cause.** An admin, a monitor or a backup user has no limits in the file. So the second step kept none, and none means everything.

**Fix.** That step now needs `--keys` or `--channels`. We could have kept the patterns in the line meanwhile, but release 1.2.0 refuses a file in which such a role has any, and would keep its earlier users during an upgrade.

**Cost.** A script that demotes an admin must now say which keys it is to have. A row of the older test required the wrong outcome, that a monitor becomes a reader of everything, and now gives the flags.

**Test.** `TestAUserWhoseLimitsAreGoneDoesNotGetEverything`, in `cmd/tappet`.
