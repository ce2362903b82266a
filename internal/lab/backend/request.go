package backend

import (
	"bytes"
	"fmt"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// An action is what a request asks for.
type action uint8

const (
	hold action = iota
	confirm
	release
	journey     // A hold of the same seats on two trains.
	readSeat    // HGET of one seat on one leg.
	readSeats   // HMGET of a party's seats on one leg.
	readTrain   // HMGET of the train's counts.
	readBooking // GET of a booking's record.
)

func (a action) writes() bool { return a <= journey }

func (a action) String() string {
	return [...]string{"hold", "confirmation", "release", "journey", "read of a seat", "read of seats", "read of the counts", "read of a booking"}[a]
}

// An outcome is how a request has ended.
type outcome uint8

const (
	notDone   outcome = iota // It surely changed nothing, and has no answer.
	unknown                  // It is a script that may have run.
	unchanged                // It is a read, or a script that refused.
	changed
	changedUnanswered // It was unknown, until the booking's record showed that it ran.
)

// A booking is for some seats side by side, on some legs in a row.
type booking struct {
	number           uint32
	seat             uint16
	party, leg, legs uint8
}

// A request has no pointers, so that the collector need not look through the millions of them.
type request struct {
	due, sent, returned time.Duration // These count from the start of the run.
	answer              uint64        // A script's is the train's version, and a read's is the hash of its whole reply.
	booking
	action  action
	outcome outcome
	train   uint16

	// These are for a journey.
	onward        uint16 // This is its second train.
	blameless     bool   // It was refused for a seat of the onward train, so the seats of this one may have been free.
	onwardVersion uint32
}

func (r *request) isAnswered() bool { return r.outcome == unchanged || r.outcome == changed }

func (r *request) String() string {
	return fmt.Sprintf("the %v (train %d, booking %d, %d seats from %d, %d legs from %d, sent at %v, returned at %v)",
		r.action, r.train, r.number, r.party, r.seat, r.legs, r.leg, r.sent, r.returned)
}

// take records a reply that is no error, and reports whether it has the form that the request can get.
func (r *request) take(reply []byte) (fits bool) {
	if !r.action.writes() {
		r.answer, r.outcome = xxhash.Sum64(reply), unchanged
		return true
	}
	if r.action == journey {
		return r.takeJourney(reply)
	}
	for prefix, is := range [...]outcome{unchanged, changed} {
		if rest, found := bytes.CutPrefix(reply, scriptReplies[prefix]); found {
			version, isNumber := resp.ParseInt(bytes.TrimSuffix(rest, []byte("\r\n")))
			if isNumber && version >= 0 {
				r.answer, r.outcome = uint64(version), is
				return true
			}
		}
	}
	return false
}

var scriptReplies = [...][]byte{[]byte("*2\r\n:0\r\n:"), []byte("*2\r\n:1\r\n:")}

// A train's keys share a tag. The rest of them is new for each backend, so the same trains have the same slots every time.
type trainKeys struct {
	slot   uint16
	counts string
	feed   string
	legs   [legsPerTrain]string
}

func newTrainKeys(train int, backend string) trainKeys {
	k := trainKeys{counts: fmt.Sprintf("{train:%d}:%s", train, backend)}
	k.slot, k.feed = placement.Slot([]byte(k.counts)), k.counts+":feed"
	for leg := range k.legs {
		k.legs[leg] = fmt.Sprint(k.counts, ":leg:", leg)
	}
	return k
}

const bookingInfix = ":booking:"

// booking writes the key of a booking's record into room.
func (k *trainKeys) booking(room []byte, number uint32) []byte {
	return strconv.AppendUint(append(append(room[:0], k.counts...), bookingInfix...), uint64(number), 10)
}

func (k *trainKeys) appendBooking(out []byte, number uint32) []byte {
	var room [64]byte
	return resp.AppendBulk(out, k.booking(room[:], number))
}

func appendNumber(out []byte, n int64) []byte {
	var room [20]byte
	return resp.AppendBulk(out, strconv.AppendInt(room[:0], n, 10))
}

func appendWords(out []byte, words ...string) []byte {
	for _, word := range words {
		out = resp.AppendBulk(out, word)
	}
	return out
}

func (b *booking) appendSeats(out []byte) []byte {
	for i := range int64(b.party) {
		out = appendNumber(out, int64(b.seat)+i)
	}
	return out
}

// appendCommand words the request. A script goes by its hash, unless the node has said that it lacks it.
func (r *request) appendCommand(out []byte, trains []trainKeys, withSource bool) []byte {
	keys := &trains[r.train]
	switch r.action {
	case readSeat:
		return appendNumber(appendWords(resp.AppendArray(out, 3), "HGET", keys.legs[r.leg]), int64(r.seat))
	case readSeats:
		return r.appendSeats(appendWords(resp.AppendArray(out, 2+int(r.party)), "HMGET", keys.legs[r.leg]))
	case readTrain:
		return resp.AppendCommand(out, "HMGET", keys.counts, "taken", "sales")
	case readBooking:
		return keys.appendBooking(appendWords(resp.AppendArray(out, 2), "GET"), r.number)
	}
	legs, arguments, named := r.legs, int(r.party), []uint16{r.train, r.onward}
	if r.action != journey {
		named = named[:1]
	}
	holds := r.action == hold || r.action == journey
	if r.action == confirm {
		legs, arguments = 0, 0
	} else if holds {
		arguments += 2
	}
	keyCount := len(named) * (2 + int(legs))
	out = resp.AppendArray(out, 3+keyCount+arguments)
	if withSource {
		out = appendWords(out, "EVAL", scripts[r.action].source)
	} else {
		out = appendWords(out, "EVALSHA", scripts[r.action].sha)
	}
	out = appendNumber(out, int64(keyCount))
	for _, train := range named {
		keys = &trains[train]
		out = appendWords(keys.appendBooking(appendWords(out, keys.counts), r.number), keys.legs[r.leg:][:legs]...)
	}
	if holds {
		out = appendWords(appendNumber(out, int64(r.number)), details)
	}
	if r.action != confirm {
		out = r.appendSeats(out)
	}
	return out
}

// replyLength returns the size of the RESP2 reply with which in begins, or 0 if it has not all come.
func replyLength(in []byte) (size int) {
	for values := int64(1); values > 0; values-- {
		line := bytes.IndexByte(in[size:], '\n') + 1
		if line < len("+\r\n") {
			return 0
		}
		n, _ := resp.ParseInt(in[size+1 : size+line-2])
		switch kind := resp.Kind(in[size]); {
		case kind == resp.Array:
			values += max(n, 0)
		case kind == resp.Bulk && n >= 0:
			line += int(min(n, int64(len(in)))) + 2
		}
		if size += line; size > len(in) {
			return 0
		}
	}
	return size
}
