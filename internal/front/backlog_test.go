package front

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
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

// Its client would send those writes again (B1613).
func TestASubscriberThatIsClosedFirstGetsTheRepliesToItsWrites(t *testing.T) {
	news := resp.Topic{Kind: resp.Channel, Name: "news"}
	flood := func(l *loop, bytes int) {
		megabyte := resp.Message{Topic: news, Channel: news.Name, Payload: strings.Repeat("x", 1<<20)}
		for ; bytes > 0 && l.hub.topics[news] != nil; bytes -= 1 << 20 {
			l.broadcast(l.hub.topics[news], megabyte)
		}
	}
	for name, end := range map[string]func(*loop){
		"it may have missed a message": func(l *loop) { recipient{l, l.hub}.Interrupt([]resp.Topic{news}) },
		"it is too far behind":         func(l *loop) { flood(l, backlogBytesMax) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{tick: time.Hour})
			r.narrow()
			u := r.dial()
			u.play("HELLO 3 -> {…")
			u.ask(fmt.Sprint(resp.Listen, " ", int(news.Kind), " news 1"))
			seen, release := r.stall("k")
			r.loop.await(func() { flood(r.loop, replyBehindMax/2) })
			u.send("PING\r\nINCR k\r\n") // The first reply waits among the messages.
			await(t, "the write has reached its group", func() bool { return seen() == 1 })
			r.loop.await(func() { end(r.loop) })
			await(t, "the subscriber is dropped", func() bool { return r.Stats().Dropped == 1 })
			u.send("INCR k\r\n")
			release()
			got := u.reply()
			for strings.Contains(got, "xxx") {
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
