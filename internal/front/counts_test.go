package front

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// B1865
func TestALimitedUserIsGivenNoCountOfKeys(t *testing.T) {
	count := KeyCount{Groups: 1}
	count.Databases[0].Keys = 7
	g := newGuardedRig(t, Config{Keys: func() KeyCount { return count }}, map[string]string{"crm": "read-write ~{t}a", "news": "read-only ~* &news", "pager": "monitor"})
	g.as("root").play("SET {t}b SECRET -> OK")
	g.as("crm").play(`
		DBSIZE -> NOPERM…
		CLUSTER COUNTKEYS 15891 -> NOPERM…
		CLUSTER COUNTKEYSINSLOT 15891 -> NOPERM…
		EVAL "return redis.pcall('dbsize')" 0 -> ERR ACL failure in script…`)
	g.as("news").play("CLUSTER COUNTKEYSINSLOT 15891 -> 1")
	for name, want := range map[string]bool{"crm": false, "news": true, "pager": true} {
		if info := g.as(name).askAll([]string{"INFO"})[0]; strings.Contains(info, "keys=7") != want {
			t.Errorf("%s got %s", name, info)
		}
	}
}

// B1865
func TestALimitedUsersPagesDoNotDependOnHiddenKeys(t *testing.T) {
	g := newGuardedRig(t, Config{}, map[string]string{"crm": "read-write ~*crm:*"})
	root, crm := g.as("root"), g.as("crm")
	fill := func(prefix string, keys int) {
		mset := []string{"MSET"}
		for i := range keys {
			mset = append(mset, fmt.Sprint(prefix, i+1), "1")
		}
		if got := root.askAll(mset); got[0] != "OK" {
			t.Fatal(got)
		}
	}
	cursorIn := regexp.MustCompile(`\d+`)
	pagesOf := func(options string) (pages []string) {
		for cursor := "0"; cursor != "0" || pages == nil; cursor = cursorIn.FindString(pages[len(pages)-1]) {
			pages = append(pages, crm.askAll(strings.Fields("SCAN "+cursor+" "+options))...)
		}
		return pages
	}
	scans := func() []string {
		return slices.Concat(pagesOf("COUNT 1"), pagesOf("COUNT 7"), pagesOf("MATCH {t}* COUNT 1"), pagesOf("MATCH *5 COUNT 3 TYPE string"), pagesOf("COUNT 1000"))
	}
	fill("{t}crm:", 20)
	before := scans()
	fill("{t}hr:", 2500)
	if after := scans(); !slices.Equal(before, after) {
		t.Fatalf("there were %d pages, and beside the hidden keys there are %d", len(before), len(after))
	}

	// A page ends early among very many hidden keys, and no key of the user's is lost by that.
	for i := range 30 {
		fill(fmt.Sprint("{t}hr:", i, ":"), 2500)
	}
	if pages := pagesOf("MATCH {t}* COUNT 1000"); len(pages) < 2 || len(pages) > 3 || strings.Count(fmt.Sprint(pages), "crm:") != 20 {
		t.Errorf("got %q", pages)
	}
}

// B1861. An import learns of others' writes from these counts.
func TestAWriteIsCountedEvenIfItsClientHasGone(t *testing.T) {
	r := newRig(t, Config{})
	seen, release := r.stall("seat")
	gone, err := net.Dial("tcp", r.addr)
	must(t, err)
	_, err = gone.Write([]byte("SET seat sold\r\n"))
	must(t, err)
	await(t, "the write has come to the store", func() bool { return seen() == 1 })
	must(t, gone.(*net.TCPConn).SetLinger(0))
	gone.Close()
	u := r.dial()
	shows := func(text string) func() bool {
		return func() bool { return strings.Contains(u.askAll([]string{"INFO", "all"})[0], text) }
	}
	await(t, "the connection is closed", shows("connected_clients:1"))
	release()
	await(t, "the write is counted", shows("cmdstat_set:calls=1,"))
}
