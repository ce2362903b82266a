package lab

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"
)

func shell(t *testing.T, script string) *Process {
	p := &Process{Name: "sh", Log: filepath.Join(t.TempDir(), "log"), Argv: []string{"sh", "-c", script}}
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Kill)
	return p
}

func TestAnExitThatNobodyAskedForIsACrash(t *testing.T) {
	p := shell(t, "echo port in use; exit 3")
	err := p.Await(t.Context(), func(context.Context) error { return errors.New("not yet") })
	if err == nil || !strings.Contains(err.Error(), "port in use") || !strings.Contains(err.Error(), "exit status 3") {
		t.Fatalf("got %v, want the status and the end of the log", err)
	}
	if p.Forgive(); p.Crashed() != nil {
		t.Fatal("still crashed after Forgive")
	}
}

func TestAProcessThatWeEndHasNotCrashed(t *testing.T) {
	p := shell(t, "exec sleep 60")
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
