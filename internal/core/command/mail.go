package command

import (
	"encoding/binary"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// Nobody may be left to relay a batch's messages. So its group keeps them in the ledger, until the group of their channels says
// that it has had them. This file has the forms and that group's side. Package group decides when to ask, and when to send the text.

// A Dispatch stands for the messages that one batch has published on the channels of one other slot.
type Dispatch struct {
	Number uint64   // It gives the order of a group's dispatches.
	ID     kv.Token // This is that of their Relay.
	Slot   uint16
	Bytes  int // This is the length of their text in the ledger, or 0 if that was not kept.
}

// dispatchItem begins the name of a dispatch in the ledger. Its value is the ID, the slot and the text.
const dispatchItem, dispatchHeadBytes = 'm', len(kv.Token{}) + 2

func (d Dispatch) name() []byte { return binary.BigEndian.AppendUint64([]byte{dispatchItem}, d.Number) }

// Enter adds the dispatch to the ledger.
func (d Dispatch) Enter(draft *kv.Draft, text []byte) {
	draft.Enter(kv.LedgerItem{Name: d.name(), Value: append(binary.BigEndian.AppendUint16(d.ID[:], d.Slot), text...)})
}

// Forget takes it out.
func (d Dispatch) Forget(draft *kv.Draft) { draft.Strike(d.name()) }

// DispatchesIn returns the committed ones, in order.
func DispatchesIn(s *kv.State) (all []Dispatch) {
	for _, item := range s.Ledger() {
		if v := item.Value; item.Name[0] == dispatchItem {
			all = append(all, Dispatch{binary.BigEndian.Uint64(item.Name[1:]), kv.Token(v), binary.BigEndian.Uint16(v[len(kv.Token{}):]), len(v) - dispatchHeadBytes})
		}
	}
	return all
}

// Dispatches returns those of a reply's messages, with no numbers yet, and the text of each.
func (r *Reply) Dispatches() (all []Dispatch, texts map[uint16][]byte) {
	texts = map[uint16][]byte{}
	for _, m := range r.Messages {
		if texts[m.Slot] == nil {
			all = append(all, Dispatch{ID: relayID(r.Origin, m.Slot), Slot: m.Slot})
		}
		texts[m.Slot] = m.appendText(texts[m.Slot])
	}
	return all, texts
}

// StandInToken returns a Reply.Origin for a batch that has no token. A leadership may use each number once.
func StandInToken(wall int64, leadership, number uint64) (t kv.Token) {
	binary.BigEndian.PutUint64(t[:], uint64(wall)<<16)
	binary.BigEndian.PutUint64(t[8:], leadership+number)
	return t
}

// AppendInquiry adds the dispatch to the body of an Inquiry. With deliver, its messages are published unless they have been, or else reported as lost.
func (d Dispatch) AppendInquiry(body []byte, s *kv.State, deliver bool) []byte {
	body = append(wire.AppendUints(body, d.Number, uint64(d.Slot), wire.Bit(deliver)), d.ID[:]...)
	if deliver {
		body = wire.AppendBytes(body, s.LedgerValue(d.name())[dispatchHeadBytes:])
	}
	return body
}

// Receipts yields the number of each dispatch that a Receipt names, and whether it is settled. Otherwise it has yet to come.
func (l *Letter) Receipts(yield func(number uint64, settled bool) bool) {
	for d := wire.NewDecoder(l.Body); d.More() && yield(d.Uint(), d.Bool()); {
	}
}

// answerInquiry leaves out the dispatches for slots that the group does not serve.
func answerInquiry(c *Call, _ [][]byte) error {
	c.agreed = c.wall
	var receipts []byte
	for d := wire.NewDecoder(c.Batch.Letter.Body); d.More(); {
		var id kv.Token
		var text []byte
		number, slot, deliver := d.Uint(), uint16(d.Uint()), d.Bool()
		if copy(id[:], d.Take(uint64(len(id)))); deliver {
			text = d.Bytes()
		}
		c.upkeep += readKeySteps + len(text)/bytesPerStep
		if c.Tx = c.In(slot); !c.Serves() {
			continue
		}
		_, seen := c.draft.Recall(id)
		if deliver && !seen {
			c.publishLate(id, text)
		}
		receipts = wire.AppendUints(receipts, number, wire.Bit(seen || deliver))
	}
	c.Reply.Letter = c.Batch.Letter.Answer(Receipt, receipts)
	return nil
}

// publishLate logs a gap instead if a relay to the slot has lately failed. That may have been this one, whose client
// was then told of success, and may have published more.
func (c *Call) publishLate(id kv.Token, text []byte) {
	if id == (kv.Token{}) || !c.spendRelayID(id) || len(text) == 0 || c.lossReportedSince(c.wall-kv.RetryWindowMillis) {
		c.Announce(kv.Missed, nil, nil)
		return
	}
	for d := wire.NewDecoder(text); d.More(); {
		var m Message
		m.decodeText(&d)
		c.Announce(noticeKind(m.Sharded), m.Channel, m.Payload)
	}
}

// A report of a loss leaves a retry record, so that it moves with its slot and is forgotten in time. A slot has one for each such period.
const lossPeriodMillis = 1000

func (c *Call) lossMark(wall int64) kv.Token {
	return derivedToken(StandInToken(wall-wall%lossPeriodMillis, 0, 0), uint32(c.Slot()))
}

func (c *Call) noteReportedLoss() {
	mark := c.lossMark(c.wall)
	if _, noted := c.draft.Recall(mark); !noted {
		c.draft.Remember(kv.Record{Token: mark, Slot: c.Slot(), Expiry: recordExpiry(c.draft, 0)})
	}
}

// lossReportedSince may also count one from earlier in that time's period.
func (c *Call) lossReportedSince(wall int64) bool {
	for at := max(0, wall, c.wall-kv.RetryWindowMillis); at <= c.wall+2*lossPeriodMillis; at += lossPeriodMillis {
		c.upkeep += readKeySteps
		if _, noted := c.draft.Recall(c.lossMark(at)); noted {
			return true
		}
	}
	return false
}
