package front

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/harrowgate/tappet/internal/front/resp"
)

// B621, for the race detector. The store changes a request's flags when its script uses a key of another slot.
func TestAMessageWaitsForAScriptThatTheStoreIsWidening(t *testing.T) {
	r := newRig(t, Config{})
	u, news := r.dial(), resp.Topic{Kind: resp.Channel, Name: "news"}
	u.play("HELLO 3 -> {…")
	u.ask(fmt.Sprint(resp.Listen, " ", int(news.Kind), " news 1"))
	seen, release := r.stall("k")
	u.send("EVAL \"return 7\" 1 k\r\n")
	await(t, "the script has reached its group", func() bool { return seen() == 1 })

	var store sync.WaitGroup
	store.Go(r.held[0].Span)
	r.loop.await(func() {
		r.loop.broadcast(r.loop.hub.topics[news], resp.Message{Topic: news, Channel: news.Name, Payload: "late"})
	})
	store.Wait()
	release()
	u.expect("7")
	if got := u.reply(); !strings.Contains(got, "late") {
		t.Errorf("got %s in place of the message", got)
	}
}
