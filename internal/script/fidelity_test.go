package script

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// The replies that these tests want are Valkey's.

func TestNilStandsForAnOptionalArgument(t *testing.T) {
	newStore().play(t, `
		return {("a.b"):find(".", nil, true)} -> *2 2 2
		return {("abc"):sub(2, nil), ("abc"):match("b", nil), ("abc"):byte(nil), ("abc"):byte(2, nil)} -> *4 bc b 97 98
		return {("a:b:c"):gsub(":", "-", nil)} -> *2 a-b-c 2
		return {table.concat({1, 2}, nil, nil, nil), table.remove({3}, nil), tonumber("4", nil), unpack({5}, nil, nil)} -> *4 12 3 4 5
		error("no", nil) -> -ERR user_script:1: no…
		return ("abc"):sub(1, false) -> -ERR user_script:1: bad argument #2 to 'sub'…`)
}

func TestAnInfiniteScoreIsANumber(t *testing.T) {
	newStore().play(t, `
		return table.concat({"inf" - 5, 1 + "+inf", "-inf" * "2", 1 / "inf", -"inf", "inf" ^ 2}, " ") -> inf inf -inf 0 -inf inf
		return table.concat({math.min("inf", 7), math.max("-inf", "3"), math.abs("-inf"), math.floor("inf"), tonumber("+inf", 10)}, " ") -> 7 3 inf inf inf
		return ("%.0f %s 100%%"):format("+inf", "+inf") -> inf +inf 100%
		for i = 1, "inf" do if i == 3 then return i end end -> 3
		return "1" + setmetatable({}, {__add = function(a) return a .. "!" end}) -> 1!
		return "seat" + 1 -> -ERR user_script:1: attempt to perform arithmetic on a string value…
		return "1" + nil -> -ERR user_script:1: attempt to perform arithmetic on a nil value…`)
}

func TestLongBracketsMayHoldOpeningOnes(t *testing.T) {
	newStore().play(t, `
		--[[ It gives [[seat, buyer], ...] ]] return 1 -> 1
		return [[a[[b]=]c]=]] -> a[[b]=]c]=
		return [[a[[b -> -ERR Error compiling script…`)
}

func TestPowersAndLogarithmsRoundAsInC(t *testing.T) {
	newStore().play(t, `
		return {math.ceil(10000 * 0.9^4), math.ceil(10000 * math.pow(0.9, "4")), math.floor(8^(1/3))} -> *3 6561 6561 2
		return {math.floor(math.log10(1e15)), math.ceil(math.log(9) / math.log(3))} -> *2 15 2
		return {-2^2, 2^3^2, 2^-1*4, (-2)^3, 2^2 .. "", #"ab"^1} -> -ERR user_script:1: attempt to perform arithmetic on a string value…
		return {-2^2, 2^3^2, 2^-1*4, (-2)^3, 2^2 .. "!", unpack({2, 5})^unpack({3, 7})} -> *6 -4 512 2 -8 4! 8
		return setmetatable({}, {__pow = function(_, n) return n end})^3 -> 3`)
}

func TestAnglesRoundAsInC(t *testing.T) {
	newStore().play(t, `
		return {math.sin(math.pi) == 1.2246467991473532e-16, math.acos("0.9999999") == 0.00044721359910904126} -> *2 1 1
		return {math.floor(math.tan(math.pi / 4)), math.floor(math.deg(math.atan2(1, "-1")))} -> *2 0 135
		return math.atan2(1) -> -ERR user_script:1: bad argument #2 to 'atan2'…`)
}

func TestArgumentsShowNothingOfEarlierScripts(t *testing.T) {
	st := newStore()
	for range 4 {
		st.eval(`return #ARGV`, make([]string, 8)...)
	}
	if got := st.eval(`ARGV[2] = nil return {unpack(ARGV, 3)}`, "a", "b", "c"); got != "*1 c" {
		t.Errorf("a list with a hole gave %s", got)
	}
	for _, source := range []string{
		`ARGV.secret = 1 ARGV.secret = nil`,
		`ARGV["secret"] = 1`,
		`_G["AR" .. "GV"].secret = 1`,
		`local function unpack(t) t.secret = 1 end unpack(ARGV)`,
		`for _, ipairs in next, {rawset} do ipairs(ARGV, "secret", 1) end`,
		`local t = {["unpack"] = rawset} t.unpack(ARGV, "secret", 1)`,
		`local _, t = ipairs(ARGV) t.secret = 1`,
	} {
		for range 4 {
			st.eval(source)
		}
		st.play(t, `
			return tostring((pcall(next, ARGV, "secret"))) -> false
			return ARGV["secret"] -> nil`)
	}
}

func TestALongChainOfPowersCompiles(t *testing.T) {
	for _, base := range []string{"1", "one", "t[1]"} {
		newStore().play(t, "local one, t = 1, {1} return 2^3^"+strings.Repeat(base+"^", 180)+"unpack({7, 0}) -> 8")
	}
	newStore().play(t, `local two = 2 return {2^1^two^3^-1^2, 2^3^unpack({2, 0}), 2^two^3^1} -> *3 2 512 256`)
}

// B3092.
func TestAScriptFindsWhatIsLeftOfADebuggerAndCanAskForAGlobal(t *testing.T) {
	newStore().play(t, `
		return {select("#", redis.debug("seat", 1)), tostring(redis.breakpoint())} -> *2 0 false
		return {type(rawget(_G, "cmsgpack")), type(rawget(_G, "KEYS")), type(rawget(_G, "absent")), type(rawget(_G, 1))} -> *4 table table nil nil
		local before, kept = gcinfo(), ("x"):rep(500000) return {before >= 0, gcinfo() - before > 400} -> *2 1 1`)
}

func TestAFunctionCanBeDumped(t *testing.T) {
	known.Bug(t, 3092, "attempt to call field 'dump'")
	newStore().play(t, `return type(string.dump(function() end)) -> string`)
}
