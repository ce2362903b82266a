# What became of fifteen eased tests

A model that read the history up to release 1.0 (`0d1a02ad`) listed fifteen places where a test had been made easier, often after it had failed.
Another model then judged each by the code of `67393ac2`. It wrote none of the changes, except that it restored number 5.

Six are restored, one is as strict in a new form, four are partly restored, and four are still eased.

| # | What was eased | Verdict | What is tested now | What it still hides |
|---|---|---|---|---|
| 1 | The comparisons with Valkey and Redis allowed two changes of leader | Restored | They allow none (`58689ace`), but CI now runs them in the quieter stage of number 7 | No open bug. [B1381](bugs/1381-two-slow-probes.md) was one cause of such changes, but no log proves that it struck these tests. A leader that is starved of CPU for a second still gives way, as it should |
| 2 | BullMQ's test turned off ioredis's ready check | Restored | It has the default again, since the fix of [B1440](bugs/1440-an-election-stopped-a-worker.md) | Nothing. The open remainder, [B1450](bugs/1450-a-long-cut-stops-a-worker.md), has a marked test |
| 3 | `e2e.LeaderOf` waited for 30 s, where it had failed at once | As strict | It waits for the promised 5 s, and then asks each node once more. To fail at once demanded more than the store promises | No open bug. The 5 s count from the call, and not from the fault |
| 4 | Nothing checked the 5 s of a group that may merge | Partly restored | Torture's `fewer-groups` merges groups while nodes crash, and the simulator holds moving slots to the 5 s | No open bug. The simulator still gives such a group no load or audit of its own (`mayMerge`). Torture chooses its probes' keys at the start, so a merging group may have none |
| 5 | A thousand woken readers of a stream resent without limit after `TRYAGAIN` and `CLUSTERDOWN` | Restored | Any error fails the test (`feeff9cc`). It passed nine runs of nine, four of them beside twelve busy loops on four cores, and then the full CI | Nothing. The resending was older than the fix of [B260](bugs/260-a-large-entry-wakes-a-crowd.md) |
| 6 | `TestNoWriteIsRefusedWhileAnotherCellHasRoom` waits for copies between its batches | **Still eased** | The form that does not wait is back as `TestNoWriteIsRefusedThoughItOutrunsTheMoves`, marked as expected to fail | [B1371](bugs/1371-writes-outrun-the-moves.md), which is open: writes get `OOM` while another cell has room |
| 7 | CI runs `scripts`, `slow` and `strangers` apart from most other tests, and the README's command has `-p=2` | **Still eased** | Only `commands` and the end of torture run beside them. [B1343](bugs/1343-stalls-of-a-script-add-up-to-an-election.md) and [B31](bugs/31-strangers-outside-their-allowance.md), which caused elections on crowded cores, are fixed | Floods of connections can delay logins and a node's return on a busy machine. That is probably [B119](bugs/119-a-rush-at-a-starved-node.md), which is open and has a marked test |
| 8 | Four clusters shared CI's torture | Restored | One cluster meets every fault (`2a04f0fd`). It passed 77 faults in 703 s on a busy machine | Nothing |
| 9 | The audit's crowd had no network cuts, and asked for the status only after the load | Restored | It has both again (`58cc8d98`), and gave right answers. CI does not run the audit | No open bug. At first the proxy missed its 1.8 s in 25 of 32,041 requests, at a load average of 127 on 32 cores, and it missed them on a quiet machine too. Both cases held once the audit's client had a name (`057309f6`). **That follows a weaker promise:** unlike release 1.0, the manual exempts nameless clients of numbered databases ([B711](bugs/711-errors-harmed-job-queues.md)) |
| 10 | The test of [B9](bugs/09-pipeline-order.md) expects the resend that it once marked as a bug, and those of [B58](bugs/58-unreached.md) cover only the Go client and the proxy | **Still eased** | They follow promises that were made weaker. Each has a marked test with go-redis again | At cluster addresses, a stock client can reorder its own pipeline, and waits if it cannot reach a leader. The manual says both. Both bugs are partly open, and are among the README's known issues |
| 11 | The Lua comparison left out `XINFO`, `XPENDING`, and `XREAD` in RESP3, and times may differ by 10 s | Partly restored | Scripts relay all three again (`58689ace`). `TestWhichCommandsRenewIdleTimes` checks three idle times exactly, after each of eleven commands | No open bug. The comparison still allows 10 s, and the exact test leaves out the times in `XINFO STREAM FULL` |
| 12 | The simulator allows a blocking pop its timeout and two deadlines, and sets `FixedGroups` | Partly restored | While a random run has no fault, a pop must end within 400 ms of its timeout. Package `growth` has real clusters split by themselves | No open bug is known. Under faults a null that is 3 s late passes, and no simulated fault meets a split that the cluster began. [B720](bugs/720-a-wait-outlasted-its-timeout.md) is a late pop too, but in a forwarder |
| 13 | Tests wait until leaders have settled, and the job queues' test waits for as long as jobs run | **Still eased** | The waits remain. The bug that the first hid, [B1380](bugs/1380-hand-overs-after-founding.md), is fixed, and has two tests that do not wait | No open bug. Those two tests do not run on real processes. Every job must run, but a slow queue passes |
| 14 | The trials of rebalancing need `-patient`, and the large models need `-large` | Partly restored | CI runs the test of a hot train (`2a04f0fd`) | No open bug. CI runs neither the large models nor growth's `-patient`. With that test's default load, which is small and skewed, the busiest node leads 1.6 times the mean, where 1.25 is allowed. So it needs [other flags](../CONTRIBUTING.md#making-a-release) |
| 15 | B510, B512 and B630 each rested on one seed, under a mark that skipped either way | Restored | The marks are gone, and [B510](bugs/510-the-only-one-that-can-win.md), [B512](bugs/512-a-group-that-is-never-founded.md) and [B630](bugs/630-a-leader-resigned-though-it-was-needed.md) each have tests that rest on no random run | Nothing |
