# B1474: a long pipeline on one slot ran four times, if go-redis gave no name

**How it showed.** A model that tested the fix of [B1415](1415-a-pipeline-on-one-slot-ran-out-of-time.md) pipelined 3,000 scripts with `DisableIdentity`. go-redis timed out and resent them, and 1,426 ran four times.

**Cause.** That fix let every pipeline go on unless its client had named itself go-redis.

**Fix.** What a nameless client that writes in lower case has queued for one slot also ends after 2.6 s. It had less before B1415, so nothing is taken from it.

**Test.** `forward.TestAPipelineOnOneSlotEndsBeforeANamelessGoRedisResendsIt`.

**Cost.** redis-rb, and a go-redis with raised timeouts, share that limit, as in [B940](940-a-healthy-pipeline-was-cut-short.md).
