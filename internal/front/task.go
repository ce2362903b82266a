package front

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front/resp"
)

// A task is what a command that runs off the loop may use.
type task struct {
	*Server
	session uint64
}

func (c *conn) spawn(cmd *row, args [][]byte) {
	args = slices.Clone(args)
	k := c.newCall()
	k.alone = true
	for i, arg := range args {
		args[i] = bytes.Clone(arg)
		k.bytes += len(arg)
	}
	c.push(k)
	go func() {
		k.text = cmd.slow(task{c.loop.server, c.session}, args)
		c.loop.post(func(in *inbox) { in.finished = append(in.finished, k) })
	}()
}

// administer is `TAPPET verb [argument]`.
func administer(t task, args [][]byte) []byte {
	work := t.config.Admin[strings.ToLower(string(args[1]))]
	if work == nil || len(args) > 3 {
		return appendUnknownSubcommand(nil, args, strings.Join(slices.Sorted(maps.Keys(t.config.Admin)), ", "))
	}
	var argument []byte
	if len(args) == 3 {
		argument = args[2]
	}
	result, err := work(t.tasks, argument)
	var text []byte
	if err == nil {
		text, err = json.Marshal(result)
	}
	if err != nil {
		return resp.AppendError(nil, "ERR "+err.Error())
	}
	return resp.AppendBulk(nil, text)
}

// groupsHere lists the groups that this node may lead. Only asking them tells.
func (t task) groupsHere() (groups []placement.GroupID, err error) {
	member := t.member.Load()
	if member == nil {
		return nil, resp.ServerError(errNoCluster)
	}
	view := member.view()
	for g := placement.GroupID(1); int(g) <= view.Map.DataGroups(); g++ {
		if view.Map.Groups[g].Has(view.Self) || view.Leaders[g] == view.Self {
			groups = append(groups, g)
		}
	}
	return groups, nil
}

// An allowance is a budget of so many bytes.
type allowance int

func (a *allowance) Spend(bytes int) bool {
	*a -= allowance(bytes)
	return *a >= 0
}

// taskReplyBytesMax is well above what a group finds for one SCAN, unless keys were made to share a hash.
const taskReplyBytesMax = 256 << 10

// ask reads from a group. One that another node leads gives an empty reply, and one that is too large is Withheld.
func (t task) ask(g placement.GroupID, read command.Batch) (command.Reply, error) {
	member, answered := t.member.Load(), make(group.Signal, 1)
	r := &group.Request{Group: g, Batch: read, Session: t.session, Caller: answered}
	r.Reply.Budget = new(allowance(taskReplyBytesMax))
	member.store.Submit(r)
	switch <-answered; r.Outcome {
	case group.Moved:
		return command.Reply{}, nil
	case group.CutOff:
		r.Outcome = group.Unavailable // the question is about this node, so no other can answer it
	}
	if r.Outcome == group.Done && r.Reply.Withheld {
		return r.Reply, nil
	}
	if why := t.failure(r); why != "" {
		return command.Reply{}, resp.ServerError(why)
	}
	return r.Reply, nil
}

func dbsize(t task, _ [][]byte) []byte {
	groups, err := t.groupsHere()
	var keys int64
	for i := 0; i < len(groups) && err == nil; i++ {
		var reply command.Reply
		reply, err = t.ask(groups[i], command.New[string](command.Count))
		keys += reply.First().Int
	}
	if err != nil {
		return appendResult(nil, err)
	}
	return resp.AppendInt(nil, keys)
}

const (
	scanCountMax = 1000
	scanBytesMax = 64 << 10 // of keys, after which it asks no further group
)

// A scanPage is what one group found.
type scanPage struct {
	next  uint64 // The slot and the position to go on from, or 0 at the end of the group.
	keys  [][]byte
	types []kv.Type
	// crowded means that the keys were too many for one reply.
	crowded bool
}

func (t task) scanGroup(g placement.GroupID, within uint64, count int64) (page scanPage, err error) {
	read := command.New(command.Scan, fmt.Sprint(within&(1<<kv.PositionBits-1)), fmt.Sprint(count))
	read.Slot = uint16(min(within>>kv.PositionBits, kv.Slots))
	r, err := t.ask(g, read)
	items := r.Cursor()
	items.Next() // This is the array.
	if slot, position := items.Next().Int, items.Next().Int; slot >= 0 {
		page.next = uint64(slot<<kv.PositionBits | position)
	}
	for page.crowded = r.Withheld; items.More(); {
		page.keys = append(page.keys, items.Next().Bytes)
		page.types = append(page.types, kv.Type(items.Next().Int))
	}
	return page, err
}

// groupShift is where a cursor has its group. Below that are a slot and a position.
const groupShift = 48

func scan(t task, args [][]byte) []byte {
	cursor, err := strconv.ParseUint(string(args[1]), 10, 64)
	if err != nil {
		return resp.AppendError(nil, "ERR invalid cursor")
	}
	pattern, count, wanted, err := scanOptions(args[2:])
	if err != nil {
		return appendResult(nil, err)
	}
	groups, err := t.groupsHere()
	if err != nil {
		return appendResult(nil, err)
	}

	from, within := placement.GroupID(cursor>>groupShift), cursor&(1<<groupShift-1)
	next, found := slices.BinarySearch(groups, from)
	if groups = groups[next:]; !found {
		within = 0
	}
	var keys []string
	for bytes := 0; count > 0 && bytes < scanBytesMax && len(groups) > 0; {
		page, err := t.scanGroup(groups[0], within, count)
		if err != nil {
			return appendResult(nil, err)
		}
		if page.crowded && bytes > 0 {
			break
		} else if page.crowded && count > 1 { // the keys before the crowd must not be lost with it
			count = 1
			continue
		} else if page.crowded {
			return appendResult(nil, errCrowded(groups[0], page.next))
		}
		t.matching.Lock()
		for i, key := range page.keys {
			if bytes += 1 + len(key); (wanted == "" || wanted == page.types[i].String()) && matches(pattern, key) {
				keys = append(keys, string(key))
			}
		}
		t.matching.Unlock()
		if within = page.next; within != 0 {
			break
		}
		groups, count = groups[1:], count-int64(len(page.keys))
	}
	if cursor = 0; len(groups) > 0 {
		cursor = uint64(groups[0])<<groupShift | within
	}
	return resp.AppendCommand(resp.AppendBulk(resp.AppendArray(nil, 2), fmt.Sprint(cursor)), keys...)
}

// errCrowded is for keys that no cursor can point between, and that are too many for one reply.
func errCrowded(g placement.GroupID, next uint64) error {
	if next == 0 {
		g++
	}
	return resp.ServerError(fmt.Sprintf("ERR over 256 KiB of keys at this cursor were made to share one hash, "+
		"and only 'tappet backup' can list them; to go on without them, scan from %d", uint64(g)<<groupShift|next))
}

// scanOptions returns as wanted the name of a type, or nothing for any.
func scanOptions(args [][]byte) (pattern []byte, count int64, wanted string, err error) {
	pattern, count = []byte("*"), 10
	for ; len(args) >= 2; args = args[2:] {
		var w command.Word
		switch string(w.Of(args[0])) {
		case "match":
			if pattern = args[1]; len(pattern) > patternBytesMax {
				return nil, 0, "", resp.ServerError("ERR a pattern may be at most 256 bytes")
			}
		case "type":
			wanted = cmp.Or(string(w.Of(args[1])), "none")
		case "count":
			var ok bool
			if count, ok = resp.ParseInt(args[1]); !ok {
				return nil, 0, "", command.ErrNotInteger
			}
		default:
			return nil, 0, "", command.ErrSyntax
		}
	}
	if len(args) > 0 || count < 1 {
		err = command.ErrSyntax
	}
	return pattern, min(count, scanCountMax), wanted, err
}
