# B805: the Node desk said Ended of a seat that was sold

**How it showed.** Found by a model that tested the clients. A name that was cut inside an emoji made a repeated `confirm` throw Ended.

**Cause.** Half of a surrogate pair is stored as U+FFFD, so the value that was read back never equalled the one in memory.

**Fix.** Both desks compare only `sold:ID`. Making the name well formed was rejected, as it would not help holds that are already in sessions. The example for ioredis compares bytes.

**Test.** "A name that is cut inside an emoji does not hide a sale", in `booking.test.js`.

**Cost.** None.
