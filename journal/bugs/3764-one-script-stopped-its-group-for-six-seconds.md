# B3764: one script stopped its group for six seconds

**How it showed.** A model that listed the project's promises found it by reading. A script that removed over 10,000 things and then went on stopped its group for 6.02 s and a commit, where a group with a majority is to serve within 5 s.

**Cause.** The five seconds of [overtime](788-stalled-jobs-stay-stuck.md) began after the request's first second, and left out its commit.

**Fix.** They now count from the request's arrival, and include 0.4 s for the commit.

**Cost.** Overtime is about 3.5 s, where it was 5. A script that needed the difference now fails, and must clear its backlog in parts. On three real nodes of a busy machine, 150,000 `ZREM`s in one script still went through, in 4.6 s.

**Test.** `group.TestNoRequestStopsItsGroupForOverFiveSeconds`.
