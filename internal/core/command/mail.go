package command

import (
	"encoding/binary"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/format"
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
	By     Publisher
}

// dispatchItem begins the name of a dispatch in the ledger. Its value is the ID, the slot, any Publisher, and the text.
const dispatchItem, dispatchHeadBytes = 'm', len(kv.Token{}) + 2

// hasPublisher is added to the slot, in the ledger and in an Inquiry, if a Publisher follows.
const hasPublisher = 1 << 15

// head returns the slot with that bit, and what then follows.
func (d Dispatch) head() (slot uint16, publisher []byte) {
	if d.By == (Publisher{}) {
		return d.Slot, nil
	}
	return d.Slot | hasPublisher, d.By.append(nil)
}

func (d *Dispatch) decodeHead(slot uint16, rest *wire.Decoder) {
	if d.Slot = slot &^ hasPublisher; d.Slot != slot {
		d.By = decodePublisher(rest)
	}
}

func (d Dispatch) name() []byte { return binary.BigEndian.AppendUint64([]byte{dispatchItem}, d.Number) }

// Enter adds the dispatch to the ledger.
func (d Dispatch) Enter(draft *kv.Draft, text []byte) {
	slot, publisher := d.head()
	draft.Enter(kv.LedgerItem{Name: d.name(), Value: slices.Concat(binary.BigEndian.AppendUint16(d.ID[:], slot), publisher, text)})
}

// Forget takes it out.
func (d Dispatch) Forget(draft *kv.Draft) { draft.Strike(d.name()) }

// DispatchesIn returns the committed ones, in order.
func DispatchesIn(s *kv.State) (all []Dispatch) {
	for _, item := range s.Ledger() {
		if v := item.Value; item.Name[0] == dispatchItem {
			d, rest := Dispatch{Number: binary.BigEndian.Uint64(item.Name[1:]), ID: kv.Token(v)}, wire.NewDecoder(v[dispatchHeadBytes:])
			d.decodeHead(binary.BigEndian.Uint16(v[len(kv.Token{}):]), &rest)
			d.Bytes = len(rest.Rest())
			all = append(all, d)
		}
	}
	return all
}

// Dispatches returns those of a reply's messages, with no numbers yet, and the text of each.
func (r *Reply) Dispatches(sender *Policy, level format.Level) (all []Dispatch, texts map[uint16][]byte) {
	texts = map[uint16][]byte{}
	channels := map[uint16][][]byte{}
	for _, m := range r.Messages {
		if texts[m.Slot] == nil {
			all = append(all, Dispatch{ID: relayID(r.Origin, m.Slot), Slot: m.Slot})
		}
		texts[m.Slot] = m.appendText(texts[m.Slot])
		if sender.limits() != nil {
			channels[m.Slot] = append(channels[m.Slot], m.Channel)
		}
	}
	if sender != nil && level.ScopesLosses() {
		for i, d := range all {
			all[i].By = Publisher{sender.User, sender.Limits.ScopeOf(channels[d.Slot])}
		}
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
	if !deliver {
		return append(wire.AppendUints(body, d.Number, uint64(d.Slot), 0), d.ID[:]...)
	}
	slot, publisher := d.head()
	body = append(append(wire.AppendUints(body, d.Number, uint64(slot), 1), d.ID[:]...), publisher...)
	return wire.AppendBytes(body, s.LedgerValue(d.name())[dispatchHeadBytes+len(publisher):])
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
		var m Dispatch
		var text []byte
		number, slot, deliver := d.Uint(), uint16(d.Uint()), d.Bool()
		copy(m.ID[:], d.Take(uint64(len(m.ID))))
		if m.decodeHead(slot, &d); deliver {
			text = d.Bytes()
		}
		c.upkeep += readKeySteps + len(text)/bytesPerStep
		if c.Tx = c.In(m.Slot); !c.Serves() {
			continue
		}
		_, seen := c.draft.Recall(m.ID)
		if deliver && !seen {
			c.publishLate(m, text)
		}
		receipts = wire.AppendUints(receipts, number, wire.Bit(seen || deliver))
	}
	c.Reply.Letter = c.Batch.Letter.Answer(Receipt, receipts)
	return nil
}

// publishLate logs a gap instead if a relay of the same user to the slot has lately failed. That may have been this one, whose client
// was then told of success, and may have published more.
func (c *Call) publishLate(of Dispatch, text []byte) {
	if of.ID == (kv.Token{}) || !c.spendRelayID(of.ID) || len(text) == 0 || c.lossReportedSince(of.By, c.wall-kv.RetryWindowMillis) {
		c.announceLoss(of.By)
		return
	}
	for d := wire.NewDecoder(text); d.More(); {
		var m Message
		m.decodeText(&d)
		c.Announce(noticeKind(m.Sharded), m.Channel, m.Payload)
	}
}
