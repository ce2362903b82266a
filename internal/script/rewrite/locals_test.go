package rewrite

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	lua "github.com/mmcdole/lunar"
)

// In these programs every call changes the locals, so their results show when each was read.
const (
	shiftingLocals = `local a, b, j, k, log = {}, {}, 1, 2, ""
		local t, u = a, b
		local logged = {__newindex = function(self, key, v) log = log .. (self == a and " a" or " b") .. key .. "=" .. (v == a and "a" or v == b and "b" or v or "-") j = j % 3 + 1 end}
		setmetatable(a, logged) setmetatable(b, logged)
		local function f() t, u, j, k = u, t, k % 3 + 1, j return 2, 3 end
		local function id(v) f() return v end
		`
	theirValues = ` return log, t == a, u == a, j, k`
)

// A capital letter stands for one of its choices. The first of those has no letter of its own.
var grammar = map[string][]string{
	"S": {"t[k] = f()", "F = N", "F, F = N", "F, F, F = N, N, N", "F, F, t = N, N, T", "F, k, F = N, N, N", "u, F, j = T, N, N", "F, k, F, t, k = N, N, N, T, N",
		"k = N", "S S", "id(function() S end)()", "id(function() local k = N S end)()", "id(function() for k = N, 2 do S end end)()", "id(function() repeat local k = N until id(N) end)()"},
	"F": {"t[k]", "T[N]", "T[N]", "T.x", "T.__mode"},
	"T": {"t", "u", "id(T)", "id(nil or T)"},
	"N": {"k", "j", "f()", "1", "(N)", "N + N", "N + N * N", "(N % 3 + 1) ^ j", "k ^ f() % 5", "j ^ (k) ^ id(0) % 5", "(N < N and N or N)", "(N .. '') + 0", "(({[k] = f()})[k] or 1)"},
}

var letter = regexp.MustCompile(`[A-Z]`)

func expand(text string, depth int, random *rand.Rand) string {
	return letter.ReplaceAllStringFunc(text, func(name string) string {
		choices := grammar[name]
		if depth == 0 {
			return choices[0]
		}
		return expand(choices[random.IntN(len(choices))], depth-1, random)
	})
}

func TestARewrittenScriptReadsItsLocalsWhenLuaDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		statement := expand("S", 5, random)
		source := shiftingLocals + statement + theirValues
		rewritten := must(AddPolls(source, func(string) error { return nil })).Source
		want, _ := run(t, must(lua.Compile("=s", source)))
		if got, _ := run(t, must(lua.Compile("=s", rewritten))); got != want || !strings.HasSuffix(want, "false") {
			t.Fatalf("%s gives %s, and without polls %s", statement, got, want)
		}
	}
}
