package command

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file declares and ends feeds, and feed_entries.go writes their streams.

// These are the commands by which a restore brings feeds. Like the others, they may be repeated.
const (
	// FillFeeds takes a slot's kv.Declarations. It comes before the slot's keys, so that none expires unreported.
	FillFeeds = "restore-feeds"
	// RenewFeeds takes the era in those. It comes after the keys, and begins a new era in each stream.
	RenewFeeds = "restore-eras"
)

func init() {
	const restores = Write | Internal | Restores
	register(
		Row{Name: "feed", Arity: -4, Flags: Write, Keys: oneKey, Run: declareFeed},
		Row{Name: FillFeeds, Arity: 2, Flags: restores, Run: fillFeeds},
		Row{Name: RenewFeeds, Arity: 2, Flags: restores, Run: renewFeeds},
	)
}

const (
	feedBytesDefault = 1 << 20
	feedBytesMax     = 1 << 40
	feedNameBytesMax = 256
	slotFeedsMax     = 128
	// keyFeedsMax lets one log entry hold the longest value, and each feed's copy of it and of the old one.
	keyFeedsMax = 3

	feedSteps       = 1 // To find a feed among its slot's, and copy it.
	prefixesPerStep = 3 // So many are compared in one.

	errFeedsStream Failure = "ERR this key is a feed's stream, which only the store writes; read it, or end the feed with DEL"
)

// declareFeed is FEED. For a feed that exists it only sets the options that are given, so an application may send it whenever it starts.
func declareFeed(c *Call, args [][]byte) error {
	f, givesOrder := c.parseFeed(args)
	declared := c.Declarations()
	if !c.spend(feedSteps*len(declared.Feeds), 0) {
		return nil
	}
	feeds, at := slices.Clone(declared.Feeds), declared.Find(f.Stream)
	growth, reorders := cmp.Or(f.BytesMax, feedBytesDefault), false
	slot := placement.SlotRange{First: c.Slot(), Last: c.Slot()}
	if at >= 0 {
		c.require(bytes.Equal(feeds[at].Prefix, f.Prefix), "ERR this stream is the feed of another prefix; DEL it first, or choose another")
		f.BytesMax = cmp.Or(f.BytesMax, feeds[at].BytesMax)
		if reorders = givesOrder && f.Loose != feeds[at].Loose; !reorders {
			f.Loose = feeds[at].Loose
		} else if !f.Loose && !c.drained(slot) { // The home of an open loan takes the feed for loose.
			return nil
		}
		growth, feeds[at] = f.BytesMax-feeds[at].BytesMax, f
	} else {
		if !c.drained(slot) { // The home of an open loan has left no room for this feed's entries.
			return nil
		}
		c.require(!c.has(f.Stream), "BUSYKEY a feed needs a stream of its own, and this key exists")
		c.require(len(feeds) < slotFeedsMax, "ERR a slot may have at most 128 feeds")
		f.BytesMax = growth
		feeds = append(feeds, f)
		if c.spend(len(feeds)*len(feeds)/prefixesPerStep, 0) {
			c.require(!overlapTooMuch(feeds), "ERR a key may be in at most 3 feeds; let readers share one")
		}
	}
	c.require(growth <= 0 || c.hasRoom == nil || c.hasRoom(growth), "OOM the memory limit leaves no room for this feed's MAXBYTES")
	if c.failed() {
		return nil
	}
	if at < 0 {
		declared.Era = c.eraAfter(declared.Era, 1000) // Feeds that are declared together count up from the time.
		declared.EraSum += declared.Era
	}
	if growth != 0 || reorders {
		c.Declare(kv.Declarations{Feeds: feeds, Era: declared.Era, EraSum: declared.EraSum})
	}
	if at < 0 { // This is an edit now, which shows where in the batch the feed begins.
		c.stream(f.Stream).setHeader(streamHeader{floor: entryID{millis: declared.Era}})
	}
	c.Reply.OK()
	return nil
}

func (c *Call) parseFeed(args [][]byte) (f kv.Feed, givesOrder bool) {
	f, named := kv.Feed{Stream: args[1]}, false
	for o := options(args[2:]); len(o) > 0 && !c.failed(); {
		switch {
		case !named && o.take("prefix", 1):
			f.Prefix, named = o.next(), true
		case o.take("maxbytes", 1):
			f.BytesMax = int64(c.integer(o.next()))
			c.require(0 < f.BytesMax && f.BytesMax <= feedBytesMax, "ERR MAXBYTES must be positive, and at most 1 TiB")
		case o.take("order", 1):
			order := lower(o.next())
			f.Loose, givesOrder = order == "loose", true
			c.require(f.Loose || order == "strict", "ERR a feed's ORDER is STRICT or LOOSE")
			c.require(!f.Loose || c.level.HasLooseFeeds(), "ERR ORDER LOOSE needs format level 12; run 'tappet upgrade finish' first")
		default:
			c.fail(ErrSyntax)
		}
	}
	c.require(named, ErrSyntax)
	c.require(c.InSlot(f.Stream), errLendsFeed)
	c.require(max(len(f.Stream), len(f.Prefix)) <= feedNameBytesMax, "ERR a feed's stream and its prefix may have at most 256 bytes each")
	c.require(c.Batch.Database() != 0 || fixesSlot(f.Prefix, c.Slot()),
		"ERR the prefix must contain the same {tag} as the stream, as in FEED {t1}:changes PREFIX {t1}:seat:")
	return f, givesOrder
}

// fixesSlot reports whether every key with the prefix is in the slot.
func fixesSlot(prefix []byte, slot uint16) bool {
	_, rest, _ := bytes.Cut(prefix, []byte("{"))
	return bytes.IndexByte(rest, '}') > 0 && placement.Slot(prefix) == slot
}

func overlapTooMuch(feeds []kv.Feed) bool {
	return slices.ContainsFunc(feeds, func(f kv.Feed) bool { return kv.Declarations{Feeds: feeds}.Covering(f.Prefix) > keyFeedsMax })
}

// eraAfter returns the first part of a new run of ids. It is a time, so that not even a restored cluster uses one again.
//
// If a wrong clock has put the last era ahead, every cluster that is restored from one backup would choose the same next one.
// So unless it is ahead by less than slackMillis, the step is a hash of the time, which differs between them.
func (c *Call) eraAfter(last, slackMillis uint64) uint64 {
	const stepMax, scatter = 1 << 28, 0x9e3779b1
	now := uint64(c.UnixMilli())
	if last < now+slackMillis {
		return max(now, last+1)
	}
	return last + 1 + now*scatter%stepMax
}

// mayWriteFeeds has the commands that may change a feed's stream. None of them touches its entries.
var mayWriteFeeds = []string{"feed", "del", "unlink", "delex", "xgroup", "xreadgroup", "xack", "xclaim", "xautoclaim"}

// guardFeeds follows a command that has made edits. It ends the feeds whose streams have gone, and has no feed report a stream.
func (c *Call) guardFeeds(row *Row, edits []kv.Edit) {
	if row.Flags&Scripted != 0 { // Each of its commands has come through here.
		return
	}
	for i, e := range edits {
		tx := c.In(e.Slot)
		declared := tx.Declarations()
		at := declared.Find(e.Key)
		if at < 0 || e.Expired {
			continue
		}
		c.require(slices.Contains(mayWriteFeeds, row.Name), errFeedsStream)
		if !e.New.Present {
			declared.Feeds = slices.Concat(declared.Feeds[:at], declared.Feeds[at+1:])
			tx.Declare(declared)
		}
		edits[i] = kv.Edit{Slot: e.Slot, Key: e.Key, Declares: !e.Old.Present}
	}
}

func fillFeeds(c *Call, args [][]byte) error {
	if len(c.Declarations().Feeds) == 0 {
		c.Declare(kv.DecodeDeclarations(args[1]).AtLevel(c.level))
	}
	c.Reply.OK()
	return nil
}

// renewFeeds makes sure that no reader's position survives a restore: the old cluster may have gone on from any of them.
func renewFeeds(c *Call, args [][]byte) error {
	if c.Declarations().Era == uint64(c.integer(args[1])) {
		c.beginEra()
	}
	c.Reply.OK()
	return nil
}

// BeginEras does the same for a state that may have lost entries, before a group is founded on it again.
func BeginEras(s *kv.State, unixMilli int64) { s.Apply(newEras(s, unixMilli, false)) }

// NewEras returns the effects that would do that for a site that is promoted. They cover its staged copies too, since one may be whole
// and only await its Take. One that is not is discarded, since no mover outlasts a promotion.
func NewEras(s *kv.State, unixMilli int64) []byte { return newEras(s, unixMilli, true) }

func newEras(s *kv.State, unixMilli int64, stagedToo bool) (effects []byte) {
	if s.Restoration().Closed { // Its restore will.
		return nil
	}
	for tx := range s.Used() {
		if len(tx.Declarations().Feeds) > 0 && (stagedToo || tx.Tenure().Stage != kv.Staged) {
			overlay := kv.NewOverlay(s)
			draft := overlay.Draft(s.Now())
			c := Call{Tx: draft.Tx(tx.Slot()), clock: clock{wall: unixMilli}}
			c.beginEra()
			draft.Admit()
			effects = append(effects, overlay.Seal()...)
		}
	}
	return effects
}

func (c *Call) beginEra() {
	declared := c.Declarations()
	declared.Era = c.eraAfter(declared.Era, 0)
	c.Declare(declared)
	c.Reporting(func() {
		for _, f := range declared.Feeds {
			if s := c.stream(f.Stream); !s.exists() { // Only part of the slot has been recovered.
				s.setHeader(streamHeader{})
			}
			w := c.openFeed(f)
			w.next = entryID{millis: declared.Era}
			w.add(opField, []byte("restored"), lastField, lastValue)
		}
	})
}
