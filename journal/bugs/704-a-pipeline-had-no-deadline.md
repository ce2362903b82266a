# B704: a command that waited in a pipeline had no deadline

**How it showed.** Two models that tested clients saw go-redis resend a long pipeline, so that one `INCR` ran four times.

**Cause.** The forwarder started a command's clock when it got the request, which could be long after it arrived. The last command of such a pipeline also passed for a lone one, and got `CLUSTERDOWN`.

**Fix.** `front/patience.go` now sets every deadline, from the command's arrival, and a command that is overdue is not begun. See [the decision](../forwarder-patience.md). A command that came together with an earlier one never counts as alone.

**Test.** `forward.TestWhatWaitedBehindACommandThatRanOutOfTimeIsNotBegun` and `TestOnlyAClientThatTimesAWholePipelineHasALongOneCutShort`.

**Cost.** The part of a go-redis pipeline that has not begun after 1.6 s gets `NOTDONE`.
