package script

import (
	"log/slog"
	"strings"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/script/lib"
	"github.com/harrowgate/tappet/internal/script/lua"
)

// This is the library that scripts know as redis or server.

var redisConstants = lib.Fields{
	"LOG_DEBUG": lua.Int(0), "LOG_VERBOSE": lua.Int(1), "LOG_NOTICE": lua.Int(2), "LOG_WARNING": lua.Int(3),
	"REPL_NONE": lua.Int(0), "REPL_AOF": lua.Int(1), "REPL_REPLICA": lua.Int(2), "REPL_SLAVE": lua.Int(2), "REPL_ALL": lua.Int(3),
	"SERVER_NAME": lua.String("tappet"), "REDIS_VERSION": lua.String("7.2.4"), "REDIS_VERSION_NUM": lua.Int(0x070204),
}

var redisFunctions = lib.Functions{
	"call": call, "pcall": protectedCall, "status_reply": statusReply, "error_reply": errorReply,
	"sha1hex": sha1hex, "log": writeLog, "setresp": setVersion, "acl_check_cmd": permits, "set_repl": setReplication,
	// It is always a script's effects that are replicated, and always all of them.
	"replicate_commands": func(lua.Call) lua.Value { return lua.True },
	// These do something only in a debugger.
	"debug":      func(c lua.Call) lua.Value { return c.Return() },
	"breakpoint": func(lua.Call) lua.Value { return lua.False },
}

func vmOf(c lua.Call) *vm { return c.Host.(*vm) }

// wrap returns a table with one field, which is how a script sees most of RESP's types.
func wrap(m *lua.Machine, name string, v lua.Value) lua.Value {
	t := m.NewTable(0, 1)
	m.RawSet(t, lua.String(name), v)
	return t.Value()
}

func insist(c lua.Call, condition bool, why string) {
	if !condition {
		c.Raise(wrap(c.Machine, errorField, c.NewString("ERR "+why)))
	}
}

func hasOneString(c lua.Call) bool { return len(c.Args) == 1 && c.Args[0].IsString() }

func wrongArguments(c lua.Call) lua.Value {
	return wrap(c.Machine, errorField, lua.String("ERR wrong number or type of arguments"))
}

func statusReply(c lua.Call) lua.Value {
	if !hasOneString(c) {
		return wrongArguments(c)
	}
	return wrap(c.Machine, statusField, c.Args[0])
}

// An error's first word is its code, so a single word gets one.
func errorReply(c lua.Call) lua.Value {
	if !hasOneString(c) {
		return wrongArguments(c)
	}
	text := strings.TrimPrefix(c.String(0), "-")
	c.Spend(len(text))
	code, rest, hasCode := strings.Cut(text, " ")
	if !hasCode {
		code, rest = "ERR", text
	}
	return wrap(c.Machine, errorField, c.NewString(code+" "+strings.Trim(rest, "\r\n")))
}

func sha1hex(c lua.Call) lua.Value {
	insist(c, len(c.Args) == 1, "wrong number of arguments")
	s, _ := c.ToString(c.Args[0])
	c.Spend(64 + len(s.Text())/2)
	sha := Sum([]byte(s.Text()))
	return c.NewString(string(sha[:]))
}

// writeLog takes one of Redis's four levels, and the words of a message.
func writeLog(c lua.Call) lua.Value {
	levels := [...]slog.Level{slog.LevelDebug, slog.LevelDebug, slog.LevelInfo, slog.LevelWarn}
	insist(c, len(c.Args) >= 2, "server.log() requires two arguments or more.")
	level, isNumber := c.ToNumber(c.Args[0])
	insist(c, isNumber, "First argument must be a number (log level).")
	insist(c, 0 <= level && level < float64(len(levels)), "Invalid log level.")
	var message []byte
	for i, word := range c.Args[1:] {
		if i > 0 {
			message = append(message, ' ')
		}
		if message = lua.AppendText(message, word); len(message) > messageBytesMax {
			break
		}
	}
	c.Spend(lua.SlowFuel + len(message))
	if m := vmOf(c); m.register == nil || m.eval == nil { // A library's top level speaks only when it is loaded.
		m.script.say(levels[int(level)], "a script says", "message", shorten(string(message)))
	}
	return c.Return()
}

func setVersion(c lua.Call) lua.Value {
	insist(c, len(c.Args) == 1, "server.setresp() requires one argument.")
	version, _ := c.ToNumber(c.Args[0])
	insist(c, version == 2 || version == 3, "RESP version must be 2 or 3.")
	vmOf(c).eval.RESP3 = version == 3
	return c.Return()
}

func permits(c lua.Call) lua.Value {
	const invalid = "Invalid command passed to server.acl_check_cmd()"
	m := vmOf(c)
	insist(c, c.Arg(0).IsTrue(), "Please specify at least one argument for this call")
	insist(c, m.readArguments(c.Args) == "", invalid)
	row := command.Lookup(m.args[0])
	insist(c, row != nil, invalid)
	return lua.Bool(m.eval.Permits(row, m.args))
}

func setReplication(c lua.Call) lua.Value {
	insist(c, len(c.Args) == 1, "server.set_repl() requires one argument.")
	flags, _ := c.ToNumber(c.Args[0])
	insist(c, 0 <= flags && flags < 4, "Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE.")
	return c.Return()
}
