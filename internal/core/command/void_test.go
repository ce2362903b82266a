package command

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

func TestOnlyATokenThatCannotHaveRunIsVoided(t *testing.T) {
	s := newLeader()
	void := func(token kv.Token) Batch { return New(Void, string(token[:])) }
	ran, lost, lostLater := tokenAt(today, 1), tokenAt(today-1, 2), tokenAt(today+5000, 3)
	s.Advance(stamp{Wall: today, Agreed: today})
	expect(t, s, increment(ran), "1")

	s.Advance(stamp{Log: time.Second, Wall: today + 600_000, Agreed: today + 600_000}) // The group was down.
	expect(t, s, increment(lost), TokenTooOld)
	expect(t, s, void(ran), "0")
	expect(t, s, increment(ran), "1")
	expect(t, s, void(lost), "1")
	expect(t, s, void(lost), "1")
	expect(t, s, void(tokenAt(today+yearMillis, 4)), "0") // Its record would close a time that others have yet to use.

	s.Advance(stamp{Log: 2 * time.Second, Wall: today, Agreed: today})
	expect(t, s, increment(lost), TokenTooOld)

	s.Advance(stamp{Log: time.Minute, Wall: today + 660_000, Agreed: today + 660_000})
	expect(t, s, void(ran), "0")
	s.SpendUntil(today + 660_000) // A recovery may have lost its entry.
	expect(t, s, void(lostLater), "0")
}
