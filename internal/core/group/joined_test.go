package group

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
)

// sendJoined submits a pipeline as a forwarder does.
func (r *rig) sendJoined(lines ...string) *Request {
	var commands []command.Batch
	for _, line := range lines {
		words := strings.Fields(line)
		commands = append(commands, command.New(words[0], words[1:]...))
	}
	commands[0].Slot = slotOfK
	return r.send(lines[0], func(req *Request) {
		req.Batch = command.NewTransaction(commands...)
		req.Joined = true
	}, withToken)
}

func TestBlockedRequestsAreServedBetweenThoseOfAJoinedPipeline(t *testing.T) {
	r := newRig(t, false)
	first, second := r.send("blpop k 0"), r.send("blpop k 0")
	pipeline := []string{"together 2", "lpush k x", "lpop k", "lpush k a", "lpush k b", "lpush k c", "lpop k", "del k"}
	joined := r.sendJoined(pipeline...)
	r.settle()
	r.got(first, "k a")
	r.got(second, "k b")
	r.got(joined, "OK x c")

	third, again := r.send("blpop k 0"), r.sendJoined(pipeline...)
	r.settle()
	r.got(again, "OK x c")
	r.ended(0, third)
}

func TestAResentPopEndsOnceItsFirstCopyHasAnItem(t *testing.T) {
	r := newRig(t, false)
	original, between, resent := r.send("blpop k 15", withToken), r.send("blpop k 0"), r.send("blpop k 15", withToken)
	r.send("rpush k a")
	r.settle()
	r.pass(lookEvery)
	r.settle()
	r.got(original, "k a")
	r.got(resent, "k a")
	r.ended(0, between)
}
