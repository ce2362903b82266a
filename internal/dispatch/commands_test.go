package dispatch_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	. "github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/dispatch"
	"github.com/harrowgate/tappet/internal/resp"
)

// These tests send the commands of package client, as its users do.

var (
	write = Command{Kind: Set, Keys: []string{"k"}, Values: []string{"v"}}
	read  = Command{Kind: Get, Keys: []string{"k"}}
)

func TestOutcomes(t *testing.T) {
	for _, tc := range []struct {
		name    string
		command Command
		answers []string
		want    Outcome
	}{
		{"answered", write, []string{"+OK"}, Done},
		{"answered after setbacks", write, []string{dispatch.HangUp, "-UNCERTAIN x", "-TRYAGAIN x", "-CLUSTERDOWN x", "+OK"}, Done},
		{"answered once the links are wide enough", write, []string{"-TRYAGAIN: x", "+OK"}, Done},
		{"answered on a new connection", write, []string{dispatch.GoSilent, "+OK"}, Done},
		{"always turned away", write, []string{"-CLUSTERDOWN x"}, NotDone},
		{"rejected", write, []string{"-OOM x"}, NotDone},
		{"never answered", write, []string{dispatch.GoSilent}, Unknown},
		{"turned away after a lost reply", write, []string{dispatch.HangUp, "-CLUSTERDOWN x"}, Unknown},
		{"rejected after an uncertain attempt", write, []string{"-UNCERTAIN x", "-OOM x"}, Unknown},
		{"logged out, perhaps after a copy has run", write, []string{"-NOAUTH x"}, Unknown},
		{"dropped, perhaps after a copy has run", write, []string{"-ERR closing a connection x", "-OOM x"}, Unknown},
		{"an error with no promise", write, []string{"-NOVEL x"}, Unknown},
		{"a reply that does not fit", write, []string{"*0"}, Unknown},
		{"a read is never unknown", read, []string{dispatch.GoSilent}, NotDone},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			f := dispatch.StartFake(t, 1, dispatch.InTurn(tc.answers...))
			var recorder history.Recorder
			c := dial(t, f, Options{
				Timeout: 2 * time.Second, AttemptTimeout: 500 * time.Millisecond,
				Recorder: &recorder,
			})
			r := c.Do(t.Context(), tc.command)
			if r.Outcome != tc.want || (r.Err == nil) != (tc.want == Done) ||
				errors.Is(r.Err, ErrNotDone) != (tc.want == NotDone) || errors.Is(r.Err, ErrUnknown) != (tc.want == Unknown) {
				t.Errorf("got %v (%v), want %v", r.Outcome, r.Err, tc.want)
			}
			if recorded, _ := recorder.Ops(); len(recorded) != 1 || recorded[0].Outcome != map[Outcome]history.Outcome{Unknown: history.Unknown, Done: history.OK, NotDone: history.Failed}[tc.want] {
				t.Errorf("recorded %v", recorded)
			}
			if live := liveAttempts(f.Commands(), tc.answers); len(live) > 1 || len(live) > 0 && tc.want == NotDone && tc.command.Kind != Get {
				t.Errorf("a copy of each of these could apply: %q", live)
			}
		})
	}
}

// B3101.
func TestTheCountOfADelIsRecorded(t *testing.T) {
	for _, c := range []struct {
		keys, reply string
		condition   history.Condition
		outcome     history.Outcome
	}{
		{"a", ":1", history.IfPresent, history.OK},
		{"a", ":0", history.IfPresent, history.Refused},
		{"a a", ":1", history.IfPresent, history.OK},
		{"a b", ":2", history.IfPresent, history.OK},
		{"a b", ":1", history.Always, history.OK},
		{"a b", ":0", history.IfAbsent, history.OK},
		{"a", "-OOM x", history.Always, history.Failed},
	} {
		var recorder history.Recorder
		dial(t, dispatch.StartFake(t, 1, dispatch.InTurn(c.reply)), Options{Timeout: time.Minute, Recorder: &recorder}).Do(t.Context(), Command{Kind: Del, Keys: strings.Fields(c.keys)})
		if ops, _ := recorder.Ops(); len(ops) != 1 || ops[0].If != c.condition || ops[0].Outcome != c.outcome || ops[0].Validate() != nil {
			t.Errorf("%+v is recorded as %+v", c, ops)
		}
	}
}

// liveAttempts returns the distinct commands that may have run, or of which a copy may: all but those that were marked and turned away.
func liveAttempts(sent, answers []string) (live []string) {
	for i, command := range sent {
		code, _, _ := strings.Cut(answers[min(i, len(answers)-1)], " ")
		if dispatch.Unmarked(command) == command || !slices.Contains([]string{"-CLUSTERDOWN", "-TRYAGAIN", "-TRYAGAIN:", "-OOM"}, code) {
			live = append(live, dispatch.Unmarked(command))
		}
	}
	return slices.Compact(live)
}

func TestWhatIsSent(t *testing.T) {
	party := []string{"{t}1", "{t}2"}
	tokens := map[string]bool{}
	for want, command := range map[string]Command{
		"MGET {t}1 {t}2":                 {Kind: Get, Keys: party},
		"SET k v IFNE w KEEPTTL":         {Kind: Set, Keys: write.Keys, Values: write.Values, If: IfDiffers, Expect: "w", KeepTTL: true},
		"MSETEX 2 {t}1 a {t}2 b NX PX 2": {Kind: Set, Keys: party, Values: []string{"a", "b"}, If: IfAbsent, TTL: 1001 * time.Microsecond},
		"MDELIFEQ 2 {t}1 {t}2 a":         {Kind: Del, Keys: party, If: IfEquals, Expect: "a"},
		"INCRBY k 1":                     {Kind: Incr, Keys: write.Keys},
		"PEXPIRE k 9223372036855":        {Kind: Expire, Keys: write.Keys, TTL: math.MaxInt64},
		fmt.Sprintf("BATCH k %d \x02\x07PERSIST\x01k\x02\x06EXISTS\x01k", resp.AsTransaction): {Kind: Expire, Keys: write.Keys},
	} {
		f := dispatch.StartFake(t, 1, dispatch.InTurn("-ERR x"))
		dial(t, f, Options{}).Do(t.Context(), command)
		got := dispatch.Unmarked(f.Commands()[0])
		if command.Kind != Get {
			token := strings.Fields(got)[2]
			if id, err := uuid.Parse(token); err != nil || id.Version() != 7 || tokens[token] {
				t.Errorf("%q is not a fresh UUIDv7", token)
			}
			tokens[token] = true
			want = fmt.Sprint("ONCE ", command.Keys[0], " ", token, " ", want)
		}
		if got != want {
			t.Errorf("sent %q, want %q", got, want)
		}
	}
}

// The old leader refuses the first attempt while the new one is running the resend.
func TestALateRefusalIsNotBelieved(t *testing.T) {
	var f *dispatch.FakeCluster
	resent := make(chan struct{})
	f = dispatch.StartFake(t, 2, func(node int, _ string) string {
		if node == 1 {
			close(resent)
			time.Sleep(dispatch.StallAfter / 2)
			return "+OK"
		}
		f.Lead(1)
		<-resent
		return "$-1"
	})
	r := dial(t, f, Options{}).Do(t.Context(), Command{Kind: Set, Keys: write.Keys, Values: write.Values, If: IfAbsent})
	if sent := f.Commands(); r.Outcome != Done || r.Refused || len(sent) != 2 || !strings.HasPrefix(sent[0], "FIRST") || !strings.HasPrefix(sent[1], "ONCE") {
		t.Errorf("sent %q, and got %+v", sent, r)
	}
}

func TestBadCommandsAreNotSent(t *testing.T) {
	f := dispatch.StartFake(t, 1, dispatch.InTurn("+OK"))
	c := dial(t, f, Options{})
	for _, command := range []Command{
		{},
		{Kind: Set, Keys: []string{"a"}},
		{Kind: Del, Keys: []string{"a"}, If: IfAbsent},
		{Kind: Expire, Keys: []string{"a"}, TTL: -time.Second},
		{Kind: Del, Keys: slices.Repeat([]string{"k"}, resp.ArgumentsMax)},
		{Kind: Set, Keys: write.Keys, Values: []string{strings.Repeat("v", resp.CommandBytesMax)}},
	} {
		if r := c.Do(t.Context(), command); r.Outcome != NotDone || r.Attempts != 0 {
			t.Errorf("%+v: %+v", command, r)
		}
	}
}

// B803, B1197 and B1303. The channel's leader answers the relay and the report of its loss in these ways.
func TestACallIsDoneOnlyOnceItsMessagesAreSettled(t *testing.T) {
	const noLeader, full = "-CLUSTERDOWN no leader", "-OOM it is full"
	for what, c := range map[string]struct {
		relay    []string
		report   string
		err      error
		reported bool
	}{
		"the relay is logged":               {relay: []string{"+OK"}},
		"it is logged after a failover":     {relay: []string{noLeader, noLeader, noLeader, "+OK"}},
		"it is refused, and a gap logged":   {relay: []string{full}, report: "+OK", reported: true},
		"the gap is refused too":            {relay: []string{full}, report: "-NOPERM no", reported: true, err: ErrUnknown},
		"its user has lost the channel":     {relay: []string{"-NOPERM no"}, report: "+OK", err: ErrUnknown},
		"the channel has no leader in time": {relay: []string{noLeader}, report: "+OK", err: ErrUnknown},
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			var reported atomic.Bool
			relay := dispatch.InTurn(c.relay...)
			f := dispatch.StartFake(t, 1, func(_ int, command string) string {
				switch {
				case strings.Contains(command, "EVAL"):
					outbox := resp.Outbox{}.With(placement.Slot([]byte("sales")), []byte("\x05\x05relay\x02id\x07publish\x05sales\x05first"))
					return string(outbox.Append(nil)) + ":7"
				case strings.Contains(command, "first"):
					return relay(0, command)
				case !strings.Contains(command, "relay"):
					return "+OK"
				}
				reported.Store(true)
				return c.report
			})
			timeout := 20 * time.Second
			if slices.Equal(c.relay, []string{noLeader}) {
				timeout = time.Second
			}
			_, err := dial(t, f, Options{Timeout: timeout}).Eval(t.Context(), NewScript("sell"), []string{"seat"})
			if !errors.Is(err, c.err) || reported.Load() != c.reported {
				t.Errorf("it ended with %v, after %q", err, f.Commands())
			}
		})
	}
}

func dial(t *testing.T, f *dispatch.FakeCluster, options Options) *Client {
	return (*Client)(f.Dial(t, dispatch.Options(options)))
}
