package survey

import (
	"fmt"
	"math/rand/v2"

	"github.com/harrowgate/tappet/internal/base/glob"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// A keyspace is the keys that SCAN, DBSIZE and their kin cover. Each method deals with one group's range of slots,
// from the given place on, and says where to go on. That is past the last slot once it is done.
type keyspace interface {
	scan(from cursor, q *scanQuery) (scanPage, error)
	count(from uint16) (keys int64, next uint16, err error)
	flush(from uint16) (keys int64, next uint16, err error)

	flushWhole() error // This one covers every range.
}

// localKeys is a keyspace that this node answers for by itself.
type localKeys struct {
	Host
	view *placement.View
	// bySlot makes it cover every slot, and answer MOVED for those of other nodes. Otherwise those count as empty.
	bySlot bool
}

// keyspaceOf returns localKeys, except on a plain address.
func keyspaceOf(h Host, bySlot bool) (keyspace, error) {
	if h.Forwards() {
		return clusterKeys{h}, nil
	}
	return localKeysOf(h, bySlot)
}

func localKeysOf(h Host, bySlot bool) (localKeys, error) {
	view, err := h.View()
	return localKeys{h, view, bySlot}, err
}

// ConfirmLead checks with a majority that this node leads a slot, and returns the last slot of its range.
func ConfirmLead(h Host, slot uint16) (last uint16, _ error) {
	local, err := localKeysOf(h, true)
	if err != nil {
		return 0, err
	}
	_, err = local.ask(slot, command.New(command.CountSlots, fmt.Sprint(slot)))
	return local.view.Slots.RangeOf(slot).Last, err
}

const (
	errSlotsChanged resp.ServerError = "ERR this node's slots have changed, so keys could be missed; begin again on every node, or use a plain address"
	errCrowded      resp.ServerError = "ERR over 256 KiB of keys lie at this one cursor, and only 'tappet backup' can list them"
)

// slots returns those of which clients are told that this node is the master, whichever groups hold them.
func (l localKeys) slots() (led []placement.SlotRange) {
	for _, r := range l.view.Slots.Ranges() {
		if l.isMaster(r.Group) {
			led = append(led, placement.SlotRange{First: r.First, Last: r.Last})
		}
	}
	return led
}

func (l localKeys) isMaster(g placement.GroupID) bool { return l.MasterOf(l.view, g) == l.view.Self }

func (l localKeys) scan(from cursor, q *scanQuery) (page scanPage, err error) {
	page.keys = make([][]byte, 0, q.count+1)
	take := func(key []byte, t kv.Type, _ cursor) {
		page.seen++
		page.seenBytes += len(key)
		if (q.typeName == "" || q.typeName == t.String()) && glob.Match(q.pattern, key) {
			page.keys = append(page.keys, key)
		}
	}
	if l.Limits().AllowsAllKeys() {
		page.next, page.full, err = l.scanStep(from, q.last, q.count, take)
		return page, err
	}
	for own := l.Limits().NewPage(q.count, rand.IntN); ; {
		stoppedAt, hasMore, err := l.scanStep(from, q.last, own.Step(), func(key []byte, t kv.Type, at cursor) {
			if own.Shows(key, uint64(at)) {
				take(key, t, at)
			}
		})
		next, isFull := own.After(uint64(stoppedAt))
		if from = cursor(next); err != nil || isFull || !hasMore {
			page.next, page.full = from, isFull
			return page, err
		}
	}
}

// scanStep has a group find about so many keys, in no slot beyond the limit. It reports whether the range has more.
func (l localKeys) scanStep(from cursor, limit uint16, count int, visit func([]byte, kv.Type, cursor)) (next cursor, hasMore bool, _ error) {
	reply, last, err := l.askRun(command.Scan, from.slot(), limit, fmt.Sprint(from.position()), fmt.Sprint(count))
	end := cursorAt(last+1, 0)
	if reply == nil {
		return end, false, err
	}
	items := reply.Cursor()
	items.Next() // This is the array.
	next = cursorAt(uint16(items.Next().Int), uint32(items.Next().Int))

	l.Shared().Matching.Lock()
	defer l.Shared().Matching.Unlock()
	for items.More() {
		_, _, key := items.NextParts()
		_, kind, _ := items.NextParts()
		_, place, _ := items.NextParts()
		visit(key, kv.Type(kind), cursor(place))
	}
	return next, next != end, nil
}

func (l localKeys) count(from uint16) (int64, uint16, error) {
	return l.tally(command.CountSlots, from)
}
func (l localKeys) flush(from uint16) (int64, uint16, error) {
	if err := l.CheckTime(); err != nil {
		return 0, 0, err
	}
	return l.tally(command.FlushSlots, from)
}

// tally runs a command that replies with a number of keys, from a slot to the end of its range.
func (l localKeys) tally(name string, from uint16) (keys int64, next uint16, err error) {
	reply, last, err := l.askRun(name, from, placement.Slots-1)
	if reply != nil {
		keys = reply.First().Int
	}
	return keys, last + 1, err
}

var errRunDivided = resp.ServerError(command.RunDivided.String())

// askRun runs a command on the slots from first to the end of its range, or to the limit, and returns the last of them.
// If part of the range is leaving its group, it makes do with the first slot.
func (l localKeys) askRun(name string, first, limit uint16, args ...string) (_ *command.Reply, last uint16, _ error) {
	last = min(l.view.Slots.RangeOf(first).Last, limit)
	reply, err := l.ask(first, command.New(name, append([]string{fmt.Sprint(last)}, args...)...))
	if err == errRunDivided && last > first {
		return l.askRun(name, first, first, args...)
	}
	return reply, last, err
}

// An allowance is a budget of so many bytes.
type allowance int

func (a *allowance) Spend(bytes int) bool {
	*a -= allowance(bytes)
	return *a >= 0
}

// PageBytesMax is four times what a group means to find for one SCAN. It cannot stop among the keys of one position.
const PageBytesMax = 256 << 10

// ask runs a batch in a slot's group. It returns neither a reply nor an error if the slot is no part of the keyspace.
// The view may be behind, so a group with a replica here is asked even if another node seems to lead it.
func (l localKeys) ask(slot uint16, batch command.Batch) (*command.Reply, error) {
	g := l.view.Slots.GroupOf(slot)
	needed := l.bySlot || l.isMaster(g)
	if !needed && !l.view.Map.Groups[g].Has(l.view.Self) {
		return nil, nil
	}
	r := &group.Request{Group: g, Batch: batch}
	r.Slot, r.Reply.Budget = slot, new(allowance(PageBytesMax))
	l.Run(r)

	switch {
	case r.Outcome == group.Done && r.Reply.Withheld:
		return nil, errCrowded
	case l.bySlot:
	case r.Outcome == group.Moved && needed:
		return nil, errSlotsChanged
	case r.Outcome == group.Moved:
		return nil, nil
	case r.Outcome == group.CutOff:
		r.Outcome = group.Unavailable // The question is about this node, so no other can answer it.
	}
	if why := l.Failure(r); why != "" {
		return nil, resp.ServerError(why)
	}
	return &r.Reply, nil
}
