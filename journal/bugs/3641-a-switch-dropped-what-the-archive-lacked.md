# B3641: a switch dropped what the archive lacked

**Who found it.** A model that tested the operator's tools on real processes.

**How it showed.** The primary's place was away for 15 s. `standby switch` exited 0, and those seconds never reached either site's archive.

**Cause.** A site's history ends when it stops serving, and its nodes then drop their spools. Only `archive off` checked for that.

**Fix.** The command waits until the archive is under 2.5 s behind. It refuses after 5 s if a node reports trouble, and otherwise after 40 s. `--accept-archive-gap` skips that, since a failing place is one reason to leave a site.
Having a standby go on with its old history would need a sealer that issues no cuts, and logs that are kept while they are mirrors. That was not built.

**What is left.** The last second or two before a switch cannot be restored. Their writes are in the new primary's first copies.

**Cost.** A switch that closely follows another waits for the new history's first cut.

**Test.** `standby.TestASwitchWaitsForThePrimarysArchive`.
