package script

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
)

// What scripts have in common with Valkey's is compared with a real one, in internal/lab/e2e/commands.

func TestAScriptThatRaisesChangesNothing(t *testing.T) {
	newStore().play(t, `
		redis.call("set","k",1) return redis.error_reply("SOLD out") -> -SOLD out
		redis.call("incr","k") error("no") -> -ERR user_script:1: no script: …
		redis.call("incr","k") redis.call("lpush","k",1) -> -WRONGTYPE…
		redis.call("incr","k") local t={} t[1]=t return t -> -ERR reached lua stack limit
		redis.call("incr","k") pcall(string.rep,"x",2e6) -> -ERR the script made a string that is too large…
		redis.call("incr","k") for i=1,20 do pcall(redis.pcall,"set","{k}"..i,("x"):rep(1e6)) end -> -ERR one request may write at most 9 MiB…
		redis.call("incr","k") redis.pcall("lpush","k",1) return redis.call("mget","k","{k}1") -> *2 2 nil`)
}

func TestAScriptKeepsToCommandsOnData(t *testing.T) {
	newStore().play(t, `
		return redis.call("SeT","{k}:undeclared",1) -> +OK
		return redis.pcall("eval","return 1",0) -> -ERR This command is not allowed from script
		return redis.pcall("multi") -> -ERR This command is not allowed from script
		return redis.pcall("tappet","status") -> -ERR Unknown command called from script
		return redis.pcall("set","k",1,"once","01941f29-7c00-73e4-a310-744d2167fc5b") -> -ERR a command in a script cannot have a token…
		return redis.pcall("get","{k}"..("x"):rep(5000)) -> -ERR a key may be at most 4 KiB`)
}

func TestAScriptsErrorCannotPassForTheStores(t *testing.T) {
	newStore().play(t, `
		return {err="TRYAGAIN later"} -> -TRYAGAIN later
		return {err="MOVED 1 elsewhere:1"} -> -ERR the script said: moved 1 elsewhere:1
		error({err="ASK 1 elsewhere:1"}) -> -ERR the script said: ask 1 elsewhere:1…
		return {err="ERR closing a connection"} -> -ERR the script said: err closing a connection
		error({err="ERR\nMOVED 1 elsewhere:1"}) -> -ERR the script said: err moved 1 elsewhere:1…
		redis.call("incr","k") return {err="TRYAGAIN later"} -> -ERR the script said: tryagain later
		redis.call("incr","k") return {err="ERR NOSCRIPT"} -> -ERR the script said: err noscript
		redis.call("incr","k") return {err="NOTDONE later"} -> -ERR the script said: notdone later
		redis.call("incr","k") return {err="EXECABORT no"} -> -ERR the script said: execabort no
		redis.call("publish","k","news") return {err="TRYAGAIN later"} -> -ERR the script said: tryagain later
		return redis.call("get","k") -> 4`)
}

func TestAScriptLeavesNothingForTheNext(t *testing.T) {
	st := newStore()
	for _, source := range []string{
		`leak=1`, `string.leak=1`, `redis.call=nil`, `cjson.encode=nil`, `KEYS=1`, `_G.leak=1`,
		`rawset(_G,"leak",1)`, `rawset(string,"leak",1)`, `table.insert(math,1)`, `setmetatable(_G,nil)`,
		`getmetatable("").__index.upper=nil`, `getmetatable(_G).__index={}`, `rawset(getmetatable(_G),"leak",1)`,
		`getfenv(0).leak=1`, `loadstring("leak=1")()`, `io.open("x")`, `os.getenv("HOME")`, `require("os")`, `dofile("x")`, `debug.getregistry()`,
	} {
		if got := st.eval(`KEYS[2]="leak" ARGV.leak=1 cjson.encode_number_precision(1) ` + source); !strings.HasPrefix(got, "-ERR") {
			t.Errorf("%s gave %s", source, got)
		}
		st.play(t, pristine)
	}
	for _, source := range []string{
		`KEYS[2]=1`, `KEYS[1]=nil KEYS[3]=1`, `ARGV[0]=1`, `ARGV[1e9]=1`, `setmetatable(ARGV,{})`, `setmetatable(KEYS,{__metatable=false})`, `table.insert(ARGV,{}) error("no")`,
	} {
		st.eval(source)
		st.play(t, `return {next(ARGV) or 0, next(KEYS,1) or 0, type(getmetatable(KEYS)), type(getmetatable(ARGV))} -> *4 0 0 nil nil`)
	}
	st.eval(`math.randomseed(1)`)
	if st.eval(`return math.random(2^30)`) == st.eval(`math.randomseed(1) return math.random(2^30)`) {
		t.Error("a seed has outlasted its script")
	}
}

const pristine = `return {(pcall(function() return leak end)), string.leak or math[1] or ARGV.leak or getmetatable(_G).leak or 0, ` +
	`("a"):upper(), type(redis.call), #KEYS, cjson.encode(1.25)} -> *6 nil 0 A function 1 1.25`

// The compiler looks up the globals, and calls redis.call directly, where it can.
func TestShortcutsChangeNoScriptsMeaning(t *testing.T) {
	newStore().play(t, `
		local redis={call=type} return redis.call(1) -> number
		local function f(redis) return redis.call(1) end return f({call=type}) -> number
		local t={redis={call=type}} return t.redis.call(1) -> number
		local x x,tonumber=1,2 -> -ERR user_script:1: Attempt to modify a readonly table…
		function ARGV() end -> -ERR user_script:1: Attempt to modify a readonly table…
		KEYS[2]="x" return {_G.KEYS[2],select("#",...)} -> *2 x 0
		redis.call("set","k",1).ok=2 redis.call("mget","k") return redis.call("get","k") -> 1
		return {pcall(function() redis.call("lpush","k",1) end)} -> *2 nil WRONGTYPE…
		`+strings.Repeat("local a=1 ", 198)+`return #KEYS+#ARGV+a -> 2`)
}

func TestOneScriptsGarbageDoesNotCountAgainstTheNext(t *testing.T) {
	st := newStore()
	st.play(t, `for i=1,2e5 do ARGV[i],KEYS[-i]=1,1 end for i=2e5,1,-1 do ARGV[i],KEYS[-i]=nil end -> nil`)
	for i := range 10 {
		st.play(t, fmt.Sprintf(`local t={} for i=1,12 do t[i]=("x"):rep(1e6)..i end error({t,err="ERR %d"}) -> -ERR %[1]d script…`, i))
	}
}

func TestTheScriptsOfATransactionShareOneLimitOnTime(t *testing.T) {
	st, b := newStore(), command.Batch{Transaction: true, Slot: command.New("get", "k").Slot}
	for _, source := range []string{`redis.call("set","k",1)`, `redis.call("incr","k") while true do end`, `redis.call("incr","k")`} {
		s := load(source)
		b.Add(command.Lookup([]byte("evalsha")), bytes.Fields([]byte("evalsha "+s.SHA()+" 1 k")))
		if err := b.Attach(s); err != nil {
			t.Fatal(err)
		}
	}
	b.Add(command.Lookup([]byte("append")), bytes.Fields([]byte("append k 0")))
	commandtest.Run(st.state, b, 1, new(command.Reply))
	st.play(t, `return redis.call("get","k") -> nil`)
}

func TestAScriptTakesAsManyArgumentsAsACommandMayHave(t *testing.T) {
	if got := newStore().eval(`return {#ARGV, redis.call("rpush", "k", unpack(ARGV, 1, 7900))}`, make([]string, 1<<17)...); got != "*2 131072 7900" {
		t.Error(got)
	}
}

func TestTheCacheKeepsWhatWasUsedLast(t *testing.T) {
	var c Cache
	load := func(source string) []byte {
		s, err := c.Load([]byte(source), slog.Default())
		if err != nil {
			t.Fatal(err)
		}
		return []byte(s.SHA())
	}
	used, unused := load("return 1"), load("return 2")
	for i := range 100 {
		load(fmt.Sprint("return ", i, strings.Repeat(" ", 100_000)))
		c.Get(used)
	}
	if c.Get(used) == nil || c.Get(unused) != nil || c.bytes > CacheBytesMax {
		t.Errorf("it has %v and %v, in %d bytes", c.Get(used), c.Get(unused), c.bytes)
	}
}

// Short arrays and strings lie in the machine's pool, and others in Go's heap.
func TestArraysOfEverySizeAndKindCrossWhole(t *testing.T) {
	st := newStore()
	for _, length := range []int{0, 1, 255, 256, 257, 768, 3000} {
		for _, padding := range []string{"", strings.Repeat("x", 100), strings.Repeat("x", 64)} {
			want := fmt.Sprint("*", length)
			for i := range length {
				want += fmt.Sprint(" ", padding, i+1)
			}
			const source = `redis.call("del", "k") for i = 1, ARGV[1] do redis.call("rpush", "k", ARGV[2] .. i) end return redis.call("lrange", "k", 0, -1)`
			if got := st.eval(source, fmt.Sprint(length), padding); got != want {
				t.Errorf("%d items with %d bytes of padding gave %.200s", length, len(padding), got)
			}
		}
	}
	newStore().play(t, `
		redis.call("hset", "k", "a", 1) local t = redis.call("hmget", "k", "b", "a") return {type(t[1]), t[2], #t} -> *3 boolean 1 2
		redis.setresp(3) local t = redis.call("hmget", "k", "b", "a") return {type(t[1]), t[2]} -> *2 nil 1
		return redis.pcall("hscan", "k", 0) -> *2 0 *2 a 1
		return {1, {2, {ok = "fine"}}, false, "c", nil, 5} -> *4 1 *2 2 +fine nil c
		return {1, 2, err = false, ok = 3} -> *2 1 2
		return setmetatable({1}, {__index = function() return "x" end}) -> *1 1
		return setmetatable({1}, {__index = function() return "x" end, __metatable = false}) -> *1 1`)
}

func TestAFailedCommandNamesTheLineOnWhichItBegins(t *testing.T) {
	st := newStore()
	for _, call := range []string{`redis.call("nosuch", 1)`, "redis.call(\n'nosuch',\n1)", `redis.call({})`} {
		for _, statement := range []string{call, "local x = " + call, "return " + call, call + ".x = 1"} {
			if got := st.eval("\n" + statement + "\n"); !strings.HasPrefix(got, "-ERR") || !strings.HasSuffix(got, "on @user_script:2.") {
				t.Errorf("%s gave %s", statement, got)
			}
		}
	}
}
