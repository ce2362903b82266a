package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// TestMain also plays the processes that the tests start, so they need no shell.
func TestMain(m *testing.M) {
	switch os.Getenv("PLAY") {
	case "crash":
		fmt.Println("port in use")
		os.Exit(3)
	case "sleep":
		time.Sleep(time.Minute)
	default:
		m.Run()
	}
}

func play(t *testing.T, part string) *Process {
	p := &Process{Name: part, Log: filepath.Join(t.TempDir(), "log"), Argv: os.Args[:1], Env: []string{"PLAY=" + part}}
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Kill)
	return p
}

func TestAnExitThatNobodyAskedForIsACrash(t *testing.T) {
	p := play(t, "crash")
	err := p.Await(t.Context(), func(context.Context) error { return errors.New("not yet") })
	if err == nil || !strings.Contains(err.Error(), "port in use") || !strings.Contains(err.Error(), "exit status 3") {
		t.Fatalf("got %v, want the status and the end of the log", err)
	}
	if p.Forgive(); p.Crashed() != nil {
		t.Fatal("still crashed after Forgive")
	}
}

func TestAProcessThatWeEndHasNotCrashed(t *testing.T) {
	p := play(t, "sleep")
	for _, end := range []func(){p.Kill, p.Stop} {
		p.Pause()
		end()
		if p.Running() || p.Crashed() != nil {
			t.Fatalf("running: %v, crashed: %v", p.Running(), p.Crashed())
		}
		if err := p.Start(); err != nil || !p.Running() {
			t.Fatal("did not start again:", err)
		}
	}
}
