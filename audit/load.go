package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"github.com/redis/go-redis/v9"
)

// A load is the clients of one cluster, and their record. Keys are named {tag}kind:id/seat. Those that agree up to
// the slash are a family, and no op spans two. Families are retired every few seconds, so that a lost write stays lost.
type load struct {
	router
	began   int64
	serial  atomic.Int64
	stopped atomic.Bool
	clients sync.WaitGroup
	lastOf  [tags]atomic.Pointer[string] // a recent value, for conditions to expect

	mu       sync.Mutex
	bookings []*booking
	record   map[string][]*op
}

func newLoad(c *cluster) *load {
	return &load{router: router{cluster: c}, began: now(), record: map[string][]*op{}}
}

func (l *load) spawn(rng *rand.Rand, count int, work func(*rand.Rand)) {
	for range count {
		own := random(rng.Uint64())
		l.clients.Go(func() { work(own) })
	}
}

func startLoad(c *cluster, rng *rand.Rand) *load {
	l := newLoad(c)
	l.spawn(rng, 80, l.book)
	l.spawn(rng, 200, l.crowd)
	l.spawn(rng, 4, l.pipeline)
	stock := l.stockClient()
	l.spawn(rng, 16, func(rng *rand.Rand) { l.bookWith(stock, rng) })
	for i := range 5 {
		l.spawn(rng, 1, func(rng *rand.Rand) { l.pester(i, rng) })
	}
	for i := range uint64(24) {
		l.clients.Go(func() { l.buy(random(1<<33 + i)) })
	}
	return l
}

// startLightLoad leaves room for several clusters on a small machine. It has the Go client too.
func startLightLoad(c *cluster, rng *rand.Rand) *load {
	l := newLoad(c)
	l.spawn(rng, 4, l.book)
	l.spawn(rng, 2, l.buy)
	l.spawn(rng, 8, l.wander)
	store := l.goClient(nil)
	l.spawn(rng, 16, func(rng *rand.Rand) {
		l.every(50*time.Millisecond, func() {
			l.call(store, pick(rng, 300*time.Millisecond, 8*time.Second), l.draw(rng, rng.IntN(tags)))
		})
	})
	return l
}

// wander asks any node, whoever leads, so that one which wrongly thinks that it does is found out.
func (l *load) wander(rng *rand.Rand) {
	c := l.client(300 * time.Millisecond)
	defer c.close()
	l.every(20*time.Millisecond, func() {
		o := l.draw(rng, rng.IntN(tags))
		c.attempt(pick(rng, l.nodes()...), []*op{o})
		l.keep(o)
	})
}

func (l *load) stop() (seconds float64) {
	l.stopped.Store(true)
	seconds = time.Duration(now() - l.began).Seconds()
	l.clients.Wait()
	return seconds
}

// every paces a client until the load stops.
func (l *load) every(period time.Duration, step func()) {
	time.Sleep(rand.N(period))
	for tick := time.Tick(period); !l.stopped.Load(); <-tick {
		step()
	}
}

func (l *load) keep(ops ...*op) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, o := range ops {
		if o.Op != "get" || o.Outcome == "ok" {
			family, _, _ := strings.Cut(o.Keys[0], "/")
			l.record[family] = append(l.record[family], o)
		}
	}
}

func (l *load) families() (all [][]*op) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, ops := range l.record {
		all = append(all, ops)
	}
	return all
}

func family(tag int, kind string, seats int) (keys []string) {
	epoch := now() / int64(7*time.Second)
	for seat := range seats {
		keys = append(keys, fmt.Sprintf("{%d}%s:%d/%d", tag, kind, epoch, seat))
	}
	return keys
}

func tagOf(key string) int { return must(strconv.Atoi(key[1:strings.IndexByte(key, '}')])) }

func (l *load) fresh() string { return "v" + strconv.FormatInt(l.serial.Add(1), 36) }

func newToken() string { return must(uuid.NewV7()).String() }

// sale writes a pair of keys that nothing will overwrite.
func (l *load) sale(tag int) *op {
	v := l.fresh()
	name := fmt.Sprintf("{%d}sale:%s/", tag, v)
	return &op{Op: "set", Keys: []string{name + "0", name + "1"}, Values: []string{v, v}, If: "absent"}
}

func (l *load) read(rng *rand.Rand, tag int) *op {
	switch rng.IntN(3) {
	case 0:
		return &op{Op: "get", Keys: family(tag, "party", 3)}
	case 1:
		return &op{Op: "get", Keys: family(tag, "counter", 1)}
	}
	return &op{Op: "get", Keys: family(tag, "register", 1)}
}

// draw makes one op of the booking mix, of which 70% are reads.
func (l *load) draw(rng *rand.Rand, tag int) *op {
	if rng.IntN(10) < 7 {
		return l.read(rng, tag)
	}
	v := l.fresh()
	register, seats := family(tag, "register", 1), family(tag, "party", 3)
	pair, ttl := seats[rng.IntN(2):][:2], pick[int64](rng, 30, 300, 3000)
	var o *op
	switch rng.IntN(12) {
	case 0:
		o = l.sale(tag)
	case 1, 2, 3:
		o = &op{Op: "incr", Keys: family(tag, "counter", 1), By: 1 + rng.Int64N(1000)}
	case 4, 5, 6:
		o = &op{Op: "set", Keys: register, Values: []string{v}, If: pick(rng, "", "", "absent", "present", "equals", "differs")}
	case 7:
		o = &op{Op: "del", Keys: register, If: pick(rng, "", "equals")}
	case 8, 9:
		o = &op{Op: "set", Keys: pair, Values: []string{v, v}, If: "absent", TTL: ttl}
	case 10:
		o = pick(rng,
			&op{Op: "set", Keys: pair, Values: []string{v, v}, If: "equals", TTL: ttl * rng.Int64N(2)},
			&op{Op: "set", Keys: pair[:1], Values: []string{v}, If: "present", KeepTTL: true},
			&op{Op: "expire", Keys: pair[1:], If: "present", TTL: ttl})
	default:
		o = &op{Op: "del", Keys: pair, If: pick(rng, "", "equals", "equals")}
	}
	if o.If == "equals" || o.If == "differs" {
		o.Expect = v
		if last := l.lastOf[tag].Load(); last != nil {
			o.Expect = *last
		}
	} else if o.Op == "set" {
		l.lastOf[tag].Store(&v)
	}
	return o
}

// book sends short pipelines, loses 5% of their replies, and gives most writes a token.
func (l *load) book(rng *rand.Rand) {
	c := l.client(pick(rng, 100*time.Millisecond, 300*time.Millisecond, 2500*time.Millisecond))
	defer c.close()
	c.losing = 0.05
	l.every(25*time.Millisecond, func() {
		tag, ops := rng.IntN(pick(rng, 16, tags, tags)), make([]*op, 1+rng.IntN(16))
		for i := range ops {
			if ops[i] = l.draw(rng, tag); ops[i].Op != "get" && rng.IntN(10) > 0 {
				ops[i].token = newToken()
			}
		}
		c.perform(tag, 10*time.Second, ops...)
		l.keep(ops...)
	})
}

// crowd is one of the clients of the hot key.
func (l *load) crowd(rng *rand.Rand) {
	c := l.client(time.Second)
	defer c.close()
	for !l.stopped.Load() {
		// All wake on the same beat, so that they really overlap.
		time.Sleep(100*time.Millisecond - time.Duration(now())%(100*time.Millisecond))
		o := &op{Op: "get", Keys: []string{"{0}hot/0"}}
		c.losing = 0
		if rng.IntN(10) < 3 {
			o.Op, o.Values, c.losing = "set", []string{l.fresh()}, 0.05
		}
		c.perform(0, 0, o)
		l.keep(o)
	}
}

// pipeline counts up and reads back on one connection. The numbers that are answered must never go down.
func (l *load) pipeline(rng *rand.Rand) {
	c := l.client(3 * time.Second)
	defer c.close()
	l.every(25*time.Millisecond, func() {
		tag, ops := rng.IntN(tags), make([]*op, 40)
		keys := []string{fmt.Sprintf("{%d}pipe:%s/0", tag, l.fresh())}
		for i := range ops {
			ops[i] = &op{Op: pick(rng, "get", "incr"), Keys: keys, By: 1}
		}
		c.perform(tag, 0, ops...)
		least := 0
		for i, o := range ops {
			if o.Outcome != "ok" {
				continue
			}
			got := 0
			if o.Saw[0] != nil {
				got = must(strconv.Atoi(*o.Saw[0]))
			}
			if o.Op == "incr" {
				least++
			}
			ordered.expect(got >= least && got <= i+1, "%s: command %d on %s saw %d, not %d", l.name, i, keys[0], got, least)
			least = got
		}
	})
}

// pester streams requests at one node without waiting for replies or following MOVED. So a deposed leader,
// paused or cut off, always has requests that were sent after its successor's first writes.
func (l *load) pester(index int, rng *rand.Rand) {
	l.every(50*time.Millisecond, func() {
		nodes := l.nodes()
		n := nodes[index%len(nodes)]
		w, err := l.dial(n, time.Second)
		if err != nil {
			return
		}
		defer w.Close()
		_ = w.SetDeadline(time.Time{})
		waiting := make(chan *op, 1<<14)
		var broken atomic.Bool
		go func() {
			defer close(waiting)
			for !l.stopped.Load() && !broken.Load() {
				var batch [][]string
				for range 8 {
					o := l.read(rng, rng.IntN(tags))
					if rng.IntN(20) == 0 {
						o = l.sale(rng.IntN(tags))
					}
					o.Call, batch = now(), append(batch, o.command())
					waiting <- o
				}
				_ = w.SetDeadline(time.Now().Add(20 * time.Second))
				_ = w.send(batch...) // the reader sees a broken connection too
				time.Sleep(5 * time.Millisecond)
			}
		}()
		for o := range waiting {
			var reply any
			if err == nil {
				reply, err = w.receive()
			}
			if err != nil {
				broken.Store(true)
				o.Outcome = "unknown"
			} else {
				l.cluster.record(n, o, o.Call, reply)
			}
			l.keep(o)
		}
	})
}

func (l *load) stockClient() *redis.ClusterClient {
	options := &redis.ClusterOptions{TLSConfig: l.tls, ReadTimeout: 500 * time.Millisecond, DialTimeout: 500 * time.Millisecond, MaxRedirects: 8}
	if password := l.naming(l.password); password != "" {
		options.Username, options.Password = "app", password
	}
	for _, n := range l.nodes() {
		options.Addrs = append(options.Addrs, n.addr)
	}
	return redis.NewClusterClient(options)
}

// bookWith leaves routing and resending to go-redis, over RESP3, so every write needs a token.
func (l *load) bookWith(stock *redis.ClusterClient, rng *rand.Rand) {
	l.every(15*time.Millisecond, func() {
		o := l.draw(rng, rng.IntN(tags))
		if o.Op != "get" {
			o.token = newToken()
		}
		var args []any
		for _, arg := range o.command() {
			args = append(args, arg)
		}
		o.Call, o.Outcome = now(), "unknown"
		if reply, err := stock.Do(context.Background(), args...).Result(); err == nil || err == redis.Nil {
			o.answer(reply)
		}
		l.keep(o)
	})
}

// readAll reads every family that has been written, through r.
func (l *load) readAll(r *router) (reads []*op) {
	var byTag [tags][]*op
	for _, ops := range l.families() {
		var keys []string
		for _, o := range ops {
			keys = append(keys, o.Keys...)
		}
		slices.Sort(keys)
		tag := tagOf(keys[0])
		byTag[tag] = append(byTag[tag], &op{Op: "get", Keys: slices.Clone(slices.Compact(keys))})
	}
	deadline := time.Now().Add(30 * time.Second)
	each(tags, func(tag int) {
		c := r.client(3 * time.Second)
		defer c.close()
		for batch := range slices.Chunk(byTag[tag], 500) {
			c.perform(tag, time.Until(deadline), batch...)
		}
	})
	return slices.Concat(byTag[:]...)
}

// readBack ends the record with a read of everything, which is where a lost write shows.
func (l *load) readBack() {
	for _, o := range l.readAll(&l.router) {
		if o.Outcome != "ok" {
			kept.breach("%s: %v could not be read at the end", l.name, o.Keys)
		}
		o.last = true
		l.keep(o)
	}
}

// repeatOldTokens resends increments from all over the run. Each must get its first reply, or UNCERTAIN.
func (l *load) repeatOldTokens() {
	c := l.client(3 * time.Second)
	defer c.close()
	deadline := time.Now().Add(5 * time.Second)
	for _, ops := range l.families() {
		if o := ops[len(ops)/2]; o.Op == "incr" && o.token != "" && o.Outcome == "ok" && time.Now().Before(deadline) {
			again := &op{Op: o.Op, Keys: o.Keys, By: o.By, token: o.token}
			c.perform(tagOf(o.Keys[0]), 0, again)
			once.expect(again.Outcome != "ok" || *again.Saw[0] == *o.Saw[0], "%s: %v ran twice", l.name, o.command())
		}
	}
}
