package queues

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"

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
				worker := s.dialNarrowly(addr)
				_, err := fmt.Fprintf(worker, "BLMPOP 0 1 %s LEFT COUNT %d\r\n", key, count)
				e2e.NoError(t, err)
				if readsAll {
					_, err = resp.NewReader(worker).Read()
				} else {
					_, err = io.ReadFull(worker, make([]byte, 1000))
				}
				e2e.NoError(t, err)
				worker.Close()
			}
			s.eventually(admin, "LLEN "+key, fmt.Sprint(count))
		}
	}
}
