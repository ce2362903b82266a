package front

import (
	"bytes"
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
	k := c.newCall(verbatim)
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
func (t task) ask(g placement.GroupID, read command.Command) (command.Reply, error) {
	member, answered := t.member.Load(), make(group.Signal, 1)
	slot, _ := member.view().Map.SlotsOf(g)
	r := &group.Request{Group: g, Slot: slot, Session: t.session, Op: read.Append(nil), Caller: answered}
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
		reply, err = t.ask(groups[i], command.Command{Verb: command.Count})
		keys += reply.Int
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

// scan's cursor is a group, above that group's own cursor.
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

	from, within := placement.GroupID(cursor>>kv.CursorBits), cursor&(1<<kv.CursorBits-1)
	next, found := slices.BinarySearch(groups, from)
	if groups = groups[next:]; !found {
		within = 0
	}
	var keys []string
	for bytes := 0; count > 0 && bytes < scanBytesMax && len(groups) > 0; {
		reply, err := t.ask(groups[0], command.Command{Verb: command.Scan, Cursor: within, N: count})
		if err != nil {
			return appendResult(nil, err)
		}
		if reply.Withheld && bytes > 0 {
			break
		} else if reply.Withheld && count > 1 { // the keys before the crowd must not be lost with it
			count = 1
			continue
		} else if reply.Withheld {
			return appendResult(nil, errCrowded(groups[0], uint64(reply.Int)))
		}
		t.matching.Lock()
		for i := range reply.Len() {
			key, _ := reply.Value(i)
			if bytes += 1 + len(key); wanted && matches(pattern, key) {
				keys = append(keys, string(key))
			}
		}
		t.matching.Unlock()
		if within = uint64(reply.Int); within != 0 {
			break
		}
		groups, count = groups[1:], count-int64(reply.Len())
	}
	if cursor = 0; len(groups) > 0 {
		cursor = uint64(groups[0])<<kv.CursorBits | within
	}
	return resp.AppendCommand(resp.AppendBulk(resp.AppendArray(nil, 2), fmt.Sprint(cursor)), keys...)
}

// errCrowded is for keys that no cursor can point between, and that are too many for one reply.
func errCrowded(g placement.GroupID, next uint64) error {
	if next == 0 {
		g++
	}
	return resp.ServerError(fmt.Sprintf("ERR over 256 KiB of keys at this cursor were made to share one hash, "+
		"and only 'tappet backup' can list them; to go on without them, scan from %d", uint64(g)<<kv.CursorBits|next))
}

// scanOptions reports as wanted whether strings are of the type asked for.
func scanOptions(args [][]byte) (pattern []byte, count int64, wanted bool, err error) {
	pattern, count, wanted = []byte("*"), 10, true
	for ; len(args) >= 2; args = args[2:] {
		var w word
		switch string(w.of(args[0])) {
		case "match":
			if pattern = args[1]; len(pattern) > patternBytesMax {
				return nil, 0, false, resp.ServerError("ERR a pattern may be at most 256 bytes")
			}
		case "type":
			wanted = string(w.of(args[1])) == "string"
		case "count":
			var ok bool
			if count, ok = resp.ParseInt(args[1]); !ok {
				return nil, 0, false, errNotInteger
			}
		default:
			return nil, 0, false, errSyntax
		}
	}
	if len(args) > 0 || count < 1 {
		err = errSyntax
	}
	return pattern, min(count, scanCountMax), wanted, err
}
