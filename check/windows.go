package check

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/history"
)

// A forest is a union-find over key numbers.
type forest []uint32

func (f *forest) grow(keys int) {
	for len(*f) < keys {
		*f = append(*f, uint32(len(*f)))
	}
}

func (f forest) root(key uint32) uint32 {
	for f[key] != key {
		f[key] = f[f[key]]
		key = f[key]
	}
	return key
}

func (f forest) join(key uint32, others ...uint32) {
	for _, other := range others {
		f[f.root(other)] = f.root(key)
	}
}

// links is a forest of the keys that are in use, and is cheap to clear.
type links struct {
	forest
	windows []int32 // by key: 0 if it is not in use, -1 if it is, and for a root perhaps one more than the index of its window
	used    []uint32
	taken   []*pendingOp // scratch
}

func (l *links) clear(keys int) {
	for _, key := range l.used {
		l.forest[key], l.windows[key] = key, 0
	}
	l.grow(keys)
	l.used, l.windows = l.used[:0], append(l.windows, make([]int32, keys-len(l.windows))...)
}

// window returns the index of a key's window, or less than 0.
func (l *links) window(key uint32) int32 { return l.windows[l.root(key)] - 1 }

// A window is some keys with all their pending operations. No such operation, and no lease, links
// them to any other key.
type window struct {
	keys []uint32
	ops  []*pendingOp
	was  []liveKey // before it was settled
}

// windows returns those in which some operation is wanted. They take no notice of what is not taken.
//
// An old unanswered write may join one to windows that have just been settled without it. It may have
// to come before what those committed, so that is undone.
func (f *follower) windows(takes, wanted func(*pendingOp) bool, settled []window) []window {
	links := &f.links
	links.clear(len(f.live))
	var link func(a, b uint32)
	link = func(a, b uint32) {
		if links.join(a, b); links.windows[b] != 0 {
			return
		}
		links.windows[b], links.used = -1, append(links.used, b)
		if lease := f.live[b].lease; lease != nil && len(lease.Keys) > 1 {
			for _, name := range lease.Keys {
				if mate := f.stream.keys.number(name); f.live[mate].lease == lease {
					link(b, mate)
				}
			}
		}
	}
	taken := links.taken[:0]
	for i := range f.pending {
		if o := &f.pending[i]; (o.from < f.unread || f.unread == history.End) && takes(o) {
			taken = append(taken, o)
			link(o.key, o.key)
			o.record(func(key uint32) { link(o.key, key) })
		}
	}
	for _, w := range settled {
		for _, key := range w.keys {
			if links.windows[w.ops[0].key] != 0 {
				link(w.ops[0].key, key)
			}
		}
	}

	var count int32
	for _, o := range taken {
		if root := links.root(o.key); links.windows[root] < 0 && wanted(o) {
			count++
			links.windows[root] = count
		}
	}
	windows := make([]window, count)
	for _, w := range settled {
		if links.window(w.keys[0]) < 0 {
			continue
		}
		for i, was := range w.was {
			f.memoBytes.Add(int64(len(was.memo) - len(f.live[w.keys[i]].memo)))
			f.live[w.keys[i]] = was
		}
		for _, o := range w.ops {
			o.standing = unchecked
		}
	}
	for _, o := range taken {
		if i := links.window(o.key); i >= 0 {
			windows[i].ops = append(windows[i].ops, o)
		}
	}
	for _, key := range links.used {
		if i := links.window(key); i >= 0 {
			windows[i].keys = append(windows[i].keys, key)
		}
	}
	clear(taken)
	links.taken = taken
	return windows
}

// settleWindows returns the keys for which there was no order, each with a reason. The last attempt
// tries harder, and looks for a core.
func (f *follower) settleWindows(ctx context.Context, windows []window, lastAttempt bool) (stuck map[uint32]*Unfinished) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	stuck = map[uint32]*Unfinished{}
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), len(windows)) {
		workers.Go(func() {
			s := &windowSolver{follower: f, lastAttempt: lastAttempt, local: map[string]*windowKey{}}
			for i := next.Add(1) - 1; i < int64(len(windows)) && ctx.Err() == nil; i = next.Add(1) - 1 {
				refuted, why := s.settle(ctx, &windows[i])
				if refuted == nil && why == nil {
					continue
				}
				f.checker.mu.Lock()
				if refuted != nil && f.refutation == nil {
					f.refutation = refuted
					stop()
				} else if why != nil {
					for _, key := range windows[i].keys {
						stuck[key], why.Keys = why, append(why.Keys, f.names[key])
					}
				}
				f.checker.mu.Unlock()
			}
		})
	}
	workers.Wait()
	return stuck
}

// giveUp lets some keys hold anything from now on. The stream can no longer be valid, but a later
// fault can still be found.
func (f *follower) giveUp(stuck map[uint32]*Unfinished) {
	const namedMax = 20 // windows
	if len(stuck) == 0 || f.refutation != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, key := range slices.Sorted(maps.Keys(stuck)) {
		f.live[key].unknown, f.live[key].lease = true, nil
		if why := stuck[key]; why.Keys[0] == f.names[key] {
			f.progress.GivenUp++
			f.progress.GaveUp = append(f.progress.GaveUp, *why)[:min(len(f.progress.GaveUp)+1, namedMax)]
			f.result.Unfinished = append(f.result.Unfinished, *why)[:min(len(f.result.Unfinished)+1, namedMax)]
		}
	}
	reader := records{names: f.names}
	for i := range f.pending {
		if o := &f.pending[i]; stuck[o.key] != nil && f.isDue(o) && o.standing <= active {
			f.forget(o, &reader)
		}
	}
}

// forget drops an operation, so that no core can be of its time if it is a write.
func (f *follower) forget(o *pendingOp, reader *records) {
	o.standing = gone
	if op := reader.decode(o.record(nil)); op.Writes() {
		for _, key := range reader.keys {
			f.live[key].miss(o.to, op.TTL > 0)
		}
	}
}

// tidy puts old unanswered writes to sleep, forgets some if they take too much memory, and
// closes the gaps in the pending operations.
func (f *follower) tidy() {
	var sleeping, doubtful, freed int64
	for i := range f.pending {
		o := &f.pending[i]
		if !o.answered && o.standing == unchecked && later(o.from, f.hindsight) < f.unread {
			o.standing = dormant
		}
		if o.standing == dormant || o.standing == spent {
			sleeping += o.bytes()
		} else if o.standing == ordered {
			doubtful += o.bytes()
		}
	}
	f.crowded = doubtful > f.MemoryBytesMax/8
	reader := records{names: f.names}
	// A write whose key has been seen long after it is the least likely to be needed.
	for _, after := range []time.Duration{30 * f.hindsight, f.hindsight, -1} {
		for i := 0; i < len(f.pending) && sleeping > f.MemoryBytesMax/16; i++ {
			o := &f.pending[i]
			if o.standing == spent || o.standing == dormant && (after < 0 || f.live[o.key].seen > later(o.from, after)) {
				sleeping -= o.bytes()
				f.forget(o, &reader)
			}
		}
	}
	f.pending = slices.DeleteFunc(f.pending, func(o pendingOp) bool {
		if o.standing == gone {
			freed += o.bytes()
		}
		return o.standing == gone
	})
	f.stream.pendingBytes.Add(-freed)
}
