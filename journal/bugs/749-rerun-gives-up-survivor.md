# B749. A second run of `recover` gave up a survivor

**Found by:** a model that tested the operator's tools.

**How it showed.** The best survivor was restarting when an interrupted run was repeated. It was given up, and about 750 of 1,000 sales were lost.

**Cause.** Each run made a new plan, and `--accept-loss` accepted any.

**Fix.** A run that finds a group still short of nodes that have been given up refuses to give up more of its nodes, unless `--give-up` names them. Storing the accepted plan in the map would have needed a new format level.

**Test:** `TestASecondRunGivesUpNoFurtherNodeUnlessItIsNamed`.

**Cost.** A second loss during a recovery needs the flag.
