package script

import (
	"flag"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

var child = flag.String("child", "", "run only this runaway, in this process")

// want is a part of the error. An empty one allows any end.
type runaway struct{ name, want, source string }

const (
	late, full, large, deep = "out of time", "out of memory", "too large", "stack overflow"

	big    = `local s=string.rep("x",1e6) `
	many   = `local s,t=string.rep("x",1e6),{} for i=1,1000 do t[i]=s end `
	digits = `local s,x=string.rep("0",1e6) `                 // slow to turn into a number
	tiny   = `local t={} for i=1,15000 do t[i]="5e-324" end ` // so is each of these
	cycle  = `local t={} for i=1,15e4,3 do t[i]=1 t[i+1]=1 t[i+2]=1 end t[1]=t `
)

var rep = strings.Repeat

var runaways = []runaway{
	{"loop", late, `while true do end`},
	{"pcall-loop", late, `while true do pcall(function() while true do end end) end`},
	{"tailcall", late, `local function f() return f() end return f()`},
	{"fib", late, `local function f(n) if n<2 then return n end return f(n-1)+f(n-2) end return f(60)`},
	{"pattern", late, `return string.find(string.rep("a",60),string.rep("a-",12).."b")`},
	{"recursion", deep, `local function f() return 1+f() end return f()`},
	{"native-rec", deep, `local function f() return (string.gsub("a","a",f)) end return f()`},
	{"index-rec", deep, `local t=setmetatable({},{__index=function(t,k) return t[k]+1 end}) return t.a`},
	{"deep-pattern", large, `return string.find(string.rep("a",3e6),string.rep("a?",3e6))`},
	{"deep-source", large, "return " + rep("{", 500000) + rep("}", 500000)},
	{"rep", large, `return #string.rep("x",1e9)`},
	{"doubling", large, `local s="x" while true do s=s..s end`},
	{"wide-concat", large, `local s=string.rep("x",1e7) return #(s` + rep("..s", 99) + ")"},
	{"table", full, `local t={} for i=1,1e10 do t[i]=i end`},
	{"tables", full, `local t={} for i=1,1e10 do t[i]={i} end`},
	{"sparse", "1", `local t={} t[60000000]=1 return 1`},
	{"tconcat", large, many + `return #table.concat(t)`},
	{"format", large, many + `return #string.format(string.rep("%s",1000),unpack(t))`},
	{"gsub0", large, `return #string.gsub(string.rep("x",1e6),".+",string.rep("%0",1000))`},
	{"gsub", large, `return #string.gsub(string.rep("x",1000),".",string.rep("y",1e6))`},

	// These aim at the guards themselves.
	{"hidden-concat", large, big + "return #(s" + rep("--[=[]]\"]=]..--\rs", 160) + ")"},
	{"caught-method", large, `while true do pcall(("").rep,"x","1e9") end`},
	{"gsub-table", large, big + `return #s:gsub(".",setmetatable({},{__index={x=s}}))`},
	{"separator", large, big + `local t={} for i=-999,0 do t[i]=1 end return #table.concat(t,s,"-999",0)`},
	{"sort", late, big + `local a,b,t=s.."a",s.."b",{} for i=1,5e4 do t[i]=i%2==0 and a or b end table.sort(t)`},
	{"sort-builtin", late, digits + `local t={} for i=1,5e4 do t[i]=s end table.sort(t,string.byte)`},
	{"foreach-builtin", late, digits + `local t={} for i=1,5e4 do t[i]=s end table.foreach(t,string.byte)`},
	{"foreachi-builtin", late, digits + `local t={} for i=1,5e4 do t[i]=s end table.foreachi(t,string.byte)`},
	{"sparse-remove", late, `local t={1,2,nil,4} for i=1,70 do t["k"..i]=1 end for i=28,0,-1 do t[5*2^i]=1 end assert(#t>1e9) table.remove(t,1)`},
	{"negative-insert", late, `table.insert({},-2^31,1)`},
	{"many-numerals", late, digits + `local t={} for i=1,9000 do t[i]=s end return math.max(unpack(t))`},
	{"tiny-numerals", late, tiny + `while true do math.max(unpack(t)) end`},
	{"tiny-characters", late, tiny + `while true do string.char(unpack(t)) end`},
	{"tiny-formats", late, tiny + `while true do ("%d"):rep(#t):format(unpack(t)) end`},
	{"exact-formats", late, `local t={} for i=1,15000 do t[i]=5e-324 end while true do ("%.30e"):rep(#t):format(unpack(t)) end`},
	{"builtin-metamethod", late, cycle + `setmetatable(t,{__unm=table.maxn}) while true do local _={` + rep("-t,", 100) + `} end`},
	{"plain-find", large, big + `local a,b="w","y" for i=1,8 do a,b=a..b,b..a end return s:find(s:sub(5e5)..a,1,true)`},
	{"long-class", large, big + `return s:find("["..("y"):rep(1e6).."]")`},
	{"gmatch", late, `for _ in ("b"..("a"):rep(60)):gmatch(("a-"):rep(12).."b") do end`},
	{"gsub-function", late, `return ("b"..("a"):rep(60)):gsub(("a-"):rep(12).."b",function() end)`},
	{"brief-searches", late, `local s=("a"):rep(40) while true do s:find("a-a-b") s:find("a-a-b") s:find("a-a-b") s:find("a-a-b") end`},
	{"unpack", late, `local u,t,n,f=unpack,{},1.5e5,type while true do f(u(t,1,n)) f(u(t,1,n)) f(u(t,1,n)) end`},
	{"slow-builtins", late, big + `local u=string.upper while true do u(u(u(u(u(u(u(u(u(u(u(u(u(u(s)))))))))))))) end`},
	{"shorter-numerals", late, `local s=("0"):rep(65536) return s` + rep("+s", 50000)},
	{"long-literal", late, `local s,x="` + rep("0", 100_000) + `" while true do x=s` + rep("+s", 100) + ` end`},
	{"captures", "", big + `return #{s:match(("(."):rep(32)..".*"..(")"):rep(32))}`},
	{"straight-line", late, digits + rep("x=s+s ", 20000)},
	{"skipped-polls", late, digits + rep("if not s then "+rep("x=1 ", 20)+"end x=s+s ", 1000)},
	{"one-expression", late, digits + "return s" + rep("+s", 50000)},
	{"power-chain", late, digits + rep("x=s"+rep("^s", 150)+" ", 10)},
	{"nested-sum", late, digits + rep("x="+rep("s+(", 90)+"s"+rep(")", 90)+" ", 10)},
	{"unwinding", late, digits + `local function f(n) if n==0 then return 0 end return f(n-1)+s+s end return f(5000)+1`},
	{"coroutines", full, `local t={} local function f(n) if n>0 then f(n-1) end coroutine.yield() end
		for i=1,1e9 do t[i]=coroutine.wrap(f) t[i](5000) end`},
	{"handler", full, `xpcall(error,function() local t={} for i=1,1e10 do t[i+.5]=i end end)`},
	{"fill-argv", full, `local t,i=ARGV,0 repeat i=i+1 t[i]=i until false`},
	{"reply-bomb", "stack limit", `local t={} for i=1,60 do t={t,t} end return t`},
	{"most-jumps", "nil", "local a return a" + rep(" or a", 26000)},
	// The same ideas as above, made small enough to pass the size limits.
	{"deep-source-2", "syntax levels", "return " + rep("{", 60000) + rep("}", 60000)},
	{"deep-pattern-2", late, `return ("a"):rep(1e6):find(("a?"):rep(2000).."b")`},

	// These aim at the fuel, and at the walk that adds up the live data.
	{"long-returns", late, `local x=1 local function f(n) if n>0 then f(n-1) end ` + rep("x=x+x ", 20000) + `end while true do f(19000) end`},
	{"long-keys", late, big + `local t={} for i=1,8 do t[s..i]=1 end s=s..9 while true do local _=t[s] end`},
	{"long-equals", late, big + `local z=s:upper():lower() while s==z do end`},
	{"emptied-table", late, `local t={} for i=1,2e5 do t[i]=1 end for i=1,2e5 do t[i]=nil end while true do next(t) for _ in pairs(t) do end end`},
	{"churn", late, `local t={} for i=1,65535 do t[-i]=1 end for i=65536,1e9 do t[-i]=1 t[65535-i]=nil end`},
	{"full-heap", late, `local t={} for i=1,1e5 do t[i]={} end while true do local _=("x"):rep(1e6) end`},
	{"many-dots", late, `local function f(...) while true do local _={...} end end f(unpack({},1,1.5e5))`},
	{"long-mode", late, big + `local m,t={__mode=s},{} for i=1,3e4 do t[i]=setmetatable({},m) end while true do local _=s..1 end`},
	{"wide-recursion", full, big + `local function f(n) return {s..n,f(n+1)} end return f(1)`},
	{"held-by-closures", full, big + `local f for i=1,1000 do local g,x=f,s..i f=function() return g,x end end`},
	{"held-by-gmatch", full, big + `local t={} for i=1,1000 do t[i]=(s..i):gmatch(".") end`},
	{"held-by-gsub", full, big + `local function f() local first=true return ("ab"):gsub(".",function() if first then first=false return s end return f() end) end f()`},
	{"held-by-parts", "1000", big + `local t={} for i=1,1000 do t[i]=(s..i):sub(1,30) end return #t`},
	{"held-by-the-pool", "120", big + `local t={} for i=1,120 do t[i]={} end for i=1,120 do for j=1,8 do t[i][j]=s..j end t[i]=0 end return #t`},
	{"long-chain", "nil value", "local a={} return a" + rep(".b", 60000)},

	// These use Redis's libraries.
	{"commands", late, `while true do redis.pcall("get","k") end`},
	{"wide-command", large, many + `return redis.pcall("mset",unpack(t))`},
	{"wide-reply", "16 MiB", many + `return t`},
	{"wide-read", "16 MiB", big + `redis.call("set","k",s) local t={} for i=1,1000 do t[i]="k" end redis.pcall("mget",unpack(t))`},
	{"json-bomb", large, `local t={} for i=1,60 do t={t,t} end return cjson.encode(t)`},
	{"json-cycle", late, cycle + `while true do pcall(cjson.encode,t) end`},
	{"pack-cycle", late, cycle + `t[1]=1 while true do cmsgpack.pack(t) end`},
	{"pack-cycle-2", large, cycle + `cmsgpack.pack(t)`},
	{"json-sparse", large, `cjson.encode_sparse_array(false,0) return cjson.encode({[1e9]=1})`},
	{"json-depth", deep, `cjson.decode_max_depth(1e9) return cjson.decode(("["):rep(1e6))`},
	{"pack-bomb", large, `local t={} for i=1,16 do t={t,t,t,t,t,t} end return cmsgpack.pack(t)`},
	{"unpack-depth", deep, `return cmsgpack.unpack(("\145"):rep(1e6))`},
	{"unpack-length", "Missing bytes", `return cmsgpack.unpack("\221\255\255\255\255")`},
	{"bit-numerals", late, digits + `local t={} for i=1,7000 do t[i]=s end return bit.bor(unpack(t))`},
	{"struct", large, many + `return struct.pack(("s"):rep(1000),unpack(t))`},
	{"error-text", late, `local s="a "..("\n"):rep(1e6) while true do redis.error_reply(s) end`},
}

// Each script has a process of its own, so that its peak memory and its use of the processor can be read.
// Those that are not meant to run out of time get plenty, so that only their own guard can stop them.
func TestRunawaysAreStopped(t *testing.T) {
	for _, r := range runaways {
		if *child == r.name {
			r.run(t)
		}
		if *child != "" {
			continue
		}
		t.Run(r.name, func(t *testing.T) {
			t.Parallel()
			process := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestRunawaysAreStopped$", "-test.timeout=30s", "-child="+r.name)
			process.Env = append(os.Environ(), "GOMAXPROCS=2")
			if out, err := process.CombinedOutput(); err != nil {
				t.Fatalf("%v: %.1000s", err, out)
			}
			used := process.ProcessState
			if peakKiB := used.SysUsage().(*syscall.Rusage).Maxrss; runtime.GOOS == "linux" && peakKiB > 150<<10 {
				t.Errorf("it took %d MiB", peakKiB>>10)
			}
			if r.want == late && used.UserTime() > 400*time.Millisecond { // Followers would stand for election.
				t.Errorf("it ran for %v", used.UserTime())
			}
		})
	}
}

func (r runaway) run(t *testing.T) {
	st := newStore()
	if r.want == late {
		st.allowed = placement.ScriptTimeDefault
	}
	if got := st.eval(r.source); !strings.Contains(got, r.want) {
		t.Errorf("got %.200s, want %s", got, r.want)
	}
	newStore().play(t, pristine)
}
