package front

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"

	"github.com/harrowgate/tappet/internal/base/glob"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/front/survey"
	"github.com/harrowgate/tappet/internal/libraries"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/script"
)

// This file has FUNCTION. FCALL is a command of the store.

func init() {
	register(
		row{Row: named("function", -2), role: security.ReadOnly, local: func(_ *conn, args [][]byte, b []byte) []byte {
			return appendUnknownSubcommand(b, args, "LOAD, LIST, DELETE, FLUSH, STATS and KILL")
		}},
		row{Row: named("function|kill", 2), role: security.ReadOnly, local: func(_ *conn, _ [][]byte, b []byte) []byte {
			return resp.AppendError(b, string(command.ErrNotBusy))
		}},
		row{Row: named("function|load", -3), role: security.Admin, slow: loadLibrary},
		row{Row: named("function|delete", 3), role: security.Admin, slow: deleteLibrary},
		row{Row: named("function|flush", -2), role: security.Admin, slow: flushLibraries},
		row{Row: named("function|list", -2), role: security.ReadOnly, weight: survey.ListBytesMax, slow: listLibraries},
		row{Row: named("function|stats", 2), role: security.ReadOnly, weight: surveyWeight, slow: countFunctions},
	)
}

func (t task) groups() survey.Groups { return survey.Groups{Host: surveyHost{t}} }

// changeLibraries makes no edit for a client that has given up, since that may have made a later change elsewhere.
// An edit counts only if the catalog is still the one that it was given, so no pause after this check can undo such a change.
func (t task) changeLibraries(edit func(*command.Catalog) error) error {
	return libraries.Change(t.groups(), func(c *command.Catalog) error {
		if t.isAbandoned() {
			return resp.ServerError(errOverdue)
		}
		return edit(c)
	})
}

// A cluster client sends a change to every node. So a cluster address succeeds if it finds that the change has been made.

func loadLibrary(t task, args [][]byte) ([]byte, error) {
	options, source := args[2:len(args)-1], args[len(args)-1]
	var w command.Word
	for _, option := range options {
		if string(w.Of(option)) != "replace" {
			return nil, fmt.Errorf("ERR Unknown option given: %.128s", option)
		}
	}
	var library command.Library
	var err error
	if !longCompiler.run(func() { library, err = script.Inspect(string(source), t.config.Log) }) {
		err = resp.ServerError("TRYAGAIN this address is busy compiling scripts")
	}
	if err != nil {
		return nil, err
	}
	return resp.AppendBulk(nil, library.Name), t.changeLibraries(func(c *command.Catalog) error {
		return c.Load(library, len(options) > 0 || !t.isPlain() && c.Has(library))
	})
}

func deleteLibrary(t task, args [][]byte) ([]byte, error) {
	name := string(args[2])
	return []byte(ok), t.changeLibraries(func(c *command.Catalog) error {
		if !t.isPlain() && slices.Contains(c.Deleted, name) {
			return nil
		}
		return c.Delete(name)
	})
}

func flushLibraries(t task, args [][]byte) ([]byte, error) {
	if len(args) > 3 {
		return nil, fmt.Errorf("ERR unknown subcommand or wrong number of arguments for '%s'. Try FUNCTION HELP.", args[1]) //lint:ignore ST1005 These are Redis's words.
	} else if command.CheckFlush(args[1:]) != nil {
		return nil, resp.ServerError("ERR FUNCTION FLUSH only supports SYNC|ASYNC option")
	}
	return []byte(ok), t.changeLibraries(func(c *command.Catalog) error {
		c.Libraries, c.Deleted = nil, nil
		return nil
	})
}

func listLibraries(t task, args [][]byte) ([]byte, error) {
	var pattern []byte
	var w command.Word
	withCode, filters := false, false
	for rest := args[2:]; len(rest) > 0; rest = rest[1:] {
		switch option := string(w.Of(rest[0])); {
		case option == "withcode" && !withCode:
			withCode = true
		case option != "libraryname" || filters:
			return nil, fmt.Errorf("ERR Unknown argument %.128s", rest[0])
		case len(rest) == 1:
			return nil, resp.ServerError("ERR library name argument was not given")
		case len(rest[1]) > glob.PatternBytesMax:
			return nil, resp.ServerError("ERR the pattern may be at most 256 bytes")
		default:
			pattern, filters, rest = bytes.ToLower(rest[1]), true, rest[1:]
		}
	}
	catalog, err := libraries.Read(t.groups())
	shown := slices.DeleteFunc(catalog.Libraries, func(l command.Library) bool {
		return filters && !glob.Match(pattern, bytes.ToLower([]byte(l.Name)))
	})
	b := resp.AppendArray(nil, len(shown))
	for _, l := range shown {
		functions := resp.AppendArray(nil, len(l.Functions))
		for _, f := range l.Functions {
			functions = appendFunction(functions, t.version, f)
		}
		fields := []any{"library_name", l.Name, "engine", "LUA", "functions", encoded(functions)}
		if withCode {
			fields = append(fields, "library_code", l.Source)
		}
		b = appendFields(b, t.version, fields...)
	}
	return b, err
}

func appendFunction(b []byte, version resp.Version, f command.Function) []byte {
	var description any = f.Description
	if f.Description == "" {
		description = encoded(version.AppendNull(nil))
	}
	flags := version.AppendItem(nil, reply.Item{Kind: reply.Set, Int: int64(bits.OnesCount8(uint8(f.Flags)))})
	for i, name := range command.FunctionFlagNames {
		if f.Flags&(1<<i) != 0 {
			flags = resp.AppendStatus(flags, name)
		}
	}
	return appendFields(b, version, "name", f.Name, "description", description, "flags", encoded(flags))
}

// countFunctions is FUNCTION STATS. None is ever seen running.
func countFunctions(t task, _ [][]byte) ([]byte, error) {
	catalog, err := libraries.Read(t.groups())
	functions := 0
	for _, l := range catalog.Libraries {
		functions += len(l.Functions)
	}
	counts := appendFields(nil, t.version, "libraries_count", len(catalog.Libraries), "functions_count", functions)
	engines := appendFields(nil, t.version, "LUA", encoded(counts))
	return appendFields(nil, t.version, "running_script", encoded(t.version.AppendNull(nil)), "engines", encoded(engines)), err
}
