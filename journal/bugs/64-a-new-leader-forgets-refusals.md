# B64: a change of leader forgot that tokens were being refused

Found by the independent check of the promises.

Only signals were wrong, and no answer was.

**How it showed.** Most nodes' wall clocks were wrong, the clients' were right, and the power failed. One group took no token for 10 s. `tappet status` exited 0 for the first 4 s after the start,
and `/readyz` went red, green for 2 s, and red again, just as groups were handed to their preferred leaders. The promise is that refusals are known after 2 s, and said until a token runs or none has come for 10 s.

**Cause.** Clocks that are wrong together show only in the tokens that they refuse. That run of refusals (`refusals` in `internal/core/group/clocks.go`) was kept in the leader's memory, for one reign.
A new leader started with none, and said that all was well until it had itself refused tokens for 2 s.

**Fix.** The run belongs to the group. Each heartbeat carries the ages of its first and last refusal (`consensus.Memo`), followers keep them, and a successor goes on from there.
It is not logged, and with only that mended the audit's case still showed green for 2 s after the power cut. So a replica that restarts takes it that a run had begun, until its leader or a token shows otherwise.

**Tests.** `sim.TestANewLeaderStillSaysThatTokensAreRefused`, and `TestARunOfRefusalsOutlastsItsLeaders` for a leader that dies: a young run goes on, an old one ends on time, and one that is over stays so. `TestTheFirstRefusalAfterAPowerCutRaisesTheAlarm`.

**Cost.** Two bytes in a heartbeat, within peer protocol 9. If a leader dies within 50 ms of the token that ended a run, its successor raises the alarm until the next token, or for 10 s. So does a stale token that is the first after a power cut.

**Review.** An independent review saw the three tests fail without the fix, and found no hole by reading.
