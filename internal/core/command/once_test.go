package command

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"pgregory.net/rapid"

	"github.com/harrowgate/tappet/internal/core/kv"
)

const (
	today      = int64(1_800_000_000_000)
	yearMillis = 365 * 24 * 3600 * 1000
)

func tokenAt(unixMilli int64, serial uint64) (t kv.Token) {
	binary.BigEndian.PutUint64(t[:], uint64(unixMilli)<<16|0x7000|serial*2654435761&0xfff)
	binary.BigEndian.PutUint64(t[8:], serial)
	return t
}

func keys(names ...string) (all [][]byte) {
	for _, name := range names {
		all = append(all, []byte(name))
	}
	return all
}

func expect(t *testing.T, s *leader, c Command, want any) {
	t.Helper()
	if e, ok := want.(Error); ok {
		want = e.String()
	}
	if got := do(s, c); got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func increment(token kv.Token) Command {
	return Command{Verb: Incr, Keys: keys("n"), N: 1, Token: token}
}

func TestRepeatGetsFirstReply(t *testing.T) {
	s := newLeader()
	s.Advance(stamp{Agreed: today})
	hold := func(who string, serial uint64) Command {
		return Command{Verb: Set, Keys: keys("seat"), Values: keys(who), If: IfAbsent, Previous: true, Token: tokenAt(today, serial)}
	}
	do(s, hold("ann", 1))
	expect(t, s, hold("bob", 2), "0 'ann'")
	expect(t, s, Command{Verb: Delete, Keys: keys("seat")}, "1")

	s = reload(t, s)
	expect(t, s, hold("ann", 1), "1 nil")
	expect(t, s, hold("bob", 2), "0 'ann'")
	expect(t, s, hold("eve", 2), TokenReused)
	expect(t, s, Command{Verb: Get, Keys: keys("seat")}, "0 nil")
}

func TestOnlyTheRefusalOfAFirstAttemptIsForgotten(t *testing.T) {
	s := newLeader()
	s.Advance(stamp{Agreed: today})
	hold := func(who string, serial uint64, first bool) Command {
		return Command{Verb: Set, Keys: keys("seat"), Values: keys(who), If: IfAbsent, Token: tokenAt(today, serial), First: first}
	}
	expect(t, s, hold("ann", 1, true), "1")
	expect(t, s, hold("bob", 2, true), "0")
	expect(t, s, hold("eve", 3, false), "0") // which has overtaken her first
	expect(t, s, Command{Verb: Delete, Keys: keys("seat")}, "1")

	expect(t, s, hold("ann", 1, false), "1")
	expect(t, s, hold("eve", 3, true), "0")
	expect(t, s, Command{Verb: Get, Keys: keys("seat")}, "0 nil")
	expect(t, s, hold("bob", 2, false), "1")
}

func TestUnseenTokenMustBeNearTheClocks(t *testing.T) {
	s := newLeader()
	s.Advance(stamp{Agreed: today})
	s.Advance(stamp{Wall: today + yearMillis}) // one leader's clock counts for nothing
	expect(t, s, increment(tokenAt(today-30_001, 1)), TokenTooOld)
	expect(t, s, increment(tokenAt(today+30_001, 2)), TokenTooNew)
	expect(t, s, increment(tokenAt(today-30_000, 3)), "1")
	expect(t, s, increment(tokenAt(today+30_000, 4)), "2")
}

func TestClocksLeapAndComeBack(t *testing.T) {
	s, first := newLeader(), increment(tokenAt(today, 1))
	s.Advance(stamp{Agreed: today})
	expect(t, s, first, "1")

	s.Advance(stamp{Log: 30*time.Second - 1, Agreed: today + yearMillis})
	expect(t, s, first, "1")
	s.Advance(stamp{Log: 30 * time.Second, Agreed: today + yearMillis})
	expect(t, s, first, TokenTooOld)

	s.Advance(stamp{Log: 31 * time.Second, Agreed: today + 1000})
	expect(t, reload(t, s), first, TokenTooOld)
	expect(t, s, increment(tokenAt(today+1000, 2)), "2")
}

func TestTokenNeverRunsTwiceWhateverClocksDo(t *testing.T) {
	offsets := rapid.SampledFrom([]int64{0, 1, -1, 20_000, -20_000, 30_000, -30_000, 31_000, -31_000, yearMillis, -yearMillis})
	rapid.Check(t, func(t *rapid.T) {
		steady, restored, now := newLeader(), newLeader(), stamp{Agreed: today}
		tokens := []kv.Token{tokenAt(today, 0)}
		replies, ranAt := map[kv.Token]string{}, map[kv.Token]time.Duration{}
		send := func(t *rapid.T, token kv.Token) {
			got := do(steady, increment(token))
			if other := do(restored, increment(token)); got != other {
				t.Fatalf("replicas answer %q and %q", got, other)
			}
			first, ran := replies[token]
			switch {
			case ran && got != first && (got != TokenTooOld.String() || now.Log-ranAt[token] < 30*time.Second):
				t.Fatalf("first %q, then %q", first, got)
			case !ran && got != TokenTooOld.String() && got != TokenTooNew.String():
				replies[token], ranAt[token] = got, now.Log
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				made := now.Agreed + offsets.Draw(t, "skew")
				for range rapid.SampledFrom([]int{1, 700}).Draw(t, "count") {
					tokens = append(tokens, tokenAt(made, uint64(len(tokens))))
					send(t, tokens[len(tokens)-1])
				}
			},
			"resend": func(t *rapid.T) {
				for i := rapid.IntRange(0, 20).Draw(t, "from"); i < len(tokens); i += 21 {
					send(t, tokens[i])
				}
			},
			"advance": func(t *rapid.T) {
				now.Log += time.Duration(rapid.IntRange(0, 31).Draw(t, "seconds")) * time.Second
				now.Agreed = today + offsets.Draw(t, "step")
				steady.Advance(now)
				restored.Advance(now)
			},
			"back up": func(t *rapid.T) {
				spans := kv.Union(steady.Tokens(), newLeader().Tokens())
				for token := range replies {
					if !covers(spans, token.UnixMilli()) {
						t.Fatalf("%v would let a token of %d run again", spans, token.UnixMilli())
					}
				}
			},
			"restore": func(t *rapid.T) { restored = reload(t, restored) },
		})
		if steady.Digest() != restored.Digest() {
			t.Fatal("digests differ")
		}
	})
}

func TestOnlyAWriteWithATokenCanBeMarkedFirst(t *testing.T) {
	c := increment(kv.Token{})
	if c.First = true; new(Command).Decode(c.Append(nil)) {
		t.Error("it was taken for well formed")
	}
}

// withRecord returns a leader that remembers token by the given bytes.
func withRecord(token kv.Token, reply []byte) *leader {
	s := newLeader()
	s.Advance(stamp{Agreed: today})
	overlay := kv.NewOverlay(s.State)
	draft := overlay.Draft(s.Now())
	draft.Remember(kv.Record{Token: token, Expiry: kv.RetryWindowMillis, Reply: kv.Value{Small: reply}})
	draft.Admit()
	s.State.Apply(overlay.Seal())
	return s
}

func TestTwoCommandsWithOneXXH64DoNotPassForOne(t *testing.T) {
	first := Command{Verb: Set, Keys: keys("k"), Values: keys("v"), Token: tokenAt(today, 1)}
	for previous, value := range map[bool]string{false: "other\xf3\x71\x0e\x6e\xda\x15\xdb\x13", true: "other\xc7\x3e\x39\x0c\xb9\x45\x44\xc1"} {
		twin := Command{Verb: Set, Keys: keys("k"), Values: keys(value), Previous: previous, Token: first.Token}
		if xxhash.Sum64(twin.Append(nil)) != xxhash.Sum64(first.Append(nil)) {
			t.Fatal("the encoding of an op has changed")
		}
		s := newLeader()
		s.Advance(stamp{Agreed: today})
		expect(t, s, first, "1")
		expect(t, s, twin, TokenReused)
	}
}

// Such a record cannot show that a command is the one that ran. Nor may the one that ran be told that it did not.
func TestARecordOfAnEarlierBuildAnswersUncertain(t *testing.T) {
	for _, value := range []string{"", "\x00", "\x41" + strings.Repeat("v", 0x40)} {
		c := Command{Verb: Set, Keys: keys("k"), Values: keys("v"), Previous: value != "", Token: tokenAt(today, 1)}
		old := append(binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(c.Append(nil))), "\x00\x02"+value...)
		s := reload(t, withRecord(c.Token, old))
		expect(t, s, c, TokenTooOld)
		expect(t, s, Command{Verb: Get, Keys: keys("k")}, "0 nil")
	}
}

func TestAnEarlierBuildWouldAnswerUncertainFromARecord(t *testing.T) {
	s, c := newLeader(), increment(tokenAt(today, 1))
	s.Advance(stamp{Agreed: today})
	expect(t, s, c, "1")
	record, _ := kv.NewOverlay(s.State).Draft(s.Now()).Recall(c.Token)
	if binary.LittleEndian.Uint64(record.Small) != xxhash.Sum64(c.Append(nil)) || Error(record.Small[8]) != TokenTooOld {
		t.Errorf("the record is %x", record.Small)
	}
}

func TestNoRecordGivesAReplyThatCannotBeShown(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := Command{Verb: Delete, Keys: keys("k"), Previous: rapid.Bool().Draw(t, "previous"), Token: tokenAt(today, 1)}
		f := fingerprintOf(c.Append(nil))
		record := append(f[:len(f)-rapid.SampledFrom([]int{0, 0, 1, 25, len(f)}).Draw(t, "cut")], rapid.SliceOfN(rapid.Byte(), 0, 6).Draw(t, "rest")...)
		var r Reply
		withRecord(c.Token, record).Apply(c.Append(nil), &r)
		if shown := show(&r); c.Previous && r.Err == OK && r.Len() != 1 {
			t.Fatalf("the reply %q has no value", shown)
		}
	})
}
