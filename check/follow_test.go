package check_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/check/internal/synth"
	"github.com/harrowgate/tappet/history"
)

const endMark = `{"recorder":"r","watermark":9223372036854775807}` + "\n"

// streamOf writes ops in their order, with a watermark after every so many. It sets their lines.
func streamOf(ops []history.Op, every int) string {
	marks := make([]int64, len(ops))
	mark := int64(history.End)
	for i := len(ops) - 1; i >= 0; i-- {
		marks[i], mark = mark, min(mark, ops[i].Call)
	}
	var stream strings.Builder
	for i := range ops {
		line, _ := ops[i].MarshalJSON()
		ops[i].Line = i + 1 + i/every
		fmt.Fprintf(&stream, "%s\n", line)
		if (i+1)%every == 0 || i == len(ops)-1 {
			fmt.Fprintf(&stream, `{"recorder":"r","watermark":%d}`+"\n", marks[i])
		}
	}
	return stream.String()
}

// inMilliseconds stretches times, since that is the unit of an expiry on a line.
func inMilliseconds(ops []history.Op) {
	for i := range ops {
		op := &ops[i]
		op.Call, op.Return, op.TTL = op.Call*1e6, op.Return*1e6, op.TTL*1e6
	}
}

func TestClockErrorsAndDeadlinesMeanWhatTheySay(t *testing.T) {
	eachSeed(t, 5000, func(seed uint64) (bool, error) {
		ops, initial := randomHistory(seed)
		r := rand.New(rand.NewPCG(seed, 3))
		slack, within := oneOf[int64](r, 0, 0, 1), r.Int64N(6)
		events := eventsOf(ops)
		for i := range events {
			e := &events[i]
			if !e.op.Answered() && within > 0 {
				e.op.Return, e.optional, e.bounded = e.op.Call+within, true, true
			}
			e.op.Call, e.op.Return = e.op.Call-slack, e.op.Return+slack
		}
		starts := []world{filledWith(initial.Value)}
		if initial.Any {
			starts = everyStart(events, [3]bool{})
		}
		want := map[bool]check.Verdict{true: check.Valid, false: check.Invalid}[someOrder(starts, withExpiries(events))]

		inMilliseconds(ops)
		slices.SortStableFunc(ops, func(a, b history.Op) int { return cmp.Compare(a.Call, b.Call) })
		options := check.Options{Initial: initial, ClockError: time.Duration(slack) * ms, UnknownWithin: time.Duration(within) * ms}
		stream := streamOf(ops, 1)
		whole, wholeErr := check.Ops(t.Context(), ops, options)
		eager, eagerErr := check.FollowEagerly(t.Context(), stream, options, 0)
		if whole.Verdict != want || eager.Verdict != want && eager.Verdict != check.Inconclusive || strings.Contains(eager.String(), "internal") {
			return false, fmt.Errorf("want %s: %+v\n%s\n%v\n%s\n%v\n%s", want, options, stream, wholeErr, whole, eagerErr, eager)
		}
		return want == check.Invalid, nil
	})
}

func TestFollowingAgreesWithPorcupine(t *testing.T) {
	t.Parallel()
	var undecided atomic.Uint64
	eachSeed(t, 5000, func(seed uint64) (bool, error) {
		ops, initial := randomHistory(seed)
		want := map[bool]check.Verdict{true: check.Valid, false: check.Invalid}[hasOrder(ops, initial)]
		inMilliseconds(ops)
		r := rand.New(rand.NewPCG(seed, 2))
		if r.IntN(2) == 0 {
			slices.SortStableFunc(ops, func(a, b history.Op) int { return cmp.Compare(a.Call, b.Call) })
		}
		stream, options := streamOf(ops, 1+r.IntN(2)), check.Options{Initial: initial}
		whole, _ := check.Ops(t.Context(), ops, options)
		result, err := check.Follow(t.Context(), "stream", strings.NewReader(stream), options)
		if err != nil || result.Verdict != want || whole.Verdict != want {
			return false, fmt.Errorf("Porcupine says %s, and the whole history is %s: %v\n%+v\n%s\n%s", want, whole.Verdict, err, initial, stream, result)
		}
		// Committing at once, with no hindsight, guesses wrong as often as can be.
		result, err = check.FollowEagerly(t.Context(), stream, options, 0)
		if err != nil || result.Verdict != want && result.Verdict != check.Inconclusive || strings.Contains(result.String(), "internal") {
			return false, fmt.Errorf("Porcupine says %s; eagerly: %v\n%+v\n%s\n%s", want, err, initial, stream, result)
		}
		if result.Verdict == check.Inconclusive {
			undecided.Add(1)
		}
		return want == check.Invalid, nil
	})
	if t.Logf("%d undecided when committed eagerly", undecided.Load()); undecided.Load() > max(*historyCount, 5000)/100 {
		t.Error("that is too many")
	}
}

func TestTheCoresOfStreamsAndOfCutFilesStandUp(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	eachSeed(t, 3000, func(seed uint64) (bool, error) {
		ops, initial := randomHistory(seed)
		slices.SortStableFunc(ops, func(a, b history.Op) int { return cmp.Compare(a.Call, b.Call) })
		stretched := slices.Clone(ops)
		inMilliseconds(stretched)
		stream, options := streamOf(stretched, 1), check.Options{Initial: initial}
		for i := range ops {
			ops[i].Line = i + 1
		}
		lines := slices.Collect(strings.Lines(stream))
		path := writeFile(t, dir, fmt.Sprint(seed), strings.Join(lines[:2+2*(int(seed)%len(ops))], ""))
		defer os.Remove(path)
		cut, cutErr := check.Files(t.Context(), []string{path}, options)
		eager, eagerErr := check.FollowEagerly(t.Context(), stream, options, 0)
		for _, result := range []check.Result{cut, eager} {
			err := errors.Join(cutErr, eagerErr)
			if err == nil && result.Verdict == check.Invalid {
				err = judgeEarlyCore(ops, initial, result)
			}
			if err != nil {
				return false, fmt.Errorf("%w\n%+v\n%s\n%s", err, initial, stream, result)
			}
		}
		return eager.Verdict == check.Invalid, nil
	})
}

// judgeEarlyCore is for a core that was found before all was read, and so before a later write gave a key an expiry.
func judgeEarlyCore(ops []history.Op, initial check.Initial, result check.Result) error {
	var lines []int
	var end int64
	for _, q := range result.Core {
		lines, end = append(lines, (q.Line+1)/2), max(end, q.Return/1e6) // every other line is a watermark
	}
	needed := map[bool]*check.Initial{true: &initial}[result.NeedsInitial]
	if coreHasOrder(slices.DeleteFunc(slices.Clone(ops), func(op history.Op) bool { return op.Call > end }), lines, needed) {
		return fmt.Errorf("the core %v has an order", lines)
	}
	for i, line := range lines {
		if len(lines) > 1 && !coreHasOrder(ops, slices.Concat(lines[:i], lines[i+1:]), needed) {
			return fmt.Errorf("the core %v does not need line %d", lines, line)
		}
	}
	return nil
}

func TestLargeStreamsEndInAVerdict(t *testing.T) {
	t.Parallel()
	for _, w := range slices.Concat(hotKeys, harder) {
		t.Run(w.name, func(t *testing.T) {
			t.Parallel()
			ops := w.history()
			hindsight := max(20*ms, w.Outage/2)
			if result, err := check.FollowEagerly(t.Context(), streamOf(ops, 1000), unhurried, hindsight); result.Verdict != check.Valid {
				t.Errorf("%v\n%s", err, result)
			}
			stale := &ops[synth.MakeStale(ops, len(ops)*9/10)]
			result, err := check.FollowEagerly(t.Context(), streamOf(ops, 1000), unhurried, hindsight)
			if !slices.ContainsFunc(result.Core, func(q check.Quote) bool { return q.Line == stale.Line && q.Saw[0] == stale.Saw[0] }) {
				t.Errorf("the fault is on line %d: %v\n%s", stale.Line, err, result)
			}
		})
	}
}

func TestAFaultIsReportedWhileTheStreamIsOpen(t *testing.T) {
	in, out := io.Pipe()
	w := history.NewWriter(out)
	defer w.Close()
	defer in.Close()
	k, sold := []string{"k"}, strings.Repeat("sold", 16)
	w.Write(&history.Op{Kind: history.Set, Keys: k, Values: []string{sold}, Call: 1, Return: 2, Outcome: history.OK})
	w.Watermark(3)
	wrong := false
	result, err := check.Follow(t.Context(), "stream", in, check.Options{Progress: func(p check.Progress) {
		if p.UpTo != nil && *p.UpTo == 3 && !wrong {
			wrong = true
			w.Write(&history.Op{Kind: history.Get, Keys: k, Saw: []history.Value{{}}, Call: 3, Return: 4, Outcome: history.OK})
			w.Watermark(5)
		}
	}})
	if result.Verdict != check.Invalid || *result.ValidUpTo != 3 || result.Core[0].Values[0] != sold {
		t.Errorf("%v\n%s", err, result)
	}
}

func TestAStreamThatCannotBeFollowedIsNotValid(t *testing.T) {
	const set = `{"op":"set","keys":["k"],"values":["a long value, longer than a digest"],"call":1,"return":2,"outcome":"ok"}` + "\n"
	interrupted, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	open, _ := io.Pipe()
	defer open.Close()
	for want, c := range map[string]struct {
		ctx     context.Context
		in      io.Reader
		options check.Options
	}{
		"before a watermark":    {t.Context(), strings.NewReader(`{"recorder":"r","watermark":2}` + "\n" + set), check.Options{}},
		"cut off":               {t.Context(), strings.NewReader(set + set[:20]), check.Options{}},
		"empty":                 {t.Context(), strings.NewReader(`{"recorder":"r","watermark":2}`), check.Options{}},
		"memory limit":          {t.Context(), strings.NewReader(strings.Repeat(set, 20_000)), check.Options{MemoryBytesMax: 1 << 20}},
		"begin the stream with": {t.Context(), strings.NewReader(strings.Repeat(set, 100_001) + strings.Replace(set, "set", "append", 1)), check.Options{}},
		"interrupted": {interrupted, io.MultiReader(strings.NewReader(set+`{"recorder":"r","watermark":3}`+"\n"), open), check.Options{Progress: func(check.Progress) {
			interrupt()
		}}},
	} {
		result, err := check.Follow(c.ctx, "stream", c.in, c.options)
		if result.Verdict != check.Inconclusive || !strings.Contains(fmt.Sprint(err, result), want) {
			t.Errorf("want %q: %v\n%s", want, err, result)
		}
	}
}

func TestAStreamThatOutrunsTheCheckIsInconclusive(t *testing.T) {
	// Every line is of the same instant, and the first window takes seconds.
	hard := pigeonholes("hard")
	const read = `{"op":"get","keys":["k"],"saw":[null],"call":1000,"return":1000,"outcome":"ok"}` + "\n"
	in := strings.NewReader(strings.Replace(streamOf(hard, len(hard)), endMark, "", 1) + `{"recorder":"r","watermark":1000}` + "\n" + strings.Repeat(read, 1_000_000))
	result, err := check.Follow(t.Context(), "stream", in, check.Options{LagMax: time.Nanosecond})
	if result.Verdict != check.Inconclusive || !strings.Contains(result.String(), "behind the stream") {
		t.Errorf("%v\n%s", err, result)
	}
}

// A write that was never answered may land at any time, so once it is forgotten nothing can be proved of its key.
func TestAForgottenWriteIsNotTakenForAFault(t *testing.T) {
	var ops []history.Op
	for i := range int64(5000) {
		ops = append(ops,
			history.Op{Kind: history.Set, Keys: []string{"k"}, Values: []string{fmt.Sprint("lost", i)}, Call: 4 * i, Outcome: history.Unknown},
			history.Op{Kind: history.Set, Keys: []string{"k"}, Values: []string{fmt.Sprint(i)}, Call: 4 * i, Return: 4*i + 1, Outcome: history.OK})
	}
	ops = append(ops, history.Op{Kind: history.Get, Keys: []string{"k"}, Saw: []history.Value{history.Some("lost0")}, Call: 1e6, Return: 1e6, Outcome: history.OK})
	for _, c := range []struct {
		options check.Options
		want    check.Verdict
	}{
		{check.Options{}, check.Valid},
		{check.Options{MemoryBytesMax: 2 << 20}, check.Inconclusive},
		{check.Options{MemoryBytesMax: 2 << 20, UnknownWithin: 10}, check.Invalid},
	} {
		if result, err := check.FollowEagerly(t.Context(), streamOf(ops, 100), c.options, 10); result.Verdict != c.want {
			t.Errorf("%+v: %v\n%s", c.options, err, result)
		}
	}
}

func TestLongValuesAreStillKnownOnceAStreamIsNoLongerShort(t *testing.T) {
	ops := synth.Workload{Mix: synth.Seats, Ops: 150_000, Clients: 100, Keys: 1000, Party: 3, Hold: 20 * ms, Unknown: 0.01}.History()
	if result, err := check.Follow(t.Context(), "stream", strings.NewReader(streamOf(ops, 1000)), unhurried); result.Verdict != check.Valid {
		t.Errorf("%v\n%s", err, result)
	}
}

func TestAPartyExpiresAfterOneOfItsSeatsHasLeftIt(t *testing.T) {
	ops := []history.Op{
		{Kind: history.Set, Keys: []string{"a", "b"}, Values: []string{"x", "x"}, TTL: 1, Call: 0, Return: 0, Outcome: history.OK},
		{Kind: history.Del, Keys: []string{"b"}, Call: 2, Return: 2, Outcome: history.OK},
		{Kind: history.Get, Keys: []string{"a"}, Saw: []history.Value{{}}, Call: 4, Return: 4, Outcome: history.OK},
	}
	inMilliseconds(ops)
	if result, err := check.FollowEagerly(t.Context(), streamOf(ops, 1), unhurried, 0); result.Verdict != check.Valid {
		t.Errorf("%v\n%s", err, result)
	}
}

func TestAStreamThatStopsIsNotBlamedForWhatWasInFlight(t *testing.T) {
	t.Parallel()
	lines := slices.Collect(strings.Lines(streamOf(synth.Workload{Ops: 2000, Clients: 20}.History(), 20)))
	var unexplained int
	for cut := 20; cut < len(lines); cut += 10 {
		result, err := check.Follow(t.Context(), "stream", strings.NewReader(strings.Join(lines[:cut], "")), unhurried)
		if strings.Contains(result.String(), "no word that it is complete") {
			unexplained++
		} else if result.Verdict != check.Valid {
			t.Fatalf("cut after line %d: %v\n%s", cut, err, result)
		}
		path := writeFile(t, t.TempDir(), "h", strings.Join(lines[:cut], ""))
		if asFile, err := check.Files(t.Context(), []string{path}, unhurried); cut > 20 && asFile.Verdict != result.Verdict {
			t.Fatalf("cut after line %d, and checked as a file: %v\n%s", cut, err, asFile)
		}
	}
	if unexplained == 0 {
		t.Error("no cut left a read without its write")
	}

	const unwritten = `{"op":"get","keys":["k"],"saw":["b"],"call":11,"return":12,"outcome":"ok"}` + "\n"
	for last, want := range map[string]check.Verdict{
		"": check.Inconclusive, `{"recorder":"r","watermark":12}`: check.Inconclusive, `{"recorder":"r","watermark":13}`: check.Invalid, endMark: check.Invalid,
	} {
		if result, err := check.Follow(t.Context(), "stream", strings.NewReader(unwritten+last), unhurried); result.Verdict != want || err != nil {
			t.Errorf("ending in %q: %v\n%s", last, err, result)
		}
	}
}

func TestAFileIsFollowedAsItGrows(t *testing.T) {
	const (
		set  = `{"op":"set","keys":["k"],"values":["a"],"call":1,"return":2,"outcome":"ok"}` + "\n" + `{"recorder":"r","watermark":3}` + "\n"
		read = `{"op":"get","keys":["k"],"saw":["a"],"call":3,"return":4,"outcome":"ok"}` + "\n"
	)
	for _, c := range []struct {
		age        time.Duration
		more, want string
	}{
		{0, read + endMark, "all 2 operations"},
		{0, strings.Replace(read, `"a"`, "null", 1) + `{"recorder":"r","watermark":5}` + "\n", "invalid"},
		{0, read, "stopped growing"},
		{time.Hour, "", "no word that it is complete"}, // its recorder has long been dead
	} {
		path := writeFile(t, t.TempDir(), "h", set)
		synctest.Test(t, func(t *testing.T) {
			if err := os.Chtimes(path, time.Time{}, time.Now().Add(-c.age)); err != nil {
				t.Fatal(err)
			}
			in, _ := os.Open(path)
			defer in.Close()
			out, _ := os.OpenFile(path, os.O_APPEND|os.O_WRONLY, 0)
			defer out.Close()
			for i, half := range []string{c.more[:len(c.more)/2], c.more[len(c.more)/2:]} {
				defer time.AfterFunc(time.Duration(5+30*i)*time.Second, func() { out.WriteString(half) }).Stop()
			}
			result, err := check.Follow(t.Context(), filepath.Base(path), in, check.Options{LagMax: time.Minute})
			if !strings.Contains(result.String(), c.want) {
				t.Errorf("want %q: %v\n%s", c.want, err, result)
			}
			time.Sleep(time.Second) // for the reader to end
		})
	}
}

// rounds writes and reads one key. The fourth read is stale, if asked.
func rounds(count int, stale bool) string {
	var b strings.Builder
	for i := range count {
		saw, at := i, 100_000+40*i
		if stale && i == 3 {
			saw--
		}
		fmt.Fprintf(&b, `{"op":"set","keys":["k"],"values":["%04d"],"call":%d,"return":%d,"outcome":"ok"}`+"\n", i, at, at+10)
		fmt.Fprintf(&b, `{"op":"get","keys":["k"],"saw":["%04d"],"call":%d,"return":%d,"outcome":"ok"}`+"\n", saw, at+20, at+30)
	}
	return b.String()
}

func TestAFileThatChangesUnderItsFollowerGetsNoVerdict(t *testing.T) {
	anew := func(count int) func(string) error {
		return func(path string) error {
			err := os.Truncate(path, 0)
			time.Sleep(time.Second)
			return errors.Join(err, os.WriteFile(path, []byte(rounds(count, true)+endMark), 0o600))
		}
	}
	atOnce := func(text string) func(string) error {
		return func(path string) error { return os.WriteFile(path, []byte(text+endMark), 0o600) }
	}
	for name, change := range map[string]func(path string) error{
		"emptied, and then shorter":  anew(10),
		"emptied, and then longer":   anew(100),
		"longer between two looks":   atOnce(rounds(100, true)),
		"two sound runs, but joined": atOnce(strings.ReplaceAll(rounds(50, false), "0049", "last") + `{"op":"get","keys":["k"],"saw":["last"],"call":200000,"return":200000,"outcome":"ok"}` + "\n"),
		"rotated": func(path string) error {
			return errors.Join(os.Rename(path, path+".1"), atOnce(rounds(10, true))(path))
		},
	} {
		path := writeFile(t, t.TempDir(), "h", rounds(50, false))
		synctest.Test(t, func(t *testing.T) {
			if err := os.Chtimes(path, time.Time{}, time.Now()); err != nil {
				t.Fatal(err)
			}
			in, _ := os.Open(path)
			defer in.Close()
			time.AfterFunc(2005*ms, func() {
				if err := change(path); err != nil {
					t.Error(err)
				}
			})
			if result, err := check.Follow(t.Context(), "h", in, check.Options{LagMax: time.Minute}); !strings.Contains(fmt.Sprint(err), "rewritten") {
				t.Errorf("%s: %v\n%s", name, err, result)
			}
			time.Sleep(5 * time.Second) // for the writer and the reader to end
		})
	}
}

// Key b forgets the read, and key a remembers its own part. The whole read and the refusal have no
// order, whether the del takes effect or not.
func TestACoreOfAStreamIsMinimalAsItIsQuoted(t *testing.T) {
	const stream = `{"op":"get","keys":["a","b"],"saw":[null,null],"call":10,"return":20,"outcome":"ok"}
{"recorder":"r","watermark":25}
{"op":"del","keys":["b"],"call":30,"return":40,"outcome":"ok"}
{"recorder":"r","watermark":45}
{"op":"set","keys":["a","b"],"values":["x","x"],"if":"absent","call":50,"return":60,"outcome":"refused"}
` + endMark
	result, err := check.FollowEagerly(t.Context(), stream, check.Options{}, 0)
	if result.Verdict != check.Invalid || !result.Minimal || len(result.Core) != 2 {
		t.Errorf("%v\n%s", err, result)
	}
}

// The window has no order and no short proof of that, and the stream stays open and busy.
func TestAHardWindowIsGivenUpAloudAndHoldsUpNobody(t *testing.T) {
	t.Parallel()
	hard := pigeonholes("hard")
	first := strings.Replace(streamOf(hard, len(hard)), endMark, `{"recorder":"r","watermark":1000}`+"\n", 1)
	const read = `{"op":"get","keys":["k"],"saw":[null],"call":1000,"return":1000,"outcome":"ok"}` + "\n"
	for _, lagMax := range []time.Duration{0, time.Nanosecond} {
		in, out := io.Pipe()
		written := make(chan error, 1)
		go func() {
			_, err := io.WriteString(out, first+strings.Repeat(read, 500_000))
			written <- err
		}()
		ctx, stop := context.WithCancel(t.Context())
		var said string
		result, err := check.Follow(ctx, "stream", in, check.Options{LagMax: lagMax, MemoryBytesMax: 80 << 20, Progress: func(p check.Progress) {
			if len(p.GaveUp) > 0 {
				said = fmt.Sprint(p, p.GaveUp)
				stop()
			}
		}})
		if stop(); lagMax == 0 && !regexp.MustCompile(`1 window given up.*"hard".*\(line \d+\)`).MatchString(said) {
			t.Errorf("it said %q", said)
		} else if lagMax > 0 && !strings.Contains(result.String(), "behind the stream") {
			t.Errorf("%v\n%s", err, result)
		}
		if err := errors.Join(<-written, out.Close()); err != nil {
			t.Error(err)
		}
	}
}

// Nothing comes after the window, so only the clock can end it.
func TestTheLagIsKeptWithinAWindow(t *testing.T) {
	s := severalKeys{16, 8, 0.7, 0.33, true}.shape()
	s.ops, s.clients = 50_000, 200
	in, out := io.Pipe()
	defer out.Close()
	go io.WriteString(out, strings.Replace(streamOf(s.history(), s.ops), endMark, `{"recorder":"r","watermark":1000000000000}`+"\n", 1))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	result, err := check.Follow(ctx, "stream", in, check.Options{LagMax: ms, Progress: func(p check.Progress) {
		if p.UpTo != nil { // the window ran its course
			stop()
		}
	}})
	if !strings.Contains(result.String(), "1ms behind the stream") {
		t.Errorf("%v\n%s", err, result)
	}
}

// The refusal is in a window of its own, since only the old delete links its keys with the read's.
func TestAnOldWriteMayComeBeforeWhatItsOtherKeyHasJustCommitted(t *testing.T) {
	sold := []string{"x", "x"}
	ops := []history.Op{
		{Kind: history.Set, Keys: []string{"a"}, Values: []string{"y"}, Call: 0, Return: 1, Outcome: history.OK},
		{Kind: history.Set, Keys: []string{"b", "c"}, Values: sold, Call: 0, Return: 1, Outcome: history.OK},
		{Kind: history.Del, Keys: []string{"b", "c"}, If: history.IfEquals, Expect: "x", Call: 2, Outcome: history.Unknown},
		{Kind: history.Get, Keys: []string{"c"}, Saw: []history.Value{{}}, Call: 100, Return: 101, Outcome: history.OK},
		{Kind: history.Set, Keys: []string{"a", "b"}, Values: sold, If: history.IfAbsent, Call: 102, Return: 103, Outcome: history.Refused},
	}
	if result, err := check.FollowEagerly(t.Context(), streamOf(ops, 3), unhurried, 10); result.Verdict != check.Valid {
		t.Errorf("%v\n%s", err, result)
	}
}

// Far more writes go unanswered than there is room for. The oldest is the one that is needed.
func TestAWriteIsForgottenLastIfItsKeyHasNotBeenSeenSince(t *testing.T) {
	ops := []history.Op{{Kind: history.Set, Keys: []string{"cold"}, Values: []string{"x"}, Outcome: history.Unknown}}
	for i := range int64(5000) {
		ops = append(ops,
			history.Op{Kind: history.Set, Keys: []string{"k"}, Values: []string{fmt.Sprint("lost", i)}, Call: 4 * i, Outcome: history.Unknown},
			history.Op{Kind: history.Set, Keys: []string{"k"}, Values: []string{fmt.Sprint(i)}, Call: 4 * i, Return: 4*i + 1, Outcome: history.OK})
	}
	ops = append(ops, history.Op{Kind: history.Get, Keys: []string{"cold"}, Saw: []history.Value{history.Some("x")}, Call: 1e6, Return: 1e6, Outcome: history.OK})
	if result, err := check.FollowEagerly(t.Context(), streamOf(ops, 100), check.Options{MemoryBytesMax: 2 << 20}, 10); result.Verdict != check.Valid {
		t.Errorf("%v\n%s", err, result)
	}
}

// An outage outlasts a hold, whose reply then comes after the next holder's. Until the last read,
// either may have come last.
func TestAWriteThatIsAnsweredLastMayHaveComeFirst(t *testing.T) {
	hold := func(value string, call, returned int64, keys ...string) history.Op {
		values := slices.Repeat([]string{value}, len(keys))
		return history.Op{Kind: history.Set, Keys: keys, Values: values, If: history.IfAbsent, TTL: 20, Call: call, Return: returned, Outcome: history.OK}
	}
	read := func(key string, saw history.Value, call int64) history.Op {
		return history.Op{Kind: history.Get, Keys: []string{key}, Saw: []history.Value{saw}, Call: call, Return: call + 1, Outcome: history.OK}
	}
	second, unanswered := history.Some("second"), hold("second", 1, 0, "a")
	unanswered.Outcome = history.Unknown
	for name, ops := range map[string][]history.Op{
		"one seat":                 {hold("first", 0, 35, "a"), hold("second", 1, 30, "a"), read("a", second, 31), read("a", second, 40)},
		"the second is unanswered": {hold("first", 0, 35, "a"), unanswered, read("a", second, 31), read("a", second, 40)},
		"a party, whose other seat is taken and freed meanwhile": {
			hold("first", 0, 35, "a", "b"),
			{Kind: history.Set, Keys: []string{"b"}, Values: []string{"x"}, If: history.IfAbsent, Call: 1, Return: 22, Outcome: history.OK},
			hold("second", 2, 30, "a"), read("a", second, 31),
			{Kind: history.Del, Keys: []string{"b"}, If: history.IfEquals, Expect: "x", Call: 33, Return: 34, Outcome: history.OK},
			read("b", history.Value{}, 36), read("a", second, 40),
		},
	} {
		inMilliseconds(ops)
		if result, err := check.FollowEagerly(t.Context(), streamOf(ops, 1), unhurried, 0); result.Verdict != check.Valid {
			t.Errorf("%s: %v\n%s", name, err, result)
		}
	}
}
