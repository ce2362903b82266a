package command

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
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
