# B2081: a late step of a handoff emptied a slot after a promotion

**Who found it.** The simulator, which repeats steps up to 10 s late. It was never in a release.

**How it showed.** A site lost its latest logs to a promotion, became the standby, and opened again. A Begin from those lost logs then reached a group that served the slot. The group began to stage a copy over its only one.

**Cause.** A group accepts a Begin whose version is higher than the slot's. Versions only rise within one line of logs, and the lost line had gone further.

**Fix.** Rule S11 of [the specification](../../spec/standby.md): each step names its era, and a group refuses one from before it last opened.

**Test.** `TestAStepFromAnEarlierEraEmptiesNoSlot` in [era_test.go](../../internal/core/command/era_test.go).

**Cost.** A step is one byte longer.
