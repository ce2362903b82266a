package front

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/listen"
	"github.com/harrowgate/tappet/internal/resp"
)

// heldRelays is a Relay whose test says what becomes of each outbox.
type heldRelays chan func(settled bool)

func (heldRelays) Forward([]*group.Request) {}

func (heldRelays) GiveBack(Credentials, []command.Batch) {}

func (heldRelays) Undelivered() uint64 { return 0 }

func (heldRelays) Listen(Credentials, listen.Recipient, time.Duration) *listen.Listener { return nil }

func (heldRelays) Ask(Credentials, *resp.Batch, time.Time) error { panic("no test here asks") }

func (r heldRelays) PassOn(_ Credentials, _ resp.Outbox, _ time.Time, done func(bool)) { r <- done }

// B1303.
func TestAReplyWaitsForItsMessages(t *testing.T) {
	relays := make(heldRelays, 2)
	u := newRig(t, Config{NewRelay: func(func()) Relay { return relays }}).dial()
	const sell = "EVAL \"redis.call('SET', KEYS[1], 'ann') redis.call('PUBLISH', 'sales', 'ann') return 7\" 1 k\r\n"
	u.send(sell)
	first := <-relays
	u.send(sell)
	select {
	case <-relays:
		t.Fatal("the second script's messages could overtake the first's")
	case <-time.After(50 * time.Millisecond):
	}
	first(false)
	u.expect(errMessagesLate)
	(<-relays)(true)
	u.expect("7")
}
