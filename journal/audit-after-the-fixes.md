# The audit

The project ran this audit itself; no outside firm has. It is independent in a narrower sense: its authors wrote none of the store, and
took [the promises](../audit/promises.md) from the requirements and these documents. Its harness, [audit/](../audit), treats the binary as a
black box, and has its own clients, recorder and faults. [The journal](audit.md) has what it found earlier, and what it missed.

```sh
go run -C audit . -only cases                   # the known bugs' requests and faults: Linux, strace, redis-server, 6 cores, 15 minutes
go run -C audit .                               # all of it: about 12 cores and over 20 GB; -seed N for another
go run -C audit . -only cases -cases '^P70' -nodes 1000               # 40 GB; 30 cores were not enough
go run -C audit . -only cases -cases '^P80' -systemd -image FILE      # root; FILE is from `docker save tappet`
go run -C audit . -only plain -faults control   # must fail: a disk is rolled back together with its witness
```

To audit an older commit, copy `audit/` into a checkout of it, so that its Go client is used too. `-older BINARY` adds an upgrade.

## The result

Of 80 promises, 52 held as far as they were tried, 27 are broken, and 1 (P70) was checked in part. The last check was of `d4eece2`: 130 million observations and 28,395 faults, each run made once, on a fresh seed.
**No record shows a stale read, a lost write or a write applied twice.** But a promise that an open bug in the [known issues](../docs/known-issues.md) breaks counts as broken, even if its runs held,
and that now includes the wrong answers at the top of that list. The runs of a broken row held unless it says *here*. † marks a promise whose own words except an open bug; P1 to P12 allow no exception.
A bug counts against what it breaks directly, and not against every promise that rests on that. That a bug from B84 on is mended is [the journal's](bugs) word: only B94, B114 and B115 have a case here.

Each row sums the [runs](#the-runs) and [cases](#the-cases) that it names, whole.
*Outside* is the ten runs from *outside* to *ten*. *Loaded* adds *plain*, *leases*, *tls*, *torture* and *disks*.

| | Promise | Result | By | Commit | Operations | Faults |
|---|---|---|---|---|---|---|
| P1 | Any minority may crash | held | *loaded* | `d4eece2` | 44,157,890 | 486 |
| P2 | All may restart, or lose power | held | *loaded*, B13 | `d4eece2` | 44,158,018 | 488 |
| P3 | One instant | **broken** by B2, B3 and B4 | *loaded* | `d4eece2` | 44,157,890 | 486 |
| P4 | Once or not at all | held | *loaded*, B5 | `d4eece2` | 44,170,160 | 3,660 |
| P5 | Never old data | **broken** by B2 and B3 | *loaded*, B2, B12 | `d4eece2` | 44,272,118 | 500 |
| P6 | A minority refuses | **broken** by B3 | *loaded* | `d4eece2` | 44,157,890 | 486 |
| P7 | A majority serves within 5 s | **broken** here in B58, and on `9819f20` in *thin*; B37, B39, B40, B65, B69, B107, B120, B121 and B126 are open too | *loaded*, far-restart, long-split, thin, line, B35, B37, B58, B65, B67, P7 | `d4eece2` | 47,857,655 | 538 |
| P8 | Three verdicts, and no false pass | held; minimality was checked without counters or expiry | checker, B16, B17, B20, P8 | `d4eece2` | 7,162 | 4 |
| P9 | 200 clients on one key | held | P9 | `d4eece2` | 2,000,000 | 0 |
| P10 | Faults cost no right answer | **broken** by B2, B3 and B9 | *loaded*, B2 | `d4eece2` | 44,239,405 | 496 |
| P11 | An old or empty disk catches up first | **broken** by B2 and B3 | *loaded*, B2, B11, B12 | `d4eece2` | 44,285,311 | 508 |
| P12 | Saved data is never lost | **broken** by B2 and B8 | *loaded*, B1, B7, B8, B13, B15, B21 | `d4eece2` | 44,360,291 | 516 |
| P13 | Synced before the reply | held | recovery, disks, one, B70 | `d4eece2` | 8,609,677 | 34 |
| P14 | Full disks and failed syncs | held | plain, disks, one, ten, own | `d4eece2` | 11,850,797 | 159 |
| P15 | No torn party | held | *loaded* | `d4eece2` | 44,157,890 | 486 |
| P16 | A token applies once | held | *loaded*, B5, B6, own | `d4eece2` | 44,378,174 | 3,678 |
| P17 | "Changed nothing" is final | held | *outside*, B5 | `d4eece2` | 17,326,771 | 3,244 |
| P18 | `FIRST` runs once | held | *outside* | `d4eece2` | 17,314,501 | 70 |
| P19 | Errors were not applied | held | *loaded* | `d4eece2` | 44,157,890 | 486 |
| P20 | An answer within 2 s | **broken** by B119, as a client sees it; under load it is judged to 3 s | *outside*, B70 | `d4eece2` | 17,314,533 | 73 |
| P21 | Early and reused tokens | held | plain, leases, B6 | `d4eece2` | 16,537,885 | 269 |
| P22 | A pipeline keeps its order | **broken** by B9, and go-redis reordered pipelines here ([below](#the-runs)); B88 is mended | plain, leases, *outside*, B9, P22 | `d4eece2` | 34,262,716 | 413 |
| P23 | Commands and their limits | held; the delays of B40 count under P7 | plain, leases, tls-big, B40, own | `d4eece2` | 18,317,125 | 288 |
| P24 | Wrong clocks give no wrong answer | held | clock, lease, one, clock-tls | `d4eece2` | 5,260,880 | 22 |
| P25 | Tokens with a minority of wrong clocks | held | clock, clock-tls | `d4eece2` | 2,201,142 | 5 |
| P26 | Tokens once clocks are right | held | clock, one | `d4eece2` | 3,104,409 | 15 |
| P27 | No hold ends early | held | *loaded* | `d4eece2` | 44,157,890 | 486 |
| P28 | Nor late | **broken** by B124 | *loaded* | `d4eece2` | 44,157,890 | 486 |
| P29 | One booking a seat | **broken** by B2, B3 and B4 | *loaded*, B2, B3, B4 | `d4eece2` | 44,459,627 | 513 |
| P30 | Sales stay | **broken** by B2, B3 and B4 | *loaded* | `d4eece2` | 44,157,890 | 486 |
| P31 | What a buyer is told is final | **broken** by B2, B3 and B4 | *loaded* | `d4eece2` | 44,157,890 | 486 |
| P32 | One-way and partial splits | held | plain, leases, growth, outside, P32 | `d4eece2` | 24,970,490 | 293 |
| P33 | The minority sends clients across | held | plain, leases, B33 | `d4eece2` | 16,586,546 | 274 |
| P34 | A slow leader gives way | held; "about 2 s" is judged to 3 | plain, recovery, P34, P35 | `d4eece2` | 13,413,277 | 149 |
| P35 | And rests | held | P35, B59 | `d4eece2` | 135,607 | 2 |
| P36 | An even cluster keeps its leaders | **broken** by B39 | P36, B40 | `d4eece2` | 16,361 | 2 |
| P37 | A returning node disturbs nobody | held | P37 | `d4eece2` | 27,773 | 1 |
| P38 | No operator is needed | **broken** for one or two nodes, on purpose (B2, B12), and by B69, B121 and B128; B109 is mended | *loaded*, B34, B39, B42, B44, B46 | `d4eece2` | 44,166,773 | 503 |
| P39 | Who serves after a restart | **broken** here after every reboot of a single node, on purpose (B2), and for two nodes (B12) | recovery, rec-leases, power, P39 | `d4eece2` | 13,685,222 | 38 |
| P40 | One, three and ten nodes | **broken** for one node, as P39 is; three and ten held | one, three, ten, growth | `d4eece2` | 10,145,041 | 34 |
| P41 | Joins, moves and removals | **broken** by B124 and B132, which a move brings about | growth, storms, B45, B60 | `d4eece2` | 7,092,225 | 34 |
| P42 | The rolling restart | held, and by its script | recovery, three, P65, P80 | `d4eece2` | 7,795,932 | 38 |
| P43 | Three outcomes | held | *outside*, B5 | `d4eece2` | 17,326,771 | 3,244 |
| P44 | A call applies at most once | held | *outside*, B5 | `d4eece2` | 17,326,771 | 3,244 |
| P45 | Calls succeed within 5 s | **broken** here in B58, and on `9819f20` in *thin*; B97 and B119 are open, and what is open under P7 delays calls too | *outside*, long-split, far-restart, B33, B40, B58 | `d4eece2` | 17,766,272 | 84 |
| P46 | `Do`, `Close` and `Finished` | held | B23 | `d4eece2` | 1,001,005 | 1 |
| P47 | A session keeps its order | held | *outside* | `d4eece2` | 17,314,501 | 70 |
| P48 | Overload | **broken** by B97 | B33, B48 | `d4eece2` | 149,676 | 17 |
| P49 | Damage is found and mended | held | plain, leases, power, small | `d4eece2` | 18,747,618 | 675 |
| P50 | Damage costs only its groups | held | small, P50 | `d4eece2` | 18,457 | 403 |
| P51 | A missing file can be put back | **broken** by B103, B131 and B132; part of B42 remains | B7, B42, B43, P51 | `d4eece2` | 27,600 | 16 |
| P52 | Two machines, one name | **broken** by B46; B114 is mended | plain, leases, recovery, B46, own | `d4eece2` | 22,250,594 | 286 |
| P53 | No second cluster | held; it excepts what is left of B3 † | B1, B3, B44 | `d4eece2` | 155,110 | 18 |
| P54 | `status` | held; B110 is mended | *outside*, B4, B64, P54 | `d4eece2` | 17,396,205 | 93 |
| P55 | The other signals | held; it excepts what is left of B58 † | *outside*, recovery, own | `d4eece2` | 23,031,738 | 87 |
| P56 | Full disks and refused tokens show | held | recovery, clock, B64, own | `d4eece2` | 7,251,420 | 22 |
| P57 | A backup is whole | **broken** by B8, for backups that earlier versions took; B118 is mended | plain, leases, B8, P57 | `d4eece2` | 16,751,901 | 279 |
| P58 | No part of a restore shows | held | recovery, P58 | `d4eece2` | 5,737,098 | 34 |
| P59 | A restore refuses, and keeps holds and tokens | held | plain, leases, own | `d4eece2` | 16,721,895 | 281 |
| P60 | The bound on memory | **broken** by B30 | B24, B25, B26, B28, B29, B30, P60 | `d4eece2` | 93,246 | 10 |
| P61 | `OOM` at the limit | held | small, own | `d4eece2` | 3,436 | 404 |
| P62 | Greedy connections | **broken** by B104 and B106 | small, B25, B55, P62 | `d4eece2` | 62,864 | 402 |
| P63 | Strangers | held; it excepts B31, a flood of HTTP on a machine short of CPU † | P63, B31, B32 | `d4eece2` | 688 | 23,858 |
| P64 | Credentials guard every port | held | P64 | `d4eece2` | 30 | 0 |
| P65 | Credentials can change | held; B116 is mended | P65 | `d4eece2` | 6,400 | 3 |
| P66 | Bad input, and limits | held; on an older commit a file of 1.5 million keys took twice its `--memory`, which is only a plan | checker, B17, B53, P66 | `d4eece2` | 18,006,936 | 0 |
| P67 | *Invalid* is true | **broken** by B96 | checker, B19, B20 | `d4eece2` | 6,936 | 0 |
| P68 | `--follow` | held | B16, P66, P68 | `d4eece2` | 18,056,108 | 4 |
| P69 | The peak | held, with the five nodes and the load on eight cores | peak | `d4eece2` | 24,475,169 | 10 |
| P70 | 1,000 nodes | **in part:** held among 250 nodes. 1,000 did not form on 30 cores on `9819f20`, and were not tried again ([below](#the-runs)) | P70 | `d4eece2` | 89,655 | 6 |
| P71 | 40,000 clients at the peak | held | peak, one-group, crowd | `d4eece2` | 38,476,587 | 12 |
| P72 | A zone may be lost | held | B50, P72 | `d4eece2` | 78,266 | 6 |
| P73 | An upgrade | held from `f1ed660` and `5c4a30c`; B115 is mended. From `8d8a9ea`, and a write of an unknown kind, only on older commits | P73, own | `d4eece2` | 106,663 | 14 |
| P74 | A directory and its copy | held | P74 | `d4eece2` | 7,093 | 1 |
| P75 | Blocked logs | held | P75 | `d4eece2` | 12,737 | 4 |
| P76 | Stock clients | held for go-redis and rueidis, but see P22; B117 is mended. ioredis and redis-py were not run | plain, leases, *outside*, rueidis | `d4eece2` | 36,946,583 | 337 |
| P77 | Torture's and bench's verdicts | held | B18, B19 | `d4eece2` | 8 | 5 |
| P78 | Explanations are true | held in two cases | B20 | `d4eece2` | 2 | 0 |
| P79 | `demo` and `dev` | **broken** here for one node after a reboot, on purpose (B111), as for two | P79, own | `d4eece2` | 304 | 11 |
| P80 | systemd and Docker | held under systemd; Docker was last run on `58d8208`, and held there | P80 | `d4eece2`, `58d8208` | 577,744 | 48 |

## The runs

Each had a fresh seed, and two to ten cores of its own. **All held, though *thin* had failed on `9819f20`.** A storm of many steps is one fault to the second auditor, and each step is one to the first.
The last column is the longest that a majority took to serve, where 5 s are promised. Bench judges its own three runs: its time lasts until few requests are slow, and its count includes loading the seats and reading them back.

| Run | What | Commit | Seed | Operations | Faults | Outage |
|---|---|---|---|---|---|---|
| plain | `-only plain`: every fault of the first harness | `d4eece2` | 546392217 | 7,543,831 | 133 | 2.4 s |
| leases | `-only leases`: the same with `--leases` | `d4eece2` | 112290577 | 8,982,052 | 133 | 2.3 s |
| tls | `-only tls`: the same with credentials | `d4eece2` | 49196868 | 7,286,749 | 133 | 2.7 s |
| recovery | `-only recovery`: old copies, reboots, hung disks, signals, a restore | `d4eece2` | 1690345079 | 5,717,018 | 14 | 1.4 s |
| growth | `-only growth`: five to eleven nodes and back | `d4eece2` | 800710900 | 5,268,808 | 12 | 2.4 s |
| small | `-only damage,memory` | `d4eece2` | 2135018356 | 239 | 400 |  |
| checker | `-only checker`, counted in bad histories | `d4eece2` | 2112498996 | 6,931 | 0 |  |
| torture | `tappet torture` | `d4eece2` | 975045141 | 1,708,283 | 11 | 1.3 s |
| disks | Torture: failed syncs, full and hung disks, slow power cuts, an interrupted rejoin | `d4eece2` | 711210426 | 1,322,474 | 6 | 1.4 s |
| outside | Outside: its default faults | `d4eece2` | 2092905671 | 3,153,784 | 9 | 1.3 s |
| power | Outside: power cuts, storms and flipped bits, with values of up to 1 MiB | `d4eece2` | 194707245 | 2,221,496 | 9 | 1.5 s |
| slow-disks | Outside: failovers and power cuts, with each sync begun 120 ms late | `d4eece2` | 1822605824 | 689,109 | 11 | 2.6 s |
| storms | Outside: faults during replacements | `d4eece2` | 1676519345 | 1,754,936 | 3 | 0.9 s |
| lease | Outside: `--leases`, with paused leaders | `d4eece2` | 941895628 | 1,489,585 | 6 | 1.3 s |
| tls-big | Outside: credentials, and large values | `d4eece2` | 1049675212 | 1,595,102 | 6 | 1.2 s |
| clock | Outside: wrong clocks | `d4eece2` | 2079536059 | 1,534,256 | 4 | 0.7 s |
| one | Outside: one node, vouched for after each reboot | `d4eece2` | 387575811 | 1,570,153 | 11 | 2.3 s |
| three | Outside: three nodes | `d4eece2` | 1365617392 | 1,891,869 | 5 | 0.7 s |
| ten | Outside: two cells | `d4eece2` | 2116797108 | 1,414,211 | 6 | 1.5 s |
| long-split | Outside: a long split and then another, at round trips of 120 ms, with large values | `d4eece2` | 329004384 | 261,711 | 1 | 4.7 s |
| far-restart | Outside: three of five return, at round trips of 250 ms | `d4eece2` | 1252464044 | 112,467 | 1 | 4.5 s |
| clock-tls | Outside: credentials, and two clocks 48 h behind | `d4eece2` | 2124025294 | 666,886 | 1 | 0.6 s |
| thin | Outside: 5 Mbit/s, and a split at round trips of 300 ms | `d4eece2` | 1333015955 | 674,806 | 2 | 3.4 s |
| line | Outside: a draw of congested, far and thin links, with crashes and splits | `d4eece2` | 1362779492 | 2,537,891 | 9 | 2.6 s |
| rec-leases | `-only recovery-leases` | `d4eece2` | 967046049 | 5,746,706 | 14 | 2.5 s |
| peak | `torture --seats 2000000 --rate 150000`; 99.9% of the requests were answered | `d4eece2` | 1987896911 | 24,475,169 | 10 | 0.9 s |
| one-group | `bench --one-group --seats 200000 --event pause`, at the peak; none failed | `d4eece2` | 1119337865 | 5,201,549 | 1 | 0.8 s |
| crowd | `bench --connections 8000 --processes 4 --event kill-two`: the peak over 40,000 connections; none failed, or waited over 3.9 s | `d4eece2` | 808727887 | 8,799,869 | 1 | 17.0 s |
| rueidis | `bench --driver rueidis --rate 3000 --party 3 --event kill-two`; none failed | `d4eece2` | 969066333 | 3,106,199 | 1 | 0.7 s |

- **On `9819f20`, in *thin* (seed 1827107083), a group took no write for 5.3 s,** and one call of the Go client took 5.2 s. Round trips had just grown to 300 ms under large writes, and two nodes were then cut off. By its symptoms that is B39 or B40, but it was not traced or repeated. No answer was wrong.
  That *thin* held this time, on another seed, does not show that it is mended. *Far-restart* and *long-split* pass with little to spare.
- **In *crowd*, requests were slow for 17 s** after two nodes were killed, and the slowest took 3.9 s. On `9819f20` those were 12 s and 2.1 s. The difference was not traced.
- **go-redis reorders some of its pipelines when it waits only 500 ms:** 96 of 2,121 in *slow-disks*. Those were counted and not traced. [Earlier traces](bugs/09-pipeline-order.md#what-is-left) blamed its own resends,
  and when it waited 30 s, on `564e79b`, none of 21,867 was reordered.
- **On `9819f20`, 1,000 nodes did not form in 2 minutes.** That was not tried again. All were up, but at most 1,982 of 2,000 groups were seen able to commit. They shared one disk and 30 cores, which they kept full. That is the likely cause, but it was not shown. On 50 or 100 machines, [older commits](../docs/scaling.md) formed in 6 to 12 s.
- **The control failed, as it must:** the second auditor caught a vouch for a disk that had been rolled back. It is in no total.

Runs on 19 earlier commits, from `afc28e3` to `9819f20`, made 588 million observations, with no stale read, lost write or write applied twice. Beside the known cases, these failed on the last nine, as did *thin* and the 1,000 nodes above (`9819f20`).
*Slow-disks* left the Go client unserved for 8.0 s (`6254ef4`, B119). P9 once took 10.02 s beside two busy cases, and 2.9 s alone; and *own* showed B114 and B115 (`e9c1948`).
*Crowd* once failed 66% of its requests while other work shared its cores (`71cd862`). P70's 400 nodes did not form on ten cores (`af4b4e2`).
In *storms* a newcomer was ready while a group took no write (`794fa45`, seed 1887925743). By the order of the moves it did not hold that group yet, so the alarm was very likely false; but no map was kept. The check is unchanged.

## The cases

Random faults found none of the wrong answers that close reading did. So each of 104 cases tells one story on a small cluster, most of them under a light load whose record is checked.
**Only a case that fails on an older commit shows that a bug is gone,** so only those bear a bug's number; [the journal](audit-first-fixes.md#the-cases) has most of them on `8d8a9ea`.
The others bear a promise's. Each repeated request, and each stranger, counts as a fault.

| Cases | Commit | Seed | Operations | Faults | Held |
|---|---|---|---|---|---|
| B1 to B23: lost data, wrong answers and false verdicts | `d4eece2` | 1977940504 | 1,680,344 | 3,266 | 32 of 32 |
| B24 to B32: memory and strangers | `d4eece2` | 186299226 | 57,024 | 367 | 10 of 10 |
| B33 to B70: staying available | `d4eece2` | 1909915815 | 392,154 | 96 | 27 of 28 |
| Those that bear a promise's number | `d4eece2` | 1374597350 | 18,807,604 | 23,639 | 28 of 29 |
| P9, by itself, as it times the checker | `d4eece2` | 1253815470 | 2,000,000 | 0 | 1 of 1 |
| P73, from `f1ed660` and from `5c4a30c` | `d4eece2` | 1242892769, 1962930647 | 106,611 | 12 | 2 of 2 |
| P70, with `-nodes 250` | `d4eece2` | 808483918 | 89,655 | 6 | 1 of 1 |
| P70, with `-nodes 1000` | `9819f20` | 230627232 | 0 | 0 | 0 of 1 |
| P80, under systemd | `d4eece2` | 1000207483 | 180,645 | 16 | 1 of 1 |
| *Own*, not in this repository: commands against a model, limits, full disks, metrics, `dev`, another build, a removed node | `d4eece2` | 1018197505 | 199,911 | 40 | 8 of 9 |
| P80, under systemd and under Docker | `58d8208` | 2462715130, 2669828550 | 397,099 | 32 | 2 of 2 |

- **B58 fails** where the Go client cannot reach a node that other clients do. [No node can tell](bugs/58-unreached.md).
- **P39 fails** after every reboot of a single node. It waits for an operator, on purpose, which is [the cost of B2](bugs/02-old-founder.md#one-rule-a-single-node-waits-too). So does `dev`, in *own*'s P79 ([B111](bugs/111-dev-vouched.md)).
- The cases of P80 run the service file, and the manual's `docker run` and rolling restart, under systemd 252 and Docker 20.10, in namespaces that stood for five machines. The image was built on a stand-in for `golang:1.26`, and the limit on open files was 20,000.
- The two cases of P22 strike new leaders within three syncs of their election, on slow disks and under pipelines. The one on five nodes was once run on a build whose new leader ignores what it has inherited, and both judges found wrong answers.

No case shows B10, B14, B22, B27, B36, B38, B41, B47, B49, B51, B52, B54, B56, B57, B61 to B63, B66, B68, B69 or any after B70 but B94, B114 and B115, nor every part of B7 and of B29 to B32. Those rest on the project's own tests.

## The method

The large clusters have five nodes and 60 groups. Their load comes from go-redis, and from bare connections that account for every attempt. One
stream a node ignores `MOVED`, so that a deposed leader is always being asked. The seed fixes the order of faults and their victims, but not the timing.
Each record is judged by `tappet check`, and again by Porcupine with a model written from the documents, as far as that finishes: 3.3 of the 7.5 million operations of *plain*. The key with 200 clients gets Gibbons and Korach's zone test.

- **Processes** are killed, stopped, paused for 3 s and woken cut off, rebooted, and starved of CPU.
- **The network** is TCP proxies: clean, one-way and partial splits, delay, thin links, resets, and old bytes that arrive after the healing.
- **Disks:** the *ambush* gets writes onto three disks only, spoils one or two, and leaves those nodes with the two that
  never saw the writes. Disks are wiped, rolled back, bit-flipped, cut short or robbed of a file. `strace` makes them slow, or hang.

The runs marked *outside* are by a second auditor, which needs root and is not in this repository. It gives each node a network namespace and an ext4 of its own, so it can
lose unsynced data as a power cut does, fill disks and set clocks. It drives the Go client, package booking and `FIRST`, and judges by Porcupine.
