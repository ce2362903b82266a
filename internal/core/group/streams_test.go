package group

import (
	"math/rand/v2"
	"testing"
)

func TestStreamsAreFoundAgainWhileTheirTableGrowsAndShrinks(t *testing.T) {
	var all Streams
	dice, open := rand.New(rand.NewPCG(1, 2)), map[[2]int]*stream{}
	for _, closeOfHundred := range []int{0, 99, 50, 100} {
		for range 200_000 {
			name, req := [2]int{dice.IntN(50), dice.IntN(200)}, new(Request)
			req.Session, req.Slot = uint64(name[0]), uint16(name[1])
			s := all.of(req)
			if known := open[name]; known != s && (known != nil || s.sender.unreplied != 0) {
				t.Fatalf("session and slot %v got another's stream, or a second one", name)
			}
			open[name], s.sender.unreplied = s, 1
			if dice.IntN(100) < closeOfHundred {
				all.close(s)
				delete(open, name)
			}
		}
		if all.Len() != len(open) || len(all.chains) < len(open) || len(all.chains) > 32*(len(open)+chainsMin) {
			t.Fatalf("it counts %d of %d streams, in %d chains", all.Len(), len(open), len(all.chains))
		}
	}
}
