package tcp

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestBothEndsResendSooner(t *testing.T) {
	l, err := Listen(&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dialled, err := Dial(t.Context(), l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialled.Close()
	accepted, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()

	for end, conn := range map[string]net.Conn{"dialling": dialled, "accepting": accepted} {
		raw, _ := conn.(*net.TCPConn).SyscallConn()
		raw.Control(func(fd uintptr) {
			// A kernel without the option need only connect.
			if µs, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US); err != unix.ENOPROTOOPT && (err != nil || µs >= 100_000) {
				t.Errorf("the %s end waits %d µs to resend: %v", end, µs, err)
			}
		})
	}
}
