# B764. `recover` founded groups that could elect no leader

**Found by:** a model that tested the operator's tools.

**How it showed.** Two survivors ran on copies, and one new node joined. The command waited, and no later run helped.

**Cause.** The voters were chosen whatever their standing.

**Fix.** The plan is refused, before anything changes, until enough new nodes wait. Having the source trust its copy would need fewer nodes, but its original could start again under the same id.

**Test:** `TestNoGroupIsFoundedOnVotersThatCouldNotElect`.

**Cost.** Two copies need three new nodes.
