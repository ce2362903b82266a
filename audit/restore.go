package main

import (
	"context"
	"log"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// interruptRestore kills a restore later and later until one finishes, and crashes every node once on the way.
// All the while a client reads seats that are sold in the backup.
func (a *attack) interruptRestore(n []*node) {
	w := &watch{sales: a.sellEverywhere()}
	dir, other := filepath.Join(a.dir, "interrupted"), filepath.Join(a.dir, "other")
	from := now()
	a.admin("backup", n[0].addr, dir)
	to := now()
	a.admin("backup", n[0].addr, other)

	spare := newCluster("restored", 3, 7)
	defer spare.close()
	addr := spare.nodes()[0].addr
	spare.net.set(spare.nodes(), spare.nodes(), 20*time.Millisecond) // so that there are moments to interrupt
	var over atomic.Bool
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for !over.Load() {
			w.look(spare)
		}
	})
	interrupted := 0
	for life, crashed := 10*time.Millisecond, false; !restoreFor(life, spare.url(addr), dir) && life < time.Minute; life += life / 3 {
		time.Sleep(200 * time.Millisecond)
		if !spare.loading() {
			continue
		}
		interrupted++
		if !crashed {
			crashed = true
			kill(spare.nodes()...)
			start(spare.nodes()...)
			time.Sleep(hearsay)
			a.stillClosed(spare, other)
		}
	}
	over.Store(true)
	watcher.Wait()
	log.Printf("%s: it was killed %d times with the cluster closed", a.doing, interrupted)
	hidden.faults.Add(int64(interrupted))
	hidden.expect(interrupted > 0, "%s: it was never interrupted", a.doing)
	spare.net.heal()
	spare.settle(a.doing)
	a.recordRestored(spare, from, to)
}

// restoreFor kills a restore after a time, and says whether it had ended by itself.
func restoreFor(life time.Duration, addr, dir string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), life)
	defer cancel()
	_ = exec.CommandContext(ctx, *program, "restore", addr, dir).Run()
	return ctx.Err() == nil
}

func (c *cluster) loading() bool {
	return slices.ContainsFunc(c.nodes(), func(n *node) bool {
		w, err := c.dial(n, time.Second)
		if err != nil {
			return false
		}
		defer w.Close()
		_ = w.SetDeadline(time.Now().Add(3 * time.Second))
		text, _ := w.do("GET", "{e}").(serverError)
		return strings.HasPrefix(string(text), "LOADING")
	})
}

// stillClosed requires what the manual says of a cluster whose restore has stopped.
func (a *attack) stillClosed(spare *cluster, otherBackup string) {
	nodes := spare.nodes()
	hidden.expect(spare.loading(), "%s: the cluster opened when its nodes crashed", a.doing)
	spare.signal(false, nodes, "/readyz")
	spare.exitStatus(1, nodes)
	_, status := spare.try("backup", nodes[0].addr, filepath.Join(spare.dir, "half"))
	hidden.expect(status != 0, "%s: half a restore was backed up", a.doing)
	_, status = spare.try("restore", nodes[0].addr, otherBackup)
	hidden.expect(status != 0, "%s: another backup was mixed in", a.doing)
}

// sellEverywhere returns, for each tag, the keys of a few sales that have been acknowledged.
func (a *attack) sellEverywhere() (sold [tags][]string) {
	each(tags, func(tag int) {
		c := a.load.client(3 * time.Second)
		defer c.close()
		var sales []*op
		for range 20 {
			o := a.load.sale(tag)
			o.token = newToken()
			sales, sold[tag] = append(sales, o), append(sold[tag], o.Keys[0])
		}
		c.perform(tag, 20*time.Second, sales...)
		a.load.keep(sales...)
	})
	return sold
}

// A watch reads one tag at a time. Seats may look free only until their group has closed, or any seat has looked sold.
type watch struct {
	sales  [tags][]string
	closed [tags]bool
	opened bool
}

func (w *watch) look(spare *cluster) {
	c := (&router{cluster: spare}).client(time.Second)
	defer c.close()
	for tag, keys := range w.sales {
		o := &op{Op: "get", Keys: keys}
		for tries := 0; tries < 3 && o.Outcome != "ok" && !o.loading; tries++ {
			c.perform(tag, 0, o)
		}
		if o.Outcome != "ok" {
			w.closed[tag] = w.closed[tag] || o.loading
			hidden.ops.Add(1)
			continue
		}
		anySold := slices.ContainsFunc(o.Saw, func(v *string) bool { return v != nil })
		w.opened = w.opened || anySold
		mustBeWhole := w.opened || w.closed[tag]
		hidden.expect(!mustBeWhole || !slices.Contains(o.Saw, nil), "a client found some of %v free", keys)
	}
}
