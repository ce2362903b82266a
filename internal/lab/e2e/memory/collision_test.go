package memory

import (
	"context"
	"crypto/rand"
	binaries "encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/wire"
)

// forge sets the last 8 bytes of b so that its xxhash is the given one. Every step of that hash can be undone.
// The length of b must be a multiple of 8, and not of 32.
func forge(b []byte, hash uint64) {
	const p1, p2, p3, p4 = 11400714785074694791, 14029467366897019727, 1609587929392839161, 9650029242287828579
	inverse := func(odd uint64) uint64 {
		x := odd
		for range 6 {
			x *= 2 - odd*x
		}
		return x
	}
	undo := func(h uint64) uint64 {
		h = (h ^ h>>32) * inverse(p3)
		h = (h ^ h>>29 ^ h>>58) * inverse(p2)
		return bits.RotateLeft64(((h^h>>33)-p4)*inverse(p1), -27)
	}
	last := b[len(b)-8:]
	clear(last)
	round := undo(xxhash.Sum64(b)) ^ undo(hash)
	binaries.LittleEndian.PutUint64(last, bits.RotateLeft64(round*inverse(p1), -31)*inverse(p2))
}

// earlierSet is `SET k value [GET] ONCE token` as it was encoded when a retry record held its XXH64.
func earlierSet(token kv.Token, value string, get bool) []byte {
	op := append([]byte{8, 0, 0, 2 | byte(wire.Bit(get))}, token[:]...)
	return wire.AppendBytes(append(op, 0, 0, 0, 1, 1, 'k'), []byte(value))
}

// The second command has the same token and the same xxhash. It has GET and the first had not, so the first one's reply
// would lack the value that the node is to show.
func TestATokenReusedWithTheSameFingerprintStopsNoNode(t *testing.T) {
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1})

	var token kv.Token
	binaries.BigEndian.PutUint64(token[:], uint64(time.Now().UnixMilli())<<16|0x7000)
	text := fmt.Sprintf("%x-%x-%x-%x-%x", token[:4], token[4:6], token[6:8], token[8:10], token[10:])
	set := func(value string, get bool) []byte { return earlierSet(token, value, get) }
	const valueBytes = 13 // which makes an op of 40
	twin := set(strings.Repeat("x", valueBytes), true)
	forge(twin, xxhash.Sum64(set("v", false)))
	value := string(twin[len(twin)-valueBytes:])

	e2e.NoError(t, e2e.Attempt(t.Context(), resp.Dialer{}, e2e.LeaderOf(t, c, "k").Addr, "SET", "k", "v", "ONCE", text))
	for range 2 { // the record is replicated, so the next leader is no different
		leader := e2e.LeaderOf(t, c, "k")
		err := e2e.Attempt(t.Context(), resp.Dialer{}, leader.Addr, "SET", "k", value, "GET", "ONCE", text)
		if err == nil || !strings.Contains(err.Error(), "ERR this token was used with other arguments") {
			t.Errorf("%s answered %v to a token that was used with other arguments", leader.Name, err)
		}
		time.Sleep(2 * time.Second)
	}
}

// A cursor cannot point between keys of one slot and hash, so one SCAN finds all of them.
func TestScansOfKeysWithOneHashTakeNoNodePastItsMemory(t *testing.T) {
	const limitBytes, keyBytes = 64 << 20, 4088
	c, withinBound := e2e.StartLimited(t, limitBytes, lab.Config{Nodes: 1, Groups: 1})
	addr := c.Nodes[0].Addr
	conn, err := resp.Dialer{}.Dial(t.Context(), addr)
	e2e.NoError(t, err)
	defer conn.Close()
	for i := 0; i < limitBytes/10*9/keyBytes; {
		mset := []string{"MSET"}
		for ; len(mset) < 200; i++ {
			key := slices.Grow(fmt.Appendf(nil, "{t}%d:", i), keyBytes)[:keyBytes]
			forge(key, 1<<63)
			mset = append(mset, string(key), "")
		}
		_, _ = conn.Do(t.Context(), mset...) // to refuse such keys would do too
	}
	withinBound("filling")

	// Each asks for one key, and is sent none. Their copies wait while the pattern is tried on one SCAN's keys at a time.
	pattern := "*\x00\x00\x00\x00nothing"
	ctx, stop := context.WithTimeout(t.Context(), 5*time.Second)
	defer stop()
	var all sync.WaitGroup
	for range 64 {
		all.Go(func() {
			for ctx.Err() == nil {
				_ = e2e.Attempt(ctx, resp.Dialer{}, addr, "SCAN", "0", "COUNT", "1", "MATCH", pattern)
			}
		})
	}
	var longest time.Duration
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		start := time.Now()
		_, _ = conn.Do(t.Context(), "GET", "other")
		longest = max(longest, time.Since(start))
	}
	all.Wait()
	t.Logf("meanwhile a GET waited up to %v", longest)
	withinBound("SCANs")
}

const noWord = "\x00\x00\x00\x00\x00\x00\x00\x00"

// lastWord is for an input of 32n+8 bytes that ends in noWord and has that XXH64. It returns the
// 8 bytes that make the hash as wanted instead. Every step of the hash can be undone, so there is no search.
func lastWord(has, wanted uint64) string {
	const p1, p2, p3, p4 = 11400714785074694791, 14029467366897019727, 1609587929392839161, 9650029242287828579
	over := func(n, odd uint64) uint64 {
		inverse := odd
		for range 5 {
			inverse *= 2 - odd*inverse
		}
		return n * inverse
	}
	undo := func(h uint64) uint64 {
		h = over(h^(h>>32), p3)
		h = over(h^(h>>29)^(h>>58), p2)
		return bits.RotateLeft64(over((h^(h>>33))-p4, p1), -27)
	}
	word := over(bits.RotateLeft64(over(undo(has)^undo(wanted), p1), -31), p2)
	var b [8]byte
	for i := range b {
		b[i] = byte(word >> (8 * i))
	}
	return string(b[:])
}

// collidingSet returns a fresh token, and a value for which `SET k value ONCE token`, with GET if previous,
// has the same XXH64 as `SET k first ONCE token`.
func collidingSet(t *testing.T, first string, previous bool) (token, value string) {
	now := time.Now()
	token = fmt.Sprintf("%08x-%04x-7000-8000-%012x", now.UnixMilli()>>16, now.UnixMilli()&0xffff, now.Nanosecond())
	var raw kv.Token
	_, err := hex.Decode(raw[:], []byte(strings.ReplaceAll(token, "-", "")))
	e2e.NoError(t, err)
	hash := func(value string, previous bool) uint64 {
		return xxhash.Sum64(earlierSet(raw, value, previous))
	}
	const stem = "other" // so that the op has 40 bytes, of which the last 8 are free
	value = stem + lastWord(hash(stem+noWord, previous), hash(first, false))
	if hash(value, previous) != hash(first, false) {
		t.Fatal("the encoding of an op has changed; give the stem another length")
	}
	return token, value
}

// A user who may write sends such a command to each node, as it comes to lead.
func TestAReusedTokenEndsNoLeader(t *testing.T) {
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 5, Groups: 5, Secure: true})
	app := e2e.LoginOf(t, c.Credentials, "app")
	token, twin := collidingSet(t, "v", true)
	e2e.NoError(t, e2e.Attempt(t.Context(), app, e2e.LeaderOf(t, c, "k").Addr, "SET", "k", "v", "ONCE", token))

	running := func() (count int) {
		for _, n := range c.Nodes {
			if n.Running() {
				count++
			}
		}
		return count
	}
	var err error
	for start := time.Now(); time.Since(start) < 15*time.Second && running() > 2; time.Sleep(100 * time.Millisecond) {
		for _, n := range c.Nodes {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			err = e2e.Attempt(ctx, app, n.Addr, "SET", "k", twin, "GET", "ONCE", token)
			cancel()
			if err != nil && strings.Contains(err.Error(), "other arguments") {
				return
			}
		}
	}
	t.Errorf("%d of 5 nodes are left; the last answer was: %v", running(), err)
}

// The same token with other arguments must be an error.
func TestAReusedTokenIsNotAcknowledged(t *testing.T) {
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 1, Groups: 2, Secure: true})
	conn, err := e2e.LoginOf(t, c.Credentials, "app").Dial(t.Context(), c.Nodes[0].Addr)
	e2e.NoError(t, err)
	defer conn.Close()
	token, twin := collidingSet(t, "v", false)
	_, err = conn.Do(t.Context(), "SET", "k", "v", "ONCE", token)
	e2e.NoError(t, err)
	if reply, err := conn.Do(t.Context(), "SET", "k", twin, "ONCE", token); err == nil {
		now, _ := conn.Do(t.Context(), "GET", "k")
		t.Errorf("SET k %q got %s, and then GET k got %q", twin, reply.Text, now.Text)
	}
}

// A SCAN must not copy all keys of one slot and hash, however many they are.
func TestScansOfKeysWithOneHashKeepToTheMemoryBound(t *testing.T) {
	c, withinBound := e2e.StartLimited(t, 32<<20, lab.Config{Nodes: 1, Groups: 1})
	n := c.Nodes[0]
	conn, err := resp.Dialer{}.Dial(t.Context(), n.Addr)
	e2e.NoError(t, err)
	defer conn.Close()
	for range 7 {
		command := []string{"MSET"}
		for range 1000 {
			stem := "{t}" + rand.Text() + strings.Repeat("k", 127*32-len("{t}")-26)
			command = append(command, stem+lastWord(xxhash.Sum64String(stem+noWord), 1), "v")
		}
		_, err := conn.Do(t.Context(), command...)
		e2e.NoError(t, err)
	}
	withinBound("28 MB of keys")
	var all sync.WaitGroup
	for range 24 {
		all.Go(func() {
			e2e.Attempt(t.Context(), resp.Dialer{}, n.Addr, "SCAN", "0", "COUNT", "1", "MATCH", "*[######]?")
		})
	}
	all.Wait()
	withinBound("24 SCANs with COUNT 1")
}

// Each slot hashes its keys with a secret seed, so keys that were forged to share a known hash do not crowd one cursor.
func TestAScanFindsEvenKeysThatWereForgedToShareAHash(t *testing.T) {
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 1, Groups: 2})
	conn, err := resp.Dialer{}.Dial(t.Context(), c.Nodes[0].Addr)
	e2e.NoError(t, err)
	defer conn.Close()
	const honest = 100
	mset := []string{"MSET"}
	for i := range honest {
		key := slices.Grow(fmt.Appendf(nil, "{t}%d:", i), 4088)[:4088]
		forge(key, 1<<63)
		mset = append(mset, string(key), "", fmt.Sprint("{t}seat", i), "")
	}
	_, err = conn.Do(t.Context(), mset...)
	e2e.NoError(t, err)

	found := 0
	for cursor, first := "0", true; first || cursor != "0"; first = false {
		v, err := conn.Do(t.Context(), "SCAN", cursor, "COUNT", "1000")
		e2e.NoError(t, err)
		cursor, found = v.Items[0].Text, found+len(v.Items[1].Items)
	}
	if found != 2*honest {
		t.Errorf("it found %d keys of %d", found, 2*honest)
	}
}

// Whoever knew a slot's order could forge keys that crowd one cursor, whatever the hash function.
func TestNoTwoClustersScanTheSameKeysInTheSameOrder(t *testing.T) {
	const count = 100
	order := func() (keys []string) {
		c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 1, Groups: 1})
		mset := []string{"MSET"}
		for i := range count {
			mset = append(mset, fmt.Sprint("{t}seat", i), "")
		}
		e2e.AskLeader(t, c, mset...)
		for _, key := range e2e.AskLeader(t, c, "SCAN", "0", "COUNT", "1000").Items[1].Items {
			keys = append(keys, key.Text)
		}
		return keys
	}
	if first, second := order(), order(); len(first) != count || len(second) != count || slices.Equal(first, second) {
		t.Errorf("one scan gave %q, and the other %q", first, second)
	}
}
