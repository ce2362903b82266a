package planted

const (
	tooManyRuns = "runs outnumber calls"
	lostItem    = "an item is not accounted for"

	waitsForItsItem = "left a client waiting: a1" // The pop that took it has been voided, and sent again.
)

func init() {
	plantedBugs = append(plantedBugs, []plantedBug{
		{"a client that is not expected to resend before the usual patience has run out (B710)",
			"core/patience/conn.go", "isLate := e.Owed && now-v.began >= GiveUpAfter ||", "isLate := e.Owed && now-v.began >= GiveUpAfter && (!BUG || now-v.began >= Usual) ||",
			"AClientThatResendsAfterOneSecond", tooManyRuns},
		{"a plain address that gives a write the usual patience (B1028)",
			"core/patience/patience.go", "case c.NearWrite && !c.AtProxy:", "case c.NearWrite && !c.AtProxy && !BUG:",
			"APlainAddressAnswersBeforeOneSecond", tooManyRuns},
		{"a job queue's write that waits although its node can warn nobody (B1028)",
			"core/patience/conn.go", "e.Unheard && c.HasWrite()", "e.Unheard && c.HasWrite() && !BUG",
			"AJobQueuesWriteThatIsResentElsewhereRunsOnce/stays_open", tooManyRuns},
		{"a job queue's write that waits although the end of its connection may be hidden (B1028)",
			"core/patience/conn.go", "c.volley.isUnheard || e.Backlogged ||", "c.volley.isUnheard || e.Backlogged && !BUG ||",
			"AJobQueuesWriteThatIsResentElsewhereRunsOnce/overfills_a_buffer", tooManyRuns},
		{"a job queue that has brief patience at a node (B3029)",
			"core/patience/patience.go", "case c.OfQueue && c.Tallied:", "case c.OfQueue && c.Tallied && !BUG:",
			"AJobQueueAtAPlainAddressOutlastsAStall", "was not served"},
		{"a copy that does not wait for a newer warning (B1028)",
			"core/patience/warnings.go", "holds = true", "holds = !BUG",
			"ALongPipelineThatIsResentElsewhere", tooManyRuns},
		{"a write that runs although its rival is silent (B1840)",
			"core/tally/inquiry.go", "word != Vouches {", "word != Vouches && !BUG {",
			"WritesRunOnceWhenTheirNodeFreezes", tooManyRuns},
		{"a tally that is settled before its whole volley is answered (B1841)",
			"core/patience/open.go", "case o.answered >= openMax:", "case o.answered >= openMax, BUG:",
			"WritesRunOnceWhenTheirNodeIsKilled", tooManyRuns},
		{"a leader that forgets a write once it is settled (B2010)",
			"core/tally/record.go", "return r.exists && r.sole != a.Process", "return r.exists && r.sole != a.Process && (!BUG || len(r.rows) > 0)",
			"AWriteThatArrivesAfterItsCopy", tooManyRuns},
		{"a piece that is settled once its reply has arrived (B2220)",
			"core/patience/open.go", "for o.arrived > piecesMax ||", "for o.arrived > piecesMax || BUG && o.arrived > 0 ||",
			"APipelineInPiecesWhoseNodeIsKilled", tooManyRuns},
		{"patience that is for a whole pipeline (B940)",
			"core/patience/conn.go", "return max(arrived, c.servedAt)", "if BUG { return arrived }\nreturn max(arrived, c.servedAt)",
			"APipelineThatIsBeingServedRunsToItsEnd", "failed a request while all was well"},
		{"a patient write whose token is not marked as awaited (B711)",
			"core/retry/token.go", "if c.awaitsToken() {", "if c.awaitsToken() && !BUG {",
			"AJobQueueOutlastsACutOfItsForwarder/requests", "failed a client that would have waited"},
		{"a wait that runs behind a claim (B1482)",
			"core/group/blocked.go", "case g.awaitsItsTurn(next):", "case g.awaitsItsTurn(next) && !BUG:",
			"APipelineDoesNotPassWaitsBetweenTheirTries", "a later pop passed a wait"},
		{"an awaited record that is dropped without a note",
			"core/kv/awaited.go", "a.late.put(Token(r.key), r.value, r.expiry+KeptMillis)", "if !BUG { a.late.put(Token(r.key), r.value, r.expiry+KeptMillis) }",
			"AJobQueueOutlastsACutOfItsForwarder/replies", tooManyRuns},
		{"a snapshot that lacks the awaited records (B711)",
			"core/kv/awaited.go", "w.records(slices.Values(records), true)", "if !BUG { w.records(slices.Values(records), true) }",
			"UnconfirmedRepliesOutliveTheirReplicas/restarts/replies", waitsForItsItem},
		{"a handoff that lacks the awaited records (B711)",
			"core/kv/awaited.go", "f.expiryAfter(1); !yield(r, true)", "f.expiryAfter(1); !BUG && !yield(r, true)",
			"UnconfirmedRepliesOutliveTheirReplicas/handoffs/replies", waitsForItsItem},
		{"a recalled pop that does not fetch what its last try took",
			"core/retry/call.go", "if c.MayHaveRun() && c.IsRecalledPop() {", "if c.MayHaveRun() && c.IsRecalledPop() && !BUG {",
			"ARecalledPopFetchesItsItem", "was not served"},
		{"a pop that gives nothing back (B1614)",
			"core/command/give_back.go", "if len(words) < 2 {", "if len(words) < 2 || BUG {",
			"WorkersThatHangUpInAnOutageLoseNoJob", lostItem},
	}...)
}
