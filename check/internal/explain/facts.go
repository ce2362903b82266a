package explain

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/history"
)

// Found returns what op's i-th key must have held just before its step, if the answer shows that.
// To an increment, absent is "0".
func Found(op *history.Op, i int) (v history.Value, shown bool) {
	step, ok := op.Step(i), op.Outcome == history.OK
	holds := ok || op.Outcome == history.Refused && len(op.Keys) == 1
	switch {
	case step.Shown && step.Kind == history.Incr && ok:
		n, numeric := number(step.Saw)
		return history.Some(strconv.FormatInt(n-step.By, 10)), numeric && step.Saw.Present && small(step.By)
	case step.Shown:
		return step.Saw, true
	case !holds:
	case step.If == history.IfEquals && ok, step.If == history.IfDiffers && !ok:
		return history.Some(step.Expect), true
	case step.If == history.IfAbsent && ok, step.If == history.IfPresent && !ok:
		return history.Value{}, true
	}
	return history.Value{}, false
}

// number takes absent for 0. It leaves out what could overflow in a sum.
func number(v history.Value) (int64, bool) {
	n, _ := strconv.ParseInt(v.Text, 10, 62)
	return n, !v.Present || strconv.FormatInt(n, 10) == v.Text
}

func small(by int64) bool { return by == int64(int32(by)) }

// A touch is all that one operation does to one key.
type touch struct {
	op          ref
	key         *key
	from, to    int64 // when it can take effect
	by          int64
	found, left history.Value // but for an append, left is what it adds
	kind        history.Kind  // Get, if it certainly changed nothing
	shows       bool          // found is known
	leaves      bool          // left is
	ok          bool
	past        *past
}

// A key has every write of it that is known, and the reads from the core's time on.
type key struct {
	name     string
	touches  []*touch // by call
	kinds    [history.Txn]bool
	whole    bool  // no write of it has been forgotten
	missing  int64 // or else when the last of those can have been
	expiring bool
	initial  *history.Value
}

// Places returns where in op.Keys each key is.
func Places(op *history.Op) map[string][]int {
	places := make(map[string][]int, len(op.Keys))
	for i, key := range op.Keys {
		places[key] = append(places[key], i)
	}
	return places
}

// touchOf joins the steps that op takes on k, which are at the given places.
func touchOf(op *history.Op, k *key, places []int, writes bool) *touch {
	t := &touch{key: k, kind: history.Get, ok: op.Outcome == history.OK}
	t.found, t.shows = Found(op, places[0])
	t.left, t.leaves = t.found, t.shows
	for _, i := range places {
		switch step := op.Step(i); {
		case !writes || step.Kind == history.Get:
		case step.Kind == history.Expire:
			t.kind = step.Kind
		case step.Kind == history.Incr:
			t.kind, t.by, t.left, t.leaves = step.Kind, step.By, step.Saw, step.Shown
		case step.Kind != history.Append:
			t.kind, t.left, t.leaves = step.Kind, history.Value{Text: step.Value, Present: step.Kind == history.Set}, true
		case t.kind == history.Get:
			t.kind, t.left, t.leaves = step.Kind, history.Some(step.Value), false
		default:
			if t.left = history.Some(t.left.Text + step.Value); t.kind == history.Del {
				t.kind = history.Set
			}
		}
	}
	return t
}

// foundZero reports whether t is an increment that began from 0. Its answer cannot tell "0" from an absent key.
func (t *touch) foundZero() bool { return t.kind == history.Incr && t.found == history.Some("0") }

// mayHaveFound reports whether t's answer, which shows what it found, fits v.
func (t *touch) mayHaveFound(v history.Value) bool {
	return t.found == v || t.foundZero() && !v.Present
}

// finding returns what a sentence may say that t found.
func (t *touch) finding() any {
	if t.foundZero() {
		return `absent or "0"`
	}
	return t.found
}

func precedes(a, b *touch) bool { return a.to < b.from }

// plain reports whether each write of the key says what it leaves.
func (k *key) plain() bool { return !k.kinds[history.Incr] && !k.kinds[history.Append] }

// only reports whether the key has always been changed by one kind of write alone.
func (k *key) only(kind history.Kind) bool {
	others := k.kinds
	others[history.Get], others[kind] = false, false
	return k.kinds[kind] && !slices.Contains(others[:], true) && k.whole && k.initial != nil
}

func (k *key) startsAs(v history.Value) bool { return k.initial != nil && *k.initial == v }

// A past is how a key can have come to hold what a touch found.
type past struct {
	sources          []*touch // the writes that may have left it there
	earliest, latest int64    // when one can have done so
	sole             *touch   // the source, if nothing else can account for it
	list             []*touch // if it is these appends, and can be no others; each stands for all that add the same
	listed           bool
	appends          map[string]int // how many add each text
}

func (t *touch) origin() *past {
	if t.past != nil {
		return t.past
	}
	k, p := t.key, &past{earliest: math.MaxInt64, latest: t.key.missing}
	if t.past = p; !t.shows {
		return p
	}
	for _, w := range k.touches {
		if w != t && !precedes(t, w) && w.mayLeave(t.found) {
			p.sources, p.earliest, p.latest = append(p.sources, w), min(p.earliest, w.from), max(p.latest, w.to)
		}
	}
	if len(p.sources) == 1 && k.plain() && k.whole && k.initial != nil && !k.startsAs(t.found) && (t.found.Present || !k.expiring) {
		p.sole = p.sources[0]
		for _, sight := range k.touches {
			if sight.shows && sight.found == t.found {
				p.latest = min(p.latest, sight.to)
			}
		}
	}
	if k.only(history.Append) {
		p.split(k, t.found.Text)
	}
	return p
}

func (t *touch) mayLeave(v history.Value) bool {
	switch t.kind {
	case history.Set, history.Del:
		return t.left == v
	case history.Append:
		return v.Present && strings.HasSuffix(v.Text, t.left.Text)
	}
	n, _ := strconv.ParseInt(v.Text, 10, 64)
	return t.kind == history.Incr && strconv.FormatInt(n, 10) == v.Text
}

// split finds the appends that make up a text, if that can be done in just one way.
func (p *past) split(k *key, text string) {
	text, begins := strings.CutPrefix(text, k.initial.Text)
	byText, lengths := map[string]*touch{}, map[int]bool{}
	p.appends = map[string]int{}
	for _, w := range k.touches {
		if w.kind == history.Append && w.left.Text != "" {
			byText[w.left.Text], lengths[len(w.left.Text)] = w, true
			p.appends[w.left.Text]++
		}
	}
	ways, first := make([]int, len(text)+1), make([]*touch, len(text)) // of the text from each place on
	ways[len(text)] = 1
	for at := len(text) - 1; at >= 0; at-- {
		for length := range lengths {
			if end := at + length; end <= len(text) && ways[end] > 0 && byText[text[at:end]] != nil {
				ways[at], first[at] = min(ways[at]+ways[end], 2), byText[text[at:end]]
			}
		}
	}
	p.listed = begins && ways[0] == 1
	for at := 0; p.listed && at < len(text); at += len(first[at].left.Text) {
		p.list = append(p.list, first[at])
	}
}

// place returns where in the list w certainly is, or -1.
func (p *past) place(w *touch) int {
	if p.appends[w.left.Text] != 1 {
		return -1
	}
	return slices.Index(p.list, w)
}

// predates reports whether what t found is a state that its key could have had before w, which left another.
func (t *touch) predates(w *touch) bool {
	if !t.shows || w.op == t.op || w.kind == history.Get || !w.leaves || w.left == t.found || !t.key.plain() {
		return false
	}
	return w.shows && w.found == t.found || t.key.startsAs(t.found) || t.origin().earliest <= w.to
}

// lacks reports whether t cannot have come after w: what it found is older, and nothing can have put that back.
func (t *touch) lacks(w *touch) bool {
	p := t.origin()
	if p.listed {
		return w != t && w.kind == history.Append && w.left.Text != "" && !slices.ContainsFunc(p.list, func(x *touch) bool { return x.left == w.left })
	}
	gone := p.latest < w.from || p.sole != nil && w.shows && w.found == t.found
	return gone && w.kind != history.Expire && (t.found.Present || !t.key.expiring) && t.predates(w)
}

// last returns the latest of some touches to be called that passes a test, or nil.
func last(touches []*touch, test func(*touch) bool) *touch {
	for _, t := range slices.Backward(touches) {
		if test(t) {
			return t
		}
	}
	return nil
}
