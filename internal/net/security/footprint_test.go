package security

import (
	"net"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/base/prefetch"
)

func TestAFootprintHasTheKeysOfBothDirections(t *testing.T) {
	_, node := newSet(t)
	var f Footprint
	serverErr, clientErr := shake(t, func(conn net.Conn) (net.Conn, error) {
		secure, err := node.PeerPort().Secure(conn)
		f = secure.(Conn).Footprint()
		return secure, err
	}, func(conn net.Conn) net.Conn { return node.ToPeer(conn) })
	must(t, serverErr)
	must(t, clientErr)
	if slices.Contains(append(f.in[:], f.out[:]...), prefetch.Region{}) {
		t.Errorf("crypto/tls has changed its fields, and only %+v is found", f)
	}
}
