# B3080: changes of users that overlapped undid each other

A model that tested the users and the audit log ran `credentials user` for eight users at once. All reported success, but for five or six the old password still worked, with no limits.

**Cause.** Each read the file, changed one line, and renamed its copy over the file. `credentials renew HOST` lost hosts in the same way.

**Fix.** A change holds a lock on the set from its first read to its last rename. The command used to read a user's earlier rights in a step of its own, and now decides inside the lock.

**Cost.** The set has one more file, `.lock`, outside the directory that is copied to the nodes.

**Test.** `security.TestChangesThatOverlapAreAllKept`.
