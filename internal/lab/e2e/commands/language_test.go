package commands

import (
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// These programs try the compiler: long expressions, captured variables, lists of values, metamethods and coroutines.
func TestLuasConstructsMeanTheSameAsInValkey(t *testing.T) {
	t.Parallel()
	theirs := e2e.StartRedisAs(t, valkeyServer)
	ours := startSite(t, lab.Config{Nodes: 1, Groups: 1})
	for seed := range *seeds {
		random := rand.New(rand.NewPCG(seed, 2))
		var evals [][]string
		for range 20 {
			evals = append(evals, []string{"EVAL", constructsPrelude + drawLua(random, "$trial $trial $trial return log", 6), "0"})
		}
		compareScript(t, ours, theirs, seed, evals)
	}
}

const constructsPrelude = `local log, u, meta = {}, 7, {}
local function note(...)
	for i = 1, select("#", ...) do
		local v = select(i, ...)
		log[#log + 1] = v ~= v and "nan" or v == 0 and "0" or tostring(v):gsub(":.*", "")
	end
	log[#log + 1] = ";"
	return ...
end
local function bump() u = u + 1 return u end
for event in ("add sub mul div mod unm concat lt eq index newindex call"):gmatch("%a+") do
	meta["__" .. event] = function(...) note(event, ...) return #event end
end
local o, p = setmetatable({}, meta), setmetatable({}, meta)
`

func init() {
	maps.Copy(luaGrammar, map[string]string{
		"trial": `note((pcall(function(...) local a, b, v, t, kept = 1, 2, nil, {5, 6, 7}, {} $do ; $do ; $do ; note(a, b, u, v, t[1], t[2], t.x) for _, f in ipairs(kept) do note(f()) end end, 3, nil, 4)));`,
		"do": `a = b + 1 | note($values) | note($values) | a = $sum | v = $value | u = $sum | a, b = b, a | v, t.x, t[1] = $values | a, t[a], b = $sum, $sum, a | t[a], a = $value, 2 | t[$value or 1] = $value |
			local v, w = $values ; note(w) | local a = $sum | o.x = $value | t = {t[2], $value, x = t[1]} | if $value then $do elseif $value then $do else $do end | if $value then return note($values) end |
			for i = 3, 1, -1 do $do ; kept[#kept + 1] = function() i = i + 1 return i, a end end | for i = "1", 2, 0.5 do i = i * 2 ; note(i) ; if $value then break end end |
			for k, v, w in ipairs({1, $sum}) do kept[#kept + 1] = function() return k, v, w end ; $do end | for k, v in pairs({x = $value}) do note(k, v) end |
			local n = 0 ; repeat local m = n ; n = n + 1 ; kept[#kept + 1] = function() return m end until m > 0 or $value | local w = 0 ; while w < 2 and ($value) do w = w + 1 end ; note(w) |
			local function f(n, ...) if n == 0 then return ... end return f(n - 1, n, ...) end ; note(f(2, $values)) | function t:m(x, ...) return self == t, x, arg.n, arg[1] end ; note(t:m($values)) |
			local co = coroutine.create(function(...) $do ; note(coroutine.yield($values)) return coroutine.yield(...) end) ; for i = 1, 4 do note(coroutine.resume(co, $values)) note(coroutine.status(co)) end`,
		"values": `a | $value | $value, $value | $value, $values | ... | note() | note($values) | (note($values)) | select($sum > 3 and 2 or -1, 1, $values) | unpack({$values}, 1, 3) | pcall(select, 1, $values) |
			(function(x, y) return y, x end)($values) | o($values) | xpcall(function() error({}) end, type) | #{` + strings.Repeat("a, ", 49) + `note($sum, $sum)}`,
		"value": `v | a | nil | false | true | $sum | $sum | (...) | not $value | $value and $value | $value or $value | ($value or $value) and $value | ($value) == ($value) | $sum < $sum | $sum >= $sum | a ~= b |
			o == p | o <= p | o > p | "x" .. a .. o .. b .. 1 | t.x | t[a] | o[$value] | ({$values})[2] | ({x = $value, [1] = 5, $value}).x | ("abc"):sub(a, b) | v` + strings.Repeat(" or t.y and a", 20) + ` or $value`,
		"sum": `a | b | u | 2 | bump() | $sum + $sum | $sum - $sum * 2 | ($sum) % 5 | - $sum | (function() return a end)() | u + bump() | note($sum) | o + a | 2 * o | -o | "3" + a |
			a` + strings.Repeat(" + b - bump()", 18),
	})
}
