# Strangers: one allowance, beneath every protocol

## The problem

Strangers met five separate limits: a count on the client port, one on each of the other ports, turns for handshakes, and four scrapes at
a time. An independent review went between them, with no password. Half-sent TLS hellos were few enough, but large. Blank lines were not
commands, so the loops read them for nothing. `/readyz` had no limit on time. Four scrapes that were never read kept all four places.

## What was chosen

Every port accepts through one `lobby`, which knows no protocol. A greeting is ordinary blocking code over a connection that the lobby
meters: the code runs only in turns, its real time is charged, and what it reads is counted as memory. The server's loops never see a stranger.

| Option | Why not |
|---|---|
| Charge for blank lines, cap the hello, limit `/readyz` | A case for each attack, and the loops would go on knowing of strangers |
| A fixed share for all who have not yet logged in | A handshake takes about 0.3 ms, so at half a core 8,000 honest clients would need 5 s. Instead a login refunds its time |
| Only a few seats, and the rest left in the kernel's backlog | The backlog is one queue for all addresses, and whoever fills it keeps everyone out |
| Keep `http.Server` | It reads on a second goroutine while a handler runs, so the handler's time would go uncharged. `http.ReadRequest` and `Response.Write` still speak the protocol |
| Let users out of the lobby on the HTTP port too | Nothing else there bounds a user. They get a small room and a share of time of their own instead |

## Figures

`go test ./internal/lab/e2e/... -run '^$' -bench 'Strangers|Rush' -benchtime 1x`, with `-against` for the build before. One run each, on 32 shared
cores with a load of 13 to 20 after, and 20 to 46 before; steal time was under 0.1%. The bystander writes 500 times a second.

| Flood | Before: p99, ms | Peak, MiB | Also | After: p99, ms | Peak, MiB | Worst login, ms | Worst scrape, ms |
|---|---|---|---|---|---|---|---|
| handshakes | 20 | 120 | | 7 | 47 | 24 | 14 |
| half hellos | writes failed | 1,010 | | 4 | 81 | 31 | 12 |
| blank lines | 1,079 | 120 | | 3 | 46 | 12 | 10 |
| readiness | 66 | 60 | 2 elections | 4 | 33 | 6 | 9 |
| unread metrics | | | scrapes got 503 | 4 | 32 | 17 | 5 |
| endless headers | | | scrapes were reset | 3 | 206 | 43 | 29 |

8,000 honest clients, with TLS and passwords, were all in after 2.4 s, and after 3.5 s during a flood. Before, in several runs, it took 2.0 to 3.7 s, and 2.8 to 3.4.

With a throwaway program we also killed one node of five, and at once sent 10,000 clients from 200 addresses to each of the others. Each gave up
after 3 s and tried again. The load was 28 to 40, with the clients on the same machine.

| | Longest gap in a group's writes | Clients in |
|---|---|---|
| Before | 7.5 s | 23,153, and two nodes were still stuck after 15 s |
| The first lobby | 6.4 s | 34,209 after 18 s |
| Now | 2.0 s | half after 6 s, and all after 10 s |

## What we got wrong

- **Memory at four times the bytes read.** 21 KB of the shortest HTTP headers become some hundreds of KB once parsed, and took a node to
  609 MiB. A hello can list short items too. The factor is now 24 for all input, and a test weighs the real heap.
- **Refunds to the common credit alone.** A flood took half of each refund, and a rush needed 8.5 s. Now a refund also lengthens the next quantum of its address and port.
- **Strict turns among addresses, and strict order within one.** A rush from many addresses began everyone and finished nobody, and a long
  line served only those who were about to give up. Guests who have begun now have a line of their own, and the late go last.
- **A turn is short.** Refuting a chain of look-alike certificates took tens of milliseconds, and every port waited for the debt: up to 1 s.
  A limit of four certificates changed nothing. Verifying from the authority down did, since a stranger's keys are then never used.
- Our first benchmark ran the flood in the bystander's process, and showed a p99 of 262 ms that was its own scheduler's.

## What a second review found

- **A descriptor's number is not a count.** Each eviction freed a low number, so silent strangers took all 4,096 files. Now a guest counts for at least
  the lobby's bytes divided by its share of the files. One measure bounds both, and a node with 4,096 files peaks at 910.
- **A sample finds who is many, not who is heavy.** Beside 7,300 silent connections it missed 90 large ones, and 31 of 101 scrapes failed. Now the heaviest port and
  address are found exactly, which is cheap, as only a few hundred addresses can be heavier than an honest guest. The sample only picks among their guests.
- **Evicting the last in line, unless someone had been slow for 500 ms.** A flood that was younger than that lost nobody, and an honest newcomer from its address was closed in 7 of 18 runs.
  We had hidden this by moving the test's flood to another address, which an independent review noticed.
- **Evicting the oldest, unless most were in line.** Honest guests from afar wait for the network and not in line, so a rush of them closed each other just before the end.
- **Evicting the silent first, and then the last in line.** A young flood that is stuck in its handshakes looks just like that rush, and the newcomer was closed in 5 of 24 runs.
  Each end of the line fails one of the two, so the victim is now two thirds down it, unless someone is slow. The very middle let only half as many in as the room had time for.
- **Pacing `Accept` hands the kernel's queue to whoever is fastest.** One address that connected and reset, about 100,000 times a second on three ports, failed 3 of 7 logins.

| Against that flood | Logins that failed at 3 s, with 4 cores | A node held to one core |
|---|---|---|
| One pace for all ports, as before | 3 of 7 | 0.33 cores, no election |
| No pace, and close at once what does not fit | 0 of 32, with the queues still nearly full | 0.97 cores, 5 elections |
| A pace for each port, and a socket filter that drops the flood's SYNs (chosen) | 0 of 50, and 0 of 49 with one core | 0.35 cores, no election |

These are single runs of throwaway scripts, at a load of 45 to 98 on 32 cores. Accepting and closing cost about 20 µs even with bare system calls, so no refusal
in the process is cheap enough. The filter is more code than we wanted. But a dropped SYN is also the only refusal from which every honest client recovers by itself:
`BenchmarkRush` took 3.3 s against 3.4 before, and 4.6 against 4.0 during a flood, at a load of 64.

## What is left

- A newcomer that shares a flood's address cannot be told from it. Against 2,000 handshakes in a loop, one HTTP request of six failed.
- Many hostile addresses delay new connections to that port by seconds, a peer's included: the filter holds 64. Favouring addresses that have logged in before would help.
- Accepting is limited by rate, not charged.
- The kernel's buffers for strangers' sockets are not counted.
