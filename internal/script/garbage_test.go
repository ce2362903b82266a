package script

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/base/arena"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/format"
)

func TestCommonScriptsMakeNoGarbage(t *testing.T) {
	if arena.Checked {
		t.Skip("this build moves a page at every change")
	}
	for _, source := range []string{
		`redis.call("hset",KEYS[1],"a",1,"b",2) redis.call("hincrby",KEYS[1],"n",1) redis.call("hdel",KEYS[1],"a") return redis.call("hlen",KEYS[1])`,
		`redis.call("hset",KEYS[1],"a",1,"b",2) redis.call("hpexpire",KEYS[1],10000,"fields",1,"a") return 2`,
		`redis.call("sadd",KEYS[1],1,2,3) redis.call("srem",KEYS[1],2) return redis.call("scard",KEYS[1])`,
		`redis.call("zadd",KEYS[1],1,"a",2,"b",3,"c") redis.call("zrem",KEYS[1],"a") return redis.call("zcard",KEYS[1])`,
		`redis.call("set",KEYS[1],cjson.encode({seats={1,2}}),"px",1000) return #cjson.decode(redis.call("get",KEYS[1])).seats`,
	} {
		st := newStore()
		batch, overlay := st.batch(load(source)), kv.NewOverlay(st.state)
		var runner command.Runner
		var r command.Reply
		runner.WriteAt(format.Fourth)
		run := func() {
			draft := overlay.Draft(st.state.Now() + time.Microsecond)
			runner.Run(draft, &batch, command.Clocks{Wall: 1e12}, &r)
			draft.Admit()
			st.state.Apply(overlay.Seal())
			overlay.Trim()
		}
		allocations := testing.AllocsPerRun(1, run)
		for range 100 { // Buffers grow at first, and the race detector has some machines thrown away.
			allocations = min(allocations, testing.AllocsPerRun(1, run))
		}
		if allocations > 0 || r.First().Int != 2 {
			t.Errorf("%s\nmade %v objects, and gave %+v", source, allocations, r.First())
		}
	}
}
