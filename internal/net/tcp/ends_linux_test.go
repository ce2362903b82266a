package tcp

import (
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
)

const victimDials = "TAPPET_TEST_VICTIM_DIALS"

// The victim's first connection has its lowest descriptor, and would otherwise be the last to end.
func TestAConnectionThatEndsFirstIsSeenToEndBeforeTheOthers(t *testing.T) {
	const count = 500
	if addr := os.Getenv(victimDials); addr != "" {
		var conns []net.Conn
		for i := range count {
			conn, err := Dial(t.Context(), addr)
			if err != nil {
				t.Fatal(err)
			}
			if conns = append(conns, conn); i == 0 {
				EndFirst(conn)
			}
		}
		io.Copy(io.Discard, conns[0]) // It is killed meanwhile.
		for _, conn := range conns {
			conn.Close()
		}
		return
	}

	l, err := Listen(&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	victim := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	victim.Env = append(os.Environ(), victimDials+"="+l.Addr().String())
	if err := victim.Start(); err != nil {
		t.Fatal(err)
	}
	conns := make([]net.Conn, count)
	for i := range conns {
		if conns[i], err = l.Accept(); err != nil {
			t.Fatal(err)
		}
		defer conns[i].Close()
	}
	watch, err := NewEndWatch()
	if err != nil {
		t.Fatal(err)
	}
	if watch.Watch(conns[0]); watch.SeesEnd() {
		t.Error("an end was seen while the process lived")
	}
	victim.Process.Kill()
	defer victim.Wait()
	if io.Copy(io.Discard, conns[count/2]); !watch.SeesEnd() {
		t.Error("another connection ended first")
	}
	if conns[0].Close(); watch.SeesEnd() {
		t.Error("an end is still seen after its connection was closed")
	}
}
