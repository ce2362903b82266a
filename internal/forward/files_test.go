package forward

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/net/lobby"
	"github.com/harrowgate/tappet/internal/resp"
)

// dialFrom connects as the given host.
func (r *rig) dialFrom(host byte) user {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
	conn, err := dialer.Dial("tcp", r.addr)
	if err != nil {
		r.t.Skip("this system has only one loopback address: ", err)
	}
	r.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	return user{&resp.Conn{Conn: conn, Replies: resp.NewReader(conn)}, r.t}
}

// B3007.
func TestAForwarderWithFewFilesSharesItsLinks(t *testing.T) {
	var mu sync.Mutex
	links := map[net.Conn]bool{}
	r := newRigWith(t, front.Config{Plain: &front.Plain{IsProxy: true}, ConnectionsMax: 4 * linkParts}, func(a attempt) string {
		mu.Lock()
		defer mu.Unlock()
		links[a.conn] = true
		return "+OK\r\n"
	})
	for host := range byte(8) {
		r.dialFrom(host + 1).send("SET k v").expect("OK")
	}
	mu.Lock()
	defer mu.Unlock()
	if len(links) > 2 {
		t.Errorf("they took %d links", len(links))
	}
}

func TestAForwarderThatIsOutOfFilesOpensNoLink(t *testing.T) {
	r := newRig(t, func(attempt) string { return "+OK\r\n" })
	u := r.send("PING")
	u.expect("PONG")
	all, _ := lobby.Files()
	r.server.AddLinks(all)
	u.send("SET k v").expect("CLUSTERDOWN")
	r.server.AddLinks(-all)
	u.send("SET k w").expect("OK")
}
