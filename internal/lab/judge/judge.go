// Package judge has a run of the load checked, while it goes on or afterwards.
//
// The live checker is `tappet check --follow` in a process of its own, so that its collector cannot
// delay a request, and so that what it costs can be measured.
package judge

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/pause"
)

const (
	coresMax     = 4
	bytesPerSeat = 450
	catchUpEvery = 50 * time.Millisecond
	sayEvery     = 10 * time.Second
)

// Options say how a run is judged.
type Options struct {
	Live   bool
	Binary string // the tappet command; default: this process's own
	Say    func(format string, args ...any)
}

// A Judge is the check of one run. Its methods are called in the order in which they stand here.
type Judge struct {
	Options
	run  *load.Run
	plan load.Plan

	// If Live:
	cmd      *exec.Cmd
	in       io.Closer
	out      bytes.Buffer
	writer   *history.Writer
	stream   *load.Stream
	ended    chan struct{} // the process has
	lastLine string        // of its standard error
	cost     Cost
	early    bool
}

// Cost is what following a run took.
type Cost struct {
	CPU         time.Duration `json:"cpu_ns"`
	MemoryBytes int64         `json:"memory_bytes_max"`
}

// Start begins to judge a run that has been prepared.
func Start(run *load.Run, plan load.Plan, options Options) (_ *Judge, err error) {
	j := &Judge{Options: options, run: run, plan: plan, ended: make(chan struct{})}
	if !j.Live {
		return j, nil
	}
	if j.Binary == "" {
		if j.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	memory := max(check.DefaultFollowMemoryBytesMax, bytesPerSeat*plan.Seats*plan.OnSales/plan.Parts)
	// The run's table keeps whatever the checker is not ready for, so it may lag as far as it likes.
	j.cmd = exec.Command(j.Binary, "check", "--follow", "--json", "--max-lag=0",
		fmt.Sprint("--memory=", memory), fmt.Sprint("--clock-rate-error=", plan.ClockRateError), "-")
	j.cmd.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "TAPPET_") })
	j.cmd.Env = append(j.cmd.Env, fmt.Sprint("GOMAXPROCS=", min(coresMax, runtime.GOMAXPROCS(0))))
	j.cmd.Stdout = &j.out
	in, inErr := j.cmd.StdinPipe()
	progress, progressErr := j.cmd.StderrPipe()
	if err := errors.Join(inErr, progressErr, j.cmd.Start()); err != nil {
		return nil, fmt.Errorf("starting the checker: %w", err)
	}
	go j.attend(progress)
	j.in, j.writer = in, history.NewWriter(in)
	j.stream = run.Stream(j.writer)
	return j, nil
}

func (j *Judge) attend(progress io.Reader) {
	defer close(j.ended)
	said := time.Now()
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		j.lastLine = lines.Text()
		memory := lab.UsageOf(j.cmd.Process.Pid).MemoryBytes
		j.cost.MemoryBytes = max(j.cost.MemoryBytes, memory)
		if _, news, is := strings.Cut(j.lastLine, "following: "); is && time.Since(said) >= sayEvery {
			said = time.Now()
			j.Say("checker: %s, in %d MB", news, memory/1e6)
		}
	}
	_ = j.cmd.Wait() // its status is its verdict
	j.cost.CPU = j.cmd.ProcessState.UserTime() + j.cmd.ProcessState.SystemTime()
}

// Drive makes the load as Run.Drive does. At the first wrong answer, it calls wrong.
func (j *Judge) Drive(ctx context.Context, start time.Time, wrong func()) {
	if !j.Live {
		j.run.Drive(ctx, start)
		return
	}
	driving, driven := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer driven()
		j.run.Drive(ctx, start)
	}()
	for pause.For(driving, catchUpEvery) && !j.hasEnded() {
		j.stream.CatchUp(start)
	}
	if j.early = j.Wrong(); j.early {
		j.Say("checker: a wrong answer, %s into the run", time.Since(start).Round(100*time.Millisecond))
		wrong()
	}
	<-driving.Done()
}

func (j *Judge) hasEnded() bool {
	select {
	case <-j.ended:
		return true
	default:
		return false
	}
}

// Wrong reports whether the history is already known to be invalid.
func (j *Judge) Wrong() bool {
	return j.hasEnded() && j.cmd.ProcessState.ExitCode() == check.Invalid.ExitStatus()
}

// A Verdict is the checker's result, and what following cost if the run was followed.
type Verdict struct {
	check.Result
	Cost  *Cost
	Early bool // it came while the load went on
}

// Verdict finishes the check. A run that was not followed, or that following could not decide, is
// written to the file that path returns, and checked from there.
func (j *Judge) Verdict(ctx context.Context, timeout time.Duration, path func() (string, error)) (v Verdict, err error) {
	if j.Live {
		defer context.AfterFunc(ctx, j.Close)()
		if !j.hasEnded() {
			j.stream.End()
		}
		_ = errors.Join(j.writer.Close(), j.in.Close()) // a checker that has seen enough stops reading
		<-j.ended
		v.Cost, v.Early = &j.cost, j.early
		switch err := json.Unmarshal(j.out.Bytes(), &v.Result); {
		case ctx.Err() != nil:
			return Verdict{}, nil
		case err != nil:
			return v, fmt.Errorf("the checker gave no verdict (%v): %s", j.cmd.ProcessState, j.lastLine)
		case v.Verdict != check.Inconclusive:
			return v, nil
		}
		j.Say("checker: following was %v", v.Result)
	}
	file, err := path()
	if err != nil {
		return v, err
	}
	said := time.Now()
	v.Result, err = check.Files(ctx, []string{file}, check.Options{ClockRateError: j.plan.ClockRateError, Timeout: timeout, Progress: func(p check.Progress) {
		if time.Since(said) >= sayEvery {
			said = time.Now()
			j.Say("checker: %v", p)
		}
	}})
	return v, err
}

// Close ends the checker, unless it has ended.
func (j *Judge) Close() {
	if j.Live {
		_ = j.cmd.Process.Kill() // it may have
		<-j.ended
	}
}

// Keep writes a run's history to a file.
func Keep(run *load.Run, path string) error {
	w, err := history.Create(path)
	if err != nil {
		return err
	}
	for _, fault := range run.Faults() {
		w.Fault(fault)
	}
	run.Record(w.Write)
	return w.Close()
}
