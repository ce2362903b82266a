package script

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
)

const header = "#!lua name=seats\n"

var quiet = slog.New(slog.DiscardHandler)

// install makes a library the store's only one.
func (st *store) install(t testing.TB, body string) {
	t.Helper()
	library, err := Inspect(header+body, quiet)
	if err != nil {
		t.Fatal(err)
	}
	earlier, _ := command.DecodeCatalog(st.state.Catalog())
	overlay := kv.NewOverlay(st.state)
	draft := overlay.Draft(st.state.Now() + 1)
	draft.OfferCatalog([]byte(command.Catalog{Version: earlier.Version + 2, Libraries: []command.Library{library}}.Encode()))
	draft.Admit()
	st.state.Apply(overlay.Seal())
}

func (st *store) functionBatch(verb, name string, args ...string) command.Batch {
	b := command.New(verb, append([]string{name, "1", "k"}, args...)...)
	if err := b.Attach(NewFunction(name, quiet)); err != nil {
		panic(err)
	}
	b.ScriptTime = st.allowed
	return b
}

func TestFunctions(t *testing.T) {
	st := newStore()
	st.install(t, `local calls, prices = 0, {}
		local function twice(n) return 2 * n end
		redis.register_function('Put', function(keys, args) return redis.call('set', keys[1], twice(args[1])) end)
		redis.register_function('count', function() calls = calls + 1 return calls + prices.seat end)
		redis.register_function('fail', function(keys) redis.call('del', keys[1]) error('sorry') end)
		redis.register_function('late', function() redis.register_function('x', twice) end)
		redis.register_function('litter', function(keys, args) for i = 1, 100 do string.rep('x', 500000) end return {keys[1], args[1], calls} end)
		server.register_function{function_name = 'get', flags = {'no-writes'}, callback = function(keys) return redis.call('get', keys[1]) end}
		server.register_function{function_name = 'cheat', flags = {'no-writes'}, callback = function(keys) return redis.call('del', keys[1]) end}
		prices.seat = 10`)
	for range 2 { // The second round uses the callbacks that the first has detached.
		for _, c := range []struct{ call, want string }{
			{"fcall pUT 21", "+OK"},
			{"fcall count", "11"},
			{"fcall litter a", "*3 k a 0"},
			{"fcall fail", "-ERR user_function:6: sorry script: fail, on @user_function:6."},
			{"fcall cheat", "-ERR Write commands are not allowed from read-only scripts."},
			{"fcall_ro put 1", "-ERR Can not execute a script with write flag using *_ro command."},
			{"fcall_ro get", "42"},
			{"fcall late", "-ERR server.register_function can only be called on FUNCTION LOAD command"},
			{"fcall twice", "-ERR Function not found"},
		} {
			words := strings.Fields(c.call)
			if got := st.run(st.functionBatch(words[0], words[1], words[2:]...)); !strings.HasPrefix(got, c.want) {
				t.Errorf("%s\n got %s\nwant %s", c.call, got, c.want)
			}
		}
	}
}

func TestEachGroupRunsItsOwnCatalog(t *testing.T) {
	stores := make([]*store, 2*indexesMax)
	for i := range stores {
		stores[i] = newStore()
		stores[i].install(t, fmt.Sprintf("redis.register_function('f', function() return %d end)", i))
	}
	call := stores[0].functionBatch("fcall", "f")
	for range 2 {
		for i, st := range stores {
			if got := st.run(call.Copy()); got != fmt.Sprint(i) {
				t.Errorf("group %d ran the function of group %s", i, got)
			}
		}
	}
}

func TestABadLibraryGetsValkeysError(t *testing.T) {
	const register, f = header + "redis.register_function", "function() end"
	for source, want := range map[string]string{
		"return 1":                         "Missing library metadata",
		"#!lua name=a":                     "Invalid library metadata",
		"#!lua\n":                          "Library name was not given",
		"#!lua name=a b\n":                 "Invalid metadata value given: b",
		"#!lua name=a-b\n":                 "Library names can only contain",
		"#!js name=a\n":                    "Engine 'js' not found",
		header:                             "No functions registered",
		header + "x":                       "Error compiling function: user_function:2: ",
		header + "x = 1":                   "Attempt to modify a readonly table",
		header + "return math.random()":    "nonexistent global variable 'math'",
		header + "redis.call('ping')":      "nonexistent global variable 'call'",
		header + "while true do end":       "FUNCTION LOAD timeout",
		register + "('a b', " + f + ")":    "Function names can only contain",
		register + "('a', 1)":              "second argument to server.register_function must be a function",
		register + "{function_name = 'a'}": "must get a callback argument",
		register + "{flags = {'fast'}}":    "unknown flag given",

		header + "for i = 1, 2 do redis.register_function('a', " + f + ") end":                  "Function already exists in the library",
		header + "for i = 1, 1e9 do redis.register_function(('a'):rep(99), " + f + ") end":      "may have at most 128 KiB",
		register + "('a', " + f + ")" + strings.Repeat(" ", sourceBytesMax):                     "the library is too large",
		header + "return ('a'):rep(2000000)":                                                    "a string that is too large",
		register + "(('a'):rep(" + fmt.Sprint(command.FunctionNameBytesMax+1) + "), " + f + ")": "at most 256 characters",
	} {
		if _, err := Inspect(source, quiet); err == nil || !strings.HasPrefix(err.Error(), "ERR ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%.100q\n got %v\nwant %s", source, err, want)
		}
	}
}

// BenchmarkFunctions is BenchmarkScripts for a library that has 50 other functions. One that uses a table of the library runs its top level too.
func BenchmarkFunctions(b *testing.B) {
	const others = `local prices = {seat = 10}
		for i = 1, 50 do redis.register_function('other' .. i, function() return prices.seat end) end
		redis.register_function('f', function(KEYS, ARGV) %s %s end)`
	for _, w := range workloads {
		for _, kind := range []struct{ name, preface string }{{"alone", ""}, {"with-table", "local _ = prices"}} {
			b.Run(w.name+"/"+kind.name, func(b *testing.B) {
				st := newStore()
				st.install(b, fmt.Sprintf(others, kind.preface, w.source+"\n"))
				st.measure(b, st.functionBatch("fcall", "f", strings.Fields(w.args)...), w.value, w.want)
			})
		}
	}
}
