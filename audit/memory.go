package main

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"
)

// memoryCases send only honest writes.
func memoryCases() []trial {
	return []trial{
		{"B28 one large group is rewritten, and its snapshots are slow", quiet("case", 1, 60, func(a *attack, n []*node) {
			kill(n...)
			n[0].wrapper = traced("-e", "trace=pwrite64", "-e", "inject=pwrite64:delay_exit=5ms") // a snapshot makes many, and the log few
			start(n...)
			a.rewriteOneGroup(n)
		}, "--memory-bytes", "320MiB", "--log-bytes", "64MiB")},
		{"B29 a node with many groups restarts after large writes", quiet("case", 1, 1200, (*attack).longLog, "--memory-bytes", "16MiB")},
		{"B30 one node's groups are filled in a cell of nine", quiet("case", 9, 60, (*attack).unevenWrites, "--memory-bytes", fmt.Sprint(smallLimitBytes))},
	}
}

// longLog writes over 4 MB of data 300 times.
func (a *attack) longLog(n []*node) {
	each(4, func(i int) {
		w := a.leader(fmt.Sprint(i))
		defer w.Close()
		for range 300 {
			_ = w.SetDeadline(time.Now().Add(time.Minute))
			w.do("SET", fmt.Sprint(i), strings.Repeat("v", 1_000_000))
			bounded.ops.Add(1)
		}
	})
	kill(n...)
	start(n...)
	bounded.faults.Add(1)
	a.settle(a.doing)
	n[0].expectWithin(16 << 20)
}

// unevenWrites fills one node's groups in turn, first those in which the fewest members have room. At a real limit the 512 MiB
// count for little, so the data alone must stay within three times this one.
func (a *attack) unevenWrites(n []*node) {
	s := a.status()
	for range 5 {
		roomy := map[int]bool{}
		for _, m := range n {
			roomy[s.id(m)] = m.metric("tappet_data_bytes") < smallLimitBytes/8*7
		}
		next, fewest := 0, 6
		for id, g := range s.Groups {
			count := len(slices.DeleteFunc(slices.Clone(g.Members), func(id int) bool { return !roomy[id] }))
			if id > 0 && slices.Contains(g.Members, s.id(n[0])) && count > 0 && count < fewest {
				next, fewest = id, count
			}
		}
		if next == 0 {
			break
		}
		a.fill(a.tagIn(next, len(s.Groups)-1))
		bounded.faults.Add(1)
	}
	for _, m := range n {
		held := m.metric("tappet_data_bytes")
		bounded.expect(held <= 3*smallLimitBytes, "%s: %s has %.1f times its limit", a.doing, m.name, held/smallLimitBytes)
	}
}

func (c *cluster) tagIn(group, groups int) string {
	w := c.leader("{e}")
	defer w.Close()
	for i := 0; ; i++ {
		if tag := fmt.Sprintf("{%d}", i); int(w.do("CLUSTER", "KEYSLOT", tag).(int64))*groups/16384 == group-1 {
			return tag
		}
	}
}

// fill adds keys until none has been taken for 5 s.
func (a *attack) fill(tag string) {
	for taken := time.Now(); time.Since(taken) < 5*time.Second; {
		w := a.leader(tag)
		for w.do("SET", tag+a.load.fresh(), strings.Repeat("v", 100_000)) == "OK" {
			taken = time.Now()
			bounded.ops.Add(1)
		}
		w.Close()
		time.Sleep(100 * time.Millisecond)
	}
}

func (n *node) metrics() string {
	reply := must(http.Get("http://" + n.http + "/metrics"))
	defer reply.Body.Close()
	return string(must(io.ReadAll(reply.Body)))
}

func (n *node) metric(name string) (value float64) {
	_, text, _ := strings.Cut(n.metrics(), "\n"+name+" ")
	must(fmt.Sscan(text, &value))
	return value
}
