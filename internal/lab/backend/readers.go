package backend

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/resp"
)

// A reader follows one train's feed with XREAD BLOCK, on a connection of its own. If it is sent to another node, it connects anew.
type reader struct {
	thread *thread
	train  uint16
	place  uint16 // This is where its node is in the thread's pools.
	socket *poll.Socket
	stream io.ReadWriter
	in     []byte
	id     []byte // It is that of the last entry,
	heard  uint64 // and this is that entry's number.
}

// readers are those of one thread.
type readers struct {
	all     []*reader
	away    queue[*reader] // These have no connection,
	dialing int            // and so many more are getting one.
	dialed  chan func()

	// These are since the last check.
	entries pages[entry]
	misfit  error
}

const (
	readerDialsMax = 16
	entriesAtOnce  = "100"
)

// addReaders spreads them evenly over the trains and the threads.
func (b *Backend) addReaders() {
	for i := range b.plan.Readers {
		t := b.threads[(i%b.plan.Trains+i/b.plan.Trains)%b.ordinary]
		r := &reader{thread: t, train: uint16(i % b.plan.Trains), id: []byte("0")}
		r.place = t.leaders[b.trains[r.train].slot]
		t.readers.all = append(t.readers.all, r)
		t.readers.away.push(r)
	}
}

// connect takes the results of dials, and begins further ones.
func (rs *readers) connect() {
	if rs.dialed == nil {
		rs.dialed = make(chan func(), readerDialsMax)
	}
	for ; len(rs.dialed) > 0; rs.dialing-- {
		(<-rs.dialed)()
	}
	for ; rs.dialing < readerDialsMax && len(rs.away.items) > 0; rs.dialing++ {
		r := rs.away.pop()
		addr := r.thread.pools[r.place].addr
		go func() {
			socket, stream, err := r.thread.backend.dial(addr)
			rs.dialed <- func() { r.begin(socket, stream, err) }
		}()
	}
}

func (r *reader) begin(socket *poll.Socket, stream io.ReadWriter, err error) {
	if err == nil {
		r.socket, r.stream, socket.Ready = socket, stream, r.receive
		err = r.thread.poller.Watch(socket, poll.Readable)
	}
	if err != nil {
		r.goElsewhere()
		return
	}
	r.ask()
}

func (r *reader) ask() {
	t := r.thread
	t.out = appendWords(resp.AppendArray(t.out[:0], 8), "XREAD", "COUNT", entriesAtOnce, "BLOCK", "0", "STREAMS", t.backend.trains[r.train].feed)
	t.out = resp.AppendBulk(t.out, r.id)
	if _, err := r.stream.Write(t.out); err != nil {
		r.goElsewhere()
	}
}

func (r *reader) receive(poll.Readiness) {
	t := r.thread
	r.socket.Allow(16 * len(t.in))
	for {
		n, err := r.stream.Read(t.in)
		if r.in = append(r.in, t.in[:n]...); err == nil {
			continue
		}
		if !errors.Is(err, syscall.EAGAIN) {
			r.goElsewhere()
		} else if replyLength(r.in) > 0 {
			reply := r.in
			r.in = r.in[:0]
			r.take(reply)
		}
		return
	}
}

func (r *reader) take(reply []byte) {
	t := r.thread
	if resp.Kind(reply[0]) == resp.Error {
		if words := strings.Fields(string(reply)); len(words) == 3 && words[0] == "-MOVED" {
			r.goTo(t.placeOf(words[2]))
		} else {
			r.goElsewhere()
		}
		return
	}
	words, now := bulks{reply}, t.now()
	words.next() // This is the feed's name.
	for len(words.rest) > 0 {
		if !r.takeEntry(&words, now) {
			t.readers.misfit = cmp.Or(t.readers.misfit, fmt.Errorf("after entry %d of train %d, a reader got %.500q", r.heard, r.train, reply))
			r.close()
			return
		}
	}
	r.ask()
}

// takeEntry reports whether the next entry is well formed, and later than the last. Each change makes one entry, so its number is the train's version.
func (r *reader) takeEntry(words *bulks, now time.Duration) bool {
	id, e := words.next(), entry{at: now, train: r.train}
	var key, value []byte
	for field := words.next(); string(field) != "last" && field != nil; field = words.next() {
		switch content := words.next(); string(field) {
		case "key":
			key = content
		case "value":
			value = content
		}
	}
	words.next()

	_, digits, _ := bytes.Cut(id, []byte("-"))
	version, _ := strconv.ParseUint(string(digits), 10, 32)
	number, _ := resp.ParseInt(key[bytes.LastIndexByte(key, ':')+1:])
	state := slices.IndexFunc(states[:], func(state string) bool { return bytes.HasPrefix(value, []byte(state)) })
	if version <= r.heard || state < 0 {
		return false
	}
	var room [recordBytesMax]byte
	e.version, e.number, e.action = uint32(version), uint32(number), action(state)
	e.skipped = uint32(version - r.heard - 1)
	r.thread.readers.entries.add(e)
	r.id, r.heard = append(r.id[:0], id...), version
	return bytes.Equal(key, r.thread.backend.trains[r.train].booking(room[:], e.number)) && bytes.Equal(value, appendRecord(room[:0], e.action, version))
}

// bulks has what is left of a whole reply that consists of arrays and strings.
type bulks struct{ rest []byte }

// next returns the next string, or nil if there is none.
func (b *bulks) next() (word []byte) {
	for word == nil && len(b.rest) > 0 {
		line, rest, _ := bytes.Cut(b.rest, []byte("\r\n"))
		if b.rest = rest; len(line) == 0 || resp.Kind(line[0]) != resp.Bulk {
			continue
		}
		if n, _ := resp.ParseInt(line[1:]); n >= 0 && int(n)+2 <= len(rest) {
			word, b.rest = rest[:n], rest[n+2:]
		}
	}
	return word
}

// goElsewhere is for a node that cannot serve. The next one will say who leads.
func (r *reader) goElsewhere() { r.goTo((r.place + 1) % uint16(len(r.thread.pools))) }

func (r *reader) goTo(place uint16) {
	r.close()
	r.place = place
	r.thread.readers.away.push(r)
}

func (r *reader) close() {
	if r.socket != nil {
		r.thread.poller.Discard(r.socket)
	}
	r.socket, r.stream, r.in = nil, nil, r.in[:0]
}

// close is for when the backend's life has ended.
func (rs *readers) close() {
	for range rs.dialing {
		(<-rs.dialed)()
	}
	for _, r := range rs.all {
		r.close()
	}
}
