package forward

import (
	"sync/atomic"
	"testing"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/resp"
)

// On a detour the attempt is answered by another forwarder, which may have sent it more than once.
func TestAFirstAttemptIsSentUnderANewTokenOnlyIfItsTimeWasWrong(t *testing.T) {
	for refusal, want := range map[string]string{
		command.ReplyForgotten.String(): "UNCERTAIN this token has run",
		command.TokenTooOld.String():    "again",
		command.TokenTooNew.String():    "again",
	} {
		var refused atomic.Bool
		r := newRig(t, func(attempt) string {
			if refused.Swap(true) {
				return bulk("again")
			}
			return "-" + refusal + "\r\n"
		})
		r.send("GETSET k v").expect(want)
	}
}

// The sender of a first attempt would take such an error to mean that its token can never run.
func TestAFirstAttemptThatWasResentGetsNoErrorAboutItsToken(t *testing.T) {
	for _, c := range []struct {
		resent        bool
		refusal, want string
	}{
		{true, command.TokenTooOld.String(), errUncertain},
		{true, command.TokenTooNew.String(), errUncertain},
		{true, command.ReplyForgotten.String(), errUncertain},
		{false, command.TokenTooOld.String(), command.TokenTooOld.String()},
	} {
		r := newRig(t, func(a attempt) string {
			if a.first && c.resent {
				a.conn.Close()
				return silence
			}
			return "-" + c.refusal + "\r\n"
		})
		u := r.send("CLIENT TICKET")
		ticket, err := u.Replies.Read()
		if err != nil {
			t.Fatal(err)
		}
		u.Write(resp.AppendCommand(nil, "FIRST", ticket.Text, "ONCE", "k", uuid.Must(uuid.NewV7()).String(), "GETSET", "k", "v"))
		u.expect(c.want)
	}
}
