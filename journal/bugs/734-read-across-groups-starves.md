# B734: At round trips of 200 ms, a read across groups never succeeds beside one writer

A model that tested a record of requests against every promise found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "crash or hang", and it takes no fault.

At round trips of 200 ms, a read across groups never succeeds beside one writer.

This is another promise, and takes only plain use on links that the guarantees allow.

One client sends `INCR` to a key, one at a time. Every `MGET` of another group's key and that one gets `TRYAGAIN` after 1.8 s. A transaction that reads the same keys and also writes takes 0.6 s. In three runs of three, eight reads of eight failed, and no write did. The control, which writes a third key, passed. At 130 ms the read takes 1.7 s.

A read peeks and rechecks twice before it borrows (internal/core/group/borrow.go:21 and 171), which takes about 13 round trips. The count belongs to the request, so each resend begins again. By reading, `WATCH` of several slots and `EVAL_RO` do the same. With delays of up to 30 ms, an `MGET` of twelve busy keys starved for 14 s. I would borrow as soon as a recheck fails, or once a third of the deadline has passed.

## State

It is open, and no fix has been tried yet. `open.TestReadAcrossGroupsStarves` shows it, and is marked as expected to fail.
