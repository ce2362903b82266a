package bench

import (
	"fmt"
	"io"
	"sync"

	"github.com/harrowgate/tappet/internal/lab/load"
)

// A display prints a line for each second, once every generator has accounted for it.
type display struct {
	out        io.Writer
	generators int

	mu      sync.Mutex
	seconds map[int]*tally
	said    string
}

type tally struct {
	load.Progress
	generators int
}

func newDisplay(out io.Writer, generators int) *display {
	if out == nil {
		out = io.Discard
	}
	return &display{out: out, generators: generators, seconds: map[int]*tally{}}
}

func (d *display) say(format string, args ...any) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if line := fmt.Sprintf(format, args...); line != d.said {
		d.said = line
		fmt.Fprintln(d.out, line)
	}
}

func (d *display) add(second int, p load.Progress) {
	d.mu.Lock()
	defer d.mu.Unlock()
	t := d.seconds[second]
	if t == nil {
		t = &tally{}
		d.seconds[second] = t
	}
	t.Answered, t.Failed, t.Slowest = t.Answered+p.Answered, t.Failed+p.Failed, max(t.Slowest, p.Slowest)
	if t.generators++; t.generators == d.generators {
		fmt.Fprintf(d.out, "%5d s %9d answered %7d failed   slowest %v\n", second, t.Answered, t.Failed, load.MillisOf(t.Slowest))
		delete(d.seconds, second)
	}
}
