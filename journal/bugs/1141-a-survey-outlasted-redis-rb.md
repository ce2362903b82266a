# B1141: a slow `DBSIZE` made redis-rb run a write twice

**How it showed.** A model that tested the fix of [B1074](1074-a-survey-outlasted-its-pipeline.md) pipelined `INCR` with `DBSIZE` or `SCAN`, and paused two nodes of three for 1.3 s. redis-rb resent the pipeline after 1 s.

**Cause.** Only requests for one leader had their client's patience. Other work had limits of its own, and the cut of B1074 knew only go-redis.

**Fix.** `cutAt` in `internal/front/patience.go` says when a client would resend a write. A survey's steps, a script's wait for a core and a reply's wait for its messages all end by then.
Each step brings its deadline to the forwarder, which no longer has one of its own. A survey whose client has given up counts as no success, so a write behind it is not begun.
`INFO` and `SLOWLOG` keep their 0.5 s, which is within every client's patience.

**Test.** `forward.TestASurveyEndsBeforeRubyResendsItsPipeline` and `TestAWriteIsNotBegunBehindASurveyThatWasGivenUp`. The two waits were found by reading, and have no test of their own.

**Cost.** Behind a write, a survey of redis-rb gets `NOTDONE` after 0.85 s, even if the program has raised its timeout.
