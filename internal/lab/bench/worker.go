package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/lab/load"
)

// A worker is a generator in a process of its own. It reads a Job and later the start time from
// its input, as JSON, and writes notes. It stops early when its input closes.
type note struct {
	Ready    bool           `json:",omitempty"`
	Second   int            `json:",omitempty"`
	Progress *load.Progress `json:",omitempty"`
	Say      string         `json:",omitempty"`
	Result   *Result        `json:",omitempty"`
}

// Work is the whole life of a worker.
func Work(ctx context.Context, connect Connect, in io.Reader, out io.Writer) error {
	orders := json.NewDecoder(in)
	var job Job
	if err := orders.Decode(&job); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	starts := make(chan time.Time, 1)
	go func() {
		defer cancel()
		for start := (time.Time{}); orders.Decode(&start) == nil; {
			starts <- start
		}
	}()

	var mu sync.Mutex
	tell := func(n note) error {
		mu.Lock()
		defer mu.Unlock()
		return json.NewEncoder(out).Encode(n)
	}
	result, err := generate(ctx, job, connect, load.Prepare, hooks{
		ready: func() (time.Time, error) {
			if err := tell(note{Ready: true}); err != nil {
				return time.Time{}, err
			}
			select {
			case start := <-starts:
				return start, nil
			case <-ctx.Done():
				return time.Time{}, ctx.Err()
			}
		},
		// Nobody is listening if these fail, and the closed input says so too.
		progress: func(second int, p load.Progress) { _ = tell(note{Second: second, Progress: &p}) },
		say:      func(format string, args ...any) { _ = tell(note{Say: fmt.Sprintf(format, args...)}) },
	})
	if err != nil {
		return err
	}
	return tell(note{Result: result})
}

// generateInWorker does what generate does, in another process.
func generateInWorker(ctx context.Context, job Job, argv []string, hooks hooks) (*Result, error) {
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Stderr = os.Stderr
	in, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	cmd.Cancel = in.Close
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	result, err := attend(job, json.NewEncoder(in), json.NewDecoder(out), hooks)
	in.Close()
	if exit := cmd.Wait(); err != nil {
		return nil, fmt.Errorf("generator %d: %w", job.Plan.Part, errors.Join(err, exit))
	}
	return result, nil
}

func attend(job Job, orders *json.Encoder, notes *json.Decoder, hooks hooks) (*Result, error) {
	if err := orders.Encode(job); err != nil {
		return nil, err
	}
	for {
		var n note
		switch err := notes.Decode(&n); {
		case err != nil:
			return nil, err
		case n.Result != nil:
			return n.Result, nil
		case n.Progress != nil:
			hooks.progress(n.Second, *n.Progress)
		case n.Say != "":
			hooks.say("%s", n.Say)
		case n.Ready:
			start, err := hooks.ready()
			if err == nil {
				err = orders.Encode(start)
			}
			if err != nil {
				return nil, err
			}
		}
	}
}
