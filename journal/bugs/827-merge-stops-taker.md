# B827: On lossy or thin links, a merge stopped its taker again and again, and never ended

A model that tested far links found this. On links that served every small write within 0.5 s, the cluster merged an idle group of 1 MB by itself.
The taker stopped serving its own slots for 4 to 8.6 s at a time, and after 70 s no slot had moved.

## Cause

A part of a copy had 256 KiB, whatever the links carried. It was too large to commit in time, so it was thrown away, and the mover at once sent it again.

## Fix

`handoff.Gauge` sizes the parts. The first has 16 KiB. The size doubles after a part that took under 150 ms longer than the quickest step, and halves after one that took over 500 ms longer.
Comparing with the quickest step keeps parts large on links that are far but wide. If links turn bad midway, the mover gives up a part that has become eight times too large, and begins again with small ones.

The report suggested only halving after a failure. That would still stop the taker a few times in each handoff, so we begin small.
A single value is never divided, so one of 1 MiB needs links that could have carried its write.

## Test

`handoff.TestPartsAreSizedByWhatTheLinksCarry` has fast links, thin ones, and links that turn thin.

## Cost

On fast links, a handoff of over 240 KiB takes about three more commits.
