package listen

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/internal/core/pubsub"
	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/wire"
)

// Command is the one by which a listener sends a pubsub.Round. Each of its Parts is one command:
//
//	LISTEN [kind name subscribers]...
//	LISTEN slots
//	LISTEN REPEAT [kind name age]...
//
// The first has its Counts. A count that changes nothing is one of its Drains. The second has its Replay, and the third its Repeats,
// with ages in nanoseconds. The reply to each is a string with the node's Claim, which follows what it repeats and its Progress.
const Command = "listen"

const (
	repeatWord = "REPEAT"
	// subscribersMax is the most that may be given for one topic.
	subscribersMax = math.MaxInt32
)

// appendRound also returns the number of commands, which is at least one.
func appendRound(b []byte, r pubsub.Round) (_ []byte, commands int) {
	parts := r.Parts()
	for _, part := range parts {
		words := []string{Command}
		for _, t := range slices.Concat(part.Counts, part.Drains) {
			words = appendTopic(words, t.Topic, int64(min(t.Subscribers, subscribersMax)))
		}
		if part.Replay != nil {
			words = append(words, string(part.Replay[:]))
		}
		if len(part.Repeats) > 0 {
			words = append(words, repeatWord)
		}
		for _, t := range part.Repeats {
			words = appendTopic(words, t.Topic, int64(t.Age))
		}
		b = resp.AppendCommand(b, words...)
	}
	return b, len(parts)
}

func appendTopic(words []string, t pubsub.Topic, n int64) []string {
	return append(words, strconv.Itoa(int(t.Kind)), t.Name, strconv.FormatInt(n, 10))
}

// ParseRound returns the part of a round that one command has in its arguments. Drains come among its Counts.
func ParseRound(args [][]byte) (r pubsub.Round, ok bool) {
	if len(args) == 1 && len(args[0]) == len(pubsub.SlotSet{}) {
		return pubsub.Round{Replay: new(pubsub.SlotSet(args[0]))}, true
	}
	repeats := len(args) > 0 && string(args[0]) == repeatWord
	if repeats {
		args = args[1:]
	}
	for words := range slices.Chunk(args, 3) {
		kind, isKind := resp.ParseInt(words[0])
		n, isNumber := resp.ParseInt(words[len(words)-1])
		if len(words) < 3 || !isKind || !isNumber || uint64(kind) >= uint64(pubsub.TopicKinds) || n < 0 || !repeats && n > subscribersMax {
			return r, false
		}
		if t := (pubsub.Topic{Kind: pubsub.Kind(kind), Name: string(words[1])}); repeats {
			r.Repeats = append(r.Repeats, pubsub.Repeat{Topic: t, Age: time.Duration(n)})
		} else {
			r.Counts = append(r.Counts, pubsub.Count{Topic: t, Subscribers: int(n)})
		}
	}
	return r, true
}

const messageFields = 10

// AppendMessages appends messages as a subscriber gets them. For a listener, whose version is resp.Exact, each has all its fields.
func AppendMessages(b []byte, v resp.Version, messages ...pubsub.Message) []byte {
	for _, m := range messages {
		switch {
		case v == resp.Exact:
			b = resp.AppendBulk(resp.AppendInt(resp.AppendArray(b, messageFields), int64(m.Kind)), m.Name)
		case m.Kind == pubsub.Pattern:
			b = resp.AppendBulk(resp.AppendBulk(v.AppendPush(b, 4), "pmessage"), m.Name)
		case m.Kind == pubsub.ShardChannel:
			b = resp.AppendBulk(v.AppendPush(b, 3), "smessage")
		default:
			b = resp.AppendBulk(v.AppendPush(b, 3), "message")
		}
		if b = resp.AppendBulk(resp.AppendBulk(b, m.Channel), m.Payload); v == resp.Exact {
			for _, n := range [...]uint64{m.Place.Handoff, m.Place.Term, wire.Bit(m.Replayed), m.Place.Stamp, m.Place.Number, uint64(m.Age)} {
				b = resp.AppendInt(b, int64(n))
			}
		}
	}
	return b
}

// ParseMessage reads one that was written for a listener.
func ParseMessage(v resp.Value) (m pubsub.Message, ok bool) {
	f := v.Items
	if len(f) < messageFields {
		return m, false
	}
	m.Kind, m.Name, m.Channel, m.Payload = pubsub.Kind(f[0].Int), f[1].Text, f[2].Text, f[3].Text
	m.Place = pubsub.Place{Handoff: uint64(f[4].Int), Term: uint64(f[5].Int), Stamp: uint64(f[7].Int), Number: uint64(f[8].Int)}
	m.Replayed, m.Age = f[6].Int != 0, time.Duration(f[9].Int)
	return m, true
}
