package script

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/script/lib"
	"github.com/harrowgate/tappet/internal/script/lua"
)

// This file checks a library, and finds the functions that it registers.

// libraryChunk is what Redis calls a library in errors.
const libraryChunk = "user_function"

// loadEnvironment has next to nothing, as in Redis. So the top level of a library that runs here does the same whenever it runs again.
var loadEnvironment = sync.OnceValue(func() *lua.Environment {
	fields := lib.Functions{"register_function": registerFunction, "log": writeLog}.Values()
	maps.Copy(fields, redisConstants)
	redis := lua.StrictTable(fields).Value()
	return functionEnvironment().Narrowed(lib.Fields{"redis": redis, "server": redis})
})

var validName = regexp.MustCompile(`^\w+$`)

// Inspect compiles a library and runs its top level, which can take a tenth of a second. Its error is in the words of a reply.
func Inspect(source string, log *slog.Logger) (command.Library, error) {
	l, err := inspect(source, log)
	if err != nil {
		return command.Library{}, errors.New("ERR " + oneLine.Replace(shorten(err.Error())))
	}
	return l, nil
}

// A complaint is what Redis says of a bad library.
type complaint string

func (c complaint) Error() string { return string(c) }

func complain(format string, args ...any) error { return complaint(fmt.Sprintf(format, args...)) }

func inspect(source string, log *slog.Logger) (l command.Library, err error) {
	if len(source) > sourceBytesMax {
		return l, complaint("the library is too large, as the limit is 128 KiB")
	}
	l.Source = source
	if l.Name, err = readMetadata(source); err != nil {
		return l, err
	}
	program, err := lua.Compile(bodyOf(source), loadEnvironment())
	if err != nil {
		return l, complain("Error compiling function: %v", err)
	}
	m, size := machines.Get().(*vm), 0
	m.register = func(f command.Function, _ lua.Value) {
		f.Name, f.Description = strings.Clone(f.Name), strings.Clone(f.Description)
		m.Spend(len(f.Name) + len(f.Description))
		l.Functions, size = append(l.Functions, f), size+len(f.Name)+len(f.Description)+1
		if size > sourceBytesMax {
			m.Stop(complaint("the names and descriptions of a library's functions may have at most 128 KiB"))
		}
	}
	_, err = m.run(&Script{sha: l.Name, log: log}, nil, loadEnvironment(), placement.ScriptTimeDefault, func() {
		if failure, failed := m.Try(func() { m.Apply(program.Main()) }); failed {
			m.Stop(complain("Error registering functions: %s", m.textOf(failure)))
		}
	})
	if errors.Is(err, lua.ErrTime) {
		return l, complaint("Error registering functions: ERR FUNCTION LOAD timeout")
	} else if err != nil {
		return l, complaint(strings.TrimPrefix(err.Error(), "ERR "))
	}
	return l, checkFunctions(l.Functions)
}

// bodyOf returns a library without its first line, but with the same line numbers.
func bodyOf(source string) string { return source[max(0, strings.IndexByte(source, '\n')):] }

// readMetadata reads a first line such as "#!lua name=seats".
func readMetadata(source string) (name string, _ error) {
	line, _, ended := strings.Cut(source, "\n")
	if !strings.HasPrefix(source, "#!") {
		return "", complaint("Missing library metadata")
	} else if !ended {
		return "", complaint("Invalid library metadata")
	}
	words, named := strings.Fields(line), false
	for _, word := range words[1:] {
		key, value, isPair := strings.Cut(word, "=")
		if !isPair || !strings.EqualFold(key, "name") {
			return "", complain("Invalid metadata value given: %s", word)
		} else if named {
			return "", complaint("Invalid metadata value, name argument was given multiple times")
		}
		if name, named = value, true; len(name) > 1 && (name[0] == '"' || name[0] == '\'') && name[len(name)-1] == name[0] {
			name = name[1 : len(name)-1]
		}
	}
	if !named {
		return "", complaint("Library name was not given")
	} else if err := checkName("Library", name); err != nil {
		return "", err
	} else if engine := words[0][2:]; !strings.EqualFold(engine, "lua") {
		return "", complain("Engine '%s' not found", engine)
	}
	return name, nil
}

func checkName(kind, name string) error {
	if !validName.MatchString(name) {
		return complain("%s names can only contain letters, numbers, or underscores(_) and must be at least one character long", kind)
	} else if len(name) > command.FunctionNameBytesMax {
		return complain("%s names may have at most %d characters", kind, command.FunctionNameBytesMax)
	}
	return nil
}

func checkFunctions(all []command.Function) error {
	if len(all) == 0 {
		return complaint("No functions registered")
	}
	seen := map[string]bool{}
	for _, f := range all {
		if err := checkName("Function", f.Name); err != nil {
			return err
		} else if seen[strings.ToLower(f.Name)] {
			return complaint("Function already exists in the library")
		}
		seen[strings.ToLower(f.Name)] = true
	}
	return nil
}

// registerFunction takes a name and a callback, or a table of named arguments.
func registerFunction(c lua.Call) lua.Value {
	m := vmOf(c)
	insist(c, m.register != nil, "server.register_function can only be called on FUNCTION LOAD command")
	insist(c, len(c.Args) == 1 || len(c.Args) == 2, "wrong number of arguments to server.register_function")
	if len(c.Args) == 1 {
		m.register(namedArguments(c))
		return c.Return()
	}
	name := textArgument(c, c.Args[0], "first argument to server.register_function must be a string")
	insist(c, c.Args[1].Type() == lua.TypeFunction, "second argument to server.register_function must be a function")
	m.register(command.Function{Name: name}, c.Args[1])
	return c.Return()
}

func textArgument(c lua.Call, v lua.Value, otherwise string) string {
	text, isText := c.ToString(v)
	insist(c, isText, otherwise)
	return text.Text()
}

func namedArguments(c lua.Call) (f command.Function, callback lua.Value) {
	arguments, named := c.Args[0].Table(), false
	insist(c, arguments != nil, "calling server.register_function with a single argument is only applicable to Lua table (representing named arguments).")
	for key, v := range c.Items(arguments) {
		switch word := textArgument(c, key, "named argument key given to server.register_function is not a string"); {
		case strings.EqualFold(word, "function_name"):
			f.Name, named = textArgument(c, v, "function_name argument given to server.register_function must be a string"), true
		case strings.EqualFold(word, "description"):
			f.Description = textArgument(c, v, "description argument given to server.register_function must be a string")
		case strings.EqualFold(word, "callback"):
			insist(c, v.Type() == lua.TypeFunction, "callback argument given to server.register_function must be a function")
			callback = v
		case strings.EqualFold(word, "flags"):
			insist(c, v.Table() != nil, "flags argument to server.register_function must be a table representing function flags")
			f.Flags = flagsIn(c, v.Table())
		default:
			insist(c, false, "unknown argument given to server.register_function")
		}
	}
	insist(c, named, "server.register_function must get a function name argument")
	insist(c, !callback.IsNil(), "server.register_function must get a callback argument")
	return f, callback
}

func flagsIn(c lua.Call, list *lua.Table) (flags command.FunctionFlags) {
	const unknown = "unknown flag given"
	for i := 1; !list.At(i).IsNil(); i++ {
		word := textArgument(c, list.At(i), unknown)
		bit := slices.IndexFunc(command.FunctionFlagNames[:], func(name string) bool { return strings.EqualFold(name, word) })
		insist(c, bit >= 0, unknown)
		c.Spend(argumentFuel)
		flags |= 1 << bit
	}
	return flags
}
