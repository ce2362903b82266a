# Checking a stream

## The problem

Half an hour of the peak is 270M operations. Checked afterwards, they need a disk, and a wrong answer in the first minute is
found after the thirtieth.

## Commit to a guess, and never blame the store for it

Keeping every state that the keys could be in would be exact, but that is the method that the depth-first search was chosen over.
So we run the same search on a window, from what the keys hold, and commit the beginning of the order that it finds. The replayer
goes on from where it left each key, so the pieces are one order, and valid is as sure as for a file.

To be stuck after a commit proves nothing. Invalid needs a core that holds from any start, and the second search is told which writes
have been forgotten, and refuses a core of their time. So a wrong guess costs only an inconclusive.

Going back to an earlier commit would save some of those, but needs a log of seconds of every key. We chose to guess less:

- Nothing is committed that overlaps an operation whose explanation may be still to come.
- A write waits until it overlaps no later one, or its key has been seen since both returned ([B83](bugs/83-a-write-answered-last.md)).
- An unanswered write, an expiry and a starting value wait until the key has been seen.
- An unanswered write that no order has needed for a second sleeps, and is woken if a window is stuck.
- Nothing at all is committed in the first 100,000 operations.

With the last rule and that second taken away, so as to guess as badly as can be, 28 of 20,000 small random histories were inconclusive
(`go test ./check -run FollowingAgrees -v -histories 20000`).

## What is kept of a key

Its value, its last answered write and those that overlap that, and the last read if that shows anything more. The last read alone would not
do: to a core, a key that has ever had an expiry may vanish at any time, so only the write shows that a sale has none. Each is cut down to
that one key, so that a coach read does not tie 64 keys together for ever.

Values are digests, but an append needs them whole. We first switched at the first append, and a random history soon had a long read on the
line before it. Now a stream keeps values whole while it is short, and decides then.

## The end of a stream

We took the end of the input for the end of the history. When a recorder dies, the write that explains its last reads is still in flight: a correct store was
invalid at 75 of 100 cuts. The format already had a way to say "complete", the greatest watermark, so nothing was added. A stream without it gets one more pass,
which may find an order but may not find a core past the last watermark. So older streams that were valid still are.

A file can only be waited on. To wait for ever would hang on every finished file from before; to stop after a pause would pass a history whose recorder had only stalled.
So a file that has been seen to grow is never valid without its last watermark, and one that has not is finished after 10 s.

## Parties

With parties the checker gave up after outages. At the peak, under torture, it lost 36 windows in 100 s, and those we looked at had one cause. An unanswered refund of seats 59 and 60
had gone to sleep. A read of 60 needed it; but in the same pass a refused hold of 56 to 59, in a window of its own, was committed with a later time, and the refund could no longer
come before that. Keeping sleeping writes in every window would cure it, but they are why hot keys are cheap. So when a stuck window wakes them, the windows that they tie it to are
undone and settled with it. None was lost after that.

Room for unanswered writes runs out after some minutes, and the oldest is often the one that matters: a refund of a cold seat that nobody has looked at since. Those whose
key has been seen since now go first.

## Keeping up

It then managed 91,000 operations a second on four cores, with half its time in the collector. Recordings of that run, at a load average of 15 to 45:

| | Operations a second |
|---|---|
| at first | 91,000 |
| key names in a few large strings; waking only the sleepers of a stuck coach | 130,000, and 275,000 over the first third |
| what is kept of keys and operations in large strings too, repacked a part at a time | 260,000, and 200,000 at worst |
| checking 200,000 at a time, not 100,000 | the same, in more memory; undone |

What cost was the number of objects, more than their bytes: each one marked is a miss in the cache.

The lag was wrong twice. It was looked at only between windows, so one hard window could block the recorder for good; it is now the deadline of every search. Then we took a
read that blocked for a millisecond to mean that the pipe was empty. On a busy machine it means nothing, and a checker that was a minute behind said 3 s. Now time spent busy counts
against time spent reading, up to what the recorder's own clock allows.

## Beside the load

None of the load's requests is sent early, so the watermark is the due time of the first that has not ended, and needs no list of what is in flight. The checker is a second
process, whose collector cannot delay a request. What it is not ready for waits in [the load's pages](load-generator.md#a-run-of-any-length).

Stopping at the first wrong answer broke two tests of other detectors: the checker saw the planted bug first, and the audit or the probe
never got its chance. Those now check afterwards.

## Half an hour

`tappet bench --party 4 --duration 30m ADDR`, against `tappet dev`. Every 30 s a script struck in turn: kill one node, pause one, kill two, pause three for 12 s, pause two, kill all.
Other work kept the load average at 20 to 110, so the checker's process was given priority over the rest of the run, and the cluster answered 141,000 of the 150,000 requests a second.

| | |
|---|---|
| Verdict | valid: 257,575,623 operations, 191,299 of them unknown, and no window given up |
| The checker | 10.7 µs of CPU an operation; at most 2.9 s behind; about 900 MB throughout, and 941 at its highest |
| The generator | 2.1 GB after three minutes, and 2.4 to 2.5 GB from the eighth on; 1 GiB of disk until the fifth, and then none |

That was the fourth attempt. The other three were under `tappet torture --seats 2000000 --rate 150000 --party 4 --duration 30m`, with all its faults.

1. The checker was too slow, as above.
2. It got two cores of a machine at a load average of 70 to 90, fell a minute behind after 78M operations, and said so.
3. The history was valid, 77M operations, but torture ended after nine minutes: two followers never caught up after a rollback beside a congested uplink. The store was from before
   a leader's own snapshot stopped jamming it. The audit also raised a false alarm. An owner's call was timed before the owner was chosen, and so could seem to come before its booking. The history had been
   dropped by then, but `load.TestAnOwnersCallIsNotTimedBeforeItsBooking` raises the same alarm without the mend.

Half an hour of torture at this rate has not been completed.
