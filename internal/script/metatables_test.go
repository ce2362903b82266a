package script

import (
	"testing"

	"github.com/harrowgate/tappet/internal/base/arena"
)

func TestAWeakTableLosesOnlyGarbage(t *testing.T) {
	newStore().play(t, `
		local kept = {7} local t = setmetatable({{}, kept, "s", a = {}, b = kept}, {__mode = "v"}) `+churn+`return {type(t[1]), t[2][1], t[3], type(t.a), t.b[1]} -> *5 nil 7 s nil 7
		local kept = {} local t = setmetatable({[{}] = 1, [kept] = {2}}, {__mode = "k"}) `+churn+`t[{}] = nil return {next(t) == kept, t[kept][1], type(next(t, kept))} -> *3 1 2 nil
		local t = setmetatable({}, {__mode = "v"}) for i = 1, 100 do t[i] = {("x"):rep(1e6)} end return 1 -> 1`)
}

func TestAScriptWithMetatablesAssignsAsAnyOther(t *testing.T) {
	newStore().play(t, `
		local m = {} local t = setmetatable({}, m) m.__mode = "kv" m["__index"] = {a = 1} return {m.__mode, t.a} -> *2 kv 1
		local t, i = setmetatable({1, 2}, {}), 1 t[i], t[i + 1], i = t[i + 1], t[i], 5 return {t[1], t[2], i} -> *3 2 1 5
		local t = setmetatable({{}}, {}) t[#t][("a b"):match("(.) (.)")] = 1 return t[1].a -> 1
		local t = setmetatable({}, {__newindex = function(t, k, v) rawset(t, k, v + 1) end}) t["a" .. 1] = 1 return t.a1 -> 2
		local t = setmetatable({}, {}) t[t.none] = 1 -> -ERR user_script:1: table index is nil…
		_G["x"] = 1 -> -ERR user_script:1: Attempt to modify a readonly table…`)
}

// The replies are Valkey's.
func TestAnAssignmentReadsItsTableWhenLuaDoes(t *testing.T) {
	const head = `local old, new = setmetatable({}, {}), {} `
	st := newStore()
	for body, want := range map[string]string{
		`local t = old local function f() t = new return 1 end t[1] = f()`:                              "0 1",
		`local t = old local function f() t = new return 1 end t[f()] = 1`:                              "0 1",
		`local t = old local function f() t = new return 1 end ((t))[1] = f()`:                          "0 1",
		`local t = old local function f() t = new return 1 end t[1], t = f(), nil`:                      "1 0",
		`local t = old local function f() t = new return 1 end t[f()], t = 1, nil`:                      "0 1",
		`local t = old local function f() t = new return 1, 2 end (t)[f()], t = 1, nil`:                 "0 1",
		`local t = old local function f() t = new return 1 end t, t[1] = nil, f()`:                      "0 1",
		`local t = old local function f() t = new return 1 end pcall(function() t[1] = f() end)`:        "1 0",
		`local t = old pcall(function() do local t end t[1] = (function() t = new return 1 end)() end)`: "1 0",
		`for _, t in ipairs{old} do t[1] = (function() t = new return 1 end)() end`:                     "0 1",
		`pcall(function(a, t, ...) t[1] = (function() t = new return 1 end)() end, 0, old)`:             "0 1",
		`function old:m() self[1] = (function() self = new return 1 end)() end old:m()`:                 "0 1",
	} {
		if got := st.eval(head + body + ` return #old .. " " .. #new`); got != want {
			t.Errorf("%s gave %s", body, got)
		}
	}
	st.play(t, head+`old = nil old[1] = 1 -> -ERR user_script:1: attempt to index…`)
}

func TestAnAssignmentCopiesItsTableAfterTheTargetsInBetween(t *testing.T) {
	const script = `local old, new, other = setmetatable({}, {}), {}, {} local t = old local function f() t = new return 1 end
		t[1], other[f()], t = 1, 1, nil return #old .. " " .. #new`
	if got := newStore().eval(script); got != "0 1" {
		t.Errorf("the old table and the new one have %s items", got)
	}
}

func TestAnAssignmentAllocatesNothing(t *testing.T) {
	if arena.Checked {
		t.Skip("this build's walks of the heap allocate")
	}
	st := newStore()
	allocations := testing.AllocsPerRun(1, func() {
		st.play(t, `local t, n = setmetatable({}, {}), 0 for i = 1, 50000 do n = n % 9 + 1 t[n] = i end return #t -> 9`)
	})
	if allocations > 25_000 {
		t.Errorf("50,000 assignments made %v allocations", allocations)
	}
}

// The replies are Redis's.
func TestAFailedAssignmentNamesWhatTheScriptDoes(t *testing.T) {
	newStore().play(t, `
		local t = setmetatable({}, {}) t.seats[1] = 1 -> -ERR user_script:1: attempt to index field 'seats' (a nil value)…
		local t = setmetatable({5}, {}) t[1][1] = 1 -> -ERR user_script:1: attempt to index field '?' (a number value)…
		local t = setmetatable({}, {}) t[1][1] = 1 -> -ERR user_script:1: attempt to index field '?' (a nil value)…
		local t = setmetatable({}, {}) t[1], t.a.b = 1, 2 -> -ERR user_script:1: attempt to index field 'a' (a nil value)…
		local t, u = setmetatable({}, {}) u[1], u = 1, 2 -> -ERR user_script:1: attempt to index local 'u' (a nil value)…
		local t, u = setmetatable({}, {}), false return select(2, pcall(function() u[1] = 1 end)) -> user_script:1: attempt to index upvalue 'u' (a boolean value)
		tostring(setmetatable)[1] = 1 -> -ERR user_script:1: attempt to index a string value…`)
}
