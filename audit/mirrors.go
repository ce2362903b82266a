package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A mirror is the only user of its keys. It sends the same pipelines to a forwarder and to Redis, whose replies must be equal.
// Many at once make a node run scripts side by side, and reuse the memory of values that a script or an unread reply still needs.
type mirror struct {
	*attack
	rng          *rand.Rand
	store, redis *wire
	name         string // Its keys' tags begin with this. It takes a new one whenever a fault has left it in doubt.
}

// mirrorScripts take two strings, a hash and a sorted set, and then a value and a number.
var mirrorScripts = []string{
	// It holds values while their keys are overwritten and removed.
	`local a, b = redis.call('GET', KEYS[1]), redis.call('GET', KEYS[2])
	for i = 1, 6 do redis.call('SET', KEYS[1], i .. ARGV[1]); redis.call('DEL', KEYS[2]); redis.call('SET', KEYS[2], ARGV[1] .. i) end
	redis.call('SET', KEYS[1], b or 'none'); redis.call('SET', KEYS[2], a or 'none')
	return {a or 0, b or 0}`,

	`local all, names, of = redis.call('HGETALL', KEYS[3]), {}, {}
	for i = 1, #all, 2 do names[#names + 1] = all[i]; of[all[i]] = all[i + 1] end
	table.sort(names, function(x, y) return tonumber(x) < tonumber(y) end)
	redis.call('DEL', KEYS[3])
	local sum = ''
	for i, name in ipairs(names) do
		sum = redis.sha1hex(sum .. name .. of[name])
		if i % 9 ~= 0 then redis.call('HSET', KEYS[3], name, of[name]) end
	end
	return sum`,

	`local t = {}
	for i = 1, ARGV[2] % 60 + 1 do t[i] = {n = i * ARGV[2], s = ARGV[1]:sub(i, i + 9)} end
	local u, out = cmsgpack.unpack(cmsgpack.pack(cjson.decode(cjson.encode(t)))), {}
	local walk = coroutine.wrap(function() for _, v in ipairs(u) do coroutine.yield(v) end end)
	for v in walk do out[#out + 1] = string.format('%d:%s:%x', v.n, (v.s:gsub('%d', function(d) return 9 - d end)), bit.bxor(v.n, 77)) end
	return {redis.call('SET', KEYS[1], table.concat(out, ',')), out, cjson.encode({1 / 3})}`,

	`local caught, why = pcall(function() error({code = ARGV[2]}) end)
	local mine = setmetatable({}, {__index = function(_, k) return k .. ARGV[1]:sub(1, 20) end})
	for i = 1, ARGV[2] % 20 do redis.call('ZINCRBY', KEYS[4], i, mine[i]) end
	redis.call('ZREMRANGEBYRANK', KEYS[4], 150, -1)
	return {why.code, type(redis.pcall('INCRBY', KEYS[1], 'x')), redis.call('ZRANGE', KEYS[4], 0, 9, 'WITHSCORES')}`,
}

// undoneScript goes only to the store, which must undo it. Nor may what it sets in Lua reach another script.
const undoneScript = `cjson.encode_number_precision(2)
	redis.call('SET', KEYS[1], ARGV[1]); redis.call('DEL', KEYS[2], KEYS[3]); redis.call('ZADD', KEYS[4], -1, 'undone')
	coroutine.wrap(function() local held = {ARGV[1]}; coroutine.yield(held) end)()
	error(redis.error_reply('UNDONE ' .. ARGV[2]))`

const mirrorKeys = 12 // of each type

// startMirrors returns a function that compares all their keys, for once the load has stopped.
func (a *attack) startMirrors(count int) (compare func()) {
	address := a.reference().RemoteAddr().String()
	var all []*mirror
	for range count {
		m := &mirror{attack: a, rng: random(a.rng.Uint64()), redis: newWire(must(net.Dial("tcp", address))), name: a.load.fresh()}
		all = append(all, m)
		a.load.clients.Go(func() {
			a.load.every(10*time.Millisecond, m.step)
			m.hangUp()
		})
	}
	return func() {
		w := must(a.dial(a.forwarders[0], 5*time.Second))
		defer w.Close()
		for _, m := range all {
			for tag := range 2 {
				for i := range mirrorKeys {
					reads := m.reads(tag, i)
					m.compare(reads, w.insist(reads...))
				}
			}
		}
	}
}

func (m *mirror) key(tag int, kind string, i int) string {
	return fmt.Sprintf("{%s.%d}%s%d", m.name, tag, kind, i)
}

func (m *mirror) reads(tag, i int) [][]string {
	fields := []string{"HMGET", m.key(tag, "hash", i)}
	for field := range 40 {
		fields = append(fields, strconv.Itoa(field))
	}
	return [][]string{{"GET", m.key(tag, "string", i)}, fields, {"LRANGE", m.key(tag, "list", i), "0", "-1"}, {"ZRANGE", m.key(tag, "zset", i), "0", "-1", "WITHSCORES"}}
}

// draw makes one command. Most keep to the first tag, and some have keys in both.
func (m *mirror) draw() []string {
	rng := m.rng
	key := func(kind string) string { return m.key(rng.IntN(16)/15, kind, rng.IntN(mirrorKeys)) }
	number := func(limit int) string { return strconv.Itoa(rng.IntN(limit)) }
	value := filler(rng, m.name)
	short := value[:min(len(value), 1500)]
	if rng.IntN(3) == 0 {
		script := pick(rng, append(slices.Clone(mirrorScripts), undoneScript)...)
		return []string{"EVAL", script, "4", key("string"), key("string"), key("hash"), key("zset"), short, number(1000)}
	}
	return pick(rng, append(m.reads(rng.IntN(16)/15, rng.IntN(mirrorKeys)),
		[]string{"SET", key("string"), value, "GET"}, []string{"SET", key("string"), value, "EX", "900"}, []string{"APPEND", key("string"), short},
		[]string{"SETRANGE", key("string"), number(1100), "x" + short}, []string{"GETDEL", key("string")}, []string{"MGET", key("string"), key("string")},
		[]string{"HSET", key("hash"), number(40), short, number(40), m.name}, []string{"HSET", key("hash"), number(40), m.name}, []string{"HDEL", key("hash"), number(40)},
		[]string{"RPUSH", key("list"), short, m.name}, []string{"LPOP", key("list"), "2"}, []string{"LMOVE", key("list"), key("list"), "LEFT", "RIGHT"},
		[]string{"ZADD", key("zset"), number(50), value[:min(len(value), 90)]}, []string{"ZPOPMIN", key("zset")},
		[]string{"DEL", key(pick(rng, "string", "hash", "list", "zset"))},
	)...)
}

func (m *mirror) step() {
	if m.store == nil {
		if m.store = m.dialAdmin(pick(m.rng, m.forwarders...)); m.store == nil {
			return
		}
	}
	// A read goes first, so that an outage seldom leaves it in doubt, and its keys live through several.
	if m.send([][]string{{"EXISTS", m.key(0, "", 0), m.key(1, "", 0)}}) == nil {
		m.hangUp()
		return
	}
	var commands [][]string
	for range pick(m.rng, 1, 1, 4, 30) {
		commands = append(commands, m.draw())
	}
	if replies := m.send(commands); replies == nil || !m.compare(commands, replies) {
		m.hangUp()
		m.name = m.load.fresh()
	}
}

// send returns nil if a fault has got in the way.
func (m *mirror) send(commands [][]string) []any {
	_ = m.store.SetDeadline(time.Now().Add(hangsAfter))
	return m.store.pipe(commands...)
}

// compare runs the commands on Redis too.
func (m *mirror) compare(commands [][]string, replies []any) (isEqual bool) {
	for i, args := range commands {
		var want any
		if args[1] == undoneScript {
			want = serverError("UNDONE " + args[len(args)-1])
		} else {
			want = m.redis.do(args...)
		}
		got, isError := replies[i].(serverError)
		if code, ok := want.(serverError); ok && isError && strings.HasPrefix(string(got), string(code)) {
			continue
		}
		isEqual = reflect.DeepEqual(replies[i], want)
		if mirrored.expect(isEqual, "command %d of %d, %.40q, got %.150v, and not %.150v", i, len(commands), args, replies[i], want); !isEqual {
			return false
		}
	}
	return true
}

func (m *mirror) hangUp() {
	if m.store != nil {
		m.store.Close()
		m.store = nil
	}
}
