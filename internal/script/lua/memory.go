package lua

import (
	"math"
	"unsafe"

	"github.com/harrowgate/tappet/internal/base/arena"
)

// Go's collector frees a run's garbage, but cannot say how much of the heap is the run's. So the machine adds up what it
// allocates, and whenever that could be too much, it walks through all that the run can still reach.

const (
	// HeapBytesMax bounds a run's live data. The process may use a few times as much.
	HeapBytesMax = 16 << 20
	// StringBytesMax bounds one string, and with it the work of one instruction.
	StringBytesMax = 1 << 20
	// leewayBytes may be allocated between two walks, however full the heap is. Otherwise a full one would be walked all the time.
	leewayBytes = 2 << 20
	// A string of up to shortStringBytes counts once for each place that holds it, since finding its copies would cost too much.
	shortStringBytes = 24
	// checkedBytesMax bounds what the checked build's extra walks of one run add up to. That is thousands of walks for most scripts.
	checkedBytesMax = 32 << 20

	valueBytes     = int(unsafe.Sizeof(Value{}))
	entryBytes     = int(unsafe.Sizeof(entry{}) + 2*unsafe.Sizeof(uint32(0))) // That includes the index.
	tableBytes     = int(unsafe.Sizeof(Table{}))
	closureBytes   = int(unsafe.Sizeof(closure{}))
	cellBytes      = int(unsafe.Sizeof(cell{}))
	frameBytes     = int(unsafe.Sizeof(frame{}))
	coroutineBytes = int(unsafe.Sizeof(Coroutine{}))
	nativeBytes    = int(unsafe.Sizeof(native{})) + 64 // The rest is a guess at its Go closure.
)

// A marking says which walk of the run has last reached an object.
type marking uint32

// allocate counts memory that is about to be taken.
func (m *Machine) allocate(bytes int) {
	m.fuel -= bytes / bytesPerFuel
	if m.debt += bytes; m.debt > HeapBytesMax { // One instruction or native has taken all of that.
		m.Stop(ErrMemory)
	}
}

// HeapBytes is about what the run has taken, with the garbage since the last walk.
func (m *Machine) HeapBytes() int { return max(0, HeapBytesMax+m.debt) }

// checkLimits may be called only when all that the run needs lies on its stacks, below their tops.
func (m *Machine) checkLimits(fuel int) {
	if m.fuel -= fuel; m.fuel < 0 || m.debt > 0 {
		m.settle()
	}
	if arena.Checked && m.checkedBytes < checkedBytesMax {
		m.walkToCheck()
	}
}

func (m *Machine) settle() {
	if m.Spend(0); m.debt > 0 {
		m.debt = -max(HeapBytesMax-m.walkHeap(), leewayBytes)
	}
}

// walkToCheck is for the checked build. A walk wipes whatever it does not reach, so any value that is in use but on no stack
// then gives a wrong result, where otherwise it would do so only in a run that fills its heap at that very point. The run does not pay for it.
func (m *Machine) walkToCheck() {
	began, fuel := monotonic(), m.fuel
	m.fuel = math.MaxInt
	m.checkedBytes += m.walkHeap()
	m.fuel = fuel
	m.meter.checking += monotonic() - began
}

// walkHeap returns the size of the live data.
func (m *Machine) walkHeap() (bytes int) {
	m.walks++
	w := walk{m: m, strings: map[Value]struct{}{}}
	w.thread(&m.thread)
	w.values(m.inputs[:])
	w.value(m.names)
	for co := m.running; co != nil; co = co.resumer {
		w.value(co.Value())
	}
	for len(w.pending) > 0 {
		v := w.pending[len(w.pending)-1]
		w.pending = w.pending[:len(w.pending)-1]
		w.contents(v)
	}
	for _, t := range w.weak {
		w.prune(t)
	}
	m.pool.sweep(m.walks)
	return w.bytes
}

// A walk adds up the live data.
type walk struct {
	m       *Machine
	bytes   int
	pending []Value // These have been marked, but their contents have not.
	weak    []*Table
	strings map[Value]struct{}
}

func (w *walk) count(bytes int) {
	if w.bytes += bytes; w.bytes > HeapBytesMax {
		w.m.Stop(ErrMemory)
	}
}

func (w *walk) values(values []Value) {
	for _, v := range values {
		w.value(v)
	}
}

func (w *walk) value(v Value) {
	w.m.Spend(2)
	if v.IsString() {
		w.text(v)
	} else if mark := markingOf(v); mark != nil && *mark != w.m.walks {
		*mark = w.m.walks
		w.pending = append(w.pending, v)
	}
}

// markingOf returns nil unless the value is an object of the run. Other threads use what belongs to a Program or an Environment.
func markingOf(v Value) *marking {
	switch tag := v.tag(); {
	case tag == tagTable && !v.table().readOnly:
		return &v.table().marking
	case tag == tagClosure && !v.closure().shared:
		return &v.closure().marking
	case tag == tagNative && !v.native().shared:
		return &v.native().marking
	case tag == tagCell:
		return &v.cell().marking
	case tag == tagCoroutine:
		return &v.Coroutine().marking
	}
	return nil
}

func (w *walk) text(v Value) {
	if v.length() > shortStringBytes {
		if _, seen := w.strings[v]; seen {
			return
		}
		w.strings[v] = struct{}{}
	}
	w.count(v.length())
}

func (w *walk) contents(v Value) {
	switch v.tag() {
	case tagTable:
		w.table(v.table())
	case tagClosure:
		w.count(closureBytes + len(v.closure().captured)*valueBytes)
		w.values(v.closure().captured)
	case tagNative:
		w.count(nativeBytes)
		w.values(v.native().held)
	case tagCell:
		w.count(cellBytes)
		w.value(v.cell().content)
	case tagCoroutine:
		w.count(coroutineBytes)
		w.thread(&v.Coroutine().thread)
	}
}

func (w *walk) table(t *Table) {
	w.count(tableBytes + cap(t.array)*valueBytes + cap(t.entries)*entryBytes)
	weak := w.weaknessOf(t)
	if weak != (weakness{}) {
		w.weak = append(w.weak, t)
	}
	for _, v := range t.array {
		w.part(v, weak.values)
	}
	for _, e := range t.entries {
		w.part(e.key, weak.keys)
		w.part(e.value, weak.values)
	}
	if t.meta != nil {
		w.value(t.meta.Value())
	}
}

func (w *walk) thread(t *thread) {
	w.count(len(t.stack)*valueBytes + cap(t.frames)*frameBytes)
	w.values(t.stack[:t.top])
	clear(t.stack[t.top:max(t.top, t.reach)])
}
