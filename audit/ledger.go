package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A ledger is one tag's collections. Each transaction or script that changes them also appends its id to a list, and each that
// reads them asks for that list's length. So the list tells the order of them all, with no search, and Redis can replay it.
type ledger struct {
	tag      string
	database int
	mu       sync.Mutex
	entries  []entry
}

type entry struct {
	*request
	body  [][]string // begins with the command on the list
	after int64      // the place that it must follow at once, if it was watched; otherwise -1
}

// In these forms, @ stands for the tag, # for a small number, and ? for one of a few members.
var (
	changes = strings.Split("HSET @h ? #,HDEL @h ?,HINCRBY @h ? #,HSETNX @h ? #,SADD @s ? ?,SREM @s ?,SMOVE @s @t ?,SINTERSTORE @t @s @t,"+
		"ZADD @z # ? # ?,ZINCRBY @z # ?,ZPOPMIN @z,ZREM @z ?,ZUNIONSTORE @y 2 @z @s,RPUSH @l ? ?,LPOP @l,LMOVE @l @l LEFT RIGHT,LREM @l 1 ?,"+
		"LINSERT @l BEFORE ? ?,LTRIM @l -40 -1,COPY @h @g REPLACE,DEL @g @t,SETRANGE @v # ?,SETBIT @b # 1,INCRBY @n #,XADD @x MAXLEN 30 1-* ? #", ",")
	looks = strings.Split("HMGET @h ? ? ?,HLEN @h,HGET @g ?,SMISMEMBER @s ? ?,SCARD @t,ZRANGE @z 0 -1 WITHSCORES,ZRANK @y ?,LRANGE @l 0 -1,"+
		"MGET @v @n,BITCOUNT @b,XLEN @x", ",")
)

const runAll = `local replies = {}
for i, command in ipairs(cjson.decode(ARGV[1])) do replies[i] = redis.call(unpack(command)) end
if ARGV[2] == 'raise' then error('on purpose') end
return replies`

func (g *ledger) list() string { return g.tag + "ledger" }

func (g *ledger) draw(rng *rand.Rand, forms []string) (commands [][]string) {
	for range 1 + rng.IntN(4) {
		var args []string
		for word := range strings.FieldsSeq(pick(rng, forms...)) {
			args = append(args, strings.NewReplacer("@", g.tag, "#", fmt.Sprint(rng.IntN(100)), "?", fmt.Sprint("m", rng.IntN(24))).Replace(word))
		}
		commands = append(commands, args)
	}
	return commands
}

func transaction(body [][]string, exec ...string) [][]string {
	return slices.Concat([][]string{{"MULTI"}}, body, [][]string{exec})
}

// step sends one read or write, as a transaction or as a script.
func (g *ledger) step(c *caller, id string) {
	key := g.list()
	write := slices.Concat([][]string{{"RPUSH", key, id}}, g.draw(c.rng, changes), g.draw(c.rng, looks))
	read := append([][]string{{"LLEN", key}}, g.draw(c.rng, looks)...)
	if g.database > 0 {
		read = append(read, []string{"DBSIZE"})
	}
	switch c.rng.IntN(5) {
	case 0:
		g.keep(c.send("", transaction(read, "EXEC")...), read, -1)
	case 1:
		g.keep(c.send("", []string{"EVAL_RO", runAll, "1", key, string(must(json.Marshal(read)))}), read, -1)
	case 2:
		g.keep(c.send(id, transaction(write, c.once(key, "EXEC")...)...), write, -1)
	case 3:
		r := c.send(id, c.once(key, "EVAL", runAll, "1", key, string(must(json.Marshal(write))), pick(c.rng, "raise", "", "")))
		if slices.Contains(r.commands[0], "raise") {
			r.ending = notDone
		}
		g.keep(r, write, -1)
	default:
		g.watch(c, id, write)
	}
}

// watch writes only if the list is as long as it was just now. The proxy keeps its connections, so WATCH will do there.
func (g *ledger) watch(c *caller, id string, write [][]string) {
	key, verb := g.list(), "WATCHTICKET"
	if c.at == c.forwarders[0] {
		verb = "WATCH"
		defer c.send("", []string{"UNWATCH"})
	}
	ticket := c.send("", []string{verb, key})
	length := c.send("", []string{"LLEN", key})
	if ticket.ending != done || length.ending != done {
		return
	}
	commands := transaction(write, c.once(key, "EXEC")...)
	if verb != "WATCH" {
		commands = slices.Insert(commands, 0, []string{"WATCHSINCE", ticket.reply.(string), key})
	}
	r := c.send(id, commands...)
	if r.ending == done && r.reply == nil {
		r.ending = notDone
	}
	g.keep(r, write, length.reply.(int64))
}

func (g *ledger) keep(r *request, body [][]string, after int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.entries = append(g.entries, entry{r, body, after})
}

// judge replays the entries that ran, each read after the write whose place it saw, and then compares all that is left.
func (g *ledger) judge(c *cluster, redis *wire) {
	redis.do("SELECT", fmt.Sprint(g.database))
	var writes []*request
	for _, e := range g.entries {
		if e.id != "" {
			writes = append(writes, e.request)
		}
	}
	place := places(serial, words(c.insistIn(g.database, "LRANGE", g.list(), "0", "-1")), writes)
	turn := func(e entry) int64 {
		if e.id != "" || e.ending != done {
			return 2 * int64(place[e.id])
		}
		replies, ok := e.reply.([]any)
		if !ok {
			return 1 // an error, which the replay will not match
		}
		return 2*replies[0].(int64) + 1
	}
	ran := slices.DeleteFunc(g.entries, func(e entry) bool { return turn(e) == 0 })
	slices.SortFunc(ran, func(a, b entry) int { return cmp.Or(cmp.Compare(turn(a), turn(b)), cmp.Compare(a.from, b.from)) })
	var latestCall int64
	for _, e := range ran {
		var want []any
		for _, args := range e.body {
			want = append(want, redis.do(args...))
		}
		if e.ending == done {
			likeRedis.expect(reflect.DeepEqual(e.reply, want), "%v got %v, and from Redis %v", e.body, e.reply, want)
		}
		if e.ending == done && e.to < latestCall {
			serial.breach("%+v comes after a request that was sent at %d", *e.request, latestCall)
		}
		if e.after >= 0 {
			watched.expect(int64(place[e.id]) == e.after+1, "%s saw %d, and has place %d", e.id, e.after, place[e.id])
		}
		latestCall = max(latestCall, e.from)
	}
	for range 30 {
		for _, args := range g.draw(random(rand.Uint64()), looks) {
			got, want := c.insistIn(g.database, args...), redis.do(args...)
			likeRedis.expect(reflect.DeepEqual(got, want), "at the end %v is %v, and in Redis %v", args, got, want)
		}
	}
}

var references atomic.Int32

// reference starts an empty Redis, which ends with this process.
func (c *cluster) reference() *wire {
	port := fmt.Sprint(21800 + references.Add(1))
	redis := exec.Command("redis-server", "--bind", c.host, "--port", port, "--protected-mode", "no", "--save", "", "--dir", c.dir)
	redis.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(redis.Start())
	for range 100 {
		time.Sleep(100 * time.Millisecond)
		conn, err := net.Dial("tcp", c.host+":"+port)
		if err == nil {
			return newWire(conn)
		}
	}
	panic("redis-server did not start")
}
