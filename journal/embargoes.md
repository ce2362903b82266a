# The order of a feed when a key is lent

**The problem** was [B1373](bugs/1373-a-slow-return-reorders-a-feed.md). A write across groups took effect when its home committed, but reached a lender's feed only with the Return.
A client could see the write at its home, sell another seat of the lender's train, and find that sale first in the feed.
A partial fix made each write to a feed wait up to 500 ms for its open loans. That left the bug for slower loans, and caused [B1661](bugs/1661-a-stopped-group-slows-a-feed.md).

We wanted the order right by default, with no stopped group stopping another train's sales.

## Something has to wait

Suppose that home and lender cannot reach each other, while clients reach both. The lender cannot tell whether the write has happened, and the home cannot tell whether the lender has it.
Unless clocks are trusted, one of three things must then be held back: the feed's other writes, their entries, or the write itself.

| Design | Why it lost or won |
|---|---|
| Lock the whole feed during a loan. A model's review had said that only this works. | A train sells nothing for as long as a home is down, and its journeys run one at a time. A time limit on the lock brings the bug back. |
| Let other writes through, hold back their entries, and order them by a time that the Return carries | The lender can place that time only to within a round trip, so the order would rest on clocks. The held entries have no bound while a home is down. |
| Fix the write's place when the loan is made, and hold back later entries | The home must lock its keys from before it asks, and two lenders need a second round. Ids count up by one, so the entries must be queued and numbered later. A reader that takes the keys and the last id at one instant would find them at odds. |
| **Hide the write until every feed has it** | No other write waits, and no entry. Any write that comes first in a feed was then made before anybody could know of the journey, so the order is a true one. |

Only the last was built. The other three were rejected by reasoning.

## Embargoes

The rules are L21 and L22 of [spec/lending.md](../spec/lending.md). [The model](../spec/lending_feeds.murphi) came first, and shows that each of its eight conditions is needed.

An embargo is a loan that no Return matches. That gave us the rest for nothing: it is in the ledger, a new leader inherits it, handoffs and backups wait for it, and an Overdue ends it if its Aborted is lost.
It needs no format level either. Release 1.1.0 reads it as a loan, and skips the one new item in a Return. The order is promised once every node has the new build. Only `ORDER LOOSE` needs level 12.

Most of the work was in finding every way by which a client can learn of a write:

- Its reply, and that of a repeat of its token. The embargo's age holds a hash of the token for that.
- A key that it has written, in any group. So with several lenders, each keeps its keys locked after its Return.
- A key that it has only read, since a write to that is known to come afterwards.
- Another feed, or a count of keys. Such a request waits only for the loans that were open when it came, or it might never run. So it does run, and its reply waits for the embargoes that it has seen.
- A message that it publishes. One on the home's own slot now goes by relay, as others do.

The partial fix had declined to wait for the Return without limit, since each planned change of leader would then turn such writes into `UNCERTAIN`.
A reply that is held now outlasts its reign. The old leader watches its own copy of the ledger, and answers when the embargo has left it.

## What was checked

`sim.TestFeedsKeepTheirOrderThroughLoans` has watchers sell a seat as soon as they learn of a journey, and catches each of three planted bugs with each of the six seeds that we tried.
Its first version missed the one about a second lender with two seeds of four, since the slots were seldom in three groups and all letters were held up together.

On real processes, the script of B1661 now finds a median sale of 4 ms, where it had found 410. Three nodes went back and forth between release 1.1.0 and this build six times under 23,538 journeys on three trains. None failed, and each feed had exactly that many entries.
`journeys.TestASaleFollowsTheJourneyThatCausedItInTheFeed` uses go-redis with no fault, so 1.1.0 passes it too. It guards the new way that messages take.

## What it costs

Three nodes and 32 clients shared four cores. Sixteen sold single seats and sixteen sold journeys on two trains, among four trains with feeds. These are the ranges of three alternating runs of 5 s, on a machine whose other cores were busy.

| | Seats a second | Their median, ms | Journeys a second | Their median, ms |
|---|--:|--:|--:|--:|
| Release 1.1.0 | 2,932 to 3,096 | 4.8 to 5.3 | 1,650 to 1,740 | 8.5 to 9.2 |
| Embargoes | 4,509 to 4,789 | 3.0 to 3.2 | 1,692 to 1,796 | 8.4 to 8.9 |
| `ORDER LOOSE` | 4,321 to 4,905 | 3.0 to 3.4 | 2,376 to 2,687 | 5.6 to 6.2 |
| *Every sale also writes one busy key of its first train:* | | | | |
| Release 1.1.0 | 2,704 to 3,038 | 5.1 to 5.7 | 1,527 to 1,704 | 8.9 to 10.0 |
| Embargoes | 1,137 to 1,247 | 10.2 to 11.0 | 867 to 968 | 14.0 to 15.7 |
| `ORDER LOOSE` | 4,279 to 4,582 | 3.2 to 3.4 | 2,354 to 2,532 | 5.9 to 6.4 |

```sh
go test ./internal/lab/e2e/feeds -run xxx -bench JourneysOnFedTrains -benchtime 1x [-order loose] [-busy-key] [-against OLD_BINARY]
```

Our first runs shared one connection among all the clients, and showed seats as slow as journeys. A journey holds back its connection, so those runs measured that.

**What got worse.** A busy key at the home is now locked for a commit by each journey, which more than halves its rate.
If a lender stops between its loan and its Return, the journey gets `UNCERTAIN` where it got its reply after 500 ms. Its home's keys, and the readers of that slot's feeds, then wait until the lender is back, as a lender's always did for a stopped home.
So if every sale of a train writes one key, a stopped lender can now stop that train's sales. By the argument above, only a design with held entries could avoid that. `ORDER LOOSE` is for such programs.

## What is not promised

Each feed has a true order of its own. Two feeds can differ on writes that were under way together, as a journey and a sale may be. Only the lock on whole feeds would give one order for all.
