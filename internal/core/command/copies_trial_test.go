package command

import "testing"

// This is a trial of recognising, at a group's leader, a write that its client has resent through another forwarder (B1028).
// It is a model of what a leader could know. Times are in milliseconds, and the first write is made at 0.

type trialWrite struct {
	made, arrives, commits int
	retried, confirmed     int // When its forwarder asks for it again, and says that its client has the reply.
}

const trialNever, trialLate, trialWindow = 1 << 30, 850, 8000

// Each design says whether a leader that has run one write refuses an equal one, with another token, as that arrives.
var trialDesigns = []struct {
	name    string
	refuses func(ran, next trialWrite) bool
}{
	{"any equal record", func(ran, next trialWrite) bool { return next.arrives-ran.arrives < trialWindow }},
	{"a record that was seen to be late", func(ran, next trialWrite) bool {
		return min(ran.commits, next.arrives)-ran.made >= trialLate || ran.retried <= next.arrives || next.made+trialLate <= ran.made
	}},
	{"a record that its forwarder has not confirmed", func(ran, next trialWrite) bool {
		return next.made-ran.made >= trialLate && ran.confirmed > next.arrives || next.made+trialLate <= ran.made
	}},
}

func TestTrialOfCopiesAtTheLeader(t *testing.T) {
	delays := []int{1, 500, 1500, 4000, 7000}
	for _, design := range trialDesigns {
		bothRun := func(a, b trialWrite) bool {
			if b.arrives < a.arrives {
				a, b = b, a
			}
			return !design.refuses(a, b)
		}
		resends, doubled, repeats, refused := 0, 0, 0, 0
		for _, resentAt := range []int{1000, 3000, 4500} {
			for _, there := range delays {
				for _, commit := range delays {
					for _, retry := range []int{trialLate, 4000, trialNever} { // The reply is lost, so nothing is confirmed.
						for _, copyThere := range delays {
							first := trialWrite{0, there, there + commit, there + retry, trialNever}
							second := trialWrite{resentAt, resentAt + copyThere, resentAt + copyThere + 1, trialNever, trialNever}
							if resends++; bothRun(first, second) {
								doubled++
							}
						}
					}
				}
			}
		}
		for _, gap := range []int{5, 100, 1000, 3000, 7000} { // In a healthy cluster, a client repeats a write on purpose.
			if repeats++; !bothRun(trialWrite{0, 1, 2, trialNever, 50}, trialWrite{gap, gap + 1, gap + 2, trialNever, gap + 50}) {
				refused++
			}
		}
		t.Logf("%s: %d of %d resends ran twice, and %d of %d healthy repeats were refused", design.name, doubled, resends, refused, repeats)
	}

	alone, joined := New("incr", "sales"), New("incr", "sales")
	joined.Transaction = true
	if alone.fingerprint() == joined.fingerprint() {
		t.Error("a write has the same fingerprint whether or not its forwarder joins it to others")
	}
}
