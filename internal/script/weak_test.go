package script

import (
	"strings"
	"testing"
)

// The collector reads a metatable's whole __mode once for each of its tables, and cannot be interrupted.
func TestNoMetatableGetsALongMode(t *testing.T) {
	const head = `local long, name, m, x = ("x"):rep(1000), "__" .. "mode", {} local t = setmetatable({}, m) `
	st := newStore()
	for _, source := range []string{
		head + `m.__mode = long`,
		head + `m[name] = long`,
		head + `x = 1 m[x] = (function() x = name return long end)()`,
		head + `x = t x[name] = (function() x = m return long end)()`,
		head + `m["\95_mode"] = long`,
		head + `x, getmetatable(t)[name], t[1] = unpack({1, long, 2})`,
		head + `;(m).__mode = long`,
		head + `rawset(m, name, long)`,
		head + `pcall(function() m[name] = long end)`,
		head + `m[name] = (function() t[long] = 1 return long end)()`,
		head + `setmetatable({}, {__newindex = m})[name] = long`,
		head + `setmetatable({}, {__mode = long})`,
		head + `setmetatable({}, cjson.decode('{"__mode":"' .. long .. '"}'))`,
		`local m = {} _G["set" .. "metatable"]({}, m) m.__mode = ("x"):rep(1000)`,
	} {
		if got := st.eval(source); !strings.Contains(got, "__mode that is too large") {
			t.Errorf("%s gave %s", strings.TrimPrefix(source, head), got)
		}
	}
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

func TestCheckingAnAssignmentAllocatesNothing(t *testing.T) {
	st := newStore()
	allocations := testing.AllocsPerRun(1, func() {
		st.play(t, `local t, n = setmetatable({}, {}), 0 for i = 1, 50000 do n = n % 9 + 1 t[n] = i end return #t -> 9`)
	})
	if allocations > 25_000 {
		t.Errorf("50,000 assignments made %v allocations", allocations)
	}
}

// The replies are Redis's, but that names what holds a number too.
func TestAFailedAssignmentNamesWhatTheScriptDoes(t *testing.T) {
	newStore().play(t, `
		local t = setmetatable({}, {}) t.seats[1] = 1 -> -ERR user_script:1: attempt to index field 'seats' (a nil value)…
		local t = setmetatable({5}, {}) t[1][1] = 1 -> -ERR user_script:1: attempt to index a number value…
		local t = setmetatable({}, {}) t[1][1] = 1 -> -ERR user_script:1: attempt to index field '?' (a nil value)…
		local t = setmetatable({}, {}) t[1], t.a.b = 1, 2 -> -ERR user_script:1: attempt to index field 'a' (a nil value)…
		local t, u = setmetatable({}, {}) u[1], u = 1, 2 -> -ERR user_script:1: attempt to index local 'u' (a nil value)…
		local t, u = setmetatable({}, {}), false return select(2, pcall(function() u[1] = 1 end)) -> user_script:1: attempt to index upvalue 'u' (a boolean value)
		tostring(setmetatable)[1] = 1 -> -ERR user_script:1: attempt to index a string value…`)
}
