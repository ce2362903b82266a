package bench

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/net/tcp"
	"github.com/harrowgate/tappet/internal/resp"
)

// oddRedis5 logs in as that release does, and answers GET, MGET and SET with replies that do not fit.
func oddRedis5(t *testing.T) (addr string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	replies := map[string]string{
		"GET": ":1", "MGET": "*1\r\n$-1", "SET": "$1\r\nx", "TWICE": "$1\r\nx\r\n$1\r\nx", "HELLO": "-ERR unknown command `HELLO`", "CLUSTER": "-" + resp.NoClusterSupport,
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				in := resp.NewReader(conn)
				for command, err := in.Read(); err == nil; command, err = in.Read() {
					reply := cmp.Or(replies[command.Items[0].Text], "+OK")
					if command.Items[len(command.Items)-1].Text == "twice" {
						reply = replies["TWICE"]
					}
					if command.Items[0].Text == "AUTH" && len(command.Items) != 2 {
						reply = "-ERR wrong number of arguments for 'auth' command"
					}
					fmt.Fprint(conn, reply, "\r\n")
				}
			}()
		}
	}()
	return listener.Addr().String()
}

// B847.
func TestBenchLogsInToRedis5(t *testing.T) {
	addr, access := oddRedis5(t), resp.Dialer{Username: "default", Password: "secret"}
	conn, err := access.Dial(t.Context(), addr)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
	store, err := Driver(access)(t.Context(), Job{Driver: RedisDriver, Addrs: []string{addr}, Connections: 1}, tcp.Dial)
	if err != nil {
		t.Fatal(err)
	}
	store.Close()
}

// B841.
func TestAReplyThatDoesNotFitIsNoAnswer(t *testing.T) {
	store, err := Driver(resp.Dialer{})(t.Context(), Job{Driver: RedisDriver, Addrs: []string{oddRedis5(t)}, Connections: 1}, tcp.Dial)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	for _, command := range []client.Command{
		{Kind: client.Get, Keys: []string{"a"}}, {Kind: client.Get, Keys: []string{"{t}a", "{t}b"}},
		{Kind: client.Set, Keys: []string{"a"}, Values: []string{"v"}, If: client.IfAbsent},
	} {
		ended := make(chan error)
		store.Go(&client.Call{Command: command, Deadline: time.Now().Add(time.Minute), Finished: func(call *client.Call) { ended <- call.Err }})
		if err := <-ended; err == nil || !strings.Contains(err.Error(), "does not fit") {
			t.Errorf("%+v: %v", command, err)
		}
	}
}

// B3103.
func TestAReplyTooManyIsReportedByTheNextCall(t *testing.T) {
	store, err := Driver(resp.Dialer{})(t.Context(), Job{Driver: RedisDriver, Addrs: []string{oddRedis5(t)}, Connections: 1}, tcp.Dial)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	for range 2 {
		ended := make(chan error)
		store.Go(&client.Call{Command: client.Command{Keys: []string{"twice"}}, Deadline: time.Now().Add(time.Minute), Finished: func(call *client.Call) { ended <- call.Err }})
		err = <-ended
	}
	if !errors.Is(err, resp.ErrMisfit) {
		t.Errorf("the next call got %v", err)
	}
}

func TestValuesAreCountedInPiecesOfAnySize(t *testing.T) {
	stream := "+OK\r\n$-1\r\n*0\r\n$4\r\n+\r\n:\r\n%1\r\n+k\r\n~2\r\n,1.5\r\n_\r\n|1\r\n+a\r\n:2\r\n:3\r\n>1\r\n=0\r\n\r\n-" + strings.Repeat("9", 99) + "\r\n*-1\r\n"
	for size := 1; size <= len(stream); size++ {
		var v values
		var kinds []byte
		for piece := range slices.Chunk([]byte(stream), size) {
			v.pass(piece, func(kind resp.Kind) bool {
				kinds = append(kinds, byte(kind))
				return true
			})
		}
		if string(kinds) != "+$*$%|>-*" {
			t.Fatalf("in pieces of %d, it has found %q", size, kinds)
		}
	}
}
