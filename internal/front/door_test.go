package front

import (
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/leading"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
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

func TestTheDoorCountsThoseWhoHaveLoggedIn(t *testing.T) {
	var users security.Users
	ann := resp.Dialer{Username: "ann", Password: users.Add("ann", security.ReadOnly)}
	r := newRig(t, Config{Users: func() *security.Users { return &users }, ConnectionsMax: 1})
	r.dial().play("PING -> NOAUTH…")
	r.dialWith(ann).play("PING -> PONG")
	last := r.dial()
	last.send(encode("AUTH", ann.Username, ann.Password))
	last.expect("ERR max number of clients reached", "EOF")
	await(t, "one is admitted and one refused", func() bool { return r.Door() == leading.Door{Admitted: 1, Refused: 1} })
}

// B3012.
func TestNewcomersWaitWhileRequestsDo(t *testing.T) {
	var isFull atomic.Bool
	r := newRigRunBy(t, Config{}, func(r *rig) func() {
		return r.run(func(l *loop, requests []*group.Request) bool { return r.turn(l, requests) && !isFull.Load() })
	})
	u := r.dial()
	u.play("PING -> PONG")
	await(t, "the lobby yields", func() bool { // It does so only for a moment, which a slow machine may miss.
		isFull.Store(true)
		u.send("PING\r\n")
		time.Sleep(2 * queuedLong)
		isFull.Store(false)
		r.config.Pollers.Wake()
		u.expect("PONG")
		return r.config.Lobby.Yields()
	})
	await(t, "it has stopped", func() bool {
		u.play("PING -> PONG")
		return !r.config.Lobby.Yields()
	})
}
