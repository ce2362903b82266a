package clients

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// Random pipelines of the commands that Redis 7 has, well formed or not, get the same replies from both.
func TestSameRepliesAsRedis(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedis(t)
	ours := e2e.LeaderOf(t, e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1}), "{t}").Addr

	compared := 0
	rapid.Check(t, func(t *rapid.T) {
		script := [][]string{append([]string{"DEL"}, comparedKeys...)} // a clean start, whose reply does not count
		for step := range rapid.IntRange(1, 1000).Draw(t, "length") {
			script = append(script, drawCommand(t, step))
		}
		version := rapid.SampledFrom([]string{"2", "3"}).Draw(t, "protocol")
		got, want := pipeline(t, ours, version, script), pipeline(t, addr, version, script)
		for i, command := range script {
			if i > 0 && !sameReply(command[0], got[i], want[i]) {
				t.Fatalf("%q got %+v, and from Redis %+v, after %q", command, got[i], want[i], script[:i])
			}
		}
		compared += len(script)
	})
	t.Log(compared, "replies were compared")
}

var comparedKeys = []string{"{t}a", "{t}b", "{t}/\x00"}

// Each form's lower-case words are drawn; ? may be left out, and * repeated.
var comparedForms = strings.Split(`GET key;MGET key key*;EXISTS key key*;TTL key;PTTL key;STRLEN key;TYPE key;DBSIZE;`+
	`SCAN 0 COUNT 1000 match? type?;SET key value;SET key value option*;SET key value option option*;SETNX key value;`+
	`SETEX key s value;PSETEX key ms value;GETDEL key;MSET pair pair*;MSETNX pair pair*;DEL key key*;UNLINK key;INCR key;DECR key;`+
	`INCRBY key value;DECRBY key value;EXPIRE key s when*;PEXPIRE key ms when*;EXPIREAT key at when*;PEXPIREAT key atms when*;`+
	`PERSIST key;PING value?;ECHO value`, ";")

func drawCommand(t *rapid.T, step int) (command []string) {
	one := func(of ...string) string { return rapid.SampledFrom(of).Draw(t, "word") }
	// No two expiries are within seconds of each other or of now, so timing decides nothing.
	expiry := func(from, unit int64) string {
		sane := fmt.Sprint((from + 100_000*rapid.Int64Range(1, 3).Draw(t, "length") + 20*int64(step)) * unit)
		return one(sane, sane, sane, sane, "0", "-5", "1.5", "9223372036854775807", "-9223372036854775807")
	}
	var expand func(form string)
	expand = func(form string) {
		for word := range strings.FieldsSeq(form) {
			if most := strings.Index("?*", word[len(word)-1:]); most >= 0 {
				expand(strings.Repeat(word[:len(word)-1]+" ", rapid.IntRange(0, most+1).Draw(t, "times")))
				continue
			}
			switch word {
			case "pair":
				expand("key value")
			case "option":
				expand(one("NX", "XX", "GET", "KEEPTTL", "EX s", "PX ms", "EXAT at", "PXAT atms", "nX", "GET", "WHAT"))
			case "when":
				expand(one("NX", "XX", "GT", "LT", "gT", "WHAT"))
			case "type":
				expand(one("TYPE string", "TYPE list"))
			case "match":
				command = append(command, "MATCH", one("*", "*a", "{t}?", "*[a-b]", "*[^a]", "*[b-a]*", `*\/*`, "**t*?", "*[", "a"))
			case "key":
				command = append(command, one(comparedKeys...))
			case "value":
				command = append(command, one("1", "-7", "0", "ann", "", "a\r\nb", "07", " 1", "+1", "-0", "9223372036854775807", "-9223372036854775808"))
			case "s":
				command = append(command, expiry(0, 1))
			case "ms":
				command = append(command, expiry(0, 1000))
			case "at":
				command = append(command, expiry(time.Now().Unix(), 1))
			case "atms":
				command = append(command, expiry(time.Now().Unix(), 1000))
			default:
				command = append(command, word)
			}
		}
	}
	expand(one(comparedForms...))
	if len(command) > 1 && command[0] != "SCAN" && rapid.IntRange(0, 30).Draw(t, "cut") == 17 {
		command = command[:len(command)-1]
	}
	return command
}

func pipeline(t *rapid.T, addr, version string, script [][]string) (replies []resp.Value) {
	conn, err := resp.Dialer{}.Dial(t.Context(), addr)
	if err == nil {
		defer conn.Close()
		_, err = conn.Do(t.Context(), "HELLO", version)
	}
	if err != nil {
		t.Fatal(err)
	}
	var all []byte
	for _, command := range script {
		all = resp.AppendCommand(all, command...)
	}
	go conn.Write(all)
	for range script {
		v, err := conn.Replies.Read()
		if err != nil {
			t.Fatal(err)
		}
		replies = append(replies, v)
	}
	return replies
}

func sameReply(command string, got, want resp.Value) bool {
	slack := map[string]int64{"TTL": 10, "PTTL": 10_000}[command]
	if want.Int > 0 && got.Int-slack <= want.Int && want.Int-slack <= got.Int {
		got.Int = want.Int
	}
	for _, v := range []resp.Value{got, want} {
		if command == "SCAN" && v.Kind == resp.Array {
			slices.SortFunc(v.Items[1].Items, func(a, b resp.Value) int { return strings.Compare(a.Text, b.Text) })
		}
	}
	return reflect.DeepEqual(got, want)
}
