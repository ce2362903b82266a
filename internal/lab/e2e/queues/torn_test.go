package queues

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// dialNarrowly makes a connection on which the two kernels hold far less than 1 MB.
func (s site) dialNarrowly(addr string) net.Conn {
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		return errors.Join(raw.Control(func(fd uintptr) {
			err = errors.Join(
				syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 500),
				syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 16<<10))
		}), err)
	}}
	conn, err := dialer.DialContext(s.t.Context(), "tcp", addr)
	e2e.NoError(s.t, err)
	return conn
}

// beginPop returns a connection on which the reply to a pop has begun to arrive, and all of that reply.
// Large writes can make a leader give way, after which its cluster address only says MOVED.
func (s site) beginPop(addr, pop string) (net.Conn, io.Reader) {
	for end := time.Now().Add(time.Minute); ; {
		worker := s.dialNarrowly(addr)
		worker.SetDeadline(end)
		_, err := io.WriteString(worker, pop+"\r\n")
		e2e.NoError(s.t, err)
		reply := bufio.NewReaderSize(worker, 100)
		first, err := reply.Peek(1)
		if e2e.NoError(s.t, err); first[0] == '*' {
			return worker, reply
		}
		line, _ := reply.ReadString('\n')
		if worker.Close(); !strings.HasPrefix(line, "-MOVED ") {
			s.t.Fatalf("%s got %q", pop, line)
		}
		addr = strings.Fields(line)[2]
	}
}

// B1932. A worker that has read all of such a reply must keep its items, however it then closes.
func TestALargeReplyThatIsCutShortGivesItsItemsBack(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	admin, item := s.over(s.proxy.Addr), strings.Repeat("j", 1_000_000)
	for _, addr := range []string{s.proxy.Addr, s.leader().Plain, s.leader().Addr} {
		for _, count := range []int{1, 3} {
			key := fmt.Sprint("{q}", addr, "/", count)
			for n := range 2 * count {
				s.start(admin, "RPUSH "+key+" "+item)(fmt.Sprint(n + 1))
			}
			for _, readsAll := range []bool{true, false} {
				worker, reply := s.beginPop(addr, fmt.Sprintf("BLMPOP 0 1 %s LEFT COUNT %d", key, count))
				var err error
				if readsAll {
					_, err = resp.NewReader(reply).Read()
				} else {
					_, err = io.ReadFull(reply, make([]byte, 1000))
				}
				e2e.NoError(t, err)
				worker.Close()
			}
			s.eventually(admin, "LLEN "+key, fmt.Sprint(count))
		}
	}
}

// B3020. A worker that reads on must still get its job, and the messages after that.
func TestAPopBehindASubscribersMessagesIsNotLostWithThem(t *testing.T) {
	t.Parallel()
	const messages = 30
	s := startSite(t)
	admin, text := s.over(s.proxy.Addr), strings.Repeat("m", 100_000)
	for _, readsOn := range []bool{true, false} {
		key, worker := fmt.Sprint("{q}", readsOn), s.dialNarrowly(s.proxy.Addr)
		defer worker.Close()
		worker.SetDeadline(time.Now().Add(time.Minute))
		replies := resp.NewReader(worker)
		read := func() string {
			v, err := replies.Read()
			e2e.NoError(t, err)
			return show(v)
		}
		fmt.Fprintf(worker, "HELLO 3\r\nSUBSCRIBE %s\r\nBLPOP %[1]s 0\r\n", key)
		read()
		read()
		s.awaitBlocked(1)
		for range messages {
			_, err := admin(t.Context(), "PUBLISH "+key+" "+text)
			e2e.NoError(t, err)
		}
		s.start(admin, "RPUSH "+key+" job")("1")
		s.eventually(admin, "LLEN "+key, "0")
		read() // The pop's reply reaches the proxy meanwhile.
		time.Sleep(200 * time.Millisecond)
		if readsOn {
			for read() != key+" job" {
			}
			s.start(admin, "PUBLISH "+key+" later")("1")
			for read() != "message "+key+" later" {
			}
		}
		worker.Close()
		s.eventually(admin, "LLEN "+key, map[bool]string{true: "0", false: "1"}[readsOn])
	}
}
