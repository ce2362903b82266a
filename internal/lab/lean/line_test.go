package lean

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/resp"
)

var (
	read = client.Command{Kind: client.Get, Keys: []string{"k"}}
	hold = client.Command{Kind: client.Set, Keys: []string{"k"}, Values: []string{"v"}, If: client.IfAbsent, TTL: time.Second}
)

const hangUp = ""

// serve starts a server that has no cluster, and answers the load's commands as it is told.
func serve(t *testing.T, answer func(command string) string) (addr string) {
	return serveSlots(t, func() string { return "-" + resp.NoClusterSupport }, answer)
}

func serveSlots(t *testing.T, slots func() string, answer func(command string) string) (addr string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go converse(conn, slots, answer)
		}
	}()
	return listener.Addr().String()
}

func converse(conn net.Conn, slots func() string, answer func(command string) string) {
	defer conn.Close()
	commands := resp.NewReader(conn)
	for command, err := commands.Read(); err == nil; command, err = commands.Read() {
		var words []string
		for _, word := range command.Items {
			words = append(words, word.Text)
		}
		reply := slots()
		if len(words) > 1 && words[0] != "CLUSTER" {
			reply = answer(strings.Join(words, " "))
		}
		if reply == hangUp {
			return
		}
		io.WriteString(conn, reply+"\r\n")
	}
}

func do(t *testing.T, options Options, command client.Command, timeout time.Duration) (result client.Result) {
	line, err := Dial(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	defer line.Close()
	ended := false
	line.Go(&client.Call{Command: command, Deadline: time.Now().Add(timeout), Finished: func(call *client.Call) { result, ended = call.Result, true }})
	for !ended {
		line.Send()
		time.Sleep(time.Millisecond)
		line.Receive()
	}
	return result
}

func TestAWriteFollowsARedirectionAndOutlastsARefusal(t *testing.T) {
	var attempts atomic.Int64
	leader := serve(t, func(command string) string {
		if command != "SET k v NX PX 1000" {
			t.Errorf("the leader got %q", command)
		}
		if attempts.Add(1) == 1 {
			return "-TRYAGAIN later"
		}
		return "$-1"
	})
	other := serve(t, func(string) string { return "-MOVED 7629 " + leader })
	if r := do(t, Options{Addrs: []string{other}}, hold, time.Minute); r.Err != nil || !r.Refused || r.Attempts != 3 {
		t.Errorf("%+v", r)
	}
}

func TestAfterALostConnectionOnlyReadsAreSentAgain(t *testing.T) {
	for want, command := range map[client.Outcome]client.Command{client.Done: read, client.Unknown: hold} {
		var attempts atomic.Int64
		addr := serve(t, func(string) string {
			if attempts.Add(1) == 1 {
				return hangUp
			}
			return "$-1"
		})
		if r := do(t, Options{Addrs: []string{addr}}, command, time.Minute); r.Outcome != want {
			t.Errorf("want %v: %+v", want, r)
		}
	}
}

func TestAWriteThatWaitsEndsOnlyWithItsWait(t *testing.T) {
	for _, test := range []struct {
		replicasAnswer bool
		timeout        time.Duration
		want           client.Outcome
	}{{true, time.Minute, client.Done}, {false, 200 * time.Millisecond, client.Unknown}} {
		addr := serve(t, func(command string) string {
			if command != "WAIT 2 0" {
				return "+OK"
			}
			if !test.replicasAnswer {
				<-t.Context().Done()
			}
			return ":2"
		})
		if r := do(t, Options{Addrs: []string{addr}, WaitFor: 2}, hold, test.timeout); r.Outcome != test.want {
			t.Errorf("want %v: %+v", test.want, r)
		}
	}
}

func TestAReplyIsParsedOnlyOnceItHasAllCome(t *testing.T) {
	for wire, want := range map[string]string{
		"+OK\r\n": "+ false OK", ":0\r\n": ": false 0", "$-1\r\n": "$ true ", "$0\r\n\r\n": "$ false ", "$4\r\na\r\nb\r\n": "$ false a\r\nb",
	} {
		for end := range len(wire) {
			if _, size := parseReply([]byte(wire[:end])); size != 0 {
				t.Errorf("%q was taken for a whole reply", wire[:end])
			}
		}
		r, size := parseReply([]byte(wire + "+next"))
		if got := fmt.Sprintf("%c %v %s", r.kind, r.null, r.text); got != want || size != len(wire) {
			t.Errorf("%q gave %q, of %d bytes", wire, got, size)
		}
	}
}
