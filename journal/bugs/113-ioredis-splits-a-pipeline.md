# B113: ioredis reordered a pipeline after one `TRYAGAIN`

**How it showed.** Found by an independent AI model that tested the clients, with the example's settings and no fault, timeout or error. A pipeline read 1 MiB forty times, and then held, confirmed and read a seat.
In 24 of 30, the confirmation ran before its hold, or the read missed both.

**Cause.** The node turned the whole tail away with one `TRYAGAIN`, as [B9](09-pipeline-order.md) requires. ioredis 6.1 takes each such command out of its pipeline, and resends it alone to a random node.
They come back by `MOVED`, in any order. The bare code does the same. So does `MOVED`, if the next node says `CLUSTERDOWN`. `CLUSTERDOWN` alone repeats the pipeline whole, and only if no write has run; `LOADING` goes to the caller.

**Fix.** No node can choose where ioredis resends, and another code would change what every client does. Its only option, `maxRedirections: 0`, also stops it from following `MOVED`.
So [the example](../../examples/ioredis/store.mjs) has a subclass that leaves the command in its pipeline. ioredis then resends the pipeline whole, to one node, if all its errors are the same and no write has run. Otherwise it returns the errors.

**Test.** `clients.TestTheNodeExampleKeepsAPipelinesOrder`, with the real client, for each of those errors, and also with `enableAutoPipelining`.
The reproducing script then had no wrong answer: all 30 of its pipelines, whose replies never fit, returned `TRYAGAIN`. Of 31,793 short ones through kills, pauses and splits, none was reordered.

**Cost.** A program must copy the subclass. It rests on a field that ioredis does not document, so run the test before changing its version. More errors reach the caller: a pipeline over several slots gets its `MOVED`s, and one whose replies
never fit gets its `TRYAGAIN`s, after 16 tries. Calls outside a `pipeline()` are still resent one by one, so await each before the next that must follow it.

**Review.** An independent AI model sent 135,000 pipelines and 125,000 single commands through kills, pauses, splits and replacements. The slowest took 1.9 s, and order broke only after a timeout or a broken connection (B9).
With `enableAutoPipelining`, the subclass returns `MOVED` for `ONCE`, which cost 38% of the bookings, so the example leaves that off.
