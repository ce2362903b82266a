# B3010: warm pools are taken for a flood

This bug is narrowed, and still open.

**How it shows.** A model that tested crowds of connections showed it on release 1.2.0. Forty hosts start with go-redis's `MinIdleConns` at 200, and the node treats them as a flood.

**Cause.** Connections that have not logged in share a small allowance, and these pools open thousands before they send anything.

**What we tried.** The node and the hosts shared four cores, with a limit of 20,000 files. Each row adds to the one above.

| Build | Dials for 8,000 connections | Worst wait | Failed, of 2,500 |
|---|--:|--:|--:|
| Release 1.2.0, as the tester measured it | 53,000 to 66,000 | 10.3 to 10.8 s | 1 to 66 |
| A silent guest counts for what it holds ([B3009](3009-spare-connections-fail-requests.md)) | 41,727 | 10.1 s | 3 |
| Its handshake and arrival are refunded, if its address has logins | 19,542 | 5.2 s | 3 |
| It then waits outside the lobby (three runs) | 16,603 to 20,870 | 3.4 to 6.2 s | 0 to 7 |
| Valkey | 8,177 | 3.0 s | 0 |

The last step shows no gain in this script. It stays because the lobby holds at most 4,280 guests at this limit on files, so without it half of the pools' connections are closed, and fail when a rush first uses them.

**What is left.** All the closing now happens in the first three seconds, mostly before the hosts' first logins. Until then, 8,000 handshakes in a second from unknown addresses are just what a flood looks like. To let them in would weaken the defence against strangers.

**Cost.** A stranger that shares a user's address can have 16,384 handshakes refunded, and one more for each login. It can hold connections too, but only those that no client needs.

**Tests.** `front.TestSpareConnectionsOfAUsersAddressLeaveTheLobbyButKeepNobodyOut`. The script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
