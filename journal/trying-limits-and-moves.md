# Trying limits, the audit log and moves as a newcomer

A model that had written none of [the limits on users](least-privilege.md) or [the import that follows](following.md) used both from the manual, and then read their code for more to try.
It used clusters of three nodes and Valkey 9.1 on one machine, a small client of its own, ioredis, node-redis and BullMQ. Each trial ran once unless a number is given.

## What broke

| Bug | What happened |
|---|---|
| [B1795](bugs/1795-a-writer-went-unseen.md) | An import finished with 0 while a queue was still in use. |
| [B1796](bugs/1796-an-emptied-target-was-verified.md) | It called its keys verified after the target had been emptied. |
| [B1797](bugs/1797-longer-copies-went-unmentioned.md) | It did not mention copies that expire later. |
| [B1798](bugs/1798-an-export-of-no-keys.md) | An export with a backup user's login found no keys, and succeeded. |
| [B1799](bugs/1799-a-scripts-flush-named-no-database.md) | A script's flush was recorded without its database. |
| [B1800](bugs/1800-an-outage-kept-deleted-holds.md) | After an outage of the target, `--replace` did not delete the holds that the source had deleted. |

Random commands at the source found only the last, and only with faults in the target. The others came from asking what an operator might get wrong, or where two new features meet.

**A wrong start.** The first scenarios all passed, even the one that emptied the target. They waited for the word `following`, which is also in the import's first line of instructions, and so did their harm before the copy began.

## Limits: what held

| Trial | Result |
|---|---|
| 78 commands, each alone, in a script and under `ONCE`, at a plain address in database 0 and at a proxy in database 1. They included `SORT` with two `STORE`s, and a consumer group named `streams` | No hidden name or value came back, and no hidden key was made. |
| A user got limits while it had subscribers, blocked commands, a queued transaction, a watch and a retry record | Nothing hidden arrived 3 s later, and the items that it had waited for stayed in their lists. |
| A second `AUTH` in a pipeline, and refusals between allowed commands | Each command ran with the right user's limits. |
| ioredis and node-redis in cluster mode with channels, and BullMQ in databases 0, 1 and 2 | `ACL LOG` had no refusal but the one that was meant. |
| One key of the user's among 60,000 others | `RANDOMKEY` and `KEYS` found it, also in a script. |
| `SLOWLOG`, `CLIENT LIST`, `top`, `status`, `backup`, `config` and `changes`, by limited, `monitor` and `backup` users | They did as the manual says. |
| Two new nodes, one of release 1.1, and a proxy of each | The old ones refused the login. At the new ones, the keys that the old node led gave `NOTDONE` or `UNCERTAIN`. Nothing leaked. |
| 21 scripts that tried to leave something for the next user's script, or to get past the check | The next script saw nothing, and no hidden key was read. |
| An audit log that was renamed, or could not be written for a moment | The lines arrived in the new file. |
| A limited user's writes across groups, scripts and messages through a proxy, while a node was paused for 6 s | None was refused. |
| 2,753 wrong logins at a proxy from 250 loopback addresses, as one user and as unknown ones | They made about 260 lines. A flush and another user's wrong login among them had their own. |
| The status page, `/metrics` and profiles on an address beyond loopback | A limited user got 403 for all. Only an admin got a profile. |
| Two passwords, and dropping the old one under open connections | Only the connections with the old one were ended. |
| Passwords and values in twelve wrong places, and 60,000 refusals | The four audit logs had none of them, and 350 lines in all. Later flushes and an admin's commands had their lines. |

## Moves: what held

| Trial | Result |
|---|---|
| 32 runs, eight of them before the fixes, of random commands on all types in four databases, with binary and empty keys, short expiries, `MOVE`, `COPY`, `RENAME` and streams' groups. 22 could also draw `SWAPDB`, flushes, `DEBUG RELOAD` and killed connections | Another program found both sides equal each time, and again after an export in 20 of them. |
| `CLIENT PAUSE`, `SWAPDB` hidden by `CONFIG RESETSTAT`, a reload of an older file, and keys renamed across the prefix of `--into` | The copy was right. |
| `FAILOVER` or `REPLICAOF` at the source, and a full target | The import failed, and said why. |
| A Valkey Cluster with numbered databases: a failover, and `CLUSTER MIGRATESLOTS` to an empty master | The import failed, and said why. Slots that moved away and back while it was paused lost no change. |
| 80,000 keys that expired during the switch, after the fixes | They were not taken for writers or for lost copies, and the finish took 0.5 s. |
| An export to a Valkey with too little memory | It failed, and said why. |
| Six times, an import was killed thrice while the source changed, and run again with `--replace --prune` | Both sides were equal, apart from any temporary keys. |
| A value of 80 MiB, a name of 100 kB, and a field that began to expire | Each was listed, with the status 1. |
| Under those random commands, the target split its groups, lost a node, had one paused, and lost its majority for 5 s | Every key that differed was listed. There were three, all with an expiry: see the first point below. |
| `tappet bench backend` with 41 odd flags and targets | None crashed or hung. With a URL, `--down` is ignored without a word. |

## What was left as it is

Four of these were fixed later: the counts as [B1865](bugs/1865-hidden-keys-could-be-counted.md), the evictions as [B1860](bugs/1860-a-reset-hid-evictions.md), the consumer as [B1862](bugs/1862-a-blocked-consumer-was-missed.md) and the rule as [B1864](bugs/1864-a-rule-fitted-no-key.md).

- **An outage of the target makes a follower refuse keys.** The target's time stands still, so its copies expire over 5 s later than they were written to. That looks just like a client that has extended a hold, which must not be overwritten. The keys are listed, and the manual now advises `--replace`.
- **A limited user can count another's keys, slot by slot.** `CLUSTER COUNTKEYSINSLOT` gave the number of keys with a hidden tag. To refuse it would gain nothing, since `SCAN` with `COUNT 1` takes one page for each. To hide that, a step would have to pass over any number of keys. The manual now says so.
- **A subscriber that logs in again keeps its channels,** even if the new user may not have them. It has shown the first user's password.
- **Evictions that are followed by `CONFIG RESETSTAT` before the import next looks are taken for deletions.** The copy is then equal to the source, but no longer has what that lost.
- **A consumer that has only ever blocked in `XREADGROUP` may be missing from the copy.** The source counts the command only when it ends. Such a consumer has no pending entries, and its next read makes it again.
- **A rule of `--into` that fits no key is not pointed out,** so a mistyped prefix leaves its keys in their database.
- **An import by a limited user failed at its first large key,** whose temporary name is outside the limits. The manual now names the pattern that it needs.
- **`INFO errorstats` shows every user the first word of an error that a script has returned.**
