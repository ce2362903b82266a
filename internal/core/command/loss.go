package command

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/harrowgate/tappet/internal/core/access"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// Whoever may publish can say that its messages have been lost, or lose them on purpose. So a loss closes only the
// subscribers that could have heard its user, and holds back only that user's other messages.

// A Publisher says whose messages may have been lost. The zero value stands for anybody's, and is the only one below the level that ScopesLosses.
type Publisher struct {
	User  string
	Scope access.Scope
}

func (p Publisher) append(b []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(b, []byte(p.User)), []byte(p.Scope))
}

func decodePublisher(d *wire.Decoder) Publisher {
	return Publisher{string(d.Bytes()), access.Scope(d.Bytes())}
}

func (c *Call) sender() Publisher {
	if p := c.Batch.Policy; p != nil && c.level.ScopesLosses() {
		return Publisher{p.User, p.Limits.Scope()}
	}
	return Publisher{}
}

func (c *Call) announceLoss(of Publisher) { c.Announce(kv.Missed, nil, []byte(of.Scope)) }

// A report of a loss leaves a retry record, so that it moves with its slot and is forgotten in time. A slot has one for each user and each such period.
const lossPeriodMillis = 1000

// lossRecord is what that record holds. A client can choose any token, but can have no such record made for it.
const lossRecord = "lost"

func (c *Call) lossMark(user string, wall int64) kv.Token {
	var number uint64
	if user != "" {
		sum := sha256.Sum256([]byte(user))
		number = binary.BigEndian.Uint64(sum[:])
	}
	return derivedToken(StandInToken(wall-wall%lossPeriodMillis, 0, number), uint32(c.Slot()))
}

func (c *Call) noteReportedLoss(by Publisher) {
	mark := kv.Record{Token: c.lossMark(by.User, c.wall), Slot: c.Slot(), Expiry: recordExpiry(c.draft, 0)}
	if c.level.ScopesLosses() {
		mark.Reply.Small = []byte(lossRecord)
	}
	if _, noted := c.draft.Recall(mark.Token); !noted {
		c.draft.Remember(mark)
	}
}

// lossReportedSince may also count one from earlier in that time's period.
func (c *Call) lossReportedSince(by Publisher, wall int64) bool {
	for at := max(0, wall, c.wall-kv.RetryWindowMillis); at <= c.wall+2*lossPeriodMillis; at += lossPeriodMillis {
		c.upkeep += readKeySteps
		if record, noted := c.draft.Recall(c.lossMark(by.User, at)); noted && (string(record.Small) == lossRecord || !c.level.ScopesLosses()) {
			return true
		}
	}
	return false
}
