# B814: one subscriber's patterns made everybody's publishing fail

**How it showed.** Found by a model that tested publishing. With 5,000 long patterns that began with `*`, every sale that published got "too many elements".

**Cause.** Each message was charged the worst case of every pattern, against its publisher's limit on work.

**Fix.** It is charged what was really compared. One user's patterns with the same prefix may take 512 KiB at an address, beyond which `PSUBSCRIBE` is refused. That many already failed every channel of 64 bytes. Patterns that are made to be costly, at many addresses at once or against very long channels, could still pass the limit.
So from format level 11 on, matching counts towards no limit of the publisher. A hub spends at most 2 MiB of comparing on one message and 64 MiB on those of one commit, and beyond that it closes the subscribers of patterns. With only the second bound, one message took so long on a busy machine that its sale got `UNCERTAIN`.

**Test.** `publishing.TestOneUsersPatternsStopNobodysPublishing` and `TestCostlyPatternsCloseTheirSubscriberAndFailNoSale`.

**Cost.** The new limit on patterns. One user's costly patterns get others' patterns closed too, with those users' subscriptions to the same slot at the same address, and make the count that `PUBLISH` returns too low.
