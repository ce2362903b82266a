package front

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/net/security"
)

func TestTheClusterIsNotAskedAboutAStrangerWhoseConnectionHasEnded(t *testing.T) {
	stranger, door := net.Pipe()
	asked, users := 0, new(security.Users)
	r := newLoneRig(t, Config{Users: func() *security.Users { return users }, Plain: &Plain{
		Cluster:    func() string { return "" },
		Trouble:    func() string { return "" },
		LearnLogin: func(Credentials) error { asked++; return door.Close() },
	}})
	go io.WriteString(stranger, strings.Repeat("AUTH guess\r\n", 100))
	(&conn{server: r.Server, stream: door, socket: poll.Wrap(door), connLogin: connLogin{credentials: new(Credentials)}}).awaitLogin()
	if asked != 1 {
		t.Errorf("it was asked %d times", asked)
	}
}
