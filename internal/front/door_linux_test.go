package front

import (
	"net"
	"os"
	"regexp"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

// deafen has the kernel drop all that comes for a connection, as a cut would.
func deafen(t *testing.T, conn *net.TCPConn) {
	raw, err := conn.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		// It must not owe an acknowledgement, or the server would resend and not probe.
		must(t, unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1))
		must(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}))
	}))
}

// B3013.
func TestClientsThatWereCutOffFindRoomWhenTheyComeAgain(t *testing.T) {
	const clients = 4
	r := newRig(t, Config{ConnectionsMax: 32})
	idle := r.dial()
	for range 15 {
		r.dial().play("PING -> PONG")
	}
	for range clients {
		u := r.dial()
		u.play("PING -> PONG")
		deafen(t, u.Conn.Conn.(*net.TCPConn))
	}
	await(t, "only those who can be reached count", func() bool { return r.Stats().Connections == 16 })
	idle.play("PING -> PONG")
}

func TestTheKernelHasRoomForAllConnectionsBeforeTheyCome(t *testing.T) {
	r := newRig(t, Config{})
	r.dial().play("PING -> PONG")
	status, err := os.ReadFile("/proc/self/status")
	must(t, err)
	if room, _ := strconv.Atoi(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1])); room < r.config.ConnectionsMax {
		t.Errorf("it has room for %d of %d", room, r.config.ConnectionsMax)
	}
}
