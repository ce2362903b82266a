package front

import (
	"maps"
	"slices"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

func init() {
	register(row{Row: named("command", -1), role: security.ReadOnly, local: describe})
}

// describe is COMMAND, from which redis-py learns where keys are.
func describe(c *conn, args [][]byte, b []byte) []byte {
	names := slices.Sorted(maps.Keys(commands))
	var w command.Word
	switch {
	case len(args) == 1:
	case string(w.Of(args[1])) == "count":
		return resp.AppendInt(b, int64(len(names)))
	case string(w.Of(args[1])) == "list":
		return resp.AppendCommand(b, names...)
	case string(w.Of(args[1])) == "getkeys" && len(args) > 2:
		return appendKeysOf(b, args[2:])
	case string(w.Of(args[1])) != "info":
		return appendUnknownSubcommand(b, args, "COUNT, GETKEYS, INFO and LIST")
	case len(args) > 2:
		names = nil
		for _, arg := range args[2:] {
			names = append(names, string(w.Of(arg)))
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

// appendKeysOf is COMMAND GETKEYS, which clients ask about commands such as XREAD, whose first key has no fixed place.
func appendKeysOf(b []byte, args [][]byte) []byte {
	var p command.Parsed
	switch cmd := rowOf(args); {
	case cmd == nil:
		return resp.AppendError(b, "ERR Invalid command specified")
	case p.Parse(cmd.Row, args) != nil:
		return resp.AppendError(b, "ERR Invalid arguments specified for command")
	case len(p.Keys) == 0:
		return resp.AppendError(b, "ERR The command has no key arguments")
	}
	b = resp.AppendArray(b, len(p.Keys))
	for _, key := range p.Keys {
		b = resp.AppendBulk(b, key)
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
	case cmd.Flags&command.Read != 0 || cmd.slow != nil:
		flag = "readonly"
	}
	b = resp.AppendInt(resp.AppendBulk(resp.AppendArray(b, 10), cmd.Name), int64(cmd.Arity))
	switch {
	case cmd.FindKeys != nil && cmd.Keys.First == 0:
		b = resp.AppendStatus(resp.AppendStatus(resp.AppendArray(b, 2), flag), "movablekeys")
	case cmd.Flags&command.Publishes != 0 || cmd.subscribes != nil || cmd.Name == "pubsub": // redis-py then routes it by its channel.
		b = resp.AppendStatus(resp.AppendArray(b, 1), "pubsub")
	default:
		b = resp.AppendStatus(resp.AppendArray(b, 1), flag)
	}
	for _, n := range []int{cmd.Keys.First, cmd.Keys.Last, cmd.Keys.Step} {
		b = resp.AppendInt(b, int64(n))
	}
	for range 4 { // categories, tips, key specifications and subcommands
		b = resp.AppendArray(b, 0)
	}
	return b
}
