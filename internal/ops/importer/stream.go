package importer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/resp"
)

const entryBytesMax = 2 << 20

// An entryID is a stream entry's.
type entryID struct{ millis, sequence uint64 }

var lastID = entryID{math.MaxUint64, math.MaxUint64}

func parseID(text string) (id entryID) {
	millis, sequence, _ := strings.Cut(text, "-")
	id.millis, _ = strconv.ParseUint(millis, 10, 64)
	id.sequence, _ = strconv.ParseUint(sequence, 10, 64)
	return id
}

func (id entryID) String() string { return fmt.Sprint(id.millis, "-", id.sequence) }

func (id entryID) compare(other entryID) int {
	return cmp.Or(cmp.Compare(id.millis, other.millis), cmp.Compare(id.sequence, other.sequence))
}

func (id entryID) next() entryID {
	if id.sequence == math.MaxUint64 {
		return entryID{id.millis + 1, 0}
	}
	return entryID{id.millis, id.sequence + 1}
}

// A delivery is an entry that a consumer has yet to acknowledge.
type delivery struct {
	id              entryID
	group, consumer string
	at, count       int64 // The time is by nowMillis.
}

// fieldOf returns the zero value if a map, as RESP2 has it, lacks the name.
func fieldOf(v resp.Value, name string) resp.Value {
	for i := 0; i < len(v.Items); i += 2 {
		if v.Items[i].Text == name {
			return item(v, i+1)
		}
	}
	return resp.Value{}
}

func (r *reading) readStream() error {
	// This makes a stream that has no entries.
	if err := cmp.Or(r.emit("XGROUP CREATE", "", "0", "MKSTREAM"), r.emit("XGROUP DESTROY", "")); err != nil {
		return err
	}
	pending, places, err := r.readGroups()
	if err != nil {
		return err
	}
	if err := r.readEntries(pending); err != nil {
		return err
	}
	if err := r.readCounters(); err != nil {
		return err
	}
	for _, place := range places { // Some releases lower ENTRIESREAD to the number of entries that the stream has had so far.
		if err := r.emit("XGROUP SETID", place...); err != nil {
			return err
		}
	}
	return nil
}

// A groupState stands for all of a stream but its entries and its claims. With those claims, it is the part which can change unseen by CLIENT TRACKING.
type groupState struct {
	digest    uint64
	hasGroups bool
}

// readGroupState reads no entries.
func (r *reading) readGroupState() error {
	r.pageSize, r.elementsMax = pageSizeMax, pageSizeMax
	if _, _, err := r.readGroups(); err != nil {
		return err
	}
	return r.readCounters()
}

// addToGroups is add for a fact of the groupState.
func (r *reading) addToGroups(name string, args ...string) error {
	r.groups.digest += hashOf(name, args...)
	return r.add(name, args...)
}

func (r *reading) readCounters() error {
	info, err := r.page(func(int) words { return words{"XINFO", "STREAM", r.key} })
	if err != nil {
		return err
	}
	counters := words{fieldOf(info, "last-generated-id").Text}
	if r.features.streamCounters {
		counters = append(counters, "ENTRIESADDED", fmt.Sprint(fieldOf(info, "entries-added").Int), "MAXDELETEDID", fieldOf(info, "max-deleted-entry-id").Text)
	}
	return r.addToGroups("XSETID", counters...)
}

// readGroups returns the deliveries of all the groups, in the order of their ids, and each group's name and place in the stream.
func (r *reading) readGroups() (pending []delivery, places []words, _ error) {
	groups, err := r.page(func(int) words { return words{"XINFO", "GROUPS", r.key} })
	if err != nil {
		return nil, nil, err
	}
	r.groups.hasGroups = len(groups.Items) > 0
	for _, g := range groups.Items {
		name := fieldOf(g, "name").Text
		create := words{name, fieldOf(g, "last-delivered-id").Text}
		if read := fieldOf(g, "entries-read"); read.Kind == resp.Int && r.features.streamCounters {
			create = append(create, "ENTRIESREAD", fmt.Sprint(read.Int))
			places = append(places, create)
		}
		if err := cmp.Or(checkName(name), r.addToGroups("XGROUP CREATE", create...)); err != nil {
			return nil, nil, err
		}
		hasNameless, err := r.readConsumers(name)
		if err != nil {
			return nil, nil, err
		}
		if fieldOf(g, "pending").Int == 0 {
			continue
		}
		var began int64
		err = r.walk(func(from, size string) words {
			began = nowMillis()
			return words{"XPENDING", r.key, name, from, "+", size}
		}, func(id entryID, v resp.Value) error {
			if item(v, 1).Text == "" && !hasNameless {
				return refusal("XNACK has left one of its entries pending with no consumer, which Tappet's cannot be; claim that entry first")
			}
			r.groups.digest += hashOf("delivery", id.String(), name, item(v, 1).Text, fmt.Sprint(item(v, 3).Int))
			d := delivery{id, name, item(v, 1).Text, nowMillis() - item(v, 2).Int, item(v, 3).Int}
			pending = append(pending, d)
			r.noteClaim(d, began-item(v, 2).Int)
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
	}
	slices.SortFunc(pending, func(a, b delivery) int { return a.id.compare(b.id) })
	return pending, places, nil
}

func checkName(name string) error {
	if len(name) > kv.KeyBytesMax {
		return refusal("a group or a consumer of it has a name of over 4 KiB")
	}
	return nil
}

// readConsumers reports whether one of them has the empty name.
func (r *reading) readConsumers(group string) (hasNameless bool, _ error) {
	consumers, err := r.page(func(int) words { return words{"XINFO", "CONSUMERS", r.key, group} })
	for _, c := range consumers.Items {
		name := fieldOf(c, "name").Text
		hasNameless = hasNameless || name == ""
		if err := cmp.Or(checkName(name), r.addToGroups("XGROUP CREATECONSUMER", group, name)); err != nil {
			return false, err
		}
	}
	return hasNameless, err
}

// walk pages through a list whose items begin with their ids.
func (r *reading) walk(commandFor func(from, size string) words, visit func(entryID, resp.Value) error) error {
	for from, asked := (entryID{}), 0; ; {
		v, err := r.page(func(size int) words {
			asked = size
			return commandFor(from.String(), strconv.Itoa(size))
		})
		if err != nil {
			return err
		}
		for _, found := range v.Items {
			id := parseID(item(found, 0).Text)
			if err := visit(id, found); err != nil || id == lastID {
				return err
			}
			from = id.next()
		}
		if len(v.Items) < asked {
			return nil
		}
	}
}

// readEntries has each entry followed by its deliveries.
func (r *reading) readEntries(pending []delivery) error {
	isFirst := true
	// deliverUpTo is called just before an entry is added, and with nil after the last.
	deliverUpTo := func(end *entryID) (err error) {
		for len(pending) > 0 && (end == nil || pending[0].id.compare(*end) < 0) && err == nil {
			pending, err = r.deliverRemoved(pending, isFirst)
		}
		return err
	}
	err := r.walk(func(from, size string) words { return words{"XRANGE", r.key, from, "+", "COUNT", size} }, func(id entryID, entry resp.Value) (err error) {
		if bytesOf(entry) > entryBytesMax {
			return refusal("it has an entry of over 2 MiB")
		}
		if err := cmp.Or(deliverUpTo(&id), r.add("XADD", append(words{id.String()}, texts(item(entry, 1))...)...)); err != nil {
			return err
		}
		isFirst = false
		pending, err = r.deliver(pending, id)
		return err
	})
	if err != nil {
		return err
	}
	return deliverUpTo(nil)
}

// deliver takes the deliveries of one entry from the front of pending.
func (r *reading) deliver(pending []delivery, id entryID) (rest []delivery, err error) {
	for ; len(pending) > 0 && pending[0].id == id && err == nil; pending = pending[1:] {
		d := pending[0]
		r.note("delivery", id.String(), d.group, d.consumer, fmt.Sprint(d.count))
		err = r.emit("XCLAIM", d.group, d.consumer, "0", id.String(), "IDLE", fmt.Sprint(nowMillis()-d.at), "RETRYCOUNT", fmt.Sprint(d.count), "FORCE", "JUSTID")
	}
	return pending, err
}

// deliverRemoved is for an entry that is still pending, but no longer in the stream. Only one that is there can be claimed, so a stand-in
// comes and goes. Before the first entry it is trimmed, since XDEL would leave a mark that XSETID cannot take back.
func (r *reading) deliverRemoved(pending []delivery, isFirst bool) (rest []delivery, err error) {
	id := pending[0].id
	if err := r.emit("XADD", id.String(), "", ""); err != nil {
		return nil, err
	}
	if rest, err = r.deliver(pending, id); err != nil {
		return nil, err
	}
	if isFirst {
		return rest, r.emit("XTRIM", "MAXLEN", "0")
	}
	return rest, r.emit("XDEL", id.String())
}
