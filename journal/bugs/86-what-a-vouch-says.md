# B86: `tappet node vouch` said that a node trusted its disk while it still waited

**How it showed.** Found by reading. After `--force`, a replica with a long log first saves a snapshot ([B74](74-restating-a-damaged-replica.md)), and forgets the vouch if the node stops before that. The command said "now trusts its disk" all the same.
And where a vouch ended a sole voter's wait ([B69](69-a-sole-voter-waits-for-a-map.md)), it said that nothing had changed.

**Cause.** The answer was a forecast, from a status that was taken before the engine had the word.

**Fix.** The node answers once the engine has it, with what came of it in each group. The command says how many groups wait for a snapshot, and to vouch again if the node stops first.

**Tests.** `cluster.TestAVouchIsAnsweredWithWhatCameOfIt`, `loop.TestVouchEndsTheWait`. They do not compile against the old code, so its forecast was put back behind the new signatures.
The first then fails in just the two cases above, and the second fails too.

**Cost.** None.

**Review.** An independent AI model kept this fix. It vouched for a single node after reboots, rollbacks and cut logs, under 28,000 increments, and got no wrong answer.
It never reached the reply that says that groups are saving snapshots.
