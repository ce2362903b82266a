# B2082: a standby brought a retired group back, and its controller crashed

**Who found it.** The simulator, in which groups are merged away every second. It was never in a release.

**How it showed.** An old primary had retired a group after the cut, and became the standby. When it opened again, it took its shape from a cut that had that group, which then had no members.

**Cause.** The steward checked the shape before it changed the map while following, but not before it committed a cut or opened.

**Fix.** It takes in no cut that it cannot follow, and the map refuses such a shape. `rejoin` lists the lost writes before it says that the site must be founded afresh.

**Test.** `TestAStandbyBringsNoRetiredGroupBack` in [site_test.go](../../internal/core/placement/site_test.go).

**Cost.** Such an old primary cannot be the standby.
