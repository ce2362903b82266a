package command

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// withLargeKeys returns a leader with a set, a sorted set and a list of so many items each, and a string of the greatest length.
func withLargeKeys(n int) *leader {
	s := newLeader()
	grow(s, "sadd {t}s", "%d", n)
	grow(s, "zadd {t}z", "%d %[1]d", n)
	grow(s, "rpush {t}l", "%d", n)
	do(s, cmd("setrange", "{t}k", ValueBytesMax-1, "x"))
	return s
}

func TestTheLimitOnWork(t *testing.T) {
	t.Parallel()
	s := withLargeKeys(150_000)
	before := s.Digest()
	for _, text := range []string{
		"copy {t}l {t}k replace", "sunionstore {t}k {t}s", "sintercard 2 {t}s {t}s", "zunion 2 {t}z {t}s", "sort {t}l", "lcs {t}k {t}k",
		"spop {t}s 50000", "srandmember {t}s -9223372036854775807",
	} {
		expect(t, s, line(text), errTooMuchWork)
		expect(t, s, transaction(line("set {t}a 1"), line(text), line("set {t}b 1")), errTooMuchWork)
	}
	for _, text := range []string{"lpos {t}l none", "bitcount {t}k", "digest {t}k"} {
		expect(t, s, transaction(slices.Repeat([]Batch{line(text)}, 1000)...), errTooMuchWork)
	}
	expect(t, s, transaction(slices.Repeat([]Batch{line("setbit {t}k 0 1")}, 10)...), errWritesTooMuch)
	expect(t, s, line("append {t}k x"), errStringSize)
	if s.Digest() != before {
		t.Fatal("a command that was refused has changed something")
	}

	// The manual promises this much.
	expect(t, s, line("sintercard 2 {t}s {t}s limit 40000"), "40000")
	grow(s, "sadd {t}few", "%d", 40_000)
	expect(t, s, line("sort {t}few desc limit 0 1"), "['39999']")
	expect(t, s, line("zremrangebyrank {t}z 0 9999"), "10000")
	expect(t, s, line("zrangestore {t}k {t}z 0 9999"), "10000")
	expect(t, s, line("ltrim {t}l 20000 -1"), "OK")

	// Any number may go if few stay, and the key keeps its expiry.
	expect(t, s, transaction(line("pexpire {t}l 500"), line("ltrim {t}l 1 2"), line("lrange {t}l 0 -1"), line("pttl {t}l")),
		"[1 OK ['20001' '20002'] 500]")
	expect(t, s, transaction(line("pexpire {t}z 500"), line("zremrangebyrank {t}z 1 -2"), line("zrange {t}z 0 -1"), line("pttl {t}z")),
		"[1 139998 ['10000' '149999'] 500]")
	expect(t, s, line("zmscore {t}z 10000 10001"), "[10000 nil]")
}

func TestACommandOnOneItemDoesLittleWhateverTheSize(t *testing.T) {
	t.Parallel()
	s := withLargeKeys(20_000)
	for _, text := range []string{
		"zrank {t}z 15000", "zcount {t}z 5 (15000", "zlexcount {t}z [1 [9", "zrange {t}z 0 +inf byscore limit 15000 1", "zincrby {t}z 9000 7",
		"zpopmax {t}z", "lindex {t}l 15000", "lset {t}l 15000 x", "linsert {t}l after 0 x", "rpoplpush {t}l {t}l", "spop {t}s", "sscan {t}s 0",
		"rename {t}z {t}y", "expire {t}l 10", "del {t}s {t}y {t}l",
	} {
		logged := s.logged
		if shown := do(s, line(text)); s.runner.call.steps > 10*changeSteps || s.logged-logged > 200 || strings.Contains(shown, "ERR") {
			t.Errorf("%s took %d steps, logged %d bytes, and replied %s", text, s.runner.call.steps, s.logged-logged, shown)
		}
	}
}

// BenchmarkTheMostWork times batches that run until they pass the limit.
func BenchmarkTheMostWork(b *testing.B) {
	s := withLargeKeys(1_000_000)
	grow(s, "sadd {t}few", "%d", 50_000)
	do(s, cmd("set", "{t}text", strings.Repeat("seat", 300)))
	for _, text := range []string{
		"lpos {t}l none", "lrange {t}l 0 -1", "zrange {t}z 0 -1 withscores", "zrandmember {t}z -1000000", "sintercard 2 {t}s {t}s", "sunion {t}s",
		"zunion 1 {t}few", "sort {t}few", "zscan {t}z 0 count 1000", "copy {t}l {t}x", "spop {t}s 1000", "zpopmin {t}z 1000", "lpop {t}l 1000",
		"zrangestore {t}x {t}z 0 30000", "bitcount {t}k", "bitop xor {t}x {t}k {t}k {t}k", "lcs {t}text {t}text", "incrbyfloat {t}x 1e-4900",
		"lpop {t}l", "rpush {t}l x", "spop {t}s", "zpopmin {t}z", "zlexcount {t}z [1 [9",
	} {
		batch := transaction(slices.Repeat([]Batch{line(text)}, 30_000)...)
		b.Run(text, func(b *testing.B) {
			for b.Loop() {
				s.runner.Run(kv.NewOverlay(s.State).Draft(s.Now()), &batch, Clocks{}, new(Reply))
			}
		})
	}
}

// BenchmarkCollections times a leader that runs and then applies each command, with two entries of 200 in flight.
func BenchmarkCollections(b *testing.B) {
	for _, n := range []int{16, 100_000} {
		s := withLargeKeys(n)
		for _, form := range []string{"rpoplpush {t}l {t}l", "zadd {t}z N N", "zscore {t}z N", "zrank {t}z N"} {
			batches := make([]Batch, 100_000)
			for i := range batches {
				number := func() string { return strconv.Itoa(rand.IntN(n)) }
				batches[i] = line(strings.Replace(strings.Replace(form, "N", number(), 1), "N", number(), 1))
			}
			b.Run(fmt.Sprint(n, "/", strings.Fields(form)[0]), func(b *testing.B) { runInEntries(b, s, batches) })
		}
	}
}

func runInEntries(b *testing.B, s *leader, batches []Batch) {
	overlay, r := kv.NewOverlay(s.State), new(Reply)
	var inFlight []byte
	for i := 0; b.Loop(); i++ {
		draft := overlay.Draft(overlay.Sealed() + 1)
		s.runner.Run(draft, &batches[i%len(batches)], Clocks{}, r)
		draft.Admit()
		if i%200 == 0 {
			s.State.Apply(inFlight)
			overlay.Trim()
			inFlight = append(inFlight[:0], overlay.Seal()...)
		}
	}
}

func TestWorkCountsEvenIfItsCommandFails(t *testing.T) {
	t.Parallel()
	s := withLargeKeys(1)
	do(s, cmd("lpush", "{t}l", strings.Repeat("x", ValueBytesMax)))
	expect(t, s, transaction(slices.Repeat([]Batch{line("lmove {t}l {t}k left left")}, 200)...), errTooMuchWork)
}
