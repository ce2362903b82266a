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
- A write waits until it overlaps no later one, or its key has been seen since.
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

## Beside the load

The load already keeps a table of all its requests, in the order due, and none is sent early. So the watermark is the due time of the first
that has not ended, and needs no list of what is in flight. The checker is a second process, whose collector cannot delay a request, and
what it is not ready for waits in the table. The table still takes 40 bytes a request.

Stopping at the first wrong answer broke two tests of other detectors: the checker saw the planted bug first, and the audit or the probe
never got its chance. Those now check afterwards.

## What it costs

On four cores, 12M generated operations of the peak, with outages of 3 s, went by at 357,000 a second in 937 MB, on a machine with a load
average of 16. With a load average of 100, 45M went by at 132,000 a second in 929 MB
(`GOMAXPROCS=4 go test ./check -run - -bench Follow/seats -benchtime 1x -ops 12000000`). The process fills the memory that it is allowed; what
was live in the longer run rose to 590 MB as the last seats were first touched and unanswered writes piled up, both of which are bounded.

Beside a real cluster with 2M seats and a node killed, it stayed about 0.3 s behind the load, in at most 951 MB
(`tappet bench --rate 40000 --duration 60s --event kill`). Half an hour at the full peak has not been run yet.
