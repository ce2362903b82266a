package commands

import (
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// These programs try the corners of the parser and the standard library. Their errors are compared word for word, with the lines that they name.
func TestLuasCornersAreTheSameAsInValkey(t *testing.T) {
	t.Parallel()
	theirs := e2e.StartRedisAs(t, valkeyServer)
	ours := startSite(t, lab.Config{Nodes: 1, Groups: 1})
	for name, form := range map[string]string{
		"patterns": `return try(function() local s, p = $subject, $item .. $item .. $item .. $item return $search end)`,
		"formats":  `return try(function() return string.format("<%" .. $flags .. $width .. $verb .. ">", $formatted) end)`,
		"lengths":  `local t = $start $edit $edit $edit $edit $edit $edit $edit $edit return log`,
		"ties":     `t = {} for i = 1, $size do t[i] = {a = i * $stride % 7, i} end table.sort(t, function(x, y) return x.a < y.a end) return show(unpack(t))`,
		"mistakes": `return {unpack(try(function(...) local a, b = $odd, $odd ; $mistake end), 1, 2)}`,
		"syntax":   `do return end do $piece $piece $piece $piece end`,
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range *seeds {
				random := rand.New(rand.NewPCG(seed, 3))
				var evals [][]string
				for range 20 {
					source := strings.ReplaceAll(drawLua(random, form, 3), "¶", "\n")
					evals = append(evals, []string{"EVAL", luaPrelude + source, "0"})
				}
				compareScript(t, ours, theirs, seed, evals)
			}
		})
	}
}

func init() {
	maps.Copy(luaGrammar, map[string]string{
		"subject": `"" | "aab" | "a1 b22,(c(d))" | "x-y]^%$" | "ab\0ab" | "THE end.\n" | 1001`,
		"item": `"" | "" | "a" | "." | ".-" | ".*" | "a?" | "%a+" | "%W*" | "%d" | "%s" | "%p" | "%u" | "%z" | "%x-" | "(" | ")" | "(.)" | "(%a*)" | "()" | "%1" | "%2" | "%0" | "^" | "$" |
			"%" | "%%" | "[a-c]+" | "[^%s,]*" | "[]^]" | "[^]]" | "[a-]" | "[%]-a]" | "[" | "%b()" | "%b" | "%f[%a]" | "%f[%z]" | "%f" | "-" | "*" | "\0"`,
		"search": `string.find(s, p) | string.find(s, p, $small) | string.find(s, p, $small, true) | string.match(s, p, $small) | string.gsub(s, p, $replacement) |
			string.gsub(s, p, "%2%", $small) | string.gsub(s, p, function(...) log[#log + 1] = show(...) return #log > 1 and #log end), log |
			(function() for a, b in string.gmatch(s, p) do log[#log + 1] = show(a, b) end return log end)()`,

		"flags":     `"" | "" | "-" | "0" | "+" | " " | "#" | "-0" | "+0" | "#0" | "------"`,
		"width":     `"" | "" | "3" | "12" | ".0" | "." | ".3" | "9.4" | ".20" | "100"`,
		"verb":      `"d" | "i" | "u" | "o" | "x" | "X" | "c" | "e" | "E" | "f" | "g" | "G" | "s" | "q" | "y"`,
		"formatted": `0 | 1 | -1 | 65 | 0.5 | -2.5 | 1e-5 | 123456.789 | 100000 | 1e15 | 2^63 | 1e100 | 1/0 | -1/0 | "12" | "a\0b" | ("x"):rep(100) | nil | {}`,

		"start": `{} | {1, 2, 3} | {1, nil, 3} | {nil, 2} | {1, 2, 3, 4, 5} | {unpack({1, 2, nil, 4}, 1, 6)}`,
		"edit": `t[#t + 1] = 1 log[#log + 1] = #t | if #t > 0 then t[#t] = nil end log[#log + 1] = #t | table.insert(t, 1, #log) log[#log + 1] = show(t) | log[#log + 1] = show(table.remove(t, 1)) |
			table.insert(t, #log) | log[#log + 1] = show(table.remove(t)) | for i = #t + 1, #t + $size do t[i] = i end log[#log + 1] = #t`,
		"size": `0 | 1 | 2 | 3 | 4 | 5 | 9 | 20 | 57`, "stride": `0 | 1 | 2 | 3 | 6`,

		"odd": `nil | true | 1 | "2" | "x" | {} | {{}} | cjson.null`,
		"mistake": `return a + ¶ b | return -a | return #a | return a .. ¶ b .. "x" | return a < b | return a >= 1 | return t.x ¶ .y | return a[1][b] | a.x = ¶ 1 | t[a] = b | a() | t.f( ¶ a) | a:m() | s:m() |
			return (function() return a.x.y ¶ end)() | return missing | missing = a | string.x = 1 | for i = a, b ¶ do break end | for k in a ¶ do end | for k, v, w in ipairs(a) do return w end |
			error(a, $small) | (function() ¶ error("up", 2) end)() | assert(a, b) | assert() | return select(a, b) | return s:rep(a) | return s.rep(a, b) | return ({rep = s.rep}):rep(2) |
			local f = string.sub return f(a, b) | return pcall(string.byte, a, b) | return tonumber(a, b) | return next(a, b) | return rawget(a, b) | rawset(a, b, 1) | setmetatable(a, b) |
			return table.concat({a, b}, a) | table.insert(t, a, b) | table.insert(t) | return table.remove(t, a) | table.sort({a, b, a}) | table.sort(t, a) | return math.max(a, b) | return math.modf(a) |
			table.sort({1, 2, 3, 4, 5}, function() return true end) | return string.char(a, 256) | return unpack(a, b) | return s:gsub(".", a) | return s:gsub(".", {a = a}) | return cjson.decode(a) |
			coroutine.yield() | return coroutine.resume(coroutine.create(function() return pcall(coroutine.yield) end)) | coroutine.wrap(function() ¶ error(a) end)() | coroutine.create(a) |
			local co = coroutine.wrap(function() end) co() co() | return xpcall(function() ¶ return a.x.y end, tostring) | return xpcall(error, error) | return bit.band(a, b)`,

		"piece": `x | x | = | 1 | ( | ) | , | . | : | ; | ¶ | ¶ | local | function | end | if | then | else | for | in | do | while | repeat | until | break | return | not | and | ... | .. | { | } | [ | ] |
			"s" | "open | '\300' | '\¶' | [[¶]] | [=[ | [= | --[[ | -- | 1x | 0x | 1..2 | 1e+ | ~ | ~= | # | x() | x = 1 | local function f() | for i = 1, 2 do | if x then`,
	})
}
