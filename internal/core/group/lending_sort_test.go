package group

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
)

func TestSortFollowsThePatternsOfItsOwnKeyWhereverTheHomeIs(t *testing.T) {
	for _, home := range []string{"{c}n", "g", "b"} {
		w := newTrio(t)
		w.play("rpush c 1 2 3; mset {c}p1 50 {c}p2 30; hset {c}h1 f x", "[3 OK 1]",
			"incr "+home+"; exists {c}p1; sort c by {c}p* store {c}sorted", "[1 1 3]", "lrange {c}sorted 0 -1", "['3' '2' '1']",
			"get "+home+"; sort_ro c get {c}h*->f", "['1' ['x' nil nil]]",
			"get "+home+"; sort_ro c by {b}p*", "['1' ERR BY option…")
		w.replied(w.sendBatch(scripted("evalsha sha 2 "+home+" c", "sort c by {c}p*")), "'['3' '2' '1']'")
		w.endsClean()
	}
}

func TestASortAsksForNoKeyThatIsTooLongToExist(t *testing.T) {
	w := newTrio(t)
	w.play("rpush c "+strings.Repeat("x", 5000), "1", "exists b; sort c by nosort get {c}*", "[0 [nil]]")
	for _, l := range w.sent(command.Lend) {
		w.B.expect(len(l.Body) < 100, "a Lend has %d bytes", len(l.Body))
	}
}
