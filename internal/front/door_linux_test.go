package front

import (
	"net"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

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

// B3593. It sends nothing, so it would never learn that its connection had ended during the cut.
func TestASubscriberOutlastsACutThatEndsAnIdleConnection(t *testing.T) {
	r := newRig(t, Config{ConnectionsMax: 32})
	for range 16 {
		r.dial().play("PING -> PONG")
	}
	subscriber, idle := r.dial(), r.dial()
	subscriber.play("HELLO 3 -> {…")
	subscriber.listen("0", "sales", "1")
	conn := subscriber.Conn.Conn.(*net.TCPConn)
	deafen(t, conn)
	time.Sleep(time.Second) // With the same probes, it would be the first to end.
	idle.play("PING -> PONG")
	deafen(t, idle.Conn.Conn.(*net.TCPConn))
	await(t, "one of the two has ended", func() bool { return r.Stats().Connections < 18 })
	raw, err := conn.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { must(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)) }))
	subscriber.play("PING -> PONG")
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
