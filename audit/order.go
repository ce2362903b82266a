package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// orderCases send pipelines that mix requests across groups with plain commands on the same keys.
func orderCases() []trial {
	under := func(faults func(*attack) []fault, flags ...string) func() {
		return pipelining(func(a *attack, _ []*node) { a.run(faults(a)) }, flags...)
	}
	return []trial{
		{"P122 pipelines across groups while processes fail", under((*attack).processFaults)},
		{"P122 pipelines across groups while the network fails, with leases", under((*attack).networkFaults, "--leases")},
		{"P122 pipelines across groups through splits", pipelining((*attack).splits)},
		{"P117 scripts that may not leave their slots", strayScripts},
	}
}

func pipelining(story func(a *attack, n []*node), flags ...string) func() {
	return func() {
		c := forwardedCluster(5, 10, flags...)
		defer c.requireNoCrash()
		c.underLoad(func(a *attack, n []*node) {
			v := &variety{attack: a}
			for way := range 12 {
				s := &sequence{name: fmt.Sprint("sequence", way), steps: []*step{{ending: done}}}
				v.repeat(way, 25*time.Millisecond, s.sendPipeline)
			}
			story(a, n)
			inSequence.faults.Add(a.struck)
		})
	}
}

const keysInSequence = 5

// A sequence is all that one caller has sent. Nobody else writes its keys, and each write stores its own number.
// So a read must see the last write before it that succeeded, or an earlier one that was left in doubt.
type sequence struct {
	name  string
	steps []*step // the first stands for the keys' absence
	last  [keysInSequence]int
	moved [keysInSequence]bool // the node last said that it does not lead this key
}

// A step reads its keys, writes them, or does the one and then the other.
type step struct {
	keys          []int
	reads, writes bool
	commands      [][]string
	ending        ending
	seen          [keysInSequence]bool
}

// swapScript finds its keys in KEYS or ARGV, from the second on.
const swapScript = `local old = redis.call('MGET', unpack(%[1]s, 2)) for i = 2, #%[1]s do redis.call('SET', %[1]s[i], ARGV[1]) end return old`

func (s *sequence) draw(c *caller) *step {
	order := c.rng.Perm(keysInSequence)
	for tries := 0; s.moved[order[0]] && tries < 10; tries++ {
		order = c.rng.Perm(keysInSequence)
	}
	st, number := &step{keys: order[:pick(c.rng, 1, 1, 2, 2, 3)], reads: true, writes: true}, fmt.Sprint(len(s.steps))
	var keys, pairs []string
	for _, k := range st.keys {
		key := fmt.Sprint(s.name, ":", k)
		keys, pairs = append(keys, key), append(pairs, key, number)
	}
	if c.rng.IntN(8) == 0 { // All callers want these, so a request may wait while those behind it need not.
		pairs = append(pairs, fmt.Sprint("contended", c.rng.IntN(3)), number)
	}
	read, write := append([]string{"MGET"}, keys...), append([]string{"MSET"}, pairs...)
	switch c.rng.IntN(9) {
	case 0:
		st.commands = [][]string{{"MULTI"}, read, write, {"EXEC"}}
	case 1:
		st.commands = [][]string{slices.Concat([]string{"EVAL", fmt.Sprintf(swapScript, "KEYS"), fmt.Sprint(1 + len(keys)), "{" + keys[0] + "}"}, keys, []string{number})}
	case 2: // It declares only its first key.
		st.commands = [][]string{append([]string{"EVAL", fmt.Sprintf(swapScript, "ARGV"), "1", keys[0], number}, keys...)}
	case 3, 4:
		st.commands, st.reads = [][]string{write}, false
	case 5:
		st.commands, st.reads = [][]string{c.once(keys[0], write...)}, false
	default:
		st.commands, st.writes = [][]string{read}, false
	}
	return st
}

// sendPipeline never resends, since the order would then be up to it.
func (s *sequence) sendPipeline(c *caller) {
	if c.wire == nil {
		c.turnTo("")
		if c.wire = c.dialDatabase(c.at, 0); c.wire == nil {
			return
		}
	}
	first := len(s.steps)
	var commands [][]string
	for range 2 + c.rng.IntN(14) {
		st := s.draw(c)
		s.steps, commands = append(s.steps, st), append(commands, st.commands...)
	}
	_ = c.wire.SetDeadline(time.Now().Add(10 * time.Second))
	err := c.wire.send(commands...)
	for number := first; number < len(s.steps); number++ {
		var reply any
		for i := 0; i < len(s.steps[number].commands) && err == nil; i++ {
			reply, err = c.wire.receive()
		}
		if err != nil {
			reply = serverError("UNCERTAIN")
			c.hangUp()
		}
		s.judge(number, reply)
	}
}

func (s *sequence) judge(number int, reply any) {
	st := s.steps[number]
	text, failed := reply.(serverError)
	s.moved[st.keys[0]] = strings.HasPrefix(string(text), "MOVED")
	if failed {
		code, _, _ := strings.Cut(string(text), " ")
		commands.expect(slices.Contains(passingErrors, code), "%q gets %s", st.commands, text)
		if code == "UNCERTAIN" {
			st.ending = inDoubt
		}
		return
	}
	if st.commands[0][0] == "MULTI" {
		reply = reply.([]any)[0]
	}
	st.ending = done
	for i, k := range st.keys {
		if st.reads {
			value, _ := reply.([]any)[i].(string)
			saw, _ := strconv.Atoi(value)
			inSequence.expect(saw == s.last[k] || saw < number && s.steps[saw].ending == inDoubt && !s.steps[saw].seen[k],
				"%s:%d is %d at step %d, and not %d: %q", s.name, k, saw, number, s.last[k], st.commands)
			s.last[k], s.steps[saw].seen[k] = saw, true
		}
		if st.writes {
			s.last[k] = number
		}
	}
}

// strayScripts have a tag in their first key, and use a key of a slot that they did not declare.
func strayScripts() {
	c := forwardedCluster(3, 10)
	defer c.close()
	c.insistIn(0, "SET", "{a}mine", "old")
	for way := 2; way >= 0; way-- { // The proxy comes last, since it has only just started.
		by := c.caller(way, random(0))
		for i := range 40 { // Some of these are in the first key's own group.
			other := fmt.Sprint("other", i)
			reply := by.send("", []string{"EVAL", "redis.call('SET', KEYS[1], 'new') return redis.call('INCR', ARGV[1])", "1", "{a}mine", other}).reply
			commands.expect(fmt.Sprintf("%.4s", reply) == "ERR ", "a script that strays to %s gets %v", other, reply)
			commands.expect(c.insistIn(0, "GET", "{a}mine") == "old" && c.insistIn(0, "GET", other) == nil, "a script that strayed to %s wrote something", other)
		}
		by.hangUp()
	}
}
