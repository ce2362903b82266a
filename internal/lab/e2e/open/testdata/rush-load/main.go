// Rush is a booking load whose clients time out and reconnect, as pooled stock clients do, and a bulk loader.
package main

import (
	"bufio"
	"cmp"
	"crypto/sha1"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	addrs    = flag.String("addrs", "", "addresses, with commas")
	plain    = flag.Bool("plain", false, "the addresses are proxies or plain addresses")
	secure   = flag.Bool("tls", false, "use TLS")
	user     = flag.String("user", "app", "")
	pass     = flag.String("pass", "", "")
	conns    = flag.Int("conns", 500, "connections for each address")
	sources  = flag.String("sources", "", "local addresses, with commas")
	phases   = flag.String("phases", "10000:10", "rate:seconds, with commas")
	timeout  = flag.Duration("timeout", 2*time.Second, "for a reply, and for a free connection")
	dialTime = flag.Duration("dial", 2*time.Second, "for a connection, its handshake and its login")
	backoff  = flag.Duration("backoff", 50*time.Millisecond, "after a failed dial")
	trainsN  = flag.Int("trains", 4000, "")
	skew     = flag.Float64("skew", 1.1, "")
	move     = flag.Duration("move", 10*time.Second, "how often the popular trains change")
	scripts  = flag.Float64("scripts", .2, "")
	life     = flag.Int("life", 600, "seconds for which a booking is kept")
	name     = flag.String("name", "r", "prefix of the trains")
	fill     = flag.String("fill", "", "commands for a bulk load, with ; between: #i is the number, #m123 is it modulo 123, #d123 divided by 123, #v123 is 123 bytes, and [1-9 words with #j] repeats")
	from     = flag.Int("from", 0, "")
	count    = flag.Int("n", 0, "")
	depth    = flag.Int("depth", 100, "")
	patience = flag.Duration("giveup", 60*time.Second, "a bulk load ends after so long")
	later    = flag.String("later", "0:0", "connections:second, for each address, which are opened only then, as by a pool that grows")
	wait     = flag.Duration("wait", 0, "for a free connection, if that differs from -timeout")
	resend   = flag.String("resend", "", "same or other: after a timeout, close and send a write once more, to that address or the next")
	pad      = flag.Int("pad", 0, "bytes that a script returns after the version")
	spares   = flag.Int("spares", 0, "idle connections for each address, on which writes are resent, as in a pool")
	pipe     = flag.Int("pipe", 0, "reads of other trains that follow each write in its pipeline, all within one timeout")
	small    = flag.Bool("small-records", false, "begin with small TLS records, as Go does by default")
	once     = flag.Bool("once", false, "each connection sends only one request")
	rest     = flag.Duration("rest", 0, "a connection waits so long after each request")
	want     = flag.String("want", "", "the reply that a bulk load expects")
)

type conn struct {
	net.Conn
	raw net.Conn
	r   *bufio.Reader
	out []byte

	replies int // of the last pipeline
}

type reply struct {
	kind  byte
	text  string
	items []reply
}

func (c *conn) put(words ...string) {
	c.out = append(strconv.AppendInt(append(c.out, '*'), int64(len(words)), 10), "\r\n"...)
	for _, w := range words {
		c.out = append(strconv.AppendInt(append(c.out, '$'), int64(len(w)), 10), "\r\n"...)
		c.out = append(append(c.out, w...), "\r\n"...)
	}
}

func (c *conn) flush() error {
	_, err := c.Write(c.out)
	c.out = c.out[:0]
	return err
}

func (c *conn) get() (reply, error) {
	line, err := c.r.ReadString('\n')
	if err != nil {
		return reply{}, err
	}
	r := reply{kind: line[0], text: line[1 : len(line)-2]}
	n, _ := strconv.Atoi(r.text)
	switch {
	case (r.kind == '$' || r.kind == '*') && n < 0:
		r.text = ""
	case r.kind == '$':
		b := make([]byte, n+2)
		_, err = io.ReadFull(c.r, b)
		r.text = string(b[:n])
	case r.kind == '*':
		for ; n > 0 && err == nil; n-- {
			var item reply
			item, err = c.get()
			r.items = append(r.items, item)
		}
	}
	return r, err
}

func (c *conn) do(within time.Duration, words ...string) (reply, error) {
	c.SetDeadline(time.Now().Add(within))
	c.put(words...)
	if *pipe > 0 && strings.HasPrefix(words[0], "EVAL") {
		return c.doPipeline(within, words[4])
	}
	if err := c.flush(); err != nil {
		return reply{}, err
	}
	// The time counts from when the command has left. A goroutine that wakes late looks once more, so a timeout is never the load's own fault.
	c.SetDeadline(time.Now().Add(within))
	if _, err := c.r.Peek(1); errors.Is(err, os.ErrDeadlineExceeded) && !c.hasInput() {
		return reply{}, err
	}
	c.SetDeadline(time.Now().Add(within))
	return c.get()
}

// doPipeline reads whatever has come before it times out, so it throws no reply away unread.
func (c *conn) doPipeline(within time.Duration, key string) (first reply, err error) {
	for i := range *pipe {
		c.put("HGET", "{"+*name+strconv.Itoa((slotOf(key)+i*37)%*trainsN)+"}", "version")
	}
	if err := c.flush(); err != nil {
		return first, err
	}
	end := time.Now().Add(within)
	for c.replies = 0; c.replies <= *pipe; c.replies++ {
		c.SetDeadline(end)
		if _, err := c.r.Peek(1); err != nil && (!errors.Is(err, os.ErrDeadlineExceeded) || !c.hasInput()) {
			return reply{}, err
		}
		c.SetDeadline(time.Now().Add(within))
		r, err := c.get()
		if err != nil {
			return reply{}, err
		}
		if c.replies == 0 {
			first = r
		}
	}
	return first, nil
}

func (c *conn) hasInput() bool {
	n := 0
	if raw, err := c.raw.(*net.TCPConn).SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			n, _, _ = syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		})
	}
	return n > 0
}

var tlsConfig = &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true, CurvePreferences: []tls.CurveID{tls.X25519}}

func dial(addr string, i int) (*conn, error) {
	end := time.Now().Add(*dialTime)
	d := net.Dialer{Deadline: end}
	if *sources != "" {
		all := strings.Split(*sources, ",")
		d.LocalAddr = &net.TCPAddr{IP: net.ParseIP(all[i%len(all)])}
	}
	raw, err := d.Dial("tcp", addr)
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: raw, raw: raw}
	if *secure {
		c.Conn = closer{tls.Client(raw, tlsConfig), raw}
	}
	c.r = bufio.NewReaderSize(c.Conn, 2048)
	if *pass != "" {
		r, err := c.do(time.Until(end), "AUTH", *user, *pass)
		if err == nil && r.kind == '-' {
			err = errors.New(r.text)
		}
		if err != nil {
			raw.Close()
			return nil, err
		}
	}
	return c, nil
}

type closer struct {
	*tls.Conn
	raw net.Conn
}

func (c closer) Close() error { return c.raw.Close() }

func slotOf(key string) int {
	if a := strings.IndexByte(key, '{'); a >= 0 {
		if b := strings.IndexByte(key[a:], '}'); b > 1 {
			key = key[a+1 : a+b]
		}
	}
	var crc uint16
	for i := range len(key) {
		crc ^= uint16(key[i]) << 8
		for range 8 {
			crc = crc<<1 ^ 0x1021*(crc>>15)
		}
	}
	return int(crc % 16384)
}

var (
	nodes   []string
	leaders [16384]atomic.Int32
	asking  atomic.Bool
)

func placeOf(addr string) int32 {
	for i, a := range nodes {
		if a == addr {
			return int32(i)
		}
	}
	return 0
}

// refresh reads the table of slots, through a connection that is kept for that.
var askers = map[int]*conn{}

func refresh() {
	if *plain || asking.Swap(true) {
		return
	}
	defer asking.Store(false)
	defer time.Sleep(100 * time.Millisecond)
	for _, i := range rand.Perm(len(nodes)) {
		if askers[i] == nil {
			if askers[i], _ = dial(nodes[i], i); askers[i] == nil {
				continue
			}
		}
		r, err := askers[i].do(500*time.Millisecond, "CLUSTER", "SLOTS")
		if err != nil {
			askers[i].Close()
			askers[i] = nil
			continue
		}
		for _, e := range r.items {
			first, _ := strconv.Atoi(e.items[0].text)
			last, _ := strconv.Atoi(e.items[1].text)
			place := placeOf(e.items[2].items[0].text + ":" + e.items[2].items[1].text)
			for s := first; s <= last; s++ {
				leaders[s].Store(place)
			}
		}
		return
	}
}

func route(slot int) int {
	if *plain {
		return rand.IntN(len(nodes))
	}
	return int(leaders[slot].Load())
}

// The script takes a seat on two legs, or frees it, and raises the train's version.
const source = `local seat = ARGV[1]
if redis.call('HGET', KEYS[3], seat) then redis.call('HDEL', KEYS[3], seat) redis.call('HDEL', KEYS[4], seat)
else redis.call('HSET', KEYS[3], seat, ARGV[2]) redis.call('HSET', KEYS[4], seat, ARGV[2]) end
local version = redis.call('HINCRBY', KEYS[1], 'version', 1)
local old = redis.call('SET', KEYS[2], 'held:' .. version .. ':{"passenger":"A. N. Other","fare":"advance single"}', 'EX', ARGV[3], 'GET')
if old then redis.call('RPUSH', KEYS[1] .. ':twice', KEYS[2] .. ' ran at ' .. old:match('%d+') .. ' and ' .. version) end
return ARGV[4] == '0' and version or {version, string.rep('.', ARGV[4])}`

var sha = fmt.Sprintf("%x", sha1.Sum([]byte(source)))

type train struct {
	tag                         string
	slot                        int
	seen, sent, done, uncertain atomic.Int64
	mu                          sync.Mutex
	versions                    []uint64
}

type request struct {
	due   time.Time
	train *train
	write bool
	hops  int
}

var (
	mu      sync.Mutex
	counts  = map[string]int{}
	totals  = map[string]int{}
	samples = map[string]string{}
	ok      atomic.Int64
	okBy    []atomic.Int64
	open    []atomic.Int64
	waits   [64]atomic.Int64
	wrong   atomic.Int64
	serial  atomic.Int64
	queues  []chan request
)

func note(what, sample string) {
	mu.Lock()
	counts[what]++
	totals[what]++
	samples[what] = sample
	mu.Unlock()
}

func fault(format string, args ...any) {
	if wrong.Add(1) < 20 {
		fmt.Printf("WRONG: "+format+"\n", args...)
	}
}

func submit(r request) {
	select {
	case queues[route(r.train.slot)] <- r:
	default:
		note("unsent", "")
	}
}

func raise(a *atomic.Int64, to int64) {
	for old := a.Load(); old < to && !a.CompareAndSwap(old, to); old = a.Load() {
	}
}

var unsent, slowest, slowestFirst atomic.Int64

func work(place, i int, ready *sync.WaitGroup) {
	var c *conn
	fresh := false
	for try := 0; c == nil && try < 20 && ready != nil; try++ {
		time.Sleep(time.Duration(rand.IntN(*conns*len(nodes)+1)) * 500 * time.Microsecond)
		c, _ = dial(nodes[place], i)
	}
	if c != nil {
		open[place].Add(1)
	}
	if ready != nil {
		ready.Done()
	}
	for r := range queues[place] {
		if time.Since(r.due) > cmp.Or(*wait, *timeout) {
			unsent.Add(1)
			continue
		}
		if c == nil {
			var err error
			if c, err = dial(nodes[place], i); err != nil {
				note("dialfail", err.Error())
				go refresh()
				time.Sleep(*backoff)
				continue
			}
			open[place].Add(1)
			note("dialed", "")
			fresh = true
		}
		t := r.train
		floor, sentAt := t.seen.Load(), time.Now()
		var got reply
		var err error
		if r.write {
			n := strconv.FormatInt(serial.Add(1), 10)
			leg := rand.IntN(5)
			words := []string{"EVALSHA", sha, "4", t.tag, t.tag + ":b" + n, t.tag + ":l" + strconv.Itoa(leg), t.tag + ":l" + strconv.Itoa(leg+1), strconv.Itoa(rand.IntN(512)), n, strconv.Itoa(*life), strconv.Itoa(*pad)}
			t.sent.Add(1)
			if got, err = c.do(*timeout, words...); err == nil && strings.HasPrefix(got.text, "NOSCRIPT") {
				words[0], words[1] = "EVAL", source
				got, err = c.do(*timeout, words...)
			}
			if errors.Is(err, os.ErrDeadlineExceeded) && *resend != "" {
				again(c, place, i, t, words, sentAt)
			}
			if len(got.items) > 0 {
				got = got.items[0]
			}
			if err != nil || strings.HasPrefix(got.text, "UNCERTAIN") {
				t.uncertain.Add(1)
			} else if got.kind == '-' {
				t.sent.Add(-1)
			}
		} else {
			got, err = c.do(*timeout, "HGET", t.tag, "version")
		}
		if *once {
			defer func() { time.Sleep(time.Hour) }()
			return
		}
		time.Sleep(*rest)
		wasFresh := fresh
		if fresh = false; wasFresh {
			raise(&slowestFirst, time.Since(sentAt).Milliseconds())
		} else {
			raise(&slowest, time.Since(sentAt).Milliseconds())
		}
		if err != nil {
			if errors.Is(err, os.ErrDeadlineExceeded) && wasFresh {
				note("firsttimeout", "")
			} else if errors.Is(err, os.ErrDeadlineExceeded) {
				note("timeout", "")
			} else {
				note("broken", err.Error())
			}
			c.Close()
			c = nil
			open[place].Add(-1)
			go refresh()
			continue
		}
		if got.kind == '-' {
			words := strings.Fields(got.text)
			if note(words[0], got.text); words[0] == "MOVED" && r.hops < 4 {
				leaders[t.slot].Store(placeOf(words[2]))
				r.hops++
				go refresh()
				submit(r)
			}
			continue
		}
		v, _ := strconv.ParseInt(got.text, 10, 64)
		if v < floor || r.write && v == floor {
			fault("%s gave version %d (write %v) after %d had been seen", t.tag, v, r.write, floor)
		}
		if r.write {
			t.done.Add(1)
			t.mu.Lock()
			for int(v/64) >= len(t.versions) {
				t.versions = append(t.versions, 0)
			}
			if t.versions[v/64]&(1<<(v%64)) != 0 {
				fault("%s gave version %d twice", t.tag, v)
			}
			t.versions[v/64] |= 1 << (v % 64)
			t.mu.Unlock()
		}
		raise(&t.seen, v)
		ok.Add(1)
		okBy[place].Add(1)
		bucket := 0
		for d := time.Since(r.due); d > time.Millisecond<<bucket; {
			bucket++
		}
		waits[bucket].Add(1)
	}
}

// again closes a connection whose write has timed out, and sends the same bytes on a new one.
func again(old *conn, place, i int, t *train, words []string, sentAt time.Time) {
	old.Close()
	closedAt := time.Now()
	if *resend == "other" {
		place = (place + 1) % len(nodes)
	}
	var c *conn
	var err error
	if *spares > 0 {
		select {
		case c = <-idle[place]:
		default:
			note("nospare", "")
			return
		}
	} else if c, err = dial(nodes[place], i); err != nil {
		return
	}
	if time.Since(closedAt) < time.Second {
		t.sent.Add(1)
		var got reply
		resentAt := time.Now()
		if got, err = c.do(*timeout, words...); err != nil {
			note("againlost", "")
		} else if got.kind == '-' {
			note("again"+strings.Fields(got.text)[0], "")
		} else {
			note("againran", "")
		}
		stories.Store(words[4], fmt.Sprintf("first sent at %.3f to %s, closed after %d ms and %d replies, resent %d ms later to %s, which gave %.40q %v in %d ms",
			sentAt.Sub(begunAt).Seconds(), old.RemoteAddr(), closedAt.Sub(sentAt).Milliseconds(), old.replies, resentAt.Sub(closedAt).Milliseconds(), nodes[place], got.text, err, time.Since(resentAt).Milliseconds()))
	}
	if *spares == 0 || err != nil {
		c.Close()
		if *spares > 0 {
			go addSpare(place, i)
		}
	} else {
		idle[place] <- c
	}
}

var (
	idle    []chan *conn
	stories sync.Map
	begunAt time.Time
)

func addSpare(place, i int) {
	for {
		if c, _ := dial(nodes[place], i); c != nil {
			idle[place] <- c
			return
		}
		time.Sleep(time.Second)
	}
}

func report(second int, rate float64) {
	n := ok.Swap(0)
	var seen, p50, p99 int64
	for b := range waits {
		if seen += waits[b].Swap(0); p50 == 0 && seen >= n/2 {
			p50 = 1 << b
		}
		if p99 == 0 && seen >= n*99/100 {
			p99 = 1 << b
		}
	}
	line := fmt.Sprintf("%3d rate %6.0f ok %6d p50<%-4d p99<%-4d", second, rate, n, p50, p99)
	if len(nodes) < 10 {
		line += " by/open"
		for i := range nodes {
			line += fmt.Sprintf(" %d/%d", okBy[i].Swap(0), open[i].Load())
		}
	}
	line += fmt.Sprintf(" slowest=%d first=%d", slowest.Swap(0), slowestFirst.Swap(0))
	mu.Lock()
	totals["ok"] += int(n)
	if u := int(unsent.Swap(0)); u > 0 {
		counts["unsent"] += u
		totals["unsent"] += u
	}
	var kinds []string
	for k, v := range counts {
		kinds = append(kinds, fmt.Sprintf("%s=%d", k, v))
	}
	clear(counts)
	mu.Unlock()
	sort.Strings(kinds)
	fmt.Println(line, strings.Join(kinds, " "))
}

func main() {
	flag.Parse()
	tlsConfig.DynamicRecordSizingDisabled = !*small
	nodes = strings.Split(*addrs, ",")
	refresh()
	if *fill != "" {
		load()
		return
	}
	trains := make([]*train, *trainsN)
	for i := range trains {
		tag := fmt.Sprintf("{%s%d}", *name, i)
		trains[i] = &train{tag: tag, slot: slotOf(tag)}
	}
	okBy, open = make([]atomic.Int64, len(nodes)), make([]atomic.Int64, len(nodes))
	var ready sync.WaitGroup
	for range nodes {
		queues = append(queues, make(chan request, 2000000/len(nodes)))
	}
	for place := range nodes {
		for i := range *conns {
			ready.Add(1)
			go work(place, i, &ready)
		}
	}
	ready.Wait()
	for place := range nodes {
		idle = append(idle, make(chan *conn, *spares))
		for i := range *spares {
			addSpare(place, i)
		}
	}
	begunAt = time.Now()
	fmt.Println("begun")
	var more, moreAt int
	fmt.Sscanf(*later, "%d:%d", &more, &moreAt)
	time.AfterFunc(time.Duration(moreAt)*time.Second, func() {
		for i := range more * len(nodes) {
			go work(i%len(nodes), i/len(nodes), nil)
			time.Sleep(200 * time.Microsecond)
		}
	})
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, *skew, 1, uint64(*trainsN-1))
	start, second := time.Now(), 0
	for _, phase := range strings.Split(*phases, ",") {
		var rate float64
		var seconds int
		fmt.Sscanf(phase, "%f:%d", &rate, &seconds)
		for range seconds {
			began := start.Add(time.Duration(second) * time.Second)
			for i := 0; i < int(rate); i++ {
				due := began.Add(time.Duration(float64(i) / rate * 1e9))
				if i%16 == 0 {
					time.Sleep(time.Until(due))
				}
				shift := uint64(due.Sub(start) / *move * 977)
				submit(request{due: due, train: trains[(zipf.Uint64()+shift)%uint64(*trainsN)], write: random.Float64() < *scripts})
			}
			time.Sleep(time.Until(began.Add(time.Second)))
			second++
			report(second, rate)
		}
	}
	time.Sleep(min(2**timeout, 4*time.Second) + 500*time.Millisecond)
	report(second+1, 0)
	unread, kept := 0, map[int]*conn{}
	end := time.Now().Add(20 * time.Second)
	for _, t := range trains {
		for t.sent.Load() > 0 {
			if time.Now().After(end) {
				unread++
				break
			}
			place := route(t.slot)
			if kept[place] == nil {
				kept[place], _ = dial(nodes[place], 0)
			}
			if c := kept[place]; c != nil {
				if got, err := c.do(2*time.Second, "HGET", t.tag, "version"); err != nil {
					c.Close()
					kept[place] = nil
				} else if v, _ := strconv.ParseInt(got.text, 10, 64); got.kind != '-' {
					if v < t.seen.Load() || v < t.done.Load() || v > t.sent.Load() {
						fault("%s ends at version %d, with %d confirmed, %d uncertain, and %d seen", t.tag, v, t.done.Load(), t.uncertain.Load(), t.seen.Load())
					}
					if *resend != "" {
						twice, _ := c.do(2*time.Second, "LRANGE", t.tag+":twice", "0", "-1")
						for _, item := range twice.items {
							story, _ := stories.Load(strings.Fields(item.text)[0])
							fault("the write of %s: %v", item.text, story)
						}
					}
					break
				}
			}
			refresh()
		}
	}
	fmt.Println("totals", totals, "unread", unread, "wrong", wrong.Load())
	for k, v := range samples {
		if v != "" {
			fmt.Println("  sample", k, v)
		}
	}
	if wrong.Load() > 0 {
		os.Exit(1)
	}
}

var filler = strings.Repeat("abcdefghijklmnopqrstuvwxyz012345", 1<<15)

func expand(word string, i, j int) string {
	var b []byte
	for {
		at := strings.IndexByte(word, '#')
		if at < 0 {
			return string(append(b, word...))
		}
		b = append(b, word[:at]...)
		kind, n, end := word[at+1], 0, at+2
		for ; kind != 'i' && kind != 'j' && end < len(word) && word[end] >= '0' && word[end] <= '9'; end++ {
			n = n*10 + int(word[end]-'0')
		}
		switch word = word[end:]; kind {
		case 'i':
			b = strconv.AppendInt(b, int64(i), 10)
		case 'j':
			b = strconv.AppendInt(b, int64(j), 10)
		case 'm':
			b = strconv.AppendInt(b, int64(i%n), 10)
		case 'd':
			b = strconv.AppendInt(b, int64(i/n), 10)
		case 'v':
			b = append(b, filler[:n]...)
		}
	}
}

func commandFor(template []string, i int) (words []string) {
	for at := 0; at < len(template); at++ {
		if template[at][0] != '[' {
			words = append(words, expand(template[at], i, 0))
			continue
		}
		first, last, step := 0, 0, 1
		fmt.Sscanf(template[at], "[%d-%d/%d", &first, &last, &step)
		end := at + 1
		for template[end] != "]" {
			end++
		}
		for j := first; j <= last; j += step {
			for _, w := range template[at+1 : end] {
				words = append(words, expand(w, i, j))
			}
		}
		at = end
	}
	return words
}

// load sends each command until it has a reply that is no passing error, and stops at the first OOM.
func load() {
	var templates [][]string
	for _, t := range strings.Split(*fill, ";") {
		templates = append(templates, strings.Fields(t))
	}
	var next atomic.Int64
	var stop atomic.Bool
	var all sync.WaitGroup
	next.Store(int64(*from))
	start := time.Now()
	for w := range *conns {
		all.Go(func() {
			kept := make([]*conn, len(nodes))
			for !stop.Load() {
				first := int(next.Add(int64(*depth))) - *depth
				if first >= *from+*count {
					return
				}
				var todo [][]string
				for i := first; i < min(first+*depth, *from+*count); i++ {
					for _, t := range templates {
						todo = append(todo, commandFor(t, i))
					}
				}
				for len(todo) > 0 && !stop.Load() {
					if time.Since(start) > *patience {
						stop.Store(true)
					}
					by := make([][][]string, len(nodes))
					for _, words := range todo {
						place := w % len(nodes)
						if !*plain {
							place = route(slotOf(words[1]))
						}
						by[place] = append(by[place], words)
					}
					todo = nil
					for place, batch := range by {
						if len(batch) > 0 && kept[place] == nil {
							kept[place], _ = dial(nodes[place], w)
						}
						if c := kept[place]; c != nil && len(batch) > 0 {
							for _, words := range batch {
								c.put(words...)
							}
							c.SetDeadline(time.Now().Add(5 * time.Second))
							c.flush()
						}
					}
					for place, batch := range by {
						for _, words := range batch {
							if kept[place] == nil {
								todo = append(todo, words)
							} else if r, err := kept[place].get(); err != nil {
								note("broken", err.Error())
								kept[place].Close()
								kept[place], todo = nil, append(todo, words)
							} else if r.kind == '-' {
								kind := strings.Fields(r.text)[0]
								if note(kind, r.text); kind == "OOM" || kind == "ERR" {
									stop.Store(true)
								}
								todo = append(todo, words)
							} else if ok.Add(1); *want != "" && r.text != expand(*want, 0, 0) {
								fault("%s %s gave %.60q", words[0], words[1], r.text)
							}
						}
					}
					if len(todo) > 0 {
						refresh()
						time.Sleep(100 * time.Millisecond)
					}
				}
			}
		})
	}
	all.Wait()
	fmt.Printf("ok %d next %d in %.1f s wrong %d %v %v\n", ok.Load(), min(int(next.Load()), *from+*count), time.Since(start).Seconds(), wrong.Load(), totals, samples)
}
