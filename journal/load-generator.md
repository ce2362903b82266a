# The load generator

Every speed figure of Tappet comes out of `tappet bench`, so a flaw in it is a flaw in all of them.
The figures below are from a shared 32-core virtual machine that other work kept at a load average
of 7 to 70. They are one run each, and show the size of an effect, no more.

## Counting from when a request was due

A client that waits for one answer before it asks again stops asking while the store stalls, so a
stall of a second costs one slow request. Real customers keep arriving. So the generator draws the
time at which every request is due before the run, and counts each wait from then. A failure or a
timeout is infinitely slow. A test stalls a store for a fifth of a run under a single client, and
requires the p90 to show it.

## Keeping the generator out of the waits

An earlier generator, written to measure the peers, once put 700 ms on a p99 through its own garbage
collection and first page faults. This one does almost nothing during a run:

- The schedule is pages of 48-byte rows with no pointers, drawn half a minute of the peak ahead. A request
  writes its times and outcome into its row, and one goroutine behind the load does all else.
- All keys are slices of one string. A value is kept as a checksum of all its bytes.
- A client is a number in a queue, not a goroutine with a stack for the collector to scan.

Against five listeners that answer at once and keep nothing, through the real client and loopback:

| Asked, a second | Answered | Write p50 | p99 | p99.9 | Slowest |
|---|---|---|---|---|---|
| 150,000 | 150,015 | 0.30 ms | 1.4 ms | 3.9 ms | 7 ms |
| 800,000 | 800,215 | 0.39 ms | 4.7 ms | 8.0 ms | 17 ms |
| 1,500,000 | 1,500,299 | 0.73 ms | 4.5 ms | 7.8 ms | 21 ms |

`tappet bench --against-nothing --duration 15s --rate R --connections C`, with C = R / 75,000.

That floor is in every figure, the peers' too. Over several runs its p99 at the peak's rate was
between 1.4 and 3.6 ms. It is not the collector: with `GODEBUG=gctrace=1`, a run with no collection
at all in ten seconds had a p99 of 2.7 ms. We suspect the kernel's scheduler on a busy machine, whose
tick is 4 ms, but did not prove it.

**Sleeping.** With `time.Sleep` between requests, 99% were sent within 2.6 ms of when they were due.
Sleeping in the kernel (`select`), it was 0.46 ms, at the same least nap of 250 µs. A least nap of
50 µs cost the process 37 µs of CPU an operation, and 250 µs cost 25. We took 100 µs, because a
longer nap hands the store its requests in ready-made batches, which would flatter its CPU figure.

**A wrong guess.** We capped the garbage between collections at 256 MB and touched that much memory
beforehand, expecting no page faults in the run. Counting them in `/proc`, ten seconds at 1M a second
took 10,469 with this and 13,598 without, and the p99 was 5.4 against 6.1 ms, which is within the
noise. Probably the runtime gave the pages back before they were used. We deleted it. One collection
just before the start remains.

## A run of any length

At first the schedule was one table, and percentiles, the audit and the history were worked out from it afterwards. That took 11 GB for half an hour of the peak.
Three things had needed the whole table.

- **Recognising a value** looked up the row that wrote it. Now the history names a value by its checksum, which needs no memory. One that nobody wrote is simply another.
- **The audit** summed up each booking's whole life first. Now it goes in order of time, notes the earliest sign that a booking has lost a seat, and weighs that once no earlier call
  can be to come. Our first version dropped a hold whose reply came too late to prove anything; such a hold was then sold, and its refund a minute later was a false alarm.
- **The history** was written again at the end, with other line numbers than the live checker had seen. Now one stream goes to both. That does put a few MB a second on the disk that
  local servers sync. Keeping only its last minutes would change the line numbers again, so past 1 GiB it is dropped, and no line is named.

What still grows is the report itself, by about a kilobyte a second.

## A mix in which writes change things

With a Zipf skew and nothing but holds, the popular seats are taken at once and nearly every later
write is refused, which is cheap for a store. So the generator remembers what it last heard of each
seat. A write on a free seat is a hold. On a taken seat, 35% are a rival's hold and the rest are the
owner's: extend, sell or release, each conditional on the booking. Every kind of write keeps the full
skew, and 56% of the peak's writes change something. The share falls as more writes race for one
seat: it was 35% in a surge to 1M a second, and 3% with 200 clients on a single seat.
[booking.md](booking.md#making-the-load-use-it) says how this mix changed when the load took up the users' own calls.

At 2,000 and at 8,000 requests a second, the same plan left exactly as many seats taken on Tappet,
Redis and etcd (49,707 and 49,141 of 50,000), a fair sign that the three drivers do the same thing
(`go run . curves --rates 2000,8000 --duration 3s --seats 50000`, in `compare`).

## Many machines, one clock a key

Widening every interval by the clocks' error would hide the very stale reads that we look for. Instead
each generator draws the whole plan and keeps the requests for its own coaches. Together they make
exactly the one on-sale, no key is seen by two clocks, and the whole history is valid exactly if each
part is. Reports carry their histograms, so merged percentiles are true ones.

## Overload: the generator was the limit

The first surge to 1.6M a second reported waits of 3 s and no refusals. But 99% of requests had been
sent up to 2.6 s late: the store had never been offered the surge. That is why every report says how
late requests were sent. Pooling the calls, our first guess, changed nothing. A profile showed the
senders queueing on the client's lock for each connection, which its patrol held while it looked
through a backlog of calls every 10 ms.

| 99% sent within | 2 connections a node | 16 |
|---|---|---|
| Patrol every 10 ms | 5.0 s | 2.9 s |
| Patrol less often as the backlog grows | 5.0 s | 0.45 s |

`tappet bench --surge-rate 1600000 --clients 1600000 --duration 12s --warmup 0s --connections C`, at a
load average near 50. Both changes were needed, so `compare` opens a connection for every 75,000 a second.
That trial made the patrol's rest depend on how long its round took. We kept a version that goes by the
number of waiting calls, which a descheduled patrol cannot mislead; with 16 connections it gave 0.16 s.
