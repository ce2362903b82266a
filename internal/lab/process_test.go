package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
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
	case "owner":
		_ = os.Setenv("PLAY", "caller")
		_, _ = (&Cluster{config: Config{Binary: os.Args[0]}}).Tappet(context.Background(), "init")
	case "caller":
		if conn, err := net.Dial("tcp", os.Getenv("CALL")); err == nil {
			_, _ = conn.Read(make([]byte, 1))
		}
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

// An init that outlived dev would found the next run's nodes (B102). Here it holds a connection for as long as it lives.
func TestACommandEndsWithTheProcessThatRanIt(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can tie a child to its parent")
	}
	port, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	t.Setenv("CALL", port.Addr().String())
	owner := play(t, "owner")
	_ = port.SetDeadline(time.Now().Add(time.Minute))
	conn, err := port.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	owner.Kill()
	_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
	if _, err := conn.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the command lives on: %v", err)
	}
}
