package forward

import (
	"net"
	"testing"
)

// B479. Replies come in order, so a contended request across slots would hold up all those behind it.
func TestARequestAcrossSlotsDoesNotShareAConnectionWithPlainOnes(t *testing.T) {
	conns := make(chan net.Conn, 100)
	r := newRig(t, func(a attempt) string {
		conns <- a.conn
		return "+OK\r\n"
	})
	r.send("set a 1").expect("OK")
	r.send("mset a 1 b 2").expect("OK")
	if plain, across := <-conns, <-conns; plain == across {
		t.Error("they went on one connection")
	}
}
