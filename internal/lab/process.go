package lab

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"
)

// stopWaitMax is how long a polite stop may take before the process is killed.
const stopWaitMax = 15 * time.Second

// A Process is a server that can be started, ended and started again. It never outlives the
// process that started it. Its methods may be called from any goroutine.
type Process struct {
	Name string
	Dir  string   // where it keeps its data
	Log  string   // the file to which its output is appended
	Argv []string // read at each Start
	Env  []string // added to our own environment at each Start

	mu      sync.Mutex
	life    *life         // nil unless it is running
	cpuPast time.Duration // used by earlier lives
	crash   error         // the first exit that nobody asked for
}

// A life is one run of a Process.
type life struct {
	process *os.Process
	doomed  bool // we have signalled it to end
	ended   chan struct{}
}

// Start runs the process, and does not wait for it to serve. It does nothing to one that is running.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life != nil {
		return nil
	}
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.Argv[0], p.Argv[1:]...)
	cmd.Env = append(os.Environ(), p.Env...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = ChildAttributes()

	started := make(chan error)
	l := &life{ended: make(chan struct{})}
	go func() {
		// The kernel ends a child when the thread that started it exits, so keep the thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err == nil {
			_ = cmd.Wait() // ProcessState tells the same
			p.bury(l, cmd.ProcessState)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	l.process = cmd.Process
	p.life = l
	return nil
}

func (p *Process) bury(l *life, state *os.ProcessState) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.life = nil
	p.cpuPast += state.UserTime() + state.SystemTime()
	// A failure status after a signal of ours is a crash too: one on the way out.
	if p.crash == nil && (!l.doomed || state.ExitCode() > 0) {
		p.crash = fmt.Errorf("%s ended with %v; its log ends:\n%s", p.Name, state, p.LogTail(40))
	}
	close(l.ended)
}

// Kill ends the process as a crash would, and waits until it is gone.
func (p *Process) Kill() { <-p.end(syscall.SIGKILL) }

// Abort is like Kill, but a Go program first writes the stacks of its goroutines to its log. Those show why it hung, if it did.
// It counts as a crash.
func (p *Process) Abort() { p.ask(syscall.SIGQUIT) }

// Stop asks the process to end, waits until it has, and kills it if that takes too long.
func (p *Process) Stop() { p.ask(syscall.SIGTERM) }

func (p *Process) ask(signal os.Signal) {
	ended := p.end(signal)
	p.Resume()
	select {
	case <-ended:
	case <-time.After(stopWaitMax):
		p.Kill()
	}
}

// Pause freezes the process. Its sockets stay open and silent.
// The kernel gives the signal to one thread, and the others run on until that has its turn, so Pause waits for it.
func (p *Process) Pause() {
	pid := p.signal(syscall.SIGSTOP)
	for end := time.Now().Add(time.Second); pid != 0 && hasYetToStop(pid) && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
}

// Resume undoes Pause.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

// signal returns the id of the process, or 0 if it has none.
func (p *Process) signal(signal os.Signal) (pid int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life != nil {
		_ = p.life.process.Signal(signal) // fails only if it has just exited
		pid = p.life.process.Pid
	}
	return pid
}

func (p *Process) end(signal os.Signal) <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life != nil {
		p.life.doomed = true
		_ = p.life.process.Signal(signal)
	}
	return p.ended()
}

// Ended returns a channel that is closed once the process is not running.
func (p *Process) Ended() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ended()
}

func (p *Process) ended() <-chan struct{} {
	if p.life != nil {
		return p.life.ended
	}
	already := make(chan struct{})
	close(already)
	return already
}

// PID returns the id of the running process, or 0.
func (p *Process) PID() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life == nil {
		return 0
	}
	return p.life.process.Pid
}

// Running reports whether the process exists. A paused one does.
func (p *Process) Running() bool { return p.PID() != 0 }

// Crashed returns an error, with the end of the log, if the process has ever ended by itself.
func (p *Process) Crashed() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.crash
}

// Forgive makes Crashed forget what has happened so far, after an exit that was expected.
func (p *Process) Forgive() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.crash = nil
}

// LogTail returns the last lines of the log, or the first lines of the last panic in it.
func (p *Process) LogTail(lines int) string {
	log, err := os.ReadFile(p.Log)
	if err != nil {
		return err.Error()
	}
	all := bytes.SplitAfter(log, []byte("\n"))
	first := max(0, len(all)-lines-1)
	for i, line := range all[:first] {
		if bytes.HasPrefix(line, []byte("panic: ")) || bytes.HasPrefix(line, []byte("fatal error: ")) {
			first = max(0, i-3)
		}
	}
	return string(bytes.Join(all[first:min(len(all), first+lines+1)], nil))
}
