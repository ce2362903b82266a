# B140 to B149: what a close reading of the request path found

A model that had written none of it read batches, streams, transactions, scripts, the overlay, the forwarder and the scans, and then tried each suspicion.
B141 and B142 were shown against `front`'s test server, and the others on real processes. All are mended.

| Bug | What a client saw | Cause and mend | Test |
|---|---|---|---|
| B140 | `WATCH`, an oversized command and `UNWATCH` crashed the node. Any reader could send them | The parser's error was queued before the check for room, so the `WATCH` no longer ran alone. Now nothing is parsed behind such a call | `front.TestACommandThatIsTooLargeWaitsForTheWatchBeforeIt` |
| B141 | `SET` got `TRYAGAIN`, and the `EVAL` behind it ran | A script joins its stream only once it is compiled, and the bar was lifted meanwhile. Such a connection no longer counts as at rest | `front.TestAScriptIsBarredThoughTheErrorLeftWhileItWasCompiled` |
| B142 | A transaction ran unguarded behind a `WATCHSINCE` that got `CROSSSLOT` | The two are meant to be pipelined, so the error comes too late. It now dooms the transaction | `front.TestATransactionDoesNotRunBehindARefusedTicket` |
| B143 | One `EXEC` of 26,000 failing `LMOVE`s went unanswered for over 1.7 s | Each copied 1 MiB into a reply that was then cut, so no limit saw it. Bytes that are undone now count as work | `command.TestWorkCountsEvenIfItsCommandFails` |
| B144 | One pipeline of `EVALSHA` took a node to 1.2 GB | The forwarder copies the source for each slot, and nothing counted that. The same pipeline now takes 88 MB | `memory.TestShortCallsOfALongScriptKeepToTheMemoryBound` |
| B145 | Behind a forwarder, the tenth script to write 1 MB was told that it wrote over 9 MiB | A joined batch was split only for the limit on time. It is now split for any limit | `plain.TestPipelinedScriptsDoNotShareTheLimitsOfOneRequest` |
| B146 | 32 reads of a list of 900,000 items took a node to 2.8 GB | The forwarder parsed replies into trees, and each connection kept its largest. It now reads them into the compact encoding | `memory.TestForwardedRepliesOfManyItemsKeepToTheMemoryBound` |
| B147 | The Go client's `Send`, `Eval` and `Transact` failed through the proxy, and `Scan` through any plain address | The proxy refused every `BATCH` to prevent circles. It now refuses to connect to another proxy instead, and plain addresses take `CLUSTER SCAN` | `plain.TestAReaderCanUseSendAndEval`, `plain.TestTheGoClientScansThroughAPlainAddress`, `plain.TestAProxyIsNotPutBehindAnother` |
| B148 | A reader got `NOPERM` for `Send("HGETALL", …)` | The client gives each such call a token, and a token needed a writer. A `BATCH` is now judged only by its commands | `plain.TestAReaderCanUseSendAndEval` |
| B149 | A flood of slow scripts gave the forwarder's other clients `UNCERTAIN` | See below | `scripts.TestAFloodOfSlowScriptsFailsNo…OfItsForwarder` |

A script that had waited in vain for the compiler was also told that its node had no cluster. It now gets `TRYAGAIN`. And `tappet torture --forwarded --scripts` crashed, since its stock client could not word a script.

A reader's `Eval` is made read-only only on its first attempt. A read ignores its token, so a resend after a change of role could deny what the first attempt did.
A reader's `Eval` whose first attempt is lost therefore ends as unknown.

## B149 took three changes

Clients at one address share a connection to each leader, and its replies come in order. First, scripts took eight connections of their own, chosen by SHA.
Plain commands then no longer waited in line with them, but a quick call of the flood's own script did, and so did one other script in eight.

To choose by the client's connection would let a hundred workers with one bad script fill every connection. So a batch now takes an idle one of 24, but no script and no client takes another
while it has as many as are idle. That still failed in two starved runs of three, at the leader: it expected the quick call to be as slow as the script's last run, and served it after every lane of the flood.
Lanes now go in order of all that they have waiting, so one call goes before a flood.

A dozen connections that flood with one script still delay that script's other callers. To end that takes replies that can come out of order.

## What held

- Twelve clients sent 1.1 million pipelined commands, transactions and scripts through a proxy, while nodes were killed four times and paused three times.
  Scripts that renamed, changed and deleted collections and then raised an error were among them. Every reply matched Valkey's, errors by their code, and none was `UNCERTAIN`.
- While 6 groups were split into 17 and nodes were paused, 10,858 watched transactions lost no update, and 51 scans each found all 20,000 keys once.
- 4,000 random commands of the last release's manual got its replies. 25 very large writes in a row, of each of three kinds, got no error or redirection.
- 83,000 commands with odd arguments crashed nothing.
- Some 70 scripts aimed at the sandbox's time, memory, stack and shared tables. The slowest was answered in 121 ms, and none changed what is shared.
- Of 60 transactions that each repeated a costly command up to 30,000 times, all but B143's were answered within 100 ms.
- `KEYS` matched Valkey for patterns with braces and escapes. 300 unread replies of 16 MB, from scripts with no keys, kept a node within its bound.
