# Breaking the standby

**The problem.** [The standby](standby.md) had passed its model, its simulator and its own tests on real processes. A model that wrote none of it then listed what [its manual](../docs/standby.md) promises, and checked that against what clients got.

**The method.** Each site had one or three real nodes, and all shared four busy cores. The client was go-redis, through `tappet proxy` with the URL of both sites.
The scripts were not kept. Each find has a short test of its own, which was seen to fail without the fix.

## What it found

| Bug | Promise | How it was found |
|---|---|---|
| [B2243](bugs/2243-a-switch-lost-acknowledged-writes.md) | A switch loses nothing. | A counter ended 11 below its acknowledged increments, with no fault at all. |
| [B2246](bugs/2246-a-subscriber-followed-to-the-other-site.md) | A subscriber gets each message once, or is closed. | Messages were numbered. |
| [B2241](bugs/2241-a-replaced-primary-fenced-its-successor.md) | The old primary is the one that is fenced. | Each command was given to the wrong site. |
| [B2245](bugs/2245-a-feed-kept-its-era-through-a-promotion.md) | Feeds begin a new era at a promotion. | By reading. |
| [B2242](bugs/2242-lost-fields-had-their-stored-names.md) | The list of lost writes names fields and members. | The list was read as staff would read it. |
| [B2244](bugs/2244-a-killed-rejoin-left-part-of-a-list.md) | A command may be killed. | `rejoin` was killed after 20 to 200 ms. |

An old primary that was started 300 ms from the new one also took writes for about a second, because it waited only 500 ms for an answer. That wait had just been raised to 1 s, and the same script then passed.
It still serves if the other site is silent for longer, as it must when its standby is down.

## What held

| Promise | Record |
|---|---|
| A switch keeps every write, whole and in order. | Once B2243 was fixed, 65 switches ran while the command was killed, nodes or whole sites were killed or paused, the link was cut, and groups split. About half had leases, and the rest a log of 1 MiB, to force checkpoints. No counter repeated or went back in 63,000 increments, no read was stale, transfers across groups kept their sum, no popped item was lost or doubled, and no bit of a 750 kB string was lost. |
| Holds never end early, and feeds have no gap. | In the same runs, keys and hash fields were held for 1.5 s, and a reader checked each id of a feed. `tappet changes` printed all 300 changes through three switches, and stopped at a promotion. |
| Subscribers are closed. | In the last 28 of those switches, which had all of B2246's fix, the subscriber was closed 28 times, and saw no repeat and no gap. |
| After a promotion, each write is whole, and is kept or listed. | The primary was killed 15 times, in splits, in switches and behind a cut link. In one of those the switch finished first. Of 16,623 sales across groups, 15,289 were kept and 1,334 were listed. None was in half, and none from before the printed time was lost. |
| Every type, database and function arrives. | Random commands of every family ran in three databases. Dumps were equal across two switches, two promotions and two new copies. Ten writes of 8 MB at once were followed, and ten more were listed. |
| Tokens and watches. | A repeat got its first reply after a switch and a promotion, and a lost one got `UNCERTAIN`. No watched key that had changed let its transaction run. |
| A site that does not serve answers nothing. | A standby, and a primary beyond `standby-lag`, each refused 16 kinds of command at both kinds of address. A paused primary served nothing when it woke after a promotion. |
| Mistakes are refused. | Swapped and repeated URLs, a standby with keys in database 3, release 1.1 in either role or half upgraded, and users who are not admins were all refused with the cause. |

## What an operator may not expect

- A full primary and a standby with the same limit switched well. But after 19 MB of writes behind a cut link, that standby of 32 MiB ran out of memory and stayed behind. It could still be promoted.
- The archive of a site that yields lacks its last second. The new primary's archive has those writes.
- The list of lost writes has no changes to functions. With a log of 1 MiB, a restart of the old primary made the list incomplete, and `rejoin` said so.
- A monitor who runs `switch` or `stop` is refused only after 20 s.

## Wrong guesses

We blamed B2243 on blocking pops, since 16 switches without them lost nothing. They probably only made it likelier that an acknowledgement and a fence met in one turn.
We then guessed that the final mark leaked to groups that were still open. The times of the lost writes showed instead that the fenced group itself served until its site had yielded.

The first fix for B2246 only told of a gap. That passed 37 switches, but a subscriber would pass over such a gap if the new site's term was the lower.

## What was not tried

No group merged in the runs that asked for it. Nor did these runs cover `recover`, `salvage`, items that are given back, a pair made of an upgraded cluster, or clients other than go-redis.
The package's own tests have `recover`, `salvage` and the Go client, and the simulator has merges. [A later check](check-of-the-standby.md) tried all of these.
