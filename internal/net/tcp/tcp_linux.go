package tcp

import (
	"encoding/binary"
	"net"
	"net/netip"
	"syscall"
	"time"
	"unsafe"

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

// EndWhenSilent has the kernel end the connection once the other machine has acknowledged nothing for so long.
// It asks every second, so a process that is only slow keeps its connection, unless it reads nothing while its buffer is full.
func EndWhenSilent(conn net.Conn, limit time.Duration) {
	control(conn, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 1)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 1)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
	})
}

// QuietFor returns how long ago the connection's latest input came, or 0 if the kernel does not say.
func QuietFor(conn net.Conn) (quiet time.Duration) {
	control(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			quiet = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return quiet
}

// hasGivenUp reports whether the client has hung up on a connection that has long waited to be accepted.
// One that was accepted promptly may only have finished sending.
func hasGivenUp(conn net.Conn) (yes bool) {
	control(conn, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		yes = err == nil && info.State != unix.BPF_TCP_ESTABLISHED && time.Duration(info.Last_data_recv)*time.Millisecond > Prompt
	})
	return yes
}

// control does nothing for a connection that has no descriptor, or is closed.
func control(conn net.Conn, use func(fd int)) {
	if c, ok := conn.(syscall.Conn); ok {
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { use(int(fd)) })
		}
	}
}

// ignore has the kernel drop SYNs from just these sources. Open connections inherit the filter, so it passes all else.
func ignore(l net.Listener, sources []netip.Prefix) {
	const (
		ipHeader = 1<<32 - 0x100000 // SKF_NET_OFF; offset 0 is TCP's
		load     = unix.BPF_LD | unix.BPF_ABS
		jump     = unix.BPF_JMP | unix.BPF_K
	)
	pass, drop := unix.SockFilter{Code: unix.BPF_RET, K: 1<<32 - 1}, unix.SockFilter{Code: unix.BPF_RET}
	filter := []unix.SockFilter{
		{Code: load | unix.BPF_B, K: 13}, {Code: jump | unix.BPF_JSET, K: 2, Jt: 1}, pass, // unless it is a SYN
		{Code: load | unix.BPF_B, K: ipHeader}, {Code: jump | unix.BPF_JGE, K: 6 << 4, Jf: 2}, // X stays 0 for IPv4,
		{Code: load, K: ipHeader + 8}, {Code: unix.BPF_MISC | unix.BPF_TAX}, // and is an IPv6 source's first word
	}
	for _, source := range sources {
		words := source.Addr().AsSlice()
		if source.Addr().Is4() {
			words = append(make([]byte, 4), words...)
		}
		filter = append(filter,
			unix.SockFilter{Code: unix.BPF_MISC | unix.BPF_TXA},
			unix.SockFilter{Code: jump | unix.BPF_JEQ, K: binary.BigEndian.Uint32(words), Jf: 3},
			unix.SockFilter{Code: load, K: ipHeader + 12}, // its second word, or an IPv4 source
			unix.SockFilter{Code: jump | unix.BPF_JEQ, K: binary.BigEndian.Uint32(words[4:]), Jf: 1}, drop)
	}
	filter = append(filter, pass)
	if raw, err := l.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // without a filter, the ration still holds
			_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
		})
	}
}

// hastyWriter returns a function that writes what the kernel takes without waiting, and allocates nothing. The scheduler need not hear of such a call.
func hastyWriter(raw syscall.RawConn) func([]byte) (sent int) {
	var left []byte
	send := func(fd uintptr) (done bool) {
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(left))), uintptr(len(left)), unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT, 0, 0)
		if errno == 0 {
			left = left[n:]
		}
		return true
	}
	return func(p []byte) (sent int) {
		left = p
		_ = raw.Write(send)
		sent, left = len(p)-len(left), nil
		return sent
	}
}
