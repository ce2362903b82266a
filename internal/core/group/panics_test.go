package group

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
)

// panicsOnce has the next command of a row panic when it has done its work. It returns the count of the panics that were survived.
func panicsOnce(t *testing.T, b command.Batch) (survived *int) {
	row, survived := b.Rows()[0], new(int)
	run := row.Run
	row.Run = func(c *command.Call, args [][]byte) error {
		row.Run = run
		_ = run(c, args)
		panic("planted")
	}
	command.SurvivePanics(func(any) { *survived++ })
	t.Cleanup(func() {
		row.Run = run
		command.SurvivePanics(nil)
	})
	return survived
}

// B3763.
func TestALetterThatPanicsCostsOnlyItsReign(t *testing.T) {
	for _, kind := range []command.LetterKind{command.Lend, command.Return, command.Peek} {
		w := newTrio(t)
		w.play("set c 1 px 100000", "OK")
		w.stalled = w.C
		underWay := w.send("incr g")
		survived := panicsOnce(t, (&command.Letter{Kind: kind}).Batch())
		write := w.send("incr b; incr c")
		w.stalled = nil
		w.pass(500 * time.Millisecond)
		read := w.send("mget b c g")
		w.endsClean()
		w.replied(underWay, "1")
		w.replied(write, "[1 2]")
		w.replied(read, "['1' '2' '1']")
		w.C.expect(*survived == 1 && w.send("pttl c").Reply.First().Int > 0, "%d panics were survived, or the key has lost its expiry", *survived)
	}
}

func TestAStepOfAHandoffThatPanicsCanBeTakenAgain(t *testing.T) {
	w := newTrio(t)
	survived := panicsOnce(t, command.Step{Name: command.Pause}.Batch())
	w.C.ended(Unavailable, w.step(w.C, command.Pause, "c", 3))
	w.pass(100 * time.Millisecond)
	w.play("incr b; incr c", "[1 1]", "del c", "1")
	w.move("c", w.C, w.D)
	w.endsClean()
	w.C.expect(*survived == 1, "%d panics were survived", *survived)
}
