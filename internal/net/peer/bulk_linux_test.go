package peer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab/known"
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
func deafen(conn *net.TCPConn) {
	raw, _ := conn.SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	})
}

// The error shows that it was the kernel that gave up, and not the sender after its idleTimeout.
func TestABulkConnectionThatDiesWithoutAWordIsGivenUp(t *testing.T) {
	for name, receive := range map[string]func(*net.TCPConn){
		"with bytes in flight": deafen,
		"with none": func(conn *net.TCPConn) {
			go func() {
				_, _ = io.ReadFull(conn, make([]byte, helloBytes+chunkBytes))
				time.Sleep(300 * time.Millisecond) // for TCP's acknowledgement
				deafen(conn)
			}()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := sendBulkTo(t, receive); !errors.Is(err, syscall.ETIMEDOUT) {
				t.Error(err)
			}
		})
	}
}

// Otherwise a cut of 3 s in every ten would end every snapshot that takes longer than seven.
func TestTheNextTryOutwaitsASilence(t *testing.T) {
	t.Parallel()
	sender := senderTo(t, deafen)
	sender.saveTimes.Store(placement.NodeID(2), 30*time.Second) // which must not lengthen the wait for a dead connection
	for _, least := range []time.Duration{bulkSilenceMax, idleTimeout} {
		start := time.Now()
		if err := sender.SendBulk(2, nil, bytes.NewReader(nil)); !errors.Is(err, syscall.ETIMEDOUT) || time.Since(start) < least*9/10 {
			t.Fatalf("after %v: %v", time.Since(start), err)
		}
	}
}

// If time alone made an end impatient again, the two could take turns to give up for ever.
func TestAnEndStaysPatientUntilASnapshotArrives(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	transport := New(t.Context(), Config{})
	for _, try := range []struct {
		patient bool
		ends    error
	}{{false, syscall.ETIMEDOUT}, {true, syscall.ECONNRESET}, {true, nil}, {false, nil}} {
		near, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer near.Close()
		transport.endWhenSilent(2, near)(&try.ends)
		raw, _ := near.(*net.TCPConn).SyscallConn()
		_ = raw.Control(func(fd uintptr) {
			if limit, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); (limit == int(idleTimeout.Milliseconds())) != try.patient {
				t.Errorf("%+v has a limit of %d ms", try, limit)
			}
		})
	}
}

// The proxy's kernel goes on answering for the machine behind it.
func TestADeadMachineBehindAProxyIsGivenUpInTime(t *testing.T) {
	known.Bug(t, 120, `given up after \S+`)
	start := time.Now()
	err := sendBulkTo(t, func(conn *net.TCPConn) { go io.Copy(io.Discard, conn) })
	if took := time.Since(start); took > 5*time.Second {
		t.Errorf("it was given up after %v: %v", took, err)
	}
}

func TestASenderThatDiesWithoutAWordGivesUpItsRoom(t *testing.T) {
	t.Parallel()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	deafen(near.(*net.TCPConn))
	if err := New(t.Context(), Config{}).receiveBulk(1, patient{far}); !errors.Is(err, syscall.ETIMEDOUT) {
		t.Error(err)
	}
}

func TestAReceiverThatIsSlowToSaveIsWaitedFor(t *testing.T) {
	t.Parallel()
	if err := sendBulkTo(t, func(conn *net.TCPConn) {
		go func() {
			_, _ = io.CopyN(io.Discard, &acknowledger{conn: conn}, 2*chunkBytes)
			time.Sleep(bulkSilenceMax + 2*time.Second)
			_, _ = conn.Write([]byte{bulkAccepted})
		}()
	}); err != nil {
		t.Error(err)
	}
}
