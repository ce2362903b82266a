package command

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A batch logs the messages for its own slot. Those for other slots go back with its reply, and whoever hears
// that relays them. A retry record keeps them too, so each copy of a reply has them, and the command that relays them runs only once.
// If nobody relays them, their leader does: see mail.go.

// Relay names the command that brings a batch's messages to the slot of their channels:
//
//	RELAY id [kind channel payload]...
//
// The id is a token that is derived from Reply.Origin. With no messages, it says that some have been lost, and then needs no id.
const Relay = "relay"

func init() {
	register(Row{Name: Relay, Arity: -2, Flags: Write | Internal | NoScript, Run: relay})
}

func relay(c *Call, args [][]byte) error {
	id, messages := args[1], args[2:]
	if len(id) != 0 && len(id) != len(kv.Token{}) || len(messages)%3 != 0 || c.Batch.Database() != 0 {
		return ErrSyntax
	}
	c.Reply.OK()
	by := c.sender()
	if len(id) > 0 {
		if _, seen := c.draft.Recall(kv.Token(id)); seen {
			return nil
		}
		if !c.spendRelayID(kv.Token(id)) { // It may never have come before, and its publisher is about to be told of success.
			c.announceLoss(by)
			return nil
		}
	}
	if len(messages) == 0 {
		c.noteReportedLoss(by)
		c.announceLoss(by)
	} else if c.Batch.HasToken() && c.lossReportedSince(by, c.Batch.Token.UnixMilli()) { // Its sender may have given it up, and gone on to later ones.
		c.announceLoss(by)
		return nil
	}
	for m := range slices.Chunk(messages, 3) {
		if len(m[1]) > ChannelBytesMax || placement.Slot(m[1]) != c.Slot() {
			return ErrSyntax
		}
		c.spend(keepSteps, len(m[1])+len(m[2]))
		c.Announce(noticeKind(string(m[0]) == "spublish"), m[1], m[2])
	}
	return nil
}

// spendRelayID records an id that has no record. It reports false if nothing shows whether its messages have been published.
func (c *Call) spendRelayID(id kv.Token) bool {
	ahead := id.UnixMilli() - c.agreed
	if max(ahead, -ahead) > kv.RetryWindowMillis || c.draft.Spent(id.UnixMilli()) {
		return false
	}
	c.draft.Remember(kv.Record{Token: id, Slot: c.Slot(), Expiry: recordExpiry(c.draft, ahead)})
	return true
}

func noticeKind(sharded bool) kv.NoticeKind {
	if sharded {
		return kv.ShardPublished
	}
	return kv.Published
}

// Relays reports whether the batch brings messages that another has committed.
func (b *Batch) Relays() bool { return b.flags&Internal != 0 && slices.Contains(b.rows, table[Relay]) }

// ReportsLoss reports whether it is a Relay that has neither an id nor a message.
func (b *Batch) ReportsLoss() bool { return string(b.args) == "\x02\x05"+Relay+"\x00" }

// A token has others that are derived from it and have the same time: an id for each slot that its messages go to, and one for each
// piece of those that is kept. A piece is an ordinary retry record, so it is logged, moved and forgotten with the token's own.
const firstPiece, firstRelayID = 1 << 30, 1 << 31

func derivedToken(token kv.Token, n uint32) kv.Token {
	const timeBytes = 6
	sum := sha256.Sum256(binary.BigEndian.AppendUint32(token[:], n))
	copy(token[timeBytes:], sum[:])
	return token
}

func relayID(origin kv.Token, slot uint16) kv.Token {
	return derivedToken(origin, firstRelayID+uint32(slot))
}

// RelaysFor returns the batches that take a reply's messages to their slots, given its Origin. Each has one command.
func RelaysFor(messages []Message, origin kv.Token) (batches []Batch) {
	var slots []uint16
	args := map[uint16][][]byte{}
	for _, m := range messages {
		if args[m.Slot] == nil {
			id := relayID(origin, m.Slot)
			slots, args[m.Slot] = append(slots, m.Slot), [][]byte{id[:]}
		}
		if !m.forgotten {
			args[m.Slot] = append(args[m.Slot], []byte(m.Command()), m.Channel, m.Payload)
		}
	}
	for _, slot := range slots {
		b := New(Relay, args[slot]...)
		b.Slot = slot
		batches = append(batches, b)
	}
	return batches
}

func (m *Message) appendText(b []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.AppendUints(b, wire.Bit(m.Sharded)), m.Channel), m.Payload)
}

func (m *Message) decodeText(d *wire.Decoder) {
	m.Sharded, m.Channel, m.Payload = d.Bool(), d.Bytes(), d.Bytes()
}

// A record lasts for half a minute. So beyond a few bytes, it keeps the text of messages only while the
// node has many times the room that the group's records take. Otherwise it keeps just their slots.
const messageBytesAlwaysKept, keptMessageBytesMax, roomToKeepMessages = 512, 128 << 10, 32

// rememberMessages adds to a retry record the messages that must be relayed.
func (c *Call) rememberMessages(d *kv.Draft, record kv.Record, messages []Message) {
	if len(messages) == 0 {
		return
	}
	size := 0
	for _, m := range messages {
		size += len(m.Channel) + len(m.Payload)
	}
	whole := size <= messageBytesAlwaysKept || size <= keptMessageBytesMax && (c.hasRoom == nil || c.hasRoom(roomToKeepMessages*d.RecordBytes()))
	stored := wire.AppendUints(nil, wire.Bit(whole))
	for _, m := range messages {
		if stored = wire.AppendUints(stored, uint64(m.Slot)); whole {
			stored = m.appendText(stored)
		}
	}
	n := uint32(firstPiece)
	for piece := range slices.Chunk(stored, kv.RecordBytesMax) {
		d.Remember(kv.Record{Token: derivedToken(record.Token, n), Slot: record.Slot, Expiry: record.Expiry, Reply: kv.Value{Small: piece}})
		n++
	}
}

// recallMessages returns what rememberMessages has kept.
func recallMessages(d *kv.Draft, token kv.Token) (messages []Message) {
	var pieces []byte
	for n, more := uint32(firstPiece), true; more; n++ {
		var piece kv.Value
		piece, more = d.Recall(derivedToken(token, n))
		pieces = append(pieces, piece.Small...)
	}
	stored := wire.NewDecoder(pieces)
	for whole := stored.More() && stored.Uint() != 0; stored.More(); {
		m := Message{Slot: uint16(stored.Uint()), forgotten: !whole}
		if whole {
			m.decodeText(&stored)
		}
		messages = append(messages, m)
	}
	return messages
}
