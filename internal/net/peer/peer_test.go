package peer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/net/poll"
)

// A pair is node 1, which can reach node 2.
type pair struct {
	*testing.T
	sender, receiver *Transport
	received         []string
	bulk             chan string
}

func newPair(t *testing.T) *pair {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p := &pair{T: t, bulk: make(chan string, 1)}
	config := Config{
		Self: 1, Log: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context, _ placement.NodeID) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", l.Addr().String())
		},
		Bulk: func(from placement.NodeID, head []byte, body io.Reader) error {
			n, err := io.Copy(io.Discard, body)
			p.bulk <- fmt.Sprintf("%d: %s and %d bytes", from, head, n)
			return err
		},
	}
	for _, end := range []**Transport{&p.sender, &p.receiver} {
		if config.Poller, err = poll.New(0); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(config.Poller.Close)
		*end = New(t.Context(), config)
		t.Cleanup((*end).Close)
		config.Self++
	}
	go p.receiver.Serve(l)
	return p
}

func (t *Transport) turn(timeout time.Duration) []Arrival {
	t.Poller.Wait(timeout)
	return t.Arrived()
}

// expect runs both loops until the receiver has seen as much.
func (p *pair) expect(want ...string) {
	p.Helper()
	for end := time.Now().Add(time.Minute); len(p.received) < len(want) && time.Now().Before(end); {
		p.sender.turn(0)
		for _, a := range p.receiver.turn(time.Millisecond) {
			if a.Lost {
				a.Frame = []byte("lost")
			} else if a.Frame == nil {
				continue
			}
			p.received = append(p.received, fmt.Sprintf("%d: %s", a.From, a.Frame))
		}
	}
	if got := strings.Join(p.received, ", "); got != strings.Join(want, ", ") {
		p.Fatalf("got %.80q, want %.80q", p.received, want)
	}
	p.received = nil
}

func TestFramesArriveInOrderAndAClosedStreamIsReported(t *testing.T) {
	p := newPair(t)
	big := strings.Repeat("x", 9<<20) // more than a socket takes at once
	for range 2 {                     // while dialling, and once connected
		for _, frame := range []string{"a", "", big, "b"} {
			p.sender.Send(2, []byte(frame))
		}
		p.expect("1: a", "1: ", "1: "+big, "1: b")
	}
	p.sender.drop(p.sender.route(2).stream)
	p.expect("1: lost")
	p.sender.Send(2, []byte("again"))
	p.expect("1: again")
}

func TestAFrameArrivesOnlyWhenItIsWhole(t *testing.T) {
	p := newPair(t)
	p.sender.Send(2, []byte("first"))
	p.expect("1: first")
	frame, s := appendFrame(nil, []byte("slow")), p.sender.route(2).stream
	for _, b := range frame[:len(frame)-1] {
		p.sender.write(s, []byte{b})
		if got := p.receiver.turn(time.Millisecond); len(got) > 0 {
			t.Fatalf("a byte brought %v", got)
		}
	}
	p.sender.write(s, frame[len(frame)-1:])
	p.expect("1: slow")
}

func TestASlowPathIsNotGivenUpOn(t *testing.T) {
	p := newPair(t)
	quick := p.sender.Dial
	p.sender.Dial = func(ctx context.Context, to placement.NodeID) (net.Conn, error) {
		time.Sleep(dialPatience * 3 / 2)
		return quick(ctx, to)
	}
	p.sender.Send(2, []byte("first"))
	p.expect("1: first")

	old := p.sender.route(2).stream
	p.sender.Reconnect(2)
	if p.sender.Send(2, []byte("meanwhile")); p.sender.route(2).stream != old {
		t.Fatal("the stream was dropped before there was another")
	}
	p.expect("1: meanwhile")
	for end := time.Now().Add(time.Minute); p.sender.route(2).stream == old; p.sender.turn(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the stream was never replaced")
		}
	}
}

func TestBulk(t *testing.T) {
	p := newPair(t)
	if err := p.sender.SendBulk(2, []byte("head"), bytes.NewReader(make([]byte, 1<<20))); err != nil {
		t.Fatal(err)
	}
	if got := <-p.bulk; got != "1: head and 1048576 bytes" {
		t.Fatal(got)
	}
}

// A snapshot's head has its group's configuration, which grows for good with each record of a generation.
func TestALongHeadArrivesWhole(t *testing.T) {
	p, head := newPair(t), strings.Repeat("generation", 100_000)
	if err := p.sender.SendBulk(2, []byte(head), strings.NewReader("state")); err != nil {
		t.Fatal(err)
	}
	if got := <-p.bulk; got != "1: "+head+" and 5 bytes" {
		t.Fatalf("a head of %d bytes became about %d", len(head), len(got))
	}
}

func TestBodiesDoNotPileUpBehindAHungDisk(t *testing.T) {
	p := newPair(t)
	entered, disk := make(chan struct{}, 2*bulksMax), make(chan struct{})
	p.receiver.Bulk = func(_ placement.NodeID, _ []byte, body io.Reader) error {
		entered <- struct{}{}
		<-disk
		_, err := io.Copy(io.Discard, body)
		return err
	}
	sent := make(chan error, 2*bulksMax)
	for range cap(sent) {
		go func() { sent <- p.sender.SendBulk(2, nil, strings.NewReader("state")) }()
	}
	for range bulksMax {
		<-entered
	}
	select {
	case <-entered:
		t.Errorf("more than %d bodies are held", bulksMax)
	case <-time.After(200 * time.Millisecond):
	}
	close(disk)
	for range cap(sent) {
		if err := <-sent; err != nil {
			t.Error(err)
		}
	}
}

// Node 1's uplink is thin, and its successor as leader has the same snapshots to send.
func TestOneSendersBodiesDoNotKeepOutAnothers(t *testing.T) {
	p := newPair(t)
	entered, crawl := make(chan struct{}, 2*bulksMax), make(chan struct{})
	defer close(crawl)
	p.receiver.Bulk = func(from placement.NodeID, _ []byte, body io.Reader) error {
		if from == 1 {
			entered <- struct{}{}
			<-crawl
		}
		_, err := io.Copy(io.Discard, body)
		return err
	}
	for range cap(entered) {
		go p.sender.SendBulk(2, nil, strings.NewReader("state"))
	}
	for range bulksMax {
		<-entered
	}
	successor := p.sender.Config
	successor.Self = 3
	if err := New(t.Context(), successor).SendBulk(2, nil, strings.NewReader("state")); err != nil {
		t.Error(err)
	}
}

func TestStrangersAndOtherVersionsAreTurnedAway(t *testing.T) {
	p := newPair(t)
	speaking := func(level format.Level) string { return magic + string([]byte{byte(level), forFrames, 1, 0}) }
	for _, hello := range []string{"GET / HTTP", speaking(format.First - 1), speaking(format.Spoken.Newest + 1)} {
		conn, _ := p.sender.Dial(t.Context(), 2)
		conn.SetDeadline(time.Now().Add(10 * time.Second))
		conn.Write(appendFrame([]byte(hello), []byte("forged")))
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("it did not hang up on %q", hello)
		}
		conn.Close()
	}
	p.sender.Send(2, []byte("real"))
	p.expect("1: real")
}

func FuzzCutFrame(f *testing.F) {
	f.Add(appendFrame(nil, []byte("frame")))
	f.Fuzz(func(t *testing.T, input []byte) {
		if frame, size, _ := cutFrame(input); size > 0 && !bytes.Equal(input[:size], appendFrame(nil, frame)) {
			t.Fatalf("cut %q from %q", frame, input)
		}
	})
}

// Large bodies are read to their ends, and then wait for a hung disk.
func TestTheBytesBehindAHungDiskAreBounded(t *testing.T) {
	const bodyBytes, bodies = bulkBytesMax / 4, 10
	p := newPair(t)
	var held atomic.Int64
	whole, disk := make(chan struct{}, bodies), make(chan struct{})
	p.receiver.Bulk = func(_ placement.NodeID, _ []byte, body io.Reader) (err error) {
		for n := int64(0); err == nil; held.Add(n) {
			n, err = io.CopyN(io.Discard, body, chunkBytes)
		}
		whole <- struct{}{}
		<-disk
		return nil
	}
	sent, body := make(chan error, bodies), make([]byte, bodyBytes)
	for range bodies {
		go func() { sent <- p.sender.SendBulk(2, nil, bytes.NewReader(body)) }()
	}
	for range largeBulksMax {
		<-whole
	}
	time.Sleep(300 * time.Millisecond)
	if held := held.Load(); held > bulkBytesMax+largeBulksMax*bodyBytes {
		t.Errorf("%d bytes are held", held)
	}
	close(disk)
	for range bodies {
		if err := <-sent; err != nil {
			t.Error(err)
		}
	}
}
