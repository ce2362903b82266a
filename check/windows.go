package check

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harrowgate/tappet/history"
)

// A forest is a union-find over key numbers that is cheap to clear.
type forest struct {
	parents []uint32 // one more than the parent's number; 0 for a key that is not in use
	windows []int32  // one more than the index of a root's window
	used    []uint32
}

func (f *forest) clear(keys int) {
	for _, key := range f.used {
		f.parents[key], f.windows[key] = 0, 0
	}
	f.used = f.used[:0]
	f.parents = append(f.parents, make([]uint32, keys-len(f.parents))...)
	f.windows = append(f.windows, make([]int32, keys-len(f.windows))...)
}

// add reports whether key is new.
func (f *forest) add(key uint32) bool {
	if f.parents[key] != 0 {
		return false
	}
	f.parents[key], f.used = key+1, append(f.used, key)
	return true
}

func (f *forest) root(key uint32) uint32 {
	for f.parents[key]-1 != key {
		f.parents[key] = f.parents[f.parents[key]-1]
		key = f.parents[key] - 1
	}
	return key
}

func (f *forest) join(a, b uint32) { f.parents[f.root(a)] = f.root(b) + 1 }

// A window is some keys with all their pending operations. No such operation, and no lease, links
// them to any other key.
type window struct {
	keys []uint32
	ops  []*pendingOp
}

// windows returns those in which some operation is wanted. They take operations up to a standing.
func (f *follower) windows(upTo standing, wanted func(*pendingOp) bool) []window {
	links := &f.links
	links.clear(len(f.live))
	var link func(a, b uint32)
	link = func(a, b uint32) {
		isNew := links.add(b)
		links.join(a, b)
		if lease := f.live[b].lease; isNew && lease != nil && len(lease.Keys) > 1 {
			for _, name := range lease.Keys {
				if mate := f.stream.keys.number(name); f.live[mate].lease == lease {
					link(b, mate)
				}
			}
		}
	}
	reader := records{names: f.names}
	var taken []*pendingOp
	for i := range f.pending {
		o := &f.pending[i]
		if o.standing > upTo || o.from >= f.unread && f.unread != history.End {
			continue
		}
		taken = append(taken, o)
		for _, key := range o.keys(&reader) {
			link(key, key)
			links.join(o.key, key)
		}
	}

	var windows []window
	for _, o := range taken {
		if root := links.root(o.key); links.windows[root] == 0 && wanted(o) {
			windows = append(windows, window{})
			links.windows[root] = int32(len(windows))
		}
	}
	for _, o := range taken {
		if i := links.windows[links.root(o.key)] - 1; i >= 0 {
			windows[i].ops = append(windows[i].ops, o)
		}
	}
	for _, key := range links.used {
		if i := links.windows[links.root(key)] - 1; i >= 0 {
			windows[i].keys = append(windows[i].keys, key)
		}
	}
	return windows
}

// keys returns the numbers of o's keys, until reader is next used.
func (o *pendingOp) keys(reader *records) []uint32 {
	if reader.keys = append(reader.keys[:0], o.key); o.several {
		reader.decode(o.record)
	}
	return reader.keys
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
				refuted, why := s.settle(ctx, windows[i])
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
	if op := reader.decode(o.record); op.Writes() {
		for _, key := range reader.keys {
			f.live[key].miss(o.to, op.TTL > 0)
		}
	}
}

// tidy puts old unanswered writes to sleep, forgets the oldest if they take too much memory, and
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
	kept := f.pending[:0]
	for _, o := range f.pending {
		if sleeping > f.MemoryBytesMax/8 && (o.standing == dormant || o.standing == spent) {
			sleeping -= o.bytes()
			f.forget(&o, &reader)
		}
		if o.standing == gone {
			freed += o.bytes()
		} else {
			kept = append(kept, o)
		}
	}
	clear(f.pending[len(kept):])
	f.pending = kept
	f.stream.pendingBytes.Add(-freed)
}
