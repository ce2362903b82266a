package front

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/net/security"
)

// A row is one command of the table below. It has exactly one of three ways to run.
type row struct {
	name   string
	arity  int // as in Redis: how many words, with its name; if negative, at least that many
	role   security.Role
	keys   keyRange
	weight int // in the window, if that is more than its size shows; it may then be no larger

	translate translator // into an operation for one group
	// local appends its reply to b, at once.
	local func(c *conn, args [][]byte, b []byte) []byte
	// slow makes its reply on a goroutine, while the connection runs nothing else.
	slow func(t task, args [][]byte) []byte
}

// A keyRange tells clients where a command's keys are; last counts from the
// end if negative. Keys share a slot, so where a count says how many there are
// we name only the first, which spares clients a COMMAND GETKEYS for each call.
type keyRange struct{ first, last, step int }

var commands = map[string]*row{}

func init() {
	const anyone, reader, writer, admin = security.Nobody, security.ReadOnly, security.ReadWrite, security.Admin
	one, all, pairs, counted := keyRange{1, 1, 1}, keyRange{1, -1, 1}, keyRange{1, -1, 2}, keyRange{2, 2, 1}
	data := func(name string, arity int, role security.Role, keys keyRange, t translator) row {
		return row{name: name, arity: arity, role: role, keys: keys, translate: t}
	}
	for _, c := range []row{
		data("get", 2, reader, one, plain(command.Command{Verb: command.Get}, asValue)),
		data("mget", -2, reader, all, plain(command.Command{Verb: command.Get}, asValues)),
		data("exists", -2, reader, all, plain(command.Command{Verb: command.Exists}, asInt)),
		data("type", 2, reader, one, plain(command.Command{Verb: command.Exists}, asType)),
		data("ttl", 2, reader, one, plain(command.Command{Verb: command.TTL}, asSeconds)),
		data("pttl", 2, reader, one, plain(command.Command{Verb: command.TTL}, asInt)),
		data("strlen", 2, reader, one, plain(command.Command{Verb: command.Length}, asInt)),

		data("set", -3, writer, one, set),
		data("setnx", 3, writer, one, setPairs(command.IfAbsent, asInt)),
		data("setex", 4, writer, one, setExpiring(seconds)),
		data("psetex", 4, writer, one, setExpiring(milliseconds)),
		data("mset", -3, writer, pairs, setPairs(command.Always, asOK)),
		data("msetnx", -3, writer, pairs, setPairs(command.IfAbsent, asInt)),
		data("msetex", -4, writer, counted, msetex),
		data("del", -2, writer, all, plain(command.Command{Verb: command.Delete}, asInt)),
		data("unlink", -2, writer, all, plain(command.Command{Verb: command.Delete}, asInt)),
		data("getdel", 2, writer, one, plain(command.Command{Verb: command.Delete, Previous: true}, asValue)),
		data("delex", -2, writer, one, delex),
		data("delifeq", 3, writer, one, delifeq),
		data("mdelifeq", -4, writer, counted, mdelifeq),
		data("incr", 2, writer, one, plain(command.Command{Verb: command.Incr, N: 1}, asInt)),
		data("decr", 2, writer, one, plain(command.Command{Verb: command.Incr, N: -1}, asInt)),
		data("incrby", 3, writer, one, incrBy(1)),
		data("decrby", 3, writer, one, incrBy(-1)),
		data("expire", -3, writer, one, expire(seconds)),
		data("pexpire", -3, writer, one, expire(milliseconds)),
		data("expireat", -3, writer, one, expire(unixSeconds)),
		data("pexpireat", -3, writer, one, expire(unixMilliseconds)),
		data("persist", 2, writer, one, plain(command.Command{Verb: command.Expire, If: command.IfExpiring}, asInt)),
		data("once", -5, writer, one, once),
		data("first", -7, writer, keyRange{3, 3, 1}, first),

		{name: "scan", arity: -2, role: reader, slow: scan, weight: surveyWeight},
		{name: "dbsize", arity: 1, role: reader, slow: dbsize, weight: surveyWeight},
		{name: "tappet", arity: -2, role: admin, slow: administer},

		{name: "hello", arity: -1, role: anyone, local: hello},
		{name: "auth", arity: -2, role: anyone, local: auth},
		{name: "quit", arity: -1, role: anyone, local: quit},
		{name: "ping", arity: -1, role: reader, local: ping},
		{name: "echo", arity: 2, role: reader, local: ping},
		{name: "select", arity: 2, role: reader, local: selectDB},
		{name: "readonly", arity: 1, role: reader, local: agree},
		{name: "readwrite", arity: 1, role: reader, local: agree},
		{name: "client", arity: -2, role: reader, local: client},
		{name: "command", arity: -1, role: reader, local: describe},
		{name: "info", arity: -1, role: reader, local: info},
		{name: "cluster", arity: -2, role: reader, local: cluster},
	} {
		commands[c.name] = &c
	}
}

const (
	ok = "+OK\r\n"

	errNoAuth    = "NOAUTH Authentication required."
	errNoCluster = "CLUSTERDOWN this node is starting, or belongs to no cluster yet; found one with `tappet init`"
	errMulti     = "ERR transactions are not supported, and nothing from MULTI to EXEC or DISCARD is run; " +
		"MSETEX and MDELIFEQ change several keys at once"
)

// A word holds a command's name, or an option's, in lower case.
type word [16]byte

// of returns nothing for an argument that is too long to be a word.
func (w *word) of(arg []byte) []byte {
	if len(arg) > len(w) {
		return nil
	}
	for i, c := range arg {
		if 'A' <= c && c <= 'Z' {
			c += 'a' - 'A'
		}
		w[i] = c
	}
	return w[:len(arg)]
}

// run takes one command of so many bytes, and reports false if it must wait for earlier ones, or for room in the window.
func (c *conn) run(args [][]byte, bytes int) bool {
	var w word
	name := w.of(args[0])
	cmd := commands[string(name)]
	if c.awaitsTail = cmd != nil && cmd.slow != nil && c.head != nil; c.awaitsTail {
		return false
	}
	weight := cmd.weigh(bytes)
	large := c.loop.isLarge(weight)
	if large {
		if c.group = c.groupOf(cmd, args); !c.mayAddLarge(0) {
			c.shutOut = weight
			return false
		}
	}
	c.server.commands.Add(1)
	switch {
	case cmd != nil && cmd.name == "first" && !c.admitFirst(args): // before any refusal that a copy might be spared
		c.refuse(errNotFirst.Error())
	case cmd == nil || c.inMulti && cmd.name != "quit":
		c.unsupported(string(name), args[0])
	case cmd.role > c.role:
		c.refuse(fmt.Sprintf("NOPERM the '%s' command needs a user who is %s, and this one is %s", cmd.name, cmd.role, c.role))
	case !cmd.accepts(args):
		c.refuse(errArity(cmd.name).Error())
	case c.refuseStray(cmd, args):
	case cmd.weight > 0 && bytes > cmd.weight: // it would fill the window for as long as it asks group after group
		c.refuse(fmt.Sprintf("ERR the '%s' command may be at most %d KiB", cmd.name, cmd.weight>>10))
	case cmd.translate != nil:
		c.submit(cmd, args)
	case cmd.local != nil:
		c.say(cmd.local(c, args, c.loop.out[:0]))
	default:
		c.spawn(cmd, args)
	}
	if k := c.tail; !k.done {
		k.weight, k.large = weight, large
		k.countWeight(+1)
		c.loop.chargeBytes(max(weight, k.bytes))
	}
	return true
}

func (cmd *row) accepts(args [][]byte) bool {
	return len(args) == cmd.arity || cmd.arity < 0 && len(args) >= -cmd.arity
}

func (c *conn) unsupported(name string, asSent []byte) {
	switch {
	case name == "post" || name == "host:":
		// A web page can make a browser send this, with commands in the body.
		c.fail("ERR this port speaks the Redis protocol, not HTTP")
	case name == "exec" || name == "discard":
		c.inMulti = false
		c.refuse(errMulti)
	case name == "multi" || c.inMulti:
		// Clients send a whole transaction before they read MULTI's reply.
		c.inMulti = true
		c.refuse(errMulti)
	case strings.HasPrefix(name, "eval") || name == "script":
		c.refuse("ERR scripts are not supported; SET with IFEQ, DELIFEQ and MSETEX compare and write at one instant")
	default:
		c.refuse(fmt.Sprintf("ERR unknown command '%.64s'; COMMAND LIST names those that Tappet has", asSent))
	}
}

// submit adds a data command to the loop's batch.
func (c *conn) submit(cmd *row, args [][]byte) {
	l := c.loop
	op := &l.command
	defer op.Reset()
	shape, err := cmd.translate(op, cmd.name, args[1:])
	if err == nil {
		err = checkSizes(op)
	}
	if err != nil {
		c.refuse(err.Error())
		return
	}
	slot := placement.Slot(op.Keys[0])
	for _, key := range op.Keys[1:] {
		if placement.Slot(key) != slot {
			c.refuse("CROSSSLOT Keys in request don't hash to the same slot")
			return
		}
	}
	k := c.newCall(shape)
	k.Slot, k.Session, k.Caller = slot, c.session, k
	c.pipeline.Add(&k.Request)
	if c.head != nil && c.head.Slot != slot && op.Verb >= command.Set {
		c.head.passable = true
	}
	member := l.server.member.Load()
	if member == nil {
		k.shape = verbatim
		c.push(k)
		k.Answer(group.Unavailable, 0)
		return
	}
	k.Group, k.Op, k.Reply.Budget = member.view().Map.GroupOf(slot), op.Append(k.Op), k
	c.push(k)
	l.chargeBytes((len(op.Keys) - 1) * max(callWeightMin, c.parent.keyBytes)) // what the store will do for the other keys
	l.batch = append(l.batch, &k.Request)
}

// describe is COMMAND, from which redis-py learns where keys are.
func describe(c *conn, args [][]byte, b []byte) []byte {
	names := slices.Sorted(maps.Keys(commands))
	var w word
	switch {
	case len(args) == 1:
	case string(w.of(args[1])) == "count":
		return resp.AppendInt(b, int64(len(names)))
	case string(w.of(args[1])) == "list":
		return resp.AppendCommand(b, names...)
	case string(w.of(args[1])) != "info":
		return appendUnknownSubcommand(b, args, "COUNT, INFO and LIST")
	case len(args) > 2:
		names = nil
		for _, arg := range args[2:] {
			names = append(names, string(w.of(arg)))
		}
	}
	b = resp.AppendArray(b, len(names))
	for _, name := range names {
		if cmd := commands[name]; cmd != nil {
			b = cmd.appendDescription(b)
		} else {
			b = c.version.AppendNull(b)
		}
	}
	return b
}

func (cmd *row) appendDescription(b []byte) []byte {
	flag := "fast"
	switch {
	case cmd.role == security.Admin:
		flag = "admin"
	case cmd.role == security.ReadWrite:
		flag = "write"
	case cmd.local == nil:
		flag = "readonly"
	}
	b = resp.AppendInt(resp.AppendBulk(resp.AppendArray(b, 10), cmd.name), int64(cmd.arity))
	b = resp.AppendStatus(resp.AppendArray(b, 1), flag)
	for _, n := range []int{cmd.keys.first, cmd.keys.last, cmd.keys.step} {
		b = resp.AppendInt(b, int64(n))
	}
	for range 4 { // categories, tips, key specifications and subcommands
		b = resp.AppendArray(b, 0)
	}
	return b
}

func appendUnknownSubcommand(b []byte, args [][]byte, known string) []byte {
	return resp.AppendError(b, fmt.Sprintf("ERR unknown subcommand '%.64s', or wrong number of arguments; Tappet has %s %s",
		args[1], strings.ToUpper(string(args[0])), known))
}
