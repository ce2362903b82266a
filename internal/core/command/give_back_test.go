package command

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply/replytest"
	"github.com/harrowgate/tappet/internal/format"
)

func TestManyItemsAreGivenBackInSeveralPushesAndInTheirOrder(t *testing.T) {
	for _, c := range []struct{ items, bytes, pushes int }{{0, 0, 0}, {1, 0, 1}, {2500, 0, 3}, {5, 600 << 10, 3}} {
		pop := New("blmpop", "0", "1", "q", "LEFT", "COUNT", "10000")
		var popped Reply
		var want, list []string
		popped.Array(2)
		popped.Bulk([]byte("q"))
		popped.Array(c.items)
		for i := range c.items {
			want = append(want, strconv.Itoa(i)+strings.Repeat("v", c.bytes))
			popped.Bulk([]byte(want[i]))
		}
		pushes := pop.GiveBack(&popped.Values)
		for _, push := range pushes {
			for _, args := range push.Commands(new([][]byte)) {
				if name := fmt.Sprintf("%s %s", args[0], args[1]); name != "lpush q" {
					t.Fatal("the push is", name)
				}
				for _, item := range args[2:] {
					list = slices.Insert(list, 0, string(item))
				}
			}
		}
		if len(pushes) != c.pushes || !slices.Equal(list, want) {
			t.Errorf("%+v took %d pushes, which made a list of %d", c, len(pushes), len(list))
		}
	}
}

func TestOnlyALonePopWithNoTokenGivesBack(t *testing.T) {
	withToken := New("blpop", "q", "0")
	withToken.Token[0] = 1
	for _, b := range []Batch{
		withToken, NewTransaction(New("lpop", "q")), New("lmove", "{q}", "{q}2", "left", "left"), NewTransaction(New("blpop", "q", "0")), New("blmove", "{q}", "{q}2", "left", "left", "0"), New("brpoplpush", "{q}", "{q}2", "0"),
		New("xread", "block", "0", "streams", "s", "0"), New("xreadgroup", "group", "g", "c", "block", "0", "streams", "s", ">"),
	} {
		if b.Len() == 0 || b.GivesBack() {
			t.Errorf("%q is malformed, or would give back", b.Encoded())
		}
	}
}

// B3023.
func TestAnItemThatIsGivenBackUndoesNoLaterDeletion(t *testing.T) {
	const gone, back, forEver = "-2", "-1", "-1"
	for _, c := range []struct {
		before, since []string
		wantTTL       string
	}{
		{nil, nil, back},
		{nil, []string{"del q"}, gone},
		{nil, []string{"flushdb"}, gone},
		{nil, []string{FlushSlots + " " + strconv.Itoa(int(placement.Slot([]byte("q"))))}, gone},
		{nil, []string{"del {q}other"}, back},
		{nil, []string{"ltrim q 1 0"}, gone},
		{[]string{"rpush q b"}, []string{"ltrim q -1 -2"}, gone},
		{[]string{"rpush q b"}, []string{"ltrim q 1 -1"}, back},
		{nil, []string{"rpush {q}new b", "rename {q}new q", "lpop q"}, gone},
		{nil, []string{"rpush {q}new b", "copy {q}new q replace", "lpop q"}, gone},
		{[]string{"rpush q b"}, []string{"rename q {q}old"}, back},
		{nil, []string{"wait", "del q", "wait", "snapshot"}, gone},
		{[]string{"rpush q b"}, []string{"unlink q"}, gone},
		{[]string{"rpush q b"}, []string{"expire q 600", "del q"}, gone},
		{[]string{"rpush q b"}, []string{"expire q 0"}, gone},
		{[]string{"rpush q b"}, []string{"lpop q"}, back},
		{[]string{"rpush q b"}, []string{"blpop q 0"}, back},
		{[]string{"rpush q b"}, []string{"expire q 600", "lpop q"}, "600"},
		{[]string{"expire q 600"}, nil, "600"},
		{[]string{"rpush q b", "expire q 600"}, []string{"persist q", "lpop q"}, forEver},
		{[]string{"blpop q 0", "del q", "rpush q a"}, nil, back},
		{[]string{"blpop q 0", "flushdb", "rpush q a"}, nil, back},
		{[]string{"blpop q 0", "del q", "wait", "wait", "wait", "rpush q a"}, nil, back},
		{[]string{"blpop q 0", "wait", "wait", "rpush q a"}, []string{"wait", "del q"}, gone},
		{nil, []string{"wait", "wait", "wait", "rpush q b", "blpop q 0", "del q"}, gone},
	} {
		s, now := newLeader(), int64(1_800_000_000_000)
		s.Advance(stamp{Wall: now, Agreed: now})
		var last Batch
		var r Reply
		run := func(lines ...string) {
			for _, line := range lines {
				switch words := strings.Fields(line); words[0] {
				case "wait":
					now += 50_000
					s.Advance(stamp{s.Now() + 50*time.Second, now, now})
				case "snapshot":
					s = reload(t, s)
				default:
					last, r = New(words[0], words[1:]...), Reply{}
					last.Slot, last.Blocking.TellsLife = placement.Database(1).Slot(nil), true
					if len(c.since) == 1 && strings.HasPrefix(c.since[0], FlushSlots) { // That is how database 0 is flushed.
						last.Slot = placement.Slot([]byte("q"))
					}
					s.runner.WriteAt(format.Fourth)
					s.Apply(last, &r)
				}
			}
		}
		run(slices.Concat([]string{"rpush q a"}, c.before, []string{"blpop q 0"})...)
		shown := last.WithoutLives(&r.Values)
		if got := replytest.Show(&shown); !strings.Contains(got, "q") || strings.ContainsAny(got, "0123456789") {
			t.Errorf("%q: the client got %s", c, got)
		}
		pushes := last.GiveBack(&r.Values)
		run(c.since...)
		s.runner.WriteAt(format.Fourth)
		do(s, pushes[0])
		if run("ttl q"); strconv.FormatInt(r.First().Int, 10) != c.wantTTL {
			t.Errorf("%q: the TTL is %s", c, show(&r))
		}
	}
}

// B3017.
func TestAPopThatCannotBlockIsGivenBackWithItsKeysLife(t *testing.T) {
	const list, sorted, set = "rpush q a b c, lrange q 0 -1", "zadd q -inf a 0.1 b 3 c, zrange q 0 -1 withscores", "sadd q a b c, smismember q a b c"
	for line, kind := range map[string]string{
		"lpop q": list, "rpop q 2": list, "lpop q 9": list, "lmpop 2 {q}none q LEFT count 2": list, "lmpop 1 q right count 9": list,
		"zpopmin q": sorted, "zpopmax q 9": sorted, "zmpop 1 q min count 3": sorted, "spop q": set, "spop q 9": set,
	} {
		s := newLeader()
		run := func(b Batch) (r *Reply) {
			r = new(Reply)
			s.runner.WriteAt(format.Fourth)
			s.Apply(b, r)
			return r
		}
		parse := func(line string) Batch { return New(strings.Fields(line)[0], strings.Fields(line)[1:]...) }
		fill, read, _ := strings.Cut(kind, ", ")
		run(parse(fill))
		run(parse("expire q 600"))
		want, pop := show(run(parse(read))), parse(line)
		pop.Blocking.TellsLife = true
		pushes := pop.GiveBack(&run(pop).Values)
		if !pop.GivesBack() || len(pushes) != 1 {
			t.Fatalf("%s has %d pushes", line, len(pushes))
		}
		run(pushes[0])
		if got, ttl := show(run(parse(read))), run(parse("ttl q")).First().Int; got != want || ttl != 600 {
			t.Errorf("after %s, the key has %s for %d s", line, got, ttl)
		}
	}
}

func TestOnlyThePopsThatAreRequestsOfAJoinedBatchTellLives(t *testing.T) {
	s, pop := newLeader(), New("lpop", "q")
	do(s, New("rpush", "q", "a", "b", "c"))
	joined := NewTransaction(pop, New(Together, "1"), pop, pop)
	joined.Joined, joined.Blocking.TellsLife = true, true
	var told, shown Reply
	s.runner.WriteAt(format.Fourth)
	s.Apply(joined, &told)
	items := joined.WithoutLives(&told.Values)
	shown.AddValue(&items)
	if got := show(&shown); told.Len() != shown.Len()+2*3 || shown.Len() != 5 || strings.ContainsAny(got, "0123456789") {
		t.Errorf("the reply is %s, and without lives %s", show(&told), got)
	}
}

// B3720. The other key was flushed with a higher number than the pop had, in another slot.
func TestItemsThatAreKeptAsideHaveNeitherTheLifeNorTheTrailOfTheirKey(t *testing.T) {
	s, push := newLeader(), New(PushBack, "q", "5000", "1", "lpush", "job")
	aside, key := push.Aside()
	taking := New("blpop", key, "0")
	taking.Blocking.TellsLife = true
	for _, b := range []Batch{New("rpush", key, "old"), taking, New("del", key), aside} {
		s.runner.WriteAt(format.Fourth)
		s.Apply(b, new(Reply))
	}
	var r Reply
	if s.Apply(New("ttl", key), &r); r.First().Int != -1 {
		t.Errorf("the TTL of %s is %s", key, show(&r))
	}
}
