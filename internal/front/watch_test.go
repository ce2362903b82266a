package front

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/resp"
)

const incrementFoo = "MULTI -> OK\nINCR foo -> QUEUED\n"

func TestAWatchLastsUntilExecDiscardOrUnwatch(t *testing.T) {
	r := newRig(t, Config{})
	u, other := r.dial(), r.dial()
	for meanwhile, want := range map[string]string{
		"":                               "nil",
		"WATCH foo {foo}b -> OK":         "nil",
		"WATCH bar -> OK":                "nil",
		"EXEC -> ERR EXEC without MULTI": "nil",
		"UNWATCH -> OK":                  "[1]",
		"MULTI -> OK\nDISCARD -> OK":     "[1]",
		"MULTI -> OK\nEXEC -> nil":       "[1]",
		"MULTI -> OK\nUNWATCH -> QUEUED\nEXEC -> nil":        "[1]",
		"MULTI -> OK\nWATCH foo -> ERR…\nEXEC -> EXECABORT…": "[1]",
		"MULTI -> OK\nGET -> ERR…\nEXEC -> EXECABORT…":       "[1]",
	} {
		u.play("WATCH foo -> OK")
		other.play("SET foo 0 -> OK")
		u.play(meanwhile + "\n" + incrementFoo + "EXEC -> " + want)
	}
}

func TestAWatchAndItsTransactionCanBePipelined(t *testing.T) {
	u := newRig(t, Config{}).dial()
	u.send("SET foo 1\r\nWATCH foo\r\nGET foo\r\nMULTI\r\nINCR foo\r\nEXEC\r\nWATCH foo\r\nINCR foo\r\nMULTI\r\nINCR foo\r\nEXEC\r\n")
	u.expect("OK", "OK", `"1"`, "OK", "QUEUED", "[2]", "OK", "3", "OK", "QUEUED", "nil")
}

func (r *rig) answerAll(outcome group.Outcome) {
	r.setIntercept(func(req *group.Request) bool { req.Answer(outcome, 3); return true })
}

func TestAWatchThatWasTurnedAwayAbortsTheNextTransactionOnItsSlot(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dial()
	for key, want := range map[string]string{"foo": "nil", "bar": "[1]"} {
		r.answerAll(group.Moved)
		u.play("WATCH foo -> MOVED…")
		r.setIntercept(nil)
		u.play("MULTI -> OK\nINCR " + key + " -> QUEUED\nEXEC -> " + want)
	}
}

func TestNoClientIsToldToResendATransactionWithoutItsWatch(t *testing.T) {
	r := newRig(t, Config{})
	u, token := r.dial(), uuid.Must(uuid.NewV7()).String()
	for _, c := range []struct {
		outcome group.Outcome
		exec    string
	}{
		{group.Moved, "EXEC -> nil"},
		{group.Busy, "EXEC -> nil"},
		{group.Unavailable, "EXEC -> nil"},
		{group.Uncertain, "EXEC -> UNCERTAIN…"},
		{group.Moved, "ONCE foo " + token + " EXEC -> EXECABORT Transaction discarded because of: MOVED…"},
	} {
		r.setIntercept(nil)
		u.play("WATCH foo -> OK")
		r.answerAll(c.outcome)
		u.play(incrementFoo + c.exec)
	}
	u.play("WATCHSINCE ticket foo -> OK\n" + incrementFoo + "EXEC -> MOVED…")
}

func TestAResentExecGetsItsFirstReplyWhateverItWatches(t *testing.T) {
	r := newRig(t, Config{})
	u, other := r.dial(), r.dial()
	u.send("WATCHTICKET foo\r\n")
	words := strings.NewReplacer("$W", strings.Trim(u.reply(), `"`), "$A", uuid.Must(uuid.NewV7()).String(), "$B", uuid.Must(uuid.NewV7()).String())
	for _, watch := range []string{"WATCHSINCE $W foo -> OK", "WATCHSINCE $W foo -> OK", "WATCHSINCE lost foo -> OK", "WATCH foo -> OK", ""} {
		other.play(words.Replace(watch + "\n" + incrementFoo + "ONCE foo $A EXEC -> [1]"))
	}
	// An abort is a first reply too, so the original cannot run after its client has been told that it did not.
	u.play("WATCH foo -> OK\n" + incrementFoo)
	other.play(words.Replace("WATCHSINCE lost foo -> OK\n" + incrementFoo + "ONCE foo $B EXEC -> nil"))
	u.play(words.Replace("ONCE foo $B EXEC -> nil"))
}

func TestAConnectionsWatchesAreBounded(t *testing.T) {
	u := newRig(t, Config{}).dial()
	u.send(encode(append([]string{"WATCH"}, slices.Repeat([]string{"foo"}, command.WatchedKeysMax)...)...))
	u.expect("OK")
	u.play("WATCH foo -> " + string(command.ErrWatchesTooMany) + "\n" + incrementFoo + "EXEC -> [1]")
	long := encode(append([]string{"WATCH"}, slices.Repeat([]string{bigValue[:4000]}, 2000)...)...)
	u.send(long + long)
	u.expect("OK", string(errTransactionSize))
}

func TestACommandThatIsTooLargeWaitsForTheWatchBeforeIt(t *testing.T) {
	r := newRig(t, Config{})
	_, release := r.stall("foo")
	time.AfterFunc(200*time.Millisecond, release)
	u := r.dial()
	u.send("WATCH foo\r\n" + encode(make([]string, resp.ArgumentsMax+1)...) + "UNWATCH\r\n")
	u.expect("OK", "ERR a command may have at most…", "OK")
}

// WATCHSINCE is sent in one pipeline with its transaction, so the client sees its error too late.
func TestATransactionDoesNotRunBehindARefusedTicket(t *testing.T) {
	u := newRig(t, Config{}).dial()
	for _, refused := range []string{"WATCHSINCE 1-0" + strings.Repeat(" foo", 9000) + " -> ERR a transaction may watch…", "WATCHSINCE foo -> ERR wrong number…"} {
		u.play(refused + "\n" + incrementFoo + "EXEC -> EXECABORT…")
	}
	u.play(incrementFoo + "EXEC -> [1]")
}
