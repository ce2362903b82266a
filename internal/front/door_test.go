package front

import (
	"crypto/tls"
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
	(&conn{server: r.Server, stream: door, socket: poll.Wrap(door), connLogin: connLogin{credentials: new(Credentials)}}).awaitLogin(nil)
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

// openSpare shakes hands, and sends nothing more.
func (r *rig) openSpare(login resp.Dialer) user {
	config := login.TLS.Clone()
	config.InsecureSkipVerify = true
	secure := tls.Client(r.dial(), config)
	must(r.t, secure.Handshake())
	return user{&resp.Conn{Conn: secure, Replies: resp.NewReader(secure)}, r.t}
}

func (r *rig) seated() int {
	r.connections.spares.mu.Lock()
	defer r.connections.spares.mu.Unlock()
	return len(r.connections.spares.all)
}

// B3009.
func TestASpareConnectionHasItsTimeToLogInFromItsFirstUse(t *testing.T) {
	node, login := newCredentials(t)
	r := newRig(t, Config{TLS: node.ClientPort(), Users: node.Users, tick: 200 * time.Millisecond})
	spare, guessing := r.openSpare(login), r.openSpare(login)
	guessing.play("AUTH guess -> WRONGPASS…")
	guessing.expect("NOAUTH…", "EOF") // So the spare one has now had longer than a login may take.
	spare.send(encode("AUTH", login.Username, login.Password))
	spare.expect("OK")
}

// B3010.
func TestSpareConnectionsOfAUsersAddressLeaveTheLobbyButKeepNobodyOut(t *testing.T) {
	const most = 16
	node, login := newCredentials(t)
	r := newRig(t, Config{TLS: node.ClientPort(), Users: node.Users, ConnectionsMax: most})
	r.logInOver(r.dial(), login)
	used := r.openSpare(login)
	await(t, "it has a seat", func() bool { return r.seated() == 1 })
	used.play("GET k -> NOAUTH…")
	used.send(encode("AUTH", login.Username, login.Password))
	used.expect("OK")

	for range most {
		r.openSpare(login)
	}
	await(t, "all the seats are taken", func() bool { return r.seated() == most*3/4-2 })
	for range most - 3 {
		r.logInOver(r.dial(), login).play("PING -> PONG")
	}
	if r.seated() > 0 {
		t.Errorf("%d are still seated", r.seated())
	}
}

func TestLinksLeaveLessRoomForClients(t *testing.T) {
	r := newRig(t, Config{})
	r.AddLinks(r.files - 1)
	r.dial().play("PING -> PONG")
	r.dial().expect("ERR max number of clients reached", "EOF")
}

// B3627. A guest that waits within its turn is charged 100 ms, for which all others must then wait.
func TestStrangersWhoAwaitTheSameAnswerAreNotChargedForThat(t *testing.T) {
	const strangers = 20
	var asking atomic.Int64
	users, answered := new(security.Users), make(chan struct{})
	defer close(answered)
	r := newLoneRig(t, Config{Users: func() *security.Users { return users }, Plain: &Plain{
		Cluster:    func() string { return "" },
		Trouble:    func() string { return "" },
		LearnLogin: func(Credentials) error { asking.Add(1); <-answered; return nil },
	}})
	for i := range int64(strangers + 2) { // The last two show that the others' turns are over.
		r.dial().send("AUTH old\r\n")
		await(t, "it is asked about", func() bool { return asking.Load() > i })
	}
	if spent := r.config.Lobby.TakeSpent(); spent >= strangers*100*time.Millisecond {
		t.Errorf("they were charged %v", spent)
	}
}
