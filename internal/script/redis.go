package script

import (
	"log/slog"
	"strings"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/script/lua"
)

// redisLibrary returns the one that scripts know as redis or server.
func redisLibrary() lua.Value {
	return lua.Library(lua.Natives{
		"call": func(s *lua.State, args lua.Args) []lua.Value {
			v, failed := vmOf(s).call(args)
			if failed {
				s.Raise(v)
			}
			return s.Return(v)
		},
		"pcall": func(s *lua.State, args lua.Args) []lua.Value {
			v, _ := vmOf(s).call(args)
			return s.Return(v)
		},
		// It is always a script's effects that are replicated, and always all of them.
		"replicate_commands": func(s *lua.State, _ lua.Args) []lua.Value { return s.Return(lua.Bool(true)) },
		"set_repl":           checkReplication,

		"status_reply": replier(func(s *lua.State, text lua.Value) lua.Value { return s.NewRecord("ok", text) }),
		"error_reply":  replier(errorReply),
		"sha1hex":      sha1hex, "log": writeLog, "setresp": setVersion, "acl_check_cmd": permits,
	}, lua.Fields{
		"LOG_DEBUG": lua.Int(0), "LOG_VERBOSE": lua.Int(1), "LOG_NOTICE": lua.Int(2), "LOG_WARNING": lua.Int(3),
		"REPL_NONE": lua.Int(0), "REPL_AOF": lua.Int(1), "REPL_REPLICA": lua.Int(2), "REPL_SLAVE": lua.Int(2), "REPL_ALL": lua.Int(3),
		"SERVER_NAME": lua.Constant("tappet"), "REDIS_VERSION": lua.Constant("7.2.4"), "REDIS_VERSION_NUM": lua.Int(0x070204),
	})
}

func errorTable(s *lua.State, text string) lua.Value { return s.NewRecord("err", s.NewString(text)) }

func insist(s *lua.State, holds bool, why string) {
	if !holds {
		s.Raise(errorTable(s, "ERR "+why))
	}
}

func replier(build func(s *lua.State, text lua.Value) lua.Value) lua.Native {
	return func(s *lua.State, args lua.Args) []lua.Value {
		if len(args) != 1 || args[0].Kind() != lua.StringKind {
			return s.Return(errorTable(s, "ERR wrong number or type of arguments"))
		}
		return s.Return(build(s, args[0]))
	}
}

// errorReply gives a single word a code, since an error's first word is that.
func errorReply(s *lua.State, text lua.Value) lua.Value {
	code, rest, hasCode := strings.Cut(strings.TrimPrefix(text.Text(), "-"), " ")
	if !hasCode {
		code, rest = "ERR", code
	}
	return errorTable(s, code+" "+strings.Trim(rest, "\r\n"))
}

func sha1hex(s *lua.State, args lua.Args) []lua.Value {
	insist(s, len(args) == 1, "wrong number of arguments")
	sha := Sum(args[0].AppendTo(nil))
	return s.Return(s.NewBytes(sha[:]))
}

// writeLog takes one of Redis's four levels, and the words of a message.
func writeLog(s *lua.State, args lua.Args) []lua.Value {
	insist(s, len(args) > 1, "server.log() requires two arguments or more.")
	n, isNumber := args[0].ToNumber()
	insist(s, isNumber, "First argument must be a number (log level).")
	insist(s, 0 <= n && n < 4, "Invalid log level.")
	message := args[1].AppendTo(nil)
	for i := 2; i < len(args) && len(message) < messageBytesMax; i++ {
		message = args[i].AppendTo(append(message, ' '))
	}
	level := []slog.Level{slog.LevelDebug, slog.LevelDebug, slog.LevelInfo, slog.LevelWarn}[int(n)]
	vmOf(s).script.say(level, "a script says", "message", shorten(string(message)))
	return nil
}

func setVersion(s *lua.State, args lua.Args) []lua.Value {
	insist(s, len(args) == 1, "server.setresp() requires one argument.")
	version, isNumber := args[0].ToNumber()
	insist(s, isNumber && (version == 2 || version == 3), "RESP version must be 2 or 3.")
	vmOf(s).eval.RESP3 = version == 3
	return nil
}

func checkReplication(s *lua.State, args lua.Args) []lua.Value {
	insist(s, len(args) == 1, "server.set_repl() requires one argument.")
	flags, isNumber := args[0].ToNumber()
	insist(s, !isNumber || 0 <= flags && flags < 4, "Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE.")
	return nil
}

func permits(s *lua.State, args lua.Args) []lua.Value {
	insist(s, args.At(0).IsTrue(), "Please specify at least one argument for this call")
	row := command.Lookup(args[0].AppendTo(nil))
	insist(s, row != nil, "Invalid command passed to server.acl_check_cmd()")
	return s.Return(lua.Bool(vmOf(s).eval.Permits(row)))
}
