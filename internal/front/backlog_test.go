package front

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/front/audience"
)

// B621, for the race detector. The store changes a request's flags when its script uses a key of another slot.
func TestAMessageWaitsForAScriptThatTheStoreIsWidening(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dial()
	u.play("HELLO 3 -> {…")
	u.listen("0", "sales", "1")
	seen, release := r.stall("k")
	u.send("EVAL \"return 7\" 1 k\r\n")
	await(t, "the script has reached its group", func() bool { return seen() == 1 })

	var store sync.WaitGroup
	store.Go(r.held[0].Span)
	r.announceSale(1, 4)
	r.first().await(r.first().room.ReadBulletins)
	store.Wait()
	release()
	u.expect("7")
	if got := u.reply(); !strings.Contains(got, "sales") {
		t.Errorf("got %s in place of the message", got)
	}
}

// Its client would send those writes again (B1613).
func TestASubscriberThatIsClosedFirstGetsTheRepliesToItsWrites(t *testing.T) {
	flood := func(r *rig, bytes int) {
		for ; bytes > 0; bytes -= 1 << 20 {
			r.announceSale(time.Since(r.started), 1<<20)
			r.first().room.ReadBulletins()
		}
	}
	for name, end := range map[string]func(*rig){
		"it may have missed a message": func(r *rig) {
			for c := range r.first().conns {
				subscribed{c}.Drop("it has missed one")
			}
		},
		"it is too far behind": func(r *rig) { flood(r, audience.BacklogBytesMax) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{tick: time.Hour})
			r.narrow()
			u := r.dial()
			u.play("HELLO 3 -> {…")
			u.listen("0", "sales", "1")
			seen, release := r.stall("k")
			r.first().await(func() { flood(r, replyBehindMax/2) })
			u.send("PING\r\nINCR k\r\n") // The first reply waits among the messages.
			await(t, "the write has reached its group", func() bool { return seen() == 1 })
			r.first().await(func() { end(r) })
			await(t, "the subscriber is dropped", func() bool { return r.Stats().Dropped == 1 })
			u.send("INCR k\r\n")
			release()
			got := u.reply()
			for strings.Contains(got, "sales") {
				got = u.reply()
			}
			if got != "PONG" {
				t.Fatalf("after the messages came %.100s", got)
			}
			u.expect("1", "EOF")
			r.dial().play(`GET k -> "1"`)
		})
	}
}
