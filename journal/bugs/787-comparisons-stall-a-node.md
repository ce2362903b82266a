# B787: long comparisons, `FEED` and blocked readers were not counted as work

**How it showed.** Models that tested the commands and the queues found it. One request stopped a node for 1 to 12 s in each of these ways. Slow numerals and the patterns of `KEYS` were mended earlier.

| The request | Cause | Fix |
|---|---|---|
| `SREM` of a member of 1 MB, and then `SRANDMEMBER set -60000` | Each draw compared whole names to find its way past the uncommitted removal, and was charged as if they were short. | Package `kv` counts the bytes that it compares. |
| 30,000 `FEED`s in a slot with 128 feeds | Each compared every prefix with every other, even if it was refused already. | That is counted, and left out for a command that has failed. So is each write's look through its slot's feeds. |
| `XTRIM` of 10,000 entries, with 300,000 lines of blocked readers on the stream | Each effect went through all the lines of its key. | A key notes that all of its lines are stirred. A removal now [stirs none](222-acknowledgements-woke-consumers.md). |

**Tests.** `command.TestComparingLongMembersCountsAsWork`, `command.TestComparingFeedsCountsAsWork` and `group.TestTheLinesOfAKeyAreGoneThroughOnceHoweverOftenItChanges`.

**Cost.** Such requests get `ERR`. By the counts, a request to a slot with 128 feeds may write about a quarter fewer keys.
