# B1301: until an upgrade is finished, a failover loses messages with no sign

It ended when [level 10 stopped being served](../ending-level-10.md). Release 1.1.0 has it until `upgrade finish`. An earlier fix was made, and undone.

**How it showed.** The manual admitted it, and a model showed it on a cluster that had been upgraded from 1.0, with six publishers. Three kills of four lost up to six confirmed messages, and each of four cuts lost six. The subscriber stayed.

**Cause.** Below format level 11, only the leader has a message. If its successor commits the entry, the resent `PUBLISH` gets its reply from the retry record, which has no message.

**The attempt** (`2523bc32`). A listener closed a slot's subscribers if it lost a source that logged nothing and still claimed the slot. Each of eight kills then closed the subscriber, and none of six planned stops did.
But each cut still lost six messages, since a leader that is cut off from its peers gives up its claim as one that hands over does.

**Why it was undone (B1472).** A model that tested it ran Celery through six kills, and four confirmed tasks never ran. A worker that is closed drops all its connections, as in [B1025](1025-closing-lost-celery-tasks.md). That is worse than the lost messages.

**Not tried.** A leader that answers a `PUBLISH` from its record could tell its listeners, so that far fewer are closed. Nodes of 1.0 would still not.

**Tests.** `releases.TestClustersOfEarlierReleasesAreUpgraded` shows that no node of this release serves at level 10. The two marked tests went with the code for that level.
