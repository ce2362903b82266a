# A review of feeds, databases, forwarding, publishing and import

A model that wrote none of this code read it, and then tried its guesses on three nodes and a proxy, which shared three cores.
It found [seven bugs](bugs/340-reading-feeds-and-databases.md), which are fixed. Reading found B340, B341, B343 and B346, and the trials found the others.
The trials were throwaway programs with a RESP client of their own, and are not in the repository.

## What was tried

| Subject | Trial | Result |
|---|---|---|
| Feeds and databases under faults | Four writers pipelined to eight feeds through the proxy: five in database 0, and one each in 1, 8 and 15. They sent holds of 1 to 1,500 ms, parties, transactions, scripts that succeed or are undone, renames, deletes, and a few requests that pass a limit. Meanwhile nodes were killed and paused, and 3 groups were split into 13. | B340 and B342. After the fixes, 92,543 writes with 7 kills and 6 pauses left 194,572 entries, of which 56,742 were expiries. Ids had no gap, each `old` was the value before it, each acknowledged write came once and in one step, no undone write came, and the rebuilt keys were the store's. No read saw another database's value. |
| `tappet changes` | In the same run, it was killed every 9 s. | Its 122,249 lines were exactly the entries of database 0's feeds, in order. |
| Restores | A backup with feeds in databases 0 and 5, `FLUSHDB`, `FLUSHALL`, and a restore. | `FLUSHDB` spared database 5. The ledger stopped at the deletion and at the restore, and went on with `--skip-gaps`. A hold that expired after the restore was reported. |
| Forwarding | In the same run, three connections sent pipelines of up to 200 pushes, transactions and scripts, of which some took milliseconds. | All 51,848 were acknowledged, in order and once, each with its own reply. |
| Publishing | Those pipelines also published 5,868 messages. | All came once and in order. |
| The limit on scripts' time | 44 scripts that aim at the time between two polls: long numerals, searches, sorting, a nearly full heap, deep stacks and slow commands. | B344. After the fix the others were stopped within 100 to 220 ms, or ended sooner. One that loops over `BITCOUNT` of 1 MiB took 322 ms once, while tests ran on the machine; a simpler form took 52 and 67 ms. |
| Crashes and leaks | 307,853 random commands at all three kinds of address, on nodes built with `-race`: subscribing, `LISTEN`, `PUBSUB`, `RESET`, `HELLO`, `SELECT`, transactions, `CLIENT LIST` and `KILL`, `SLOWLOG`, `FEED` and `BATCH`, with odd arguments, unread replies and hang-ups. | No crash and no race. No subscription was left. The one node that was profiled afterwards had 14 MB of live heap. |
| Import | 67 awkward keys in three databases of a Valkey, into a target with conflicting keys of its own; then `--replace`, and `--prune`. Both sides were compared by separate code, but for six lists that are too large for one reply. | B345. Every conflict was listed and left alone, and the source was not written. |

The first trial was run again after the last fix, with those of the ledger, forwarding and publishing. It had 78,389 writes to feeds, and the same results.

## Guesses that were wrong

- A handoff gives owed keys the expiry that stands for a deleted key. They are still stored, reaped and reported.
- Blocked clients of two databases that wait for one name have separate lines.
- A token that is used in two databases is refused, since the slot is part of its fingerprint.

## What was only read

Roles and passwords in `CLIENT LIST`, `SLOWLOG`, `tappet top` and the profiles; no fault was found. Replicas' states were not compared directly, only through what each new leader reported.
The network was never cut, and nothing tried whether a small script is stopped on a starved machine.

## Limits that were seen, and left

- An import shortens a life of over 146 million years to that, and calls the key equal.
- A feed always keeps its last entry, which may have 2 MiB and so pass `MAXBYTES`. The excess counts towards the memory limit.
