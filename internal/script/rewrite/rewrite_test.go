package rewrite

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	lua "github.com/mmcdole/lunar"
)

var seeds = []string{
	"", "return", "return ... -- end",
	"local x='a'..'b'\n;(function() end)() return x",
	"local x\n(function() x=1 end)() return x",
	`return 1+2 ..-3^2 .."a"=="3-9a" and "y".."z" or 1,1e+1 ..0xe+1,.5 ..[==[]]..]==],'\'..\\'`,
	`local m={} m.__concat=function(a,b) return "("..(a==m and "m" or a)..(b==m and "m" or b)..")" end
		setmetatable(m,m) return 1` + strings.Repeat(` .."a"..m`, 12),
	`local function f(...) return ... end return ` + strings.Repeat("0,", 20) + `f(1,2,3)`,
	"local x=2 return " + strings.Repeat("-x^-x^x*3 ..x^x,", 20) + "1",
	`local function f() return 1,2 end local function g() return 0,f() end return g()`,
	`local t={a={}} function t.a:f(x)return x;end repeat local y=t.a:f"s"..t.a:f{1}[1]until y;return 1`,
	`local function f(n) type(n) if n>0 then return f(n-1) end end return f(1000)`,
	"\n\nreturn select(2,pcall(function()\nlocal a return 'x'..a end))",
	"repeat local a={[1]=.5e+1,b=[=[x]=];'\\''} --[[c]] (a):f'x'{} until-a^2 ..#a",
	`redis.call(1)redis . call --[[c]] (2).x=3 return redis.call(redis.call(4)[2],5 .. redis.call()[1])[3]..""`,
	"local t={redis.call\n}; redis\n.call(1) return t[1](2)[2]", `local redis={call=type} return redis.call(1)`,
	`while true do end`, `repeat until false`, `for i=1,2,0 do end`, `for _ in type,1 do end`,
	`local function f(n) return n<2 or f(n-1)==f(n-2) end return f(90)`, `local s="x" while true do s=s..s end`,
}

// Whatever compiles must still compile with polls in it, cannot run for ever between two of them, and means the same.
func FuzzAddPolls(f *testing.F) {
	for _, source := range seeds {
		f.Add(source)
	}
	f.Fuzz(func(t *testing.T, source string) {
		var plain *lua.Prototype
		rewritten, err := AddPolls(source, func(source string) (err error) {
			plain, err = lua.Compile("=s", source)
			return err
		})
		if plain == nil || len(source) > 1000 {
			return
		}
		if err != nil {
			t.Fatal(err)
		}
		polled, err := lua.Compile("=s", rewritten.Source)
		if err != nil && atLuasLimits.MatchString(err.Error()) {
			return
		}
		if err != nil {
			t.Fatalf("%s: %v", rewritten.Source, err)
		}
		got, stopped := run(t, polled)
		if stopped {
			return
		}
		if want, _ := run(t, plain); got != want {
			t.Errorf("%s gives %s, and without polls %s", rewritten.Source, got, want)
		}
	})
}

var atLuasLimits = regexp.MustCompile(`nesting|too complex|registers|active locals`)

// run returns a program's results, unless a poll finds that it has gone on too long or made too long a string.
func run(t *testing.T, program *lua.Prototype) (results string, stopped bool) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	polls := 0
	guard := func(f lua.Frame) lua.Outcome {
		polls++
		if s, _ := f.String(0); polls > 10_000 || len(s) > 10_000 {
			stop()
		}
		return f.ReturnArguments()
	}
	state := must(lua.New(lua.Options{Libraries: lua.LibrarySet{lua.BaseLibrary}, MaxFrames: 200}))
	const confine = `local program, guard = ...
		local function call(...) guard.poll() return {select("#", ...), ...} end
		return setfenv(program, {redis={call=call}, ` + Call + `=call, ` + Reply + `=error, ` + Fails + `=function(...) return not call(...) end, ` +
		Helpers + `={power=function(a, b) return a^b end, raise=function(b, a) return a^b end,
		powers=function(n, ...) local p = select(n, ...) for i = n - 1, 1, -1 do p = select(i, ...)^p end return p end,
			number=function(v) return v end, checkMode=function() end}, ` +
		Guard + `=guard.poll, type=type, select=select, pcall=pcall, setmetatable=setmetatable})()`
	natives := must(state.NewTable())
	if err := errors.Join(state.SetFunctions(natives, map[string]lua.NativeFunc{"poll": guard}), state.SetContext(ctx)); err != nil {
		t.Fatal(err)
	}
	driver := must(state.LoadPrototype(must(lua.Compile("=driver", confine))))
	values, err := state.Call(driver.Value(), must(state.LoadPrototype(program)).Value(), natives.Value())
	return address.ReplaceAllString(fmt.Sprint(values, err != nil), ""), ctx.Err() != nil
}

var address = regexp.MustCompile(`0x[0-9a-f]+`)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A call in each would halve the number that fit in a script's time (B1341).
func TestASoundAssignmentCallsNoHelper(t *testing.T) {
	const source = `local t = setmetatable({a = {}}, {}) t.a[1] = 2 return t.a[1]`
	rewritten := "local " + Helpers + " " + must(AddPolls(source, func(string) error { return nil })).Source
	if got, _ := run(t, must(lua.Compile("=s", rewritten))); got != "[2] false" {
		t.Errorf("with no helpers it gives %s", got)
	}
}
