package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/poll"
)

// sendBulkTo sends a body of two chunks to a receiver that takes the connection and does as it likes.
func sendBulkTo(t *testing.T, receive func(*net.TCPConn)) error {
	return senderTo(t, receive).SendBulk(2, nil, bytes.NewReader(make([]byte, 2*chunkBytes)))
}

func senderTo(t *testing.T, receive func(*net.TCPConn)) *Transport {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return New(t.Context(), Config{Dial: func(ctx context.Context, _ placement.NodeID) (net.Conn, error) {
		near, err := new(net.Dialer).DialContext(ctx, "tcp", l.Addr().String())
		if err != nil {
			return nil, err
		}
		far, err := l.AcceptTCP()
		if err == nil {
			t.Cleanup(func() { far.Close() })
			receive(far)
		}
		return near, err
	}})
}

// deafen has the kernel drop all that comes for the connection, as a dead machine would.
func deafen(t *testing.T) func(*net.TCPConn) {
	return func(conn *net.TCPConn) {
		var err error
		raw, _ := conn.SyscallConn()
		_ = raw.Control(func(fd uintptr) {
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
		})
		if err == unix.EPERM {
			t.Skip("this kernel lets only root filter a socket")
		}
	}
}

// vanish closes the connection without a word, as a restart of its machine would: the next packet for it gets a reset.
// Only root may do that. For others the reset goes at once, which shows less.
func vanish(conn *net.TCPConn) {
	_ = conn.SetLinger(0)
	raw, _ := conn.SyscallConn()
	_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_REPAIR, 1) })
	conn.Close()
}

// The error shows that the kernel asked, and that the sender did not wait out its idleTimeout.
func TestBothEndsLearnOfAMachineThatHasRestarted(t *testing.T) {
	t.Parallel()
	err := sendBulkTo(t, func(conn *net.TCPConn) {
		go func() {
			_, _ = io.ReadFull(conn, make([]byte, helloBytes+chunkBytes))
			time.Sleep(300 * time.Millisecond) // for TCP's acknowledgement
			vanish(conn)
		}()
	})
	if !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the sender ends with %v", err)
	}

	var far *net.TCPConn
	near, err := senderTo(t, func(conn *net.TCPConn) { far = conn }).Dial(t.Context(), 2)
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	vanish(far)
	if err := New(t.Context(), Config{}).receiveBulk(2, patient{near}); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the receiver ends with %v", err)
	}
}

// A cut of a few seconds is outwaited. But a slow save must not lengthen the wait for a dead connection.
func TestASilentConnectionIsGivenUpAfterTheIdleTimeout(t *testing.T) {
	t.Parallel()
	sender, start := senderTo(t, deafen(t)), time.Now()
	sender.saveTimes.Store(placement.NodeID(2), 30*time.Second)
	if err := sender.SendBulk(2, nil, bytes.NewReader(nil)); !errors.Is(err, syscall.ETIMEDOUT) || time.Since(start) < idleTimeout*9/10 || time.Since(start) > 3*idleTimeout {
		t.Errorf("after %v: %v", time.Since(start), err)
	}
}

func TestADeadMachineBehindAProxyIsGivenUpInTime(t *testing.T) {
	start := time.Now()
	err := sendBulkTo(t, func(conn *net.TCPConn) { go io.Copy(io.Discard, conn) }) // its kernel answers, and nothing else does
	if took := time.Since(start); took > 5*time.Second {
		t.Errorf("it was given up after %v: %v", took, err)
	}
}

func TestTheKernelAsksEverySecondBeneathTLSToo(t *testing.T) {
	conn, err := senderTo(t, func(*net.TCPConn) {}).Dial(t.Context(), 2)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	endWhenSilent(tls.Client(poll.Wrap(conn), &tls.Config{}))
	raw, _ := conn.(*net.TCPConn).SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		for option, want := range map[int]int{unix.TCP_KEEPIDLE: 1, unix.TCP_KEEPINTVL: 1, unix.TCP_USER_TIMEOUT: 10_000} {
			if got, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, option); got != want {
				t.Errorf("option %d is %d, and not %d: %v", option, got, want, err)
			}
		}
	})
}

func TestAReceiverThatIsSlowToSaveIsWaitedFor(t *testing.T) {
	t.Parallel()
	if err := sendBulkTo(t, func(conn *net.TCPConn) {
		go func() {
			_, _ = io.CopyN(io.Discard, &acknowledger{conn: conn}, 2*chunkBytes)
			time.Sleep(5 * time.Second)
			_, _ = conn.Write([]byte{bulkAccepted})
		}()
	}); err != nil {
		t.Error(err)
	}
}
