# B33: the Go client starved beside a slow majority, and took an election for overload

Found by an independent review of `8d8a9ea`.

**How it showed.** With two nodes cut off and writes that took over 150 ms, calls got no answer for the whole split. Under a
steady, light load some ended with `ErrOverloaded`.

**Cause.** A node that owed a reply for 150 ms was in doubt, so a slow leader always was. The small side, which was idle and so not
in doubt, was asked who led, and named one of its own. Each attempt was taken back before its answer, and sent again. The abandoned
attempts lengthened the queues, as overload would.

**Fix.** A link goes by the silence between a node's answers, and not by the age of its oldest call, so a node that keeps
answering is not in doubt. Its patience is twice the silences that have lately ended in an answer, also an answer to an attempt that was taken
back, between 150 ms and 2.5 s. Errors teach it nothing, as a node that is cut off gives those. One pause only doubles it.

**Tests.** `dispatch.TestAStaleRouteDoesNotKeepAWriteFromASlowLeader`, `dispatch.TestPatienceFollowsANodesAnswers`, and the
reproductions in `e2e/slow/client_test.go`.

**Cost.** A slow node that falls silent is left after twice its usual wait, and not after 150 ms.

**Review.** An independent review read the rule for deep pipelines, trickling nodes and long idleness, ran the reproductions again, and found nothing.
