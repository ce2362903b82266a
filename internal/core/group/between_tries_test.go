package group

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// B1482. The second pop's try runs out while the first, which is between its tries, has claimed the key.
func TestAPopWhoseTryRunsOutBehindAClaimKeepsItsPlace(t *testing.T) {
	const apart = 50 * time.Millisecond
	r := newRig(t, false)
	r.send("blpop k 0", try(0))
	r.pass(apart)
	second := r.send("blpop k 0", try(0))
	r.pass(10*time.Second - apart)
	r.settle()
	r.send("rpush k a")
	later := r.send("rpush k b")
	late := r.send("lpop k")
	r.pass(2 * apart)
	first := r.send("blpop k 0", try(10*time.Second+2*apart))
	r.settle()
	if second.Outcome == Done && second.Reply.First().Kind == reply.Pending {
		second = r.send("blpop k 0", try(10*time.Second+apart))
		r.settle()
	}
	r.got(first, "k a")
	r.got(second, "k b")
	r.ended(Done, later)
	r.got(late, "")
}

// B1482. Each of these ran the first waiter of every line in the group again.
func TestWhatIsSaidAboutTokensWakesNobody(t *testing.T) {
	r := newRig(t, false)
	pop, token := r.send("blpop k 0", try(0)), kv.Token{15: 1}
	for _, name := range []string{command.Confirm, command.Received, command.Void} {
		about := command.New(name, string(token[:]))
		r.expect(!about.ChangesUnnamedKeys(), "%s may change keys", name)
		r.await(r.submit(about))
	}
	r.expect(!pop.Blocking.Woken, "the pop was woken")
}
