# B3078: a bucket's secret reached the audit log

A model that tested the users and the audit log ran `config archive s3://KEY:SECRET@bucket`, as other tools allow. The setting was refused, but the node had already logged it.

**Cause.** A node recorded the argument of `config` as it came. Only the command kept a secret from being sent, and it knew only age's secret keys.

**Fix.** Package `place` has one rule for both kinds of secret. The command refuses such a value before it sends it, and no name of a place may have one. The node also hides them in what it records, since an earlier release's command, or any client, can send them. To refuse only in the command, as the tester suggested, would have left that open.

**Cost.** None.

**Test.** `node.TestNoSecretOfASettingReachesTheAuditLog`.
