package group

import (
	"fmt"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
)

// asClient is for a pop that a cluster address takes from its own client.
func asClient(req *Request) { req.Blocking.TellsLife = true }

// B3590.
func TestAPopWithNoTokenRenewsItsTrail(t *testing.T) {
	r := newRig(t, false)
	pass := func(d time.Duration) {
		r.now += d
		for node := range r.walls {
			r.walls[node] = r.now.Milliseconds()
		}
	}
	pass(time.Second)
	r.send("rpush k a b c")
	r.send("blpop k 0", asClient)
	r.commit()
	pass(115 * time.Second)
	pop := r.send("blpop k 0", asClient)
	r.commit()
	r.got(pop, "k b")
	pass(10 * time.Second)
	r.send("set {k}other v")
	r.commit()
	r.send("del k")
	r.submit(pop.GiveBack(&pop.Reply.Values)[0])
	left := r.send("rpush k d")
	r.commit()
	r.expect(left.Reply.First().Int == 1, "the deleted list has its item again")
}

// B3591.
func TestAFullNodeRefusesNothingForItsTrails(t *testing.T) {
	for _, line := range []string{"blpop {k}q 0", "del k", "expire k 5", fmt.Sprint(command.FlushSlots, " ", slotOfK)} {
		r := newRig(t, false)
		r.send("rpush k a b")
		r.send("rpush {k}q a")
		r.send("blpop k 0", asClient)
		for token := range byte(30) {
			r.send("set {k}other v", withToken, func(req *Request) { req.Token[15] = token })
		}
		r.commit()
		r.full = true
		r.ended(Full, r.remove(100), r.send("set k v"))
		req := r.send(line, asClient)
		r.commit()
		r.expect(req.Outcome == Done && req.Reply.Err == command.OK, "%s ended as %d", line, req.Outcome)
	}
}
