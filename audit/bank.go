package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// A bank has accounts in different slots. Each has a balance, a feed of that, and a log of the writes that touched it. A request uses
// any of them in any order, so any group can be its home. The logs then tell which request came before which, with no search.
type bank struct {
	name     string
	database int
	ids      atomic.Int64

	mu       sync.Mutex
	dealings []*dealing
	holds    []*request // the journeys that were granted
}

// A dealing reads or changes some accounts. Its reply has each one's length of log and balance.
type dealing struct {
	*request
	accounts []int
	amounts  [accountsInBank]int64
}

const (
	accountsInBank = 5
	firstList      = 3 // The logs of the accounts before this are strings.
	idBytes        = 6
	journeyHold    = 200 * time.Millisecond
)

type logs [accountsInBank][]string

func (b *bank) key(account int, name string) string {
	return fmt.Sprintf("{%s:%d}%s", b.name, account, name)
}

func (b *bank) keys(name string, accounts []int) (all []string) {
	for _, account := range accounts {
		all = append(all, b.key(account, name))
	}
	return all
}

func (b *bank) open(c *cluster) {
	c.insistIn(b.database, "RPUSH", b.key(0, "siding"), "coach")
	for account := range accountsInBank {
		c.insistIn(b.database, "SET", b.key(account, "balance"), "0")
		c.insistIn(b.database, "FEED", b.key(account, "feed"), "PREFIX", b.key(account, "balance"), "MAXBYTES", fmt.Sprint(4<<20))
	}
}

// deal sends a read or a transfer, as a transaction or as a script, which may declare only its first key's bare tag.
func (b *bank) deal(c *caller) {
	d, id := &dealing{accounts: c.rng.Perm(accountsInBank)[:1+c.rng.IntN(3)]}, ""
	if c.rng.IntN(2) == 0 {
		id = fmt.Sprintf("%0*d", idBytes, b.ids.Add(1))
		for _, account := range d.accounts[1:] {
			d.amounts[account] = 1 + c.rng.Int64N(99)
			d.amounts[d.accounts[0]] -= d.amounts[account]
		}
	}
	var body [][]string
	for _, account := range d.accounts {
		onBalance := []string{"GET", b.key(account, "balance")}
		if d.amounts[account] != 0 {
			onBalance = []string{"INCRBY", onBalance[1], fmt.Sprint(d.amounts[account])}
		}
		body = append(body, b.onLog(account, id), onBalance)
	}
	declared := pick(c.rng, b.keys("log", d.accounts), []string{fmt.Sprint(b.name, ":", d.accounts[0])})
	script := slices.Concat([]string{"EVAL", runAll, fmt.Sprint(len(declared))}, declared, []string{string(must(json.Marshal(body)))})
	commands := pick(c.rng, transaction(body, "EXEC"), [][]string{script})
	if last := &commands[len(commands)-1]; id != "" {
		*last = c.once(declared[0], *last...)
	}
	d.request = c.send(id, commands...)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.dealings = append(b.dealings, d)
}

// onLog returns the command that appends the id, if there is one, and tells the log's length.
func (b *bank) onLog(account int, id string) []string {
	read, write := "STRLEN", "APPEND"
	if account >= firstList {
		read, write = "LLEN", "RPUSH"
	}
	if id == "" {
		return []string{read, b.key(account, "log")}
	}
	return []string{write, b.key(account, "log"), id}
}

// travel uses the commands that have several keys. It holds, sells, frees or reads a journey, moves the one coach between two lists, or adds up the balances.
func (b *bank) travel(c *caller) {
	id, trains := fmt.Sprint(b.ids.Add(1)), c.rng.Perm(2)
	held, sold := b.keys("held", trains), b.keys("sold", trains)
	switch c.rng.IntN(6) {
	case 0:
		r := c.send(id, c.once(held[0], "MSETEX", "2", held[0], id, held[1], id, "NX", "PX", fmt.Sprint(journeyHold.Milliseconds())))
		if r.reply == int64(1) {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.holds = append(b.holds, r)
		}
	case 1:
		c.send(id, c.once(sold[0], "MSETNX", sold[0], id, sold[1], id))
	case 2:
		c.send(id, c.once(sold[0], "DEL", sold[0], sold[1]))
	case 3:
		if seats, ok := c.send("", []string{"MGET", sold[0], sold[1]}).reply.([]any); ok {
			travelled.expect(seats[0] == seats[1], "%v are %v", sold, seats)
		}
	case 4:
		sidings := b.keys("siding", trains)
		if r := c.send(id, c.once(sidings[0], "BLMOVE", sidings[0], sidings[1], "LEFT", "RIGHT", "0.1")); r.ending == done {
			spanned.expect(r.reply == nil || r.reply == "coach", "%+v", *r)
		}
		if r := c.send("", transaction([][]string{{"LRANGE", sidings[1], "0", "-1"}, {"LRANGE", sidings[0], "0", "-1"}}, "EXEC")...); r.ending == done {
			spanned.expect(len(words(r.reply)) == 1, "%+v", *r)
		}
	default:
		if r := c.send("", append([]string{"MGET"}, b.keys("balance", c.rng.Perm(accountsInBank))...)); r.ending == done {
			sum, balances := 0, words(r.reply)
			for _, balance := range balances {
				sum += must(strconv.Atoi(balance))
			}
			spanned.expect(sum == 0 && len(balances) == accountsInBank, "%+v", *r)
		}
	}
}

func (b *bank) stored(c *cluster) (l logs) {
	for account := range firstList {
		text, _ := c.insistIn(b.database, "GET", b.key(account, "log")).(string)
		for id := range slices.Chunk([]byte(text), idBytes) {
			l[account] = append(l[account], string(id))
		}
	}
	for account := firstList; account < accountsInBank; account++ {
		l[account] = words(c.insistIn(b.database, "LRANGE", b.key(account, "log"), "0", "-1"))
	}
	return l
}

// judge holds the record against the logs that the cluster has at the end, and returns those.
func (b *bank) judge(c *cluster) logs {
	final, byID, writes := b.stored(c), map[string]*dealing{}, [accountsInBank][]*request{}
	for _, d := range b.dealings {
		for _, account := range d.accounts {
			if d.id != "" {
				byID[d.id], writes[account] = d, append(writes[account], d.request)
			}
		}
	}
	b.requireWhole(spanned, final, now())
	var balances [accountsInBank][]int64 // by the length of the log
	earlier := map[*dealing][]*dealing{}
	for account, log := range final {
		places(spanned, log, writes[account])
		balances[account] = []int64{0}
		for i, id := range log {
			balances[account] = append(balances[account], balances[account][i]+byID[id].amounts[account])
			if i > 0 {
				earlier[byID[id]] = append(earlier[byID[id]], byID[log[i-1]])
			}
		}
		want, got := slices.Compact(slices.Clone(balances[account]))[1:], b.booked(c, account)
		booked.ops.Add(int64(len(want)))
		booked.expect(slices.Equal(got, want), "it has %d balances of %s in database %d, which are not the log's %d", len(got), b.key(account, ""), b.database, len(want))
	}
	for _, d := range b.dealings {
		replies, _ := d.reply.([]any)
		if d.ending == done && len(replies) != 2*len(d.accounts) {
			spanned.breach("%v is the reply to %v", d.reply, d.commands)
		}
		for i := range len(replies) / 2 {
			account, length := d.accounts[i], int(replies[2*i].(int64))
			if account < firstList {
				length /= idBytes
			}
			log := final[account]
			if length > len(log) || fmt.Sprint(replies[2*i+1]) != fmt.Sprint(balances[account][length]) || d.id != "" && log[length-1] != d.id {
				spanned.breach("the log of account %d does not bear out %+v", account, *d.request)
				continue
			}
			if d.id == "" && length > 0 {
				earlier[d] = append(earlier[d], byID[log[length-1]])
			}
			if d.id == "" && length < len(log) {
				earlier[byID[log[length]]] = append(earlier[byID[log[length]]], d)
			}
		}
	}
	requireInstants(earlier)
	b.judgeHolds()
	return final
}

// requireInstants gives each dealing the first instant that is after its call, and after those that must come earlier.
// There is none if they form a circle, or if its reply had come by then.
func requireInstants(earlier map[*dealing][]*dealing) {
	const sought = -1
	instants := map[*dealing]int64{}
	var instantOf func(*dealing) int64
	instantOf = func(d *dealing) int64 {
		if at, known := instants[d]; known {
			if at == sought {
				spanned.breach("%+v comes before itself", *d.request)
			}
			return at
		}
		instants[d] = sought
		at := d.from
		for _, other := range earlier[d] {
			at = max(at, instantOf(other))
		}
		spanned.expect(d.ending != done || at <= d.to, "a request that was sent at %d comes before %+v", at, *d.request)
		instants[d] = at
		return at
	}
	for d := range earlier {
		instantOf(d)
	}
}

// requireWhole requires each write to be in all of its logs or in none, and in all if it was acknowledged by then.
func (b *bank) requireWhole(p *promise, l logs, by int64) {
	found := map[string]int{}
	for _, id := range slices.Concat(l[:]...) {
		found[id]++
	}
	for _, d := range b.dealings {
		if owed := d.ending == done && d.to < by; d.id != "" && (owed || found[d.id] > 0) {
			p.expect(found[d.id] == len(d.accounts), "%d logs have %+v", found[d.id], *d.request)
		}
	}
}

// judgeHolds requires that any two holds can have been granted a whole hold apart, since none is released.
func (b *bank) judgeHolds() {
	for i, r := range b.holds {
		travelled.expect(!slices.ContainsFunc(b.holds[:i], func(other *request) bool {
			return max(r.to-other.from, other.to-r.from) < int64(journeyHold)
		}), "%+v was granted during another hold", *r)
	}
}

// booked returns an account's balances, as the file of `tappet changes` has them.
func (b *bank) booked(c *cluster, account int) (balances []int64) {
	seen, feed := map[string]bool{}, []byte(b.key(account, "feed"))
	for line := range bytes.Lines(must(os.ReadFile(filepath.Join(c.dir, "books")))) {
		var e struct {
			change
			DB int
		}
		if !bytes.Contains(line, feed) || json.Unmarshal(line, &e) != nil || seen[e.ID] {
			continue
		}
		if seen[e.ID] = true; e.DB == b.database {
			balances = append(balances, must(strconv.ParseInt(e.Value, 10, 64)))
		}
	}
	return balances
}
