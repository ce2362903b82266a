package commands

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/forms"
)

func TestLuaGivesTheSameRepliesAsInValkey(t *testing.T) {
	t.Parallel()
	theirs := e2e.StartRedisAs(t, valkeyServer)
	ours := startSite(t, lab.Config{Nodes: 3, Groups: 1})

	t.Run("awkward expressions", func(t *testing.T) {
		expressions, err := os.ReadFile("testdata/expressions.txt")
		e2e.NoError(t, err)
		for expression := range strings.Lines(string(expressions)) {
			compareScript(t, ours, theirs, 0, [][]string{{"EVAL", luaPrelude + "return show(" + expression + ")", "0"}})
		}
	})
	t.Run("random programs", func(t *testing.T) {
		for seed := range *seeds {
			random := rand.New(rand.NewPCG(seed, 1))
			var evals [][]string
			for range 50 {
				evals = append(evals, []string{"EVAL", luaPrelude + drawLua(random, "$program", 5), "2", "{t}a", "{t}b", "7", "x\x00y"})
			}
			compareScript(t, ours, theirs, seed, evals)
		}
	})
	t.Run("random commands", func(t *testing.T) {
		families := slices.Sorted(maps.Values(forms.OfValkey))
		for seed := range *seeds {
			compareScript(t, ours, theirs, seed, throughLua(forms.Draw(seed, time.Now(), families[int(seed)%len(families)])))
		}
	})
}

// leftOpen matches the commands whose replies have no order or count down, and those that no script may send.
var leftOpen = regexp.MustCompile(`^(MULTI|EXEC|DISCARD|.*WATCH|DBSIZE|.?SCAN|P?TTL|P?EXPIRETIME|HKEYS|HVALS|HGETALL|.RAND.*|S(MEMBERS|UNION|INTER|DIFF|POP|ORT.*))$`)

// relaySource sends a command in the version of the protocol that its first argument gives.
// Tappet has no negative zero among its scores, and a Lua table does not keep the order of a map.
const relaySource = `redis.setresp(tonumber(ARGV[1]))
local function comparable(v)
	if type(v) ~= "table" then return v == "-0" and "0" or v == 0 and 0 or v end
	if v.map then
		local names, sorted = {}, {"a map of"}
		for name in pairs(v.map) do names[#names+1] = name end
		table.sort(names)
		for i, name in ipairs(names) do sorted[2*i], sorted[2*i+1] = name, v.map[name] end
		v = sorted
	end
	for k, item in pairs(v) do v[k] = comparable(item) end
	return v
end
return comparable(redis.pcall(unpack(ARGV, 2)))`

// throughLua has scripts send the commands, in each version of the protocol by turns.
func throughLua(commands [][]string) [][]string {
	for i, command := range commands {
		if !leftOpen.MatchString(command[0]) {
			commands[i] = append([]string{"EVAL", relaySource, "1", "{t}a", fmt.Sprint(2 + i%2)}, command...)
		}
	}
	return commands
}

// withoutLua undoes throughLua.
func withoutLua(command []string) []string {
	if len(command) > 5 && command[1] == relaySource {
		return command[5:]
	}
	return command
}

// A NaN has a sign only in C.
const luaPrelude = `local function show(...)
	local list = {}
	for i = 1, select("#", ...) do
		local v = select(i, ...)
		list[i] = type(v) == "table" and show(v.a, unpack(v, 1, 5)) or v ~= v and "nan" or type(v) == "userdata" and "null" or tostring(v)
	end
	return list
end
local function try(f) return show(pcall(f)) end
local n, s, t, log = 3, "ab", {3, 1, 2}, {}
`

var luaSymbol = regexp.MustCompile(`\$[a-z]+`)

// drawLua replaces each $symbol with one of its choices. The first choice is the one that ends a recursion.
func drawLua(random *rand.Rand, form string, depth int) string {
	return luaSymbol.ReplaceAllStringFunc(form, func(symbol string) string {
		choices := strings.Split(luaGrammar[symbol[1:]], "|")
		choice := choices[random.IntN(len(choices))]
		if depth <= 0 && luaSymbol.MatchString(choice) {
			choice = choices[0]
		}
		return " " + drawLua(random, strings.TrimSpace(choice), depth-1) + " "
	})
}

var luaGrammar = map[string]string{
	"program": `$step $step $step return {log, show(n, s, t)} | $step return {log, $result} | redis.setresp(3) return $result`,
	"step":    `log[#log+1] = try(function() return $any end) | log[#log+1] = try(function() $statement $statement return $any, $any end)`,
	"statement": `n = $number | s = $string | n, t[1] = t[1], n | local n = $number | table.insert(t, $integer) | table.insert(t, 1, $integer) | table.sort(t) |
		if $test then $statement elseif $test then $statement else $statement end | for i = 1, 3 do n = n + i $statement end |
		for _, v in ipairs({1, 2}) do $statement if $test then break end end | repeat local done = true $statement until done |
		while true do $statement break end | for word in s:gmatch($pattern) do n = n + #tostring(word) end | do (function(...) n = ... end)($number) end`,
	"any": `$atom | $number | $string | $test | $list | s:find($pattern, $small) | string.match($string, $pattern) | string.gsub($string, $pattern, $replacement) |
		string.byte($string, $small, $small) | tonumber($text) | tonumber($text, 16) | select($small, 1, 2, 3) | unpack($list) | table.remove(t) |
		cjson.decode($json) | cjson.encode(cjson.decode($json)) | cjson.encode($data) | cmsgpack.pack($data, $data) | cmsgpack.unpack(cmsgpack.pack($data)) |
		cmsgpack.unpack($text) | struct.pack($layout, $integer, $integer) | struct.unpack($layout, "abcdefghijklmnopqrstuvwx") | struct.size($layout) |
		redis.call("incrby", KEYS[1], $integer) | redis.call("set", KEYS[2], $number, "get") | redis.call("mget", unpack(KEYS)) | redis.call("append", KEYS[2], $atom) |
		coroutine.wrap(function() coroutine.yield($number) end)() | setmetatable({}, {__index = function(_, k) return k end})[$string]`,
	"number": `$numeral | $numeral | n | $number + $number | $number * $numeral - $number | ($number / 7) | $number % 5 | -$numeral ^ 2 | #$text |
		math.floor($number) | math.ceil($number) | math.abs($number) | math.max($number, $number) | math.min($number, $numeral, 9) | math.fmod($number, 3) |
		bit.band($integer, $integer) | bit.bxor($integer, $integer, 5) | bit.bnot($integer) | bit.arshift($integer, $integer) | bit.rol($integer, $integer) | bit.tobit($numeral)`,
	"string": `$text | $text | s | ARGV[2] | ($string .. $number) | (s .. 1 .. $text .. 2 .. n .. 3 .. $text .. 4 .. $string .. 5) | string.sub($string, $small, $small) |
		string.rep($text, $small) | string.upper($string) | string.reverse($string) | string.format($format, $integer) | string.format("%.3f %g", $number, $number) |
		string.format("%q", $string) | table.concat(t, $text) | bit.tohex($integer, $small) | redis.sha1hex($string) | type($atom)`,
	"test": `true | nil | $number < $number | $string == $string | not $test | ($test and $test or $test)`,
	"list": `{} | {$atom, $number} | {$string, $list}`,
	"data": `$atom | $number | $list | {[$text] = $data} | {[3] = 1} | {[30] = 1} | {$data, $data} | cjson.null`,
	"result": `$atom | nil | {$result, $result, $result} | {ok = $text} | {err = "MY own"} | {double = $numeral} | {big_number = "12"} | {map = {a = $result}} |
		{set = {[$text] = true}} | {verbatim_string = {format = "md", string = $text}} | redis.status_reply($atom) | redis.error_reply($atom) | redis.pcall($atom)`,

	"atom":        `1 | -2.9 | "ann" | "" | true | false`,
	"numeral":     `1 | 2 | -7 | 0.1 | 2.5 | 1e15 | 1700000000123 | 0x10 | 1e-7 | 4294967296`,
	"integer":     `0 | 1 | 33 | -7 | 255 | 65536 | 2147483647 | "12"`,
	"small":       `0 | 1 | 2 | 5 | -1 | -3`,
	"text":        `"" | "a" | "a,b c" | "10" | " 1e3 " | "0x1F" | "-inf" | "\255\"/\n" | "(a(b))" | "\146\1\161x"`,
	"pattern":     `"%a+" | "^." | "(%d)(%d?)" | "[^,]*" | "%b()" | "()a" | "%f[%w]%w" | "a-b" | "[" | "%s*$"`,
	"replacement": `"" | "<%0>" | "%1%%" | {a = "A"} | string.upper | 5`,
	"format":      `"%d" | "%5s" | "%-5d." | "%08.2f" | "%e" | "%x" | "%%"`,
	"json":        `"[1,2.5e3,null]" | '{"a":{"b":[]}}' | '"\\u00e9\\ud83d\\ude00\\n"' | " true " | "[1,]" | '{"a"}' | "0x10" | "1 2" | "" | "12345678901234567"`,
	"layout":      `">I2h" | "<i4B" | "!4bi" | "dxf" | "Ll" | "c1i3" | "?"`,
}
