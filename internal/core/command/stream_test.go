package command

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// withStream returns a leader whose stream s has the ids 1-0 to n-0, and a group g that has read nothing.
func withStream(n int) *leader {
	s := newLeader()
	for first := 1; first <= n; first += 10_000 {
		var adds []Batch
		for id := first; id <= min(n, first+9_999); id++ {
			adds = append(adds, cmd("xadd", "s", id, "f", "v"))
		}
		do(s, transaction(adds...))
	}
	do(s, line("xgroup create s g 0"))
	return s
}

func TestLongStreamsKeepWithinTheLimitOnWork(t *testing.T) {
	t.Parallel()
	s := withStream(100_000)
	for range 2 {
		do(s, line("xreadgroup group g ann streams s >"))
	}
	expect(t, s, line("xpending s g"), "[8192 '1-0' '8192-0' [['ann' '8192']]]")
	expect(t, s, line("xgroup delconsumer s g ann"), "8192")
	expect(t, s, line("xtrim s maxlen ~ 50000"), "10000")
	expect(t, s, line("xtrim s maxlen 70000"), "20000")
	expect(t, s, line("xtrim s maxlen ~ 69850"), "100")
	do(s, line("xreadgroup group g bob count 1 streams s >"))
	expect(t, s, transaction(line("pexpire s 500"), line("xtrim s minid 100000"), line("xrange s - +"), line("pttl s"), line("xpending s g")),
		"[1 69899 [['100000-0' ['f' 'v']]] 500 [1 '30101-0' '30101-0' [['bob' '1']]]]")
}

func TestACommandOnOneEntryDoesLittleWhateverTheLength(t *testing.T) {
	t.Parallel()
	s := withStream(20_000)
	do(s, line("xreadgroup group g ann streams s >"))
	for _, text := range []string{
		"xadd s * f v", "xadd s maxlen 20001 * f v", "xlen s", "xread count 1 streams s 15000", "xreadgroup group g bob count 1 streams s >",
		"xack s g 2000", "xdel s 15000", "xpending s g", "xinfo stream s", "xinfo groups s", "xclaim s g bob 0 3000", "xautoclaim s g bob 0 9 count 1",
	} {
		logged := s.logged
		if shown := do(s, line(text)); s.runner.call.steps > 10*changeSteps || s.logged-logged > 300 || strings.Contains(shown, "ERR") {
			t.Errorf("%s took %d steps, logged %d bytes, and replied %s", text, s.runner.call.steps, s.logged-logged, shown)
		}
	}
}

func TestAFullNodeCanDrainAStream(t *testing.T) {
	t.Parallel()
	s := withStream(10_000)
	do(s, line("xreadgroup group g ann count 9 streams s >"))
	for text, adds := range map[string]bool{
		"xack s g 1": false, "xdel s 1": false, "xtrim s maxlen 9000": false, "xtrim s maxlen 5": false, "xgroup destroy s g": false,
		"xreadgroup group g ann streams s 0": false, "xreadgroup group g ann noack streams s >": false,
		"xreadgroup group g ann streams s >": true, "xadd s maxlen 5 * f v": true, "xgroup create s h $": true,
	} {
		d, batch := kv.NewOverlay(s.State).Draft(s.Now()), line(text)
		s.runner.Run(d, &batch, Clocks{}, new(Reply))
		if !d.Changes() || d.Adds() != adds {
			t.Errorf("%s changes something: %t, and adds: %t", text, d.Changes(), d.Adds())
		}
	}
}

// The limit on work can be reached at any step of a command, which then finds every collection empty.
func TestAStreamCommandCanFailAtAnyStep(t *testing.T) {
	t.Parallel()
	s := withStream(5)
	do(s, line("xreadgroup group g ann count 3 streams s >"))
	do(s, line("xdel s 2"))
	for _, text := range []string{
		"xadd s maxlen 1 delref * f v", "xtrim s minid 4", "xsetid s 9", "xread streams s s + 0", "xreadgroup group g ann streams s s > 0",
		"xackdel s g acked ids 2 1 2", "xpending s g", "xpending s g - + 9 ann", "xinfo stream s", "xinfo stream s full", "xinfo consumers s g",
		"xclaim s g bob 0 1 2 5 force", "xautoclaim s g bob 0 0", "xgroup destroy s g", "xgroup delconsumer s g ann",
	} {
		batch := line(text)
		for row, args := range batch.Commands(new([][]byte)) {
			for left, failed := 0, true; failed; left++ {
				d, r := kv.NewOverlay(s.State).Draft(s.Now()), new(Reply)
				c := Call{Tx: d.Tx(batch.Slot), Batch: &batch, work: work{steps: stepsMax - left}}
				c.Run(row, args, r)
				failed = c.PassedLimit() != nil
				if shown := string(r.First().Bytes); failed != (shown == string(errTooMuchWork)) || failed && d.Changes() {
					t.Fatalf("with %d steps left, %s replied %s", left, text, shown)
				}
			}
		}
	}
}
