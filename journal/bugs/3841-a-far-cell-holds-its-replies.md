# B3841: with the archive on, a far cell holds its replies four times a second

**Open. Who found it.** A model that tested [ordered cuts](../ordered-cuts.md), which caused it. It was never in a release.

**How it shows.** Two cells were 60 ms apart. A client beside the one without group 0 had a median of 1.2 ms, and 16 stalls of about 62 ms in 4 s. Without the archive, its longest request took 9 ms.
At 130 ms there were no stalls, but every cut was loose, so every restore exited 3.

**Cause.** A window is a round trip to the sealer long. We had assumed that a commit takes about as long, which holds only if the group's own majority is that far away.

**Why it stays.** Messages alone cannot place an instant more exactly than their round trip. To give such windows up would end the stalls, but make all of that cluster's cuts loose, which brings B3045 back for it, though with status 3.
So it is recorded as a cost of that fix. A cluster whose groups all span its sites, or that has one site, is not affected in this way.
