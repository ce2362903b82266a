package main

import (
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"
)

// The exit statuses of tappet check.
const (
	valid = iota
	invalid
	unusable
	inconclusive
)

// undecidedCores counts the counterexamples that Porcupine ran out of time on. They are evidence of nothing.
var undecidedCores atomic.Int64

func auditChecker() {
	malformed()
	spoiltJepsen()
	each(12000, func(i int) {
		rng := random(1<<32 + uint64(i))
		ops := invent(rng)
		for tries := 0; tries < 10; tries++ {
			// Most keep mutating until they only just break; some stop wherever they are.
			if ops = mutate(rng, ops); i%4 == 0 || search(ops, 50*time.Millisecond) != porcupine.Ok {
				break
			}
		}
		compare(fmt.Sprint("crafted-", i), ops)
	})
	log.Print("checker: the crafted histories are done")
}

// invent makes a legal history with all that a search might get wrong: repeated values, equal times,
// overlapping parties, expiries and unknown outcomes. Each history uses a random part of the format.
func invent(rng *rand.Rand) (ops []*op) {
	const ms = int64(time.Millisecond)
	some := func(all ...string) []string {
		rng.Shuffle(len(all), reflect.Swapper(all))
		return all[:1+rng.IntN(len(all))]
	}
	kinds := append(some("set", "del", "incr", "expire"), "get", pick(rng, "set", "set", "incr"))
	conditions := append(some("absent", "present", "equals", "differs", ""), "")
	seats, values, spread := 1+rng.IntN(3), pick(rng, 2, 4, 1000), pick[int64](rng, 2, 5, 12)
	expiring, unsure := rng.IntN(2) == 0, pick(rng, 3, 8, 1000)
	var s state
	for i := range int64(3 + rng.IntN(pick(rng, 6, 15, 40))) {
		at := (20 + i) * ms
		o := &op{Op: pick(rng, kinds...), Call: at - rng.Int64N(spread)*ms, Return: at + rng.Int64N(spread)*ms}
		o.Keys = some([]string{"k/0", "k/1", "k/2"}[:seats]...)
		if o.Op == "incr" {
			o.Keys, o.By = o.Keys[:1], pick[int64](rng, 1, 1, 2, -1)
		}
		if o.Op == "set" || o.Op == "del" {
			o.If = pick(rng, conditions...)
		}
		if o.If == "equals" || o.If == "differs" {
			o.Expect = pick(rng, "1", "0"+s.cells[seat(o.Keys[0])].value)
			if len(o.Expect) > 1 {
				o.Expect = o.Expect[1:]
			}
		}
		if o.Op == "set" {
			shared := rng.IntN(values)
			for range o.Keys {
				o.Values = append(o.Values, fmt.Sprint(pick(rng, shared, shared, rng.IntN(values))))
			}
			o.KeepTTL = expiring && rng.IntN(5) == 0
		}
		if expiring && !o.KeepTTL && (o.Op == "set" || o.Op == "expire") {
			o.TTL = rng.Int64N(3) * (1 + rng.Int64N(6))
		}
		before := pick(rng, s.aged(at)...)
		s, o.Outcome, o.Saw = before.apply(o)
		if o.Op == "expire" || o.Op != "get" && o.Op != "incr" && rng.IntN(3) > 0 {
			o.Saw = nil
		}
		if rng.IntN(unsure) == 0 {
			o.Outcome, o.Saw, s = "unknown", nil, pick(rng, s, before)
		}
		ops = append(ops, o)
	}
	rng.Shuffle(len(ops), reflect.Swapper(ops))
	return ops
}

// mutate returns a copy with one op changed, in a way that may or may not make it illegal.
func mutate(rng *rand.Rand, ops []*op) []*op {
	i := rng.IntN(len(ops))
	o, other := *ops[i], pick(rng, ops...)
	ops = slices.Clone(ops)
	ops[i] = &o
	switch how := rng.IntN(7); {
	case how < 3 && o.Saw != nil:
		o.Saw = slices.Clone(o.Saw)
		seen := pick(rng, append(slices.Clone(other.Saw), nil)...)
		if other.Values != nil {
			seen = &other.Values[0]
		}
		if seen != nil || o.Op != "incr" {
			o.Saw[rng.IntN(len(o.Saw))] = seen
		}
	case how < 4 && o.TTL > 0:
		o.TTL += pick[int64](rng, 1, 3, 100000)
	case how < 5 && o.If != "" && o.Outcome != "unknown" && o.Outcome != "failed":
		o.Outcome, o.Saw = pick(rng, "ok", "refused"), nil
	case how == 5 && o.Op != "get":
		o.Outcome, o.Saw, o.Return = "failed", nil, max(o.Call, o.Return)
	default:
		o.Call = pick(rng, o.Call, max(o.Call, o.Return), other.Call)
		o.Return = o.Call
	}
	return ops
}

// compare requires that tappet check agrees with Porcupine, and that its counterexample stands on its own.
func compare(name string, ops []*op) {
	truth := search(ops, 200*time.Millisecond)
	if truth == porcupine.Unknown {
		return
	}
	path := writeHistory(filepath.Join(scratch, name+".jsonl"), ops)
	out, status := tappet("check", "--json", "--timeout", "10s", path)
	fine := status == inconclusive || status == valid && truth == porcupine.Ok
	var core porcupine.CheckResult
	if status == invalid && truth == porcupine.Illegal {
		var result struct{ Core []struct{ Line int } }
		check(json.NewDecoder(strings.NewReader(out)).Decode(&result))
		blurred := make([]*op, len(ops)) // outside the core, each write may have happened in its time, or not
		for i, o := range ops {
			blurred[i] = new(*o)
			blurred[i].optional = true
		}
		for _, c := range result.Core {
			blurred[c.Line-1] = ops[c.Line-1]
		}
		core = search(blurred, 20*time.Millisecond)
		fine = core != porcupine.Ok
	}
	if status == inconclusive {
		log.Printf("checker: inconclusive on %s, which Porcupine finds %s", path, truth)
		return
	}
	if truth == porcupine.Illegal {
		sound.expect(status != valid, "%s", path)
	}
	if core == porcupine.Unknown {
		undecidedCores.Add(1)
	} else if status != valid {
		complete.expect(fine, "%s is %s, and got %s", path, truth, out)
	}
	if fine {
		check(os.Remove(path))
	}
}

// mutateHot hides one slightly stale read at a time in the hot key's record, which is beyond Porcupine.
func mutateHot(name string, ops []*op) {
	rng := random(uint64(len(name)))
	for tries, planted := 0, 0; tries < 100 && planted < 3 && len(ops) > 400; tries++ {
		i := 400 + rng.IntN(len(ops)-400)
		mutant, o, earlier := slices.Clone(ops), *ops[i], ops[i-rng.IntN(400)]
		if o.Op != "get" || earlier.Outcome != "ok" {
			continue
		}
		o.Saw, mutant[i] = earlier.Saw, &o
		if _, found := staleRead(mutant); found {
			planted++
			path := writeHistory(filepath.Join(scratch, fmt.Sprint(name, "-hot-", i, ".jsonl")), mutant)
			_, status := tappet("check", "--timeout", "5s", path)
			sound.expect(status != valid, "%s", path)
		}
	}
}

// malformed hides a stale read in files that a lax parser would skip or misread. None may pass.
func malformed() {
	const (
		write = `{"op":"set","keys":["k"],"values":["a"],"call":1,"return":2,"outcome":"ok"}` + "\n"
		read  = `{"op":"get","keys":["k"],"call":5,"return":6,"outcome":"ok","saw":[null]}` + "\n"
	)
	jepsen := func(reader, saw string) string {
		return fmt.Sprintf(`{:process 0, :type :invoke, :f :write, :value 1} {:process 0, :type :ok, :f :write, :value 1}
			{:process %s, :type :invoke, :f :read, :value nil} {:process %[1]s, :type :ok, :f :read, :value %s}`, reader, saw)
	}
	files := []string{write + read[:40], write + "\x00\x00\n" + read, write + "\n\n" + read, write[:len(write)-1] + read,
		write + read[:len(read)-1], "\xef\xbb\xbf" + write + read, "[" + write + "," + read + "]", "\x28\xb5\x2f\xfd" + write, "not a history\n",
		strings.ReplaceAll(write+read, "\n", "\r"),
		// Different values that a decoder might turn into the same replacement character.
		strings.Replace(write, `"a"`, "\"\xff\"", 1) + strings.Replace(read, "null", "\"\xfe\"", 1),
		strings.Replace(write, `"a"`, `"\ud800"`, 1) + strings.Replace(read, "null", `"\ud801"`, 1),
		strings.Replace(write, `"a"`, `""`, 1) + read,
		// A field that is unknown, repeated or meaningless, and a watermark that a later line belies.
		strings.Replace(write, `"call"`, `"ttl":1,"call"`, 1), strings.Replace(write, `"call"`, `"call":0,"call"`, 1),
		strings.Replace(write, `"call"`, `"by":2,"call"`, 1), write + `{"watermark":100}` + "\n" + read,
		jepsen("1", "2"), jepsen("1", `"1"`), jepsen(":c1", "2"), jepsen(`"c1"`, "2"),
	}
	for _, edit := range [][2]string{
		{`,"saw":[null]`, ``}, {`[null]`, `[]`}, {`[null]`, `null`}, {`[null]`, `["a",null]`}, {`"saw"`, `"seen"`},
		{`"return":6,`, ``}, {`"call":5,`, ``}, {`"call":5`, `"call":null`}, {`"return":6`, `"return":0`}, {`"return":2,`, ``},
		{`"call":5,"return":6`, `"call":18446744073709551617,"return":18446744073709551618`},
		{`"call":5,"return":6`, `"call":9223372036854775807,"return":9223372036854775807`},
		{`"call":1,"return":2`, `"call":-9223372036854775808,"return":-9223372036854775808`},
		{`"ok","saw"`, `"OK","saw"`}, {`"ok","saw"`, `"refused","saw"`}, {`"outcome":"ok","saw"`, `"saw"`},
		{`"ok"}`, `"refused"}`}, {`"ok"}`, `"ok","Outcome":"failed"}`}, {`"ok"}`, `"ok","x":{"outcome":"failed"}}`},
		{`"get"`, `"read"`}, {`"get","keys":["k"]`, `"get","keys":[]`}, {`"get","keys":["k"]`, `"get","keys":["\u006b"]`},
		{`["a"]`, `[null]`}, {`["a"]`, `[]`}, {`["a"]`, `["a"],"if":"maybe"`}, {`["a"]`, `["a"],"ttl_ms":-1`},
		{`["a"]`, `["a"],"ttl_ms":9223372036854775807`}, {`["a"]`, `["a"],"ttl_ms":18446744073710`}, {`["a"]`, `["a"],"ttl_ms":9223372036854`},
		{`["a"]`, `["a"],"ttl_ms":0.5`}, {`["a"]`, `["a"],"ttl_ms":null`}, {`[null]`, `[null],"pad":"` + strings.Repeat("x", 20<<20) + `"`},
	} {
		files = append(files, strings.Replace(write+read, edit[0], edit[1], 1))
	}
	for i, text := range files {
		path := filepath.Join(scratch, fmt.Sprint("malformed-", i))
		check(os.WriteFile(path, []byte(text), 0o644))
		check(os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour))) // or --follow would wait for it to grow
		for _, mode := range []string{"--follow=false", "--follow", "--initial=any"} {
			out, status := tappet("check", mode, path)
			wary.expect(status != valid && !strings.Contains(out, "goroutine "), "%s %.300q: %s", mode, text, out)
		}
	}
	path := filepath.Join(scratch, "stale")
	check(os.WriteFile(path, []byte(write+read), 0o644))
	for _, flag := range []string{"--timeout=1ns", "--timeout=-1s", "--memory=1", "--format=jepsen", "--clock-error=-1s", "--clock-rate-error=NaN", path + ".missing"} {
		out, status := tappet("check", flag, path)
		wary.expect(status != valid, "%s: %s", flag, out)
	}
}

// spoiltJepsen spoils a good history in both of Jepsen's formats. The good one must pass, or the rest proves nothing.
func spoiltJepsen() {
	const stale = `{"op":"set","keys":["k"],"values":["a"],"call":1,"return":2,"outcome":"ok"}
{"op":"get","keys":["k"],"call":5,"return":6,"outcome":"ok","saw":[null]}
`
	passes := func(text string) bool {
		path := filepath.Join(scratch, "jepsen")
		check(os.WriteFile(path, []byte(text), 0o644))
		_, status := tappet("check", path)
		return status == valid
	}
	for _, line := range []string{"{:process 0, :type %s, :f %s, :value %s}\n", "INFO  jepsen.util - 0\t%s\t%s\t%s\n"} {
		pair := func(f, invoked, ok string) string {
			return fmt.Sprintf(line, ":invoke", f, invoked) + fmt.Sprintf(line, ":ok", f, ok)
		}
		good := pair(":write", "1", "1") + pair(":cas", "[1 2]", "[1 2]") + pair(":read", "nil", "2")
		wary.expect(passes(good), "%q is good, and did not pass", good)
		for _, rest := range []string{
			stale,
			// A read of 23, cut inside its value so that it looks like a read of 2.
			strings.TrimRight(pair(":read", "nil", "23"), "3}\n"),
			// Each of these is legal if only its :invoke is believed, or only its :ok.
			pair(":write", "3", "4") + pair(":read", "nil", "3"),
			pair(":write", "3", "4") + pair(":read", "nil", "4"),
			pair(":cas", "[2 3]", "[9 3]"),
			pair(":cas", "[9 3]", "[2 3]"),
			fmt.Sprintf(line, ":invoke", ":write", "2") + fmt.Sprintf(line, ":ok", ":read", "2"),
		} {
			wary.expect(!passes(good+rest), "%q passed", good+rest)
		}
	}
}
