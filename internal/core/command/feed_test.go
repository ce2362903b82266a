package command

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A follower reads a feed from where it left off.
type follower struct {
	*leader
	t      *testing.T
	stream string
	id     string
}

func newFollower(t *testing.T, options ...any) *follower {
	f := &follower{newLeader(), t, "{t}feed", "0-0"}
	f.Advance(stamp{Log: time.Second, Wall: 7000})
	f.expect(cmd("feed", append([]any{f.stream, "prefix", "{t}"}, options...)...), "OK")
	return f
}

func (f *follower) expect(b Batch, reply string) {
	f.t.Helper()
	if got := do(f.leader, b); !strings.HasPrefix(got, reply) {
		f.t.Fatalf("got %s, want %s", got, reply)
	}
}

var shownEntry = regexp.MustCompile(`\['(\d+-\d+)' \[(.*?)\]\]`)

// news returns the entries since the last call, without the names of their fields op and key.
func (f *follower) news() string {
	var all []string
	for _, m := range shownEntry.FindAllStringSubmatch(do(f.leader, cmd("xrange", f.stream, "("+f.id, "+")), -1) {
		f.id, all = m[1], append(all, strings.NewReplacer("'op' ", "", "'key' ", "", "'last' '1'", ".", "{t}", "", "'", "").Replace(m[2]))
	}
	return strings.Join(all, ", ")
}

func (f *follower) sees(b Batch, entries string) {
	f.t.Helper()
	reply := do(f.leader, b)
	if got := f.news(); got != entries {
		f.t.Errorf("after the reply %s the feed has %q, want %q", reply, got, entries)
	}
}

func (l *leader) pass(d time.Duration) {
	l.Advance(stamp{Log: l.Now() + d, Wall: l.Wall + d.Milliseconds()})
}

func (l *leader) reap(keysMax int) {
	overlay := kv.NewOverlay(l.State)
	draft := overlay.Draft(l.Now())
	l.runner.Reap(draft, keysMax)
	draft.Admit()
	l.State.Apply(overlay.Seal())
}

func TestAFeedHasEachKindOfChange(t *testing.T) {
	f := newFollower(t)
	for _, step := range [][2]string{
		{"set {t}a 1", "set a value 1 ."},
		{"set {t}a 2 nx", ""},
		{"incr {t}a", "set a value 2 old 1 ."},
		{"append {t}a x", "set a value 2x old 2 ."},
		{"pexpire {t}a 5000", ""},
		{"persist {t}a", ""},
		{"mset {t}b 1 {t}c 2", "set b value 1, set c value 2 ."},
		{"rename {t}b {t}c", "del b old 1, set c value 1 old 2 ."},
		{"rename {t}c x{t}", "del c old 1 ."},
		{"copy x{t} {t}b", "set b value 1 ."},
		{"pexpire {t}b 0", "del b old 1 ."},
		{"del {t}b", ""},
		{"hset {t}h f 1 g 2", "set h ."},
		{"incr {t}h", ""},
		{"hdel {t}h f", "set h ."},
		{"hdel {t}h g", "del h ."},
		{"rpush {t}l 1 2 3", "set l ."},
		{"lmove {t}l {t}m left left", "set m, set l ."},
		{"sort {t}l store {t}a", "set a old 2x ."},
		{"xgroup create {t}feed g 0", ""},
		{"xreadgroup group g c streams {t}feed >", ""},
		{"xgroup destroy {t}feed g", ""},
		{"feed {t}other prefix {t}", ""},
		{"set {t}z 1", "set z value 1 ."},
		{"del {t}other", ""},
	} {
		f.sees(line(step[0]), step[1])
	}
	if f.id != "7000-18" {
		t.Errorf("the last id is %s", f.id)
	}
	both := transaction(line("set {t}x 1"), line("lpop {t}x"), line("del {t}x"))
	f.sees(both, "set x value 1, del x old 1 .")
	both.Joined = true
	f.sees(both, "set x value 1 ., del x old 1 .")
}

// B342 and B343.
func TestATransactionIsOneStepIfItIsJoinedOrDeclaresAFeed(t *testing.T) {
	f := newFollower(t)
	joined := transaction(line("set {t}a 1"), line("together 2"), line("set {t}b 1"), line("set {t}c 1"), line("set {t}d 1"), line("together 9"), line("del {t}a"))
	joined.Joined = true
	f.sees(joined, "set a value 1 ., set b value 1, set c value 1 ., set d value 1 ., del a old 1 .")

	f.sees(transaction(line("del {t}b"), line("feed {t}new prefix {t}"), line("xgroup create {t}feed g 0"), line("del {t}c")), "del b old 1, del c old 1 .")
	f.stream, f.id = "{t}new", "0-0"
	if got := f.news(); got != "del c old 1 ." {
		t.Errorf("the new feed has %q", got)
	}
}

func TestOnlyTheStoreWritesAFeed(t *testing.T) {
	f := newFollower(t)
	f.sees(line("set {t}a 1"), "set a value 1 .")
	for _, text := range []string{
		"set {t}feed 1", "xadd {t}feed * f v", "xtrim {t}feed maxlen 0", "xdel {t}feed 7000-1", "xsetid {t}feed 9000-0", "pexpire {t}feed 9",
		"pexpire {t}feed 0", "rename {t}feed {t}b", "rename {t}a {t}feed", "copy {t}a {t}feed replace", "mset {t}b 1 {t}feed 1",
	} {
		f.expect(line(text), string(errFeedsStream))
	}
	f.sees(line("set {t}a 2"), "set a value 2 old 1 .")
}

func TestFeedChecksItsArguments(t *testing.T) {
	f := newFollower(t)
	for _, step := range [][2]string{
		{"feed {t}feed PREFIX {t} MAXBYTES 5000", "OK"},
		{"feed {t}feed prefix {t}", "OK"},
		{"feed {t}feed prefix {t}a", "ERR this stream is the feed of another"},
		{"set {t}a 1", "OK"},
		{"feed {t}a prefix {t}", "BUSYKEY"},
		{"feed {t}b prefix {u}", "ERR the prefix must"},
		{"feed t prefix t", "ERR the prefix must"},
		{"feed {t}b maxbytes 9", "ERR syntax"},
		{"feed {t}b prefix {t} maxbytes 0", "ERR MAXBYTES"},
		{"feed {t}b prefix {t}x", "OK"},
		{"feed {t}c prefix {t}xy", "OK"},
		{"feed {t}d prefix {t}", "ERR a key may be in at most 3"},
		{"feed {t}d prefix {t}z", "OK"},
	} {
		f.expect(line(step[0]), step[1])
	}
	f.runner.CheckRoomWith(func(int64) bool { return false })
	f.expect(line("feed {t}e prefix {t}w"), "OOM")
	f.expect(line("feed {t}d prefix {t}z"), "OK")
}

func TestAFeedThatIsDeclaredAgainHasNewIDsAndNoEarlierChanges(t *testing.T) {
	f := newFollower(t)
	f.sees(transaction(line("set {t}a 1"), line("del {t}feed"), line("feed {t}feed prefix {t}"), line("set {t}b 1")), "set b value 1 .")
	flush := cmd(FlushSlots, line("get {t}").Slot)
	flush.Slot = line("get {t}").Slot
	f.expect(flush, "3")
	f.expect(line("set {t}a 1 px 5"), "OK")
	f.expect(line("exists {t}feed"), "0")
	f.Advance(stamp{Log: f.Now() + 6*time.Millisecond, Wall: f.Wall})
	f.sees(transaction(line("feed {t}feed prefix {t}"), line("set {t}a 2")), "set a value 2 .")
	if f.reap(100); f.news() != "" || f.id != "7002-1" {
		t.Errorf("the last id is %s", f.id)
	}
}

func TestAnExpiryComesBeforeTheNextWriteWithItsParty(t *testing.T) {
	f := newFollower(t)
	f.expect(line("msetex 3 {t}a ann {t}b ann {t}c ann px 10"), "1")
	f.expect(line("msetex 2 {t}d bob {t}e bob px 20"), "1")
	f.expect(line("set x{t} 1 px 20"), "OK")
	f.news()
	for range 100 { // Any sweep would be done by then.
		f.pass(time.Second)
	}
	f.leader = reload(t, f.leader)
	f.sees(line("del {t}b"), "")
	f.expect(line("mget {t}a {t}d"), "[nil nil]")
	f.sees(line("set {t}b cy"), "expired a old ann, expired b old ann, expired c old ann, set b value cy .")
	if f.reap(1); f.news() != "expired d old bob, expired e old bob ." {
		t.Error("the reaper split a party, or missed it")
	}
	if f.reap(9); f.news() != "" || f.Keys() != 2 || f.Owes(time.Hour) {
		t.Errorf("%d keys are left", f.Keys())
	}
}

// One key expires before its feed is declared, and while a copy is on its way. The others' expiries are owed when the slot is given.
func TestOwedExpiriesMoveWithTheirSlot(t *testing.T) {
	for _, exportsFirst := range []bool{true, false} {
		giver, slot := newFollower(t), line("get {t}").Slot
		slots := placement.SlotRange{First: slot, Last: slot}
		giver.expect(transaction(line("del {t}feed"), line("set {t}early 1 px 10"), line("set {t}a 1 px 30")), "[1 OK OK]")
		backlog, export := kv.Backlog{Slots: slots}, giver.Freeze().Export(slots)
		giver.pass(20 * time.Millisecond)
		overlay, declare := kv.NewOverlay(giver.State), transaction(line("feed {t}feed prefix {t}"), line("hset {t}h f 1"), line("pexpire {t}h 5"))
		draft := overlay.Draft(giver.Now())
		giver.runner.Run(draft, &declare, Clocks{Wall: giver.Wall}, new(Reply))
		draft.Admit()
		entry := overlay.Seal()
		giver.State.Apply(entry)
		giver.pass(time.Second)
		if exportsFirst {
			backlog.Add(entry)
		} else {
			export = giver.Freeze().Export(slots)
		}

		taker := &follower{newLeader(), t, giver.stream, giver.id}
		overlay = kv.NewOverlay(taker.State)
		draft = overlay.Draft(1)
		for _, effects := range []kv.Export{export, backlog.Drain()} {
			for part := range effects.Parts(func() int { return 100 }) {
				draft.Stage(slots, part)
			}
		}
		draft.Adopt(slots, giver.Closing())
		draft.Admit()
		taker.State.Apply(overlay.Seal())
		taker.sees(line("set {t}a 2"), "set h ., expired h, expired a old 1, set a value 2 .")
		if taker.reap(9); taker.news() != "" {
			t.Error("a key was reported that expired before the feed began")
		}
	}
}

func TestNoPositionSurvivesARecovery(t *testing.T) {
	f := newFollower(t)
	f.sees(line("set {t}a 1"), "set a value 1 .")
	BeginEras(f.State, 5000)
	f.sees(line("del {t}a"), "restored ., del a old 1 .")
	var era, n int
	if _, err := fmt.Sscanf(f.id, "%d-%d", &era, &n); err != nil || era <= 7000 || n != 1 {
		t.Errorf("the last id is %s", f.id)
	}
}

func TestAFeedKeepsToItsLimitWhichIsSetAside(t *testing.T) {
	const limit = 100_000
	f := newFollower(t, "maxbytes", limit)
	empty := f.Size()
	for i := range 5000 {
		f.expect(cmd("set", "{t}a", strings.Repeat("v", i%100)), "OK")
		if size := f.Size(); empty < limit || size > empty+1000 {
			t.Fatalf("the state has grown from %d to %d bytes", empty, size)
		}
	}
	if kept := len(f.news()); kept < limit/2 || f.id != "7000-5000" {
		t.Errorf("the stream has %d bytes of text, up to %s", kept, f.id)
	}
	large := strings.Repeat("v", ValueBytesMax)
	f.expect(line("feed {t}2 prefix {t}"), "OK")
	f.expect(line("feed {t}3 prefix {t}"), "OK")
	for range 2 {
		f.expect(cmd("set", "{t}a", large), "OK")
		f.expect(line("xlen {t}feed"), "1")
	}
	draft := kv.NewOverlay(f.State).Draft(f.Now())
	del := line("del {t}a")
	if f.runner.Run(draft, &del, Clocks{}, new(Reply)); !draft.Changes() || draft.Adds() {
		t.Error("a full node would refuse a delete")
	}
	f.expect(line("del {t}a {t}feed {t}2 {t}3"), "4")
	if f.Size() != 0 {
		t.Errorf("%d bytes are left", f.Size())
	}
}

// B346. The log names the stream for each entry that is trimmed.
func TestAFeedWithALongNameKeepsToItsLimitUnderLargeRequests(t *testing.T) {
	const keys = 11_000
	f := newFollower(t)
	f.expect(line("del {t}feed"), "1")
	f.expect(cmd("feed", fmt.Sprintf("{t}%0250d", 0), "prefix", "{t}"), "OK")
	empty := f.Size()
	for range 6 {
		f.expect(cmd("mset", slices.Repeat([]any{"{t}a", "", "{t}b", ""}, keys/2)...), "OK")
	}
	if grown := f.Size() - empty; grown > feedBytesDefault/10 {
		t.Errorf("the feed is %d bytes over its limit", grown)
	}
}

// Each large entry pushes out thousands of small ones, and the log names the stream for each of those.
func TestTheLargestExpiryIsReportedToFeedsThatAreFull(t *testing.T) {
	f := newFollower(t)
	f.expect(line("del {t}feed"), "1")
	f.expect(cmd("set", "{t}large", strings.Repeat("v", ValueBytesMax), "px", 10), "OK")
	for i := range keyFeedsMax {
		f.stream = fmt.Sprintf("{t}%0250d", i)
		f.expect(cmd("feed", f.stream, "prefix", "{t}"), "OK")
	}
	for range 20 {
		f.expect(cmd("mset", slices.Repeat([]any{"{t}a", "", "{t}b", ""}, 500)...), "OK")
	}
	f.pass(time.Second)
	if f.reap(9); f.Owes(f.Now()) {
		t.Fatal("the expiry is still owed")
	}
	f.expect(cmd("xrevrange", f.stream, "+", "-", "count", 1), "[['7003-20001' ['op' 'expired'")
}

// B340. The second feed is opened after the limit has been passed, when no command is running.
func TestARequestThatPassesALimitLeavesFeedsWorking(t *testing.T) {
	f := newFollower(t, "maxbytes", 1<<30)
	f.expect(line("feed {t}other prefix {t}"), "OK")
	large := strings.Repeat("v", ValueBytesMax)
	tooMuch := cmd("mset", slices.Repeat([]any{"{t}a", large, "{t}b", large}, 3)...)

	f.expect(line("set {t}hold ann px 10"), "OK")
	f.news()
	f.expect(tooMuch, string(errWritesTooMuch))
	f.pass(time.Second)
	if f.reap(9); f.news() != "expired hold old ann ." {
		t.Error("the expiry is not in the feed")
	}
	f.expect(tooMuch, string(errWritesTooMuch))
	f.sees(line("set {t}seat bob"), "set seat value bob .")
}

func TestEveryHoldOfACrowdIsReportedOnce(t *testing.T) {
	const holds = 6000
	f := newFollower(t, "maxbytes", 1<<24)
	for i := range holds {
		f.expect(cmd("set", fmt.Sprint("{t}", i), i/4, "px", 10), "OK")
	}
	f.news()
	f.pass(time.Second)
	seen := map[string]bool{}
	for f.Owes(f.Now()) {
		f.reap(256)
		entries := strings.Split(f.news(), ", ")
		for _, entry := range entries {
			key := strings.Fields(entry)[1]
			if seen[key] || len(entries) > 512 {
				t.Fatalf("%s came twice, or among %d", entry, len(entries))
			}
			seen[key] = true
		}
	}
	if len(seen) != holds || f.Keys() != 1 {
		t.Errorf("%d expiries were reported, and %d keys are left", len(seen), f.Keys())
	}
}

// BenchmarkFeed times the leader's share of a change, which includes applying it.
func BenchmarkFeed(b *testing.B) {
	const seats, inAnEntry = 1000, 16
	hold := func(l *leader, train, first int) {
		overlay := kv.NewOverlay(l.State)
		for seat := first; seat < first+inAnEntry; seat++ {
			set, draft := cmd("set", fmt.Sprintf("{%d}:seat:%d", train, seat%seats), fmt.Sprintf("%064d", seat/4), "px", 1000), overlay.Draft(l.Now())
			l.runner.Run(draft, &set, Clocks{}, new(Reply))
			draft.Admit()
		}
		l.State.Apply(overlay.Seal())
	}
	declare := func(l *leader, train int) {
		do(l, cmd("feed", fmt.Sprintf("{%d}", train), "prefix", fmt.Sprintf("{%d}:", train)))
	}
	for name, fedTrain := range map[string]int{"set": 0, "set in another slot": 1} {
		b.Run(name, func(b *testing.B) {
			l := newLeader()
			declare(l, fedTrain)
			for i := 0; i < b.N; i += inAnEntry {
				hold(l, 0, i)
			}
		})
	}
	b.Run("expiry", func(b *testing.B) {
		l := newLeader()
		for i := 0; i < b.N; i += inAnEntry {
			declare(l, i/seats)
			hold(l, i/seats, i)
		}
		l.pass(time.Minute)
		b.ResetTimer()
		for l.Owes(l.Now()) {
			l.reap(128)
		}
	})
}
