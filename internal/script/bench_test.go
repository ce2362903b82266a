package script

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/lab/scripted"
)

var workloads = []struct {
	name, source string
	value        string // What the key holds.
	args         string
	want         int64
}{
	{name: "empty", source: `return 1`, want: 1},
	{"bench", scripted.Source, "held:k3:ann", "ifeq held:k3:ann 0 sold:k3:ann", 1}, // This is what tappet bench --scripts sends.
	{"release", `if redis.call("get",KEYS[1])==ARGV[1] then return redis.call("del",KEYS[1]) end return 0`, "held:k3:ann", "held:k3:ann", 1},
	{"confirm", `for _,k in ipairs(KEYS) do if redis.call("get",k)~=ARGV[1] then return 0 end end
		for i,k in ipairs(KEYS) do redis.call("set",k,ARGV[i+1]) end return 1`, "held:k3:ann", "held:k3:ann sold:k3:ann", 1},
	{"limiter", `local key,now,span,most="{k}z",tonumber(ARGV[1]),tonumber(ARGV[2]),tonumber(ARGV[3])
		redis.call("zremrangebyscore",key,0,now-span) local n=redis.call("zcard",key) if n>=most then return 0 end
		redis.call("zadd",key,now,now..":"..ARGV[4]) redis.call("pexpire",key,span) return most-n-1`, "", "1799389253411 60000 100 req7", 99},
	{"seats", `local map,width,want=redis.call("get",KEYS[1]),tonumber(ARGV[1]),tonumber(ARGV[2])
		local best,cost,run=0,1e9,0
		for i=1,#map do local col=(i-1)%width if col==0 then run=0 end
			if string.byte(map,i)==48 then run=run+1 else run=0 end
			if run>=want then local c=math.abs(col-want/2-width/2)+math.floor(i/width) if c<cost then best,cost=i-want,c end end end
		redis.call("setrange",KEYS[1],best,string.rep("1",want)) return best`, strings.Repeat("01100000011", 91)[:1000], "40 4", 59},
	// These are the worst cases, with no commands.
	{name: "loop", source: `local n=0 for i=1,1000 do n=n+i end return n`, want: 500500},
	{name: "fib", source: `local function f(n) if n<2 then return n end return f(n-1)+f(n-2) end return f(15)`, want: 610},
	{name: "library", source: `local t={} for i=1,100 do table.insert(t,(("k:%d"):format(i*37%100):gsub(":","-"))) end
		table.sort(t) return #table.concat(t)`, want: 390},
}

// BenchmarkScripts includes their commands, as Valkey's usec_per_call does.
func BenchmarkScripts(b *testing.B) {
	for _, w := range workloads {
		b.Run(w.name, func(b *testing.B) {
			st := newStore()
			st.measure(b, st.batch(load(w.source), strings.Fields(w.args)...), w.value, w.want)
		})
	}
}

// measure runs a batch again and again, with the same value in its key.
func (st *store) measure(b *testing.B, batch command.Batch, value string, want int64) {
	st.eval(`redis.call("set","k",ARGV[1])`, value)
	overlay := kv.NewOverlay(st.state)
	var runner command.Runner
	var r command.Reply
	b.ReportAllocs()
	for b.Loop() {
		draft := overlay.Draft(st.state.Now() + 1)
		runner.Run(draft, &batch, command.Clocks{Wall: 1}, &r)
		draft.Discard()
	}
	if r.First().Int != want {
		b.Fatalf("%+v", r.First())
	}
}
