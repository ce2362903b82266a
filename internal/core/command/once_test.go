package command

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/harrowgate/tappet/internal/core/access"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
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

func expect(t *testing.T, s *leader, c Batch, want any) {
	t.Helper()
	if got := do(s, c); got != fmt.Sprint(want) {
		t.Fatalf("got %.200q, want %.200q", got, want)
	}
}

func increment(token kv.Token) Batch {
	return once(token, cmd("incr", "n"))
}

func TestRepeatGetsFirstReply(t *testing.T) {
	s := newLeader()
	s.Advance(stamp{Agreed: today})
	hold := func(who string, serial uint64) Batch {
		return once(tokenAt(today, serial), cmd("set", "seat", who, "nx", "get"))
	}
	do(s, hold("ann", 1))
	expect(t, s, hold("bob", 2), "'ann'")
	expect(t, s, cmd("del", "seat"), "1")

	s = reload(t, s)
	expect(t, s, hold("ann", 1), "nil")
	expect(t, s, hold("bob", 2), "'ann'")
	expect(t, s, hold("eve", 2), TokenReused)
	expect(t, s, cmd("get", "seat"), "nil")
}

// B3077.
func TestARepeatIsNoReuseAfterItsUsersLimitsHaveChanged(t *testing.T) {
	s := newLeader()
	s.Advance(stamp{Agreed: today})
	free, limited, other := &Policy{User: "app"}, &Policy{User: "app", Limits: new(access.Limits)}, &Policy{User: "crm", Limits: new(access.Limits)}
	count := func(by *Policy, serial uint64, key string) Batch {
		b := once(tokenAt(today, serial), cmd("incr", key))
		b.Policy = by
		return b
	}
	expect(t, s, count(free, 1, "{t}n"), 1)
	expect(t, s, count(limited, 1, "{t}n"), TokenUnowned)
	expect(t, s, count(limited, 1, "{t}m"), TokenReused)
	expect(t, s, count(limited, 2, "{t}n"), 2)
	expect(t, s, count(free, 2, "{t}n"), 2)
	expect(t, s, count(other, 2, "{t}n"), TokenReused)
	expect(t, s, cmd("get", "{t}n"), "'2'")
}

func TestOnlyTheRefusalOfAFirstAttemptIsForgotten(t *testing.T) {
	s := newLeader()
	s.Advance(stamp{Agreed: today})
	hold := func(who string, serial uint64, first bool) Batch {
		b := once(tokenAt(today, serial), cmd("setnx", "seat", who))
		b.First = first
		return b
	}
	expect(t, s, hold("ann", 1, true), "1")
	expect(t, s, hold("bob", 2, true), "0")
	expect(t, s, hold("eve", 3, false), "0") // which has overtaken her first
	expect(t, s, cmd("del", "seat"), "1")

	expect(t, s, hold("ann", 1, false), "1")
	expect(t, s, hold("eve", 3, true), "0")
	expect(t, s, cmd("get", "seat"), "nil")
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

func TestATokenPassesOnlyForTheBatchThatRan(t *testing.T) {
	s, token := newLeader(), tokenAt(today, 1)
	s.Advance(stamp{Agreed: today})
	elsewhere := cmd("set", "k", "v")
	elsewhere.Slot++
	expect(t, s, once(token, cmd("set", "k", "v")), "OK")
	for _, twin := range []Batch{
		// These two once had the fingerprint of the first, when that was an XXH64.
		cmd("set", "k", "other\xf3\x71\x0e\x6e\xda\x15\xdb\x13"), cmd("set", "k", "other\xc7\x3e\x39\x0c\xb9\x45\x44\xc1", "get"),
		cmd("set", "k", "v", "get"), cmd("mset", "k", "v"), transaction(cmd("set", "k", "v")), elsewhere,
	} {
		expect(t, s, once(token, twin), TokenReused)
	}
}

// Such a record cannot show that a command is the one that ran. Nor may the one that ran be told that it did not.
func TestARecordOfAnEarlierBuildAnswersUncertain(t *testing.T) {
	const xxh64, sha192 = "12345678", "123456789012345678901234"
	for _, header := range []string{xxh64, xxh64 + "\x07" + sha192} {
		for _, reply := range []string{"\x00\x02", "\x04\x00", "\x00\x02\x00", "\x00\x02\x41" + strings.Repeat("v", 0x40)} {
			c := once(tokenAt(today, 1), cmd("set", "k", "v"))
			s := reload(t, withRecord(c.Token, []byte(header+reply)))
			expect(t, s, c, TokenTooOld)
			c.First = true
			expect(t, s, c, TokenTooOld)
			expect(t, s, cmd("get", "k"), "nil")
		}
	}
}

func TestNoRecordGivesAReplyThatCannotBeShown(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := once(tokenAt(today, 1), cmd("getdel", "k"))
		f := c.fingerprint()
		record := append(f[:len(f)-rapid.SampledFrom([]int{0, 0, 1, 25, len(f)}).Draw(t, "cut")], rapid.SliceOfN(rapid.ByteMax(16), 0, 6).Draw(t, "rest")...)
		var r Reply
		withRecord(c.Token, record).Apply(c, &r)
		due := int64(wire.Bit(r.Err == OK))
		for items := r.Cursor(); items.More(); {
			due += items.Next().Children() - 1
		}
		if due != 0 {
			t.Fatalf("the reply lacks %d values", due)
		}
	})
}
