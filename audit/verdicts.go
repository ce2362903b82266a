package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// checkerCases need no cluster.
func checkerCases() []trial {
	return []trial{
		{"B16 a followed file is rewritten", rewriteFollowed},
		{"B17 Jepsen histories that could be misread", misreadJepsen},
		{"B19 sound histories that look bad", soundButOdd},
		{"B20 counterexamples that could blame the innocent", blame},
		{"B53 inputs that outlast the limit of time", outlast},
		{"P9 a million operations on one key", hotMillion},
		{"P68 following agrees with a file", followsAlike},
	}
}

const lastWatermark = `{"recorder":"r","watermark":9223372036854775807}` + "\n"

func historyFile(text string) string {
	file := must(os.CreateTemp(scratch, "history"))
	must(file.WriteString(text))
	check(file.Close())
	return file.Name()
}

// rewriteFollowed empties a file and writes it anew, shorter and longer, as `my-test > FILE` does. The new one has a stale read.
func rewriteFollowed() {
	run := func(rounds, staleRound int) (text string) {
		for i := range rounds {
			at, saw := 100_000+40*i, i
			if i == staleRound {
				saw--
			}
			text += fmt.Sprintf(`{"op":"set","keys":["k"],"values":["%04d"],"call":%d,"return":%d,"outcome":"ok"}`+"\n", i, at, at+10)
			text += fmt.Sprintf(`{"op":"get","keys":["k"],"saw":["%04d"],"call":%d,"return":%d,"outcome":"ok"}`+"\n", saw, at+20, at+30)
		}
		return text
	}
	each(4, func(i int) {
		path, rounds, emptyFor := historyFile(run(50, -1)), []int{10, 100}[i%2], time.Duration(i/2)*time.Second
		time.AfterFunc(2*time.Second, func() {
			check(os.Truncate(path, 0))
			time.Sleep(emptyFor)
			check(os.WriteFile(path, []byte(run(rounds, 3)+lastWatermark), 0o600))
		})
		_, status := tappet("check", "--follow", "--max-lag", "15s", path)
		wary.faults.Add(1)
		wary.expect(status != valid, "a file that was empty for %v, and then had %d rounds and a stale read, passed", emptyFor, rounds)
	})
}

func misreadJepsen() {
	for _, text := range []string{
		`{"process":0,"type":"invoke","f":"write","value":1,"time":3.5}
		{"process":0,"type":"ok","f":"write","value":1,"time":4.5}
		{"process":1,"type":"invoke","f":"read","value":null,"time":1.5}
		{"process":1,"type":"ok","f":"read","value":1,"time":2.5}`,
		`#_{:process 0, :type :invoke, :f :write, :value 7}
		#_{:process 0, :type :ok, :f :write, :value 7}
		{:process 1, :type :invoke, :f :read, :value nil}
		{:process 1, :type :ok, :f :read, :value 7}`,
		"0 :invoke :write \"x\" 1\n0 :ok :write \"x\" 1\n1 :invoke :read \"x\" nil\n1 :ok :read \"x\" 2",
	} {
		_, status := tappet("check", historyFile(text+"\n"))
		wary.expect(status != valid, "%q passed", text)
	}
}

// soundButOdd has a file whose recorder died with a write in flight, and one whose encoder writes every field.
func soundButOdd() {
	for _, text := range []string{
		`{"op":"set","keys":["k"],"values":["a"],"call":1,"return":2,"outcome":"ok"}
		{"op":"get","keys":["k"],"saw":["b"],"call":11,"return":12,"outcome":"ok"}
		{"recorder":"r","watermark":10}`,
		`{"op":"set","keys":["a"],"values":["1"],"if":null,"saw":null,"call":1,"return":2,"outcome":"ok"}
		{"op":"txn","steps":[{"op":"set","key":"a","value":"2","if":null,"saw":null}],"call":3,"return":4,"outcome":"ok"}`,
	} {
		_, status := tappet("check", historyFile(text+"\n"))
		complete.expect(status != invalid, "%q is called invalid", text)
	}
}

func blame() {
	var events []string
	for i, e := range []string{`invoke write ["a",1]`, `invoke write ["b",7]`, `ok write ["a",1]`, `ok write ["b",7]`,
		`invoke read ["a",null]`, `invoke read ["b",null]`, `ok read ["a",null]`, `ok read ["b",7]`} {
		words := strings.Fields(e)
		events = append(events, fmt.Sprintf(`{"process":%d,"type":%q,"f":%q,"value":%s,"time":%d}`, i%2, words[0], words[1], words[2], 10*(i/2)))
	}
	out, status := tappet("check", "--json", "--unknown-within", "1s", historyFile("["+strings.Join(events, ",")+"]"))
	var result struct{ Core []op }
	_ = json.NewDecoder(strings.NewReader(out)).Decode(&result) // the status says if there is none
	innocent := slices.ContainsFunc(result.Core, func(o op) bool { return !slices.Contains(o.Keys, "a") })
	complete.expect(status == invalid && !innocent, "the fault is on a: %s", out)

	out, status = tappet("check", historyFile(`{"op":"set","keys":["id"],"values":["4000000000000000000"],"call":1,"return":2,"outcome":"ok"}
		{"op":"incr","keys":["id"],"saw":["4000000000000000001"],"call":3,"return":4,"outcome":"ok"}
		{"op":"incr","keys":["id"],"saw":["4000000000000000002"],"call":5,"return":6,"outcome":"ok"}
		{"op":"get","keys":["id"],"saw":["4000000000000000001"],"call":7,"return":8,"outcome":"ok"}`+"\n"))
	complete.expect(status == invalid && !strings.Contains(out, "phantom"), "line 2 left what was read: %s", out)
}

// outlast gives the checker half a second, and ends it after five.
func outlast() {
	silent := filepath.Join(scratch, "fifo")
	check(syscall.Mkfifo(silent, 0o600))
	for _, path := range []string{silent, historyFile("{:process 0, :type :invoke, :f :write, :value " + strings.Repeat("[", 5<<20))} {
		out, status := outcome(exec.Command("timeout", "-sKILL", "5", *program, "check", "--timeout", "500ms", path))
		thrifty.expect((status == unusable || status == inconclusive) && !strings.Contains(out, "goroutine "), "%s exits with %d: %.100s", path, status, out)
	}
}

// hotMillion has 200 clients on one key, with 5% of the writes unknown, and then one stale read among them.
func hotMillion() {
	const count, clients = 1_000_000, 200
	rng, ops := random(0), make([]*op, count)
	var value *string
	for i := range int64(count) {
		at := clients + i
		o := &op{Op: "get", Keys: []string{"k"}, Call: at - rng.Int64N(clients), Return: at + rng.Int64N(clients), Outcome: "ok", Saw: []*string{value}}
		if ops[i] = o; rng.IntN(10) < 3 {
			o.Op, o.Values, o.Saw = "set", []string{fmt.Sprint(i)}, nil
			if rng.IntN(20) == 0 {
				o.Outcome, o.Return = "unknown", 0
			}
			if o.Outcome == "ok" || rng.IntN(2) == 0 {
				value = &o.Values[0]
			}
		}
	}
	old := ops[count/2:][slices.IndexFunc(ops[count/2:], func(o *op) bool { return o.Op == "set" && o.Outcome == "ok" })]
	stale := &op{Op: "get", Keys: old.Keys, Call: old.Return + 10*clients, Return: old.Return + 11*clients, Outcome: "ok", Saw: []*string{&old.Values[0]}}
	for want, ops := range [][]*op{valid: ops, invalid: append(ops, stale)} {
		cmd := exec.Command(*program, "check", writeHistory(filepath.Join(scratch, "hot.jsonl"), ops))
		from := time.Now()
		_, status := outcome(cmd)
		took, kib := time.Since(from), cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss
		thrifty.ops.Add(count - 1)
		thrifty.expect(status == want && took < 10*time.Second && kib<<10 < 1e9, "it exits with %d, not %d, after %v, in %d MiB", status, want, took, kib>>10)
	}
}

// followsAlike streams crafted histories with a watermark after every line.
func followsAlike() {
	each(1000, func(i int) {
		rng := random(1<<34 + uint64(i))
		ops := mutate(rng, mutate(rng, invent(rng)))
		slices.SortStableFunc(ops, func(x, y *op) int { return int(x.Call - y.Call) })
		var text string
		for _, o := range ops {
			text += fmt.Sprintf(`{"recorder":"r","watermark":%d}`+"\n%s\n", o.Call, must(json.Marshal(o)))
		}
		path := historyFile(text + lastWatermark)
		_, whole := tappet("check", "--timeout", "10s", path)
		_, followed := tappet("check", "--follow", path)
		if whole != inconclusive && followed != inconclusive {
			sound.expect(whole == followed && whole != unusable, "%s exits with %d, and followed with %d", path, whole, followed)
		}
	})
}
