package tcp

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// resendAfter is the least that TCP waits for an acknowledgement, in place of 200 ms.
// It is above the 40 ms for which the other end may put one off.
const resendAfter = 50 * time.Millisecond

func hasten(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(resendAfter.Microseconds())) // unknown before Linux 6.15
	})
}
