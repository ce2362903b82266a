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

	"github.com/klauspost/compress/zstd"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/load"
)

const (
	coresMax     = 4
	bytesPerSeat = 450
	sayEvery     = 10 * time.Second
)

// Options say how a run is judged.
type Options struct {
	Live bool
	// History is the file to which the run is written as it goes, with the same lines as the live checker
	// reads. If it is only for evidence, it is dropped if it grows large while the run is followed.
	History  string
	Evidence bool
	Binary   string // the tappet command; default: this process's own
	Say      func(format string, args ...any)
}

// A Judge is the check of one run. Its methods are called in the order in which they stand here.
type Judge struct {
	Options
	run    *load.Run
	plan   load.Plan
	file   *file
	writer *history.Writer

	// If Live:
	cmd      *exec.Cmd
	in       io.WriteCloser
	out      bytes.Buffer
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
	var bytesMax int64
	if j.Evidence && j.Live {
		bytesMax = evidenceBytesMax
	}
	if j.file, err = create(j.History, bytesMax); err != nil {
		return nil, err
	}
	if j.Live {
		if err := j.follow(); err != nil {
			return nil, errors.Join(err, j.file.close())
		}
	}
	j.writer = history.NewWriter(j)
	run.Record(j.writer)
	return j, nil
}

// Write passes on a part of the history.
func (j *Judge) Write(lines []byte) (int, error) {
	if j.Live {
		_, _ = j.in.Write(lines) // a checker that has seen enough stops reading
	}
	return len(lines), j.file.write(lines)
}

// Flush lets anyone follow a history that was asked for, though it is compressed.
func (j *Judge) Flush() error {
	if compressor, is := j.file.out.(*zstd.Encoder); is && !j.Evidence {
		return compressor.Flush()
	}
	return nil
}

func (j *Judge) follow() (err error) {
	plan := &j.plan
	if j.Binary == "" {
		if j.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	memory := max(check.DefaultFollowMemoryBytesMax, bytesPerSeat*plan.Seats*plan.OnSales/plan.Parts) + check.FollowReserveBytes
	j.cmd = exec.Command(j.Binary, "check", "--follow", "--json",
		fmt.Sprint("--memory=", memory), fmt.Sprint("--clock-rate-error=", plan.ClockRateError), "-")
	j.cmd.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "TAPPET_") })
	j.cmd.Env = append(j.cmd.Env, fmt.Sprint("GOMAXPROCS=", min(coresMax, runtime.GOMAXPROCS(0))))
	j.cmd.Stdout = &j.out
	in, inErr := j.cmd.StdinPipe()
	progress, progressErr := j.cmd.StderrPipe()
	if err := errors.Join(inErr, progressErr, j.cmd.Start()); err != nil {
		return fmt.Errorf("starting the checker: %w", err)
	}
	go j.attend(progress)
	j.in = in
	return nil
}

func (j *Judge) attend(progress io.Reader) {
	defer close(j.ended)
	said := time.Now()
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		j.lastLine = lines.Text()
		memory := lab.UsageOf(j.cmd.Process.Pid).MemoryBytes
		j.cost.MemoryBytes = max(j.cost.MemoryBytes, memory)
		switch _, news, is := strings.Cut(j.lastLine, "following: "); {
		case strings.HasPrefix(news, "gave up"):
			news, _, _ = strings.Cut(news, " (line ") // of a history that may not be kept
			j.Say("checker: %s", news)
		case is && time.Since(said) >= sayEvery:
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
	select {
	case <-driving.Done():
	case <-j.ended:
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

// End completes the history, once the load and any sweep are over. It reports whether that was kept.
func (j *Judge) End() (kept bool, _ error) {
	j.writer.Watermark(history.End)
	if err := errors.Join(j.writer.Close(), j.file.close()); err != nil {
		return false, fmt.Errorf("writing the history: %w", err)
	}
	return !j.file.dropped, nil
}

// Verdict finishes the check. A run that was not followed, or that following could not decide, is
// checked from its file.
func (j *Judge) Verdict(ctx context.Context, timeout time.Duration) (v Verdict, err error) {
	if j.Live {
		defer context.AfterFunc(ctx, j.kill)()
		_ = j.in.Close() // as with a write
		<-j.ended
		v.Cost, v.Early = &j.cost, j.early
		switch err := json.Unmarshal(j.out.Bytes(), &v.Result); {
		case ctx.Err() != nil:
			return Verdict{}, nil
		case err != nil:
			return v, fmt.Errorf("the checker gave no verdict (%v): %s", j.cmd.ProcessState, j.lastLine)
		case v.Verdict != check.Inconclusive || j.file.dropped:
			j.file.place(&v.Result)
			return v, nil
		}
		j.Say("checker: following was %v", v.Result)
	}
	said := time.Now()
	v.Result, err = check.Files(ctx, []string{j.History}, check.Options{ClockRateError: j.plan.ClockRateError, Timeout: timeout, Progress: func(p check.Progress) {
		if time.Since(said) >= sayEvery {
			said = time.Now()
			j.Say("checker: %v", p)
		}
	}})
	return v, err
}

// Close ends the checker, unless it has ended, and leaves the history as far as it got.
func (j *Judge) Close() {
	j.kill()
	_ = errors.Join(j.writer.Close(), j.file.close()) // End reports these
}

func (j *Judge) kill() {
	if j.Live {
		_ = j.cmd.Process.Kill() // it may have ended
		<-j.ended
	}
}
