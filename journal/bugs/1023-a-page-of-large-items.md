# B1023: one page of an import made its source evict keys

**How it showed.** A model that tested the importer gave a list 400 short items and then 400 of 100 kB. The source was 63% full, and evicted all of its 5,000 holds.

**Cause.** Each page was sized by the bytes of the one before, so one reply had 40 MB.

**Fix.** Unless the whole key is known to fit, a page has only as many elements as would fit if each were the largest that Tappet takes. All pages under way share half of the source's spare memory. A script could measure each page at the source, but an import must not need the right to run one.

**Test.** `imports.TestLargeItemsAfterSmallOnesDoNotMakeTheSourceEvict`.

**Cost.** A large collection takes more round trips if its source has under 4 GiB left of its `maxmemory`: 12 elements to a page with 100 MiB left, and one with under 4 MiB. Streams get half as many. Elements that are too large to be copied can still exceed the bound.
