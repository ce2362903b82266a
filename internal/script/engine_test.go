package script

import (
	"strings"
	"sync"
	"testing"

	"github.com/harrowgate/tappet/internal/base/arena"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/kv"
)

// churn makes the machine add up the live data, and clear whatever it takes for garbage.
const churn = `for i = 1, 40 do local _ = ("x"):rep(1e6) end `

func TestNothingThatIsInUseIsTakenForGarbage(t *testing.T) {
	newStore().play(t, strings.ReplaceAll(`
		local t = {1} local function get() return t end t = {2} CHURN return get()[1] -> 2
		local function f(...) CHURN return ... end return f({1}, {2}) -> *1 1
		local function f() CHURN return 2 end return {{1}, f(), {3}} -> *3 *1 1 2 *1 3
		local co = coroutine.wrap(function(t) local u = {2} coroutine.yield() CHURN return t[1] + u[1] end) co({1}) CHURN return co() -> 3
		local t = {5} return coroutine.wrap(function() local u = {6} coroutine.wrap(function() CHURN end)() return u[1] end)() + t[1] -> 11
		local t = {{3}, {1}, {2}, {5}, {4}} table.sort(t, function(a, b) CHURN return a[1] < b[1] end) return {t[1][1], t[3][1], t[5][1]} -> *3 1 3 5
		return select(2, xpcall(function() error({7}) end, function(e) CHURN return e[1] end)) -> 7
		local t = setmetatable({}, {__index = {a = {8}}}) KEYS.b = {9} CHURN return t.a[1] + KEYS.b[1] -> 17
		for k, v in pairs({a = {1}}) do CHURN return v[1] end -> 1
		return ("a b"):gsub("%a", function(c) CHURN return c:upper() .. 1 end) -> A1 B1`, "CHURN", churn))
}

func TestATraversalHasTheSameOrderInEveryRun(t *testing.T) {
	newStore().play(t, `
		local t, keys = {z = 1, a = 2}, {} t[2], t.m = 3, 4 t[1] = 5 for i = 1, 9 do t["k" .. i] = i end for k in pairs(t) do keys[#keys + 1] = k end return table.concat(keys, ",") -> 1,2,z,a,m,k1,k2,k3,k4,k5,k6,k7,k8,k9
		local t, keys = {}, {} for i = 6, 1, -1 do t[i] = i end for k in pairs(t) do keys[#keys + 1] = k end return table.concat(keys, ",") -> 1,2,3,4,5,6
		return cjson.encode(cjson.decode('{"z":1,"a":{"y":2,"b":3}}')) -> {"z":1,"a":{"y":2,"b":3}}
		local t = {} return {tostring(t), tostring(type), tostring(t)} -> *3 table: 0x00000001 function: 0x00000002 table: 0x00000001`)
}

func TestEachDefinitionOfAFunctionMakesAnother(t *testing.T) {
	newStore().play(t, `
		local t = {} for i = 1, 2 do local function f() end t[i] = f end return t[1] ~= t[2] -> 1
		local function make() local function f() end return f end return make() ~= make() -> 1
		local function f() return f end local g = f return f() == g -> 1`)
}

func TestThreadsShareAScript(t *testing.T) {
	s := load(`local call = redis.call local function twice(n) return 2 * n end local t = {twice, string, cjson.decode("[1]")} ` + churn + `
		return t[1](call("incr", KEYS[1])) + t[3][1]`)
	var threads sync.WaitGroup
	for range 4 {
		threads.Go(func() {
			st := newStore()
			for n := range int64(5) {
				var r command.Reply
				if commandtest.Run(st.state, st.batch(s), 1e12, &r); r.First().Int != 2*n+3 {
					t.Errorf("run %d gave %+v", n, r.First())
				}
			}
		})
	}
	threads.Wait()
}

func TestAShortScriptLeavesGoNoGarbage(t *testing.T) {
	if arena.Checked {
		t.Skip("this build's walks of the heap allocate")
	}
	st := newStore()
	batch, overlay := st.batch(load(`local n, t = 0, {}
		local function add(v) n = n + 1 t[n] = {name = KEYS[1] .. v} end
		for i = 1, 10 do add(i) end
		return #cjson.encode(t)`)), kv.NewOverlay(st.state)
	var runner command.Runner
	var r command.Reply
	allocations := testing.AllocsPerRun(100, func() {
		draft := overlay.Draft(1)
		runner.Run(draft, &batch, command.Clocks{Wall: 1}, &r)
		draft.Discard()
	})
	if r.First().Int != 142 || allocations > 10 { // The race detector has some machines thrown away.
		t.Errorf("it gave %+v, with %v allocations", r.First(), allocations)
	}
}

func TestTheCheckedBuildWalksTheHeapAtEveryCall(t *testing.T) {
	want := map[bool]string{true: "nil", false: "table"}[arena.Checked]
	newStore().play(t, `local weak = setmetatable({}, {__mode = "v"}) local function fill() weak[1] = {} end fill() type(0) return type(weak[1]) -> `+want)
}
