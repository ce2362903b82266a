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

func TestOnlyABlockingPopWithNoTokenGivesBack(t *testing.T) {
	withToken := New("blpop", "q", "0")
	withToken.Token[0] = 1
	for _, b := range []Batch{
		withToken, New("lpop", "q"), NewTransaction(New("blpop", "q", "0")), New("blmove", "{q}", "{q}2", "left", "left", "0"), New("brpoplpush", "{q}", "{q}2", "0"),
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
		shown, _ := last.CutLife(&r.Values)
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
