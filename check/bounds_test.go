package check_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/history"
)

// manyAppends is one client that appends to one key, and perhaps reads it at the end.
func manyAppends(count int, text func(int) string, read bool) (ops []history.Op) {
	var all strings.Builder
	for i := range count {
		all.WriteString(text(i))
		ops = append(ops, history.Op{Kind: history.Append, Values: []string{text(i)}})
	}
	if read {
		ops = append(ops, history.Op{Kind: history.Get, Saw: []history.Value{history.Some(all.String())}})
	}
	for i := range ops {
		ops[i].Keys, ops[i].Call, ops[i].Return, ops[i].Outcome = []string{"k"}, int64(10*i), int64(10*i+5), history.OK
	}
	return ops
}

func peakHeap(work func()) uint64 {
	runtime.GC()
	var before, now runtime.MemStats
	runtime.ReadMemStats(&before)
	var done atomic.Bool
	go func() {
		defer done.Store(true)
		work()
	}()
	peak := before.HeapAlloc
	for ; !done.Load(); time.Sleep(10 * time.Millisecond) {
		runtime.ReadMemStats(&now)
		peak = max(peak, now.HeapAlloc)
	}
	return peak - before.HeapAlloc
}

func TestRepeatedAppendsKeepToTheMemoryLimit(t *testing.T) {
	ops := manyAppends(8000, func(int) string { return "x" }, true)
	const limit = 32 << 20
	peak := peakHeap(func() { check.Ops(t.Context(), ops, check.Options{MemoryBytesMax: limit, Timeout: time.Second}) })
	if peak > 6*limit {
		t.Errorf("%d operations took %d MiB, with a limit of %d", len(ops), peak>>20, limit>>20)
	}
}

func TestLongKeysCountTowardsTheMemoryOfAStream(t *testing.T) {
	const limit, keys = 64 << 20, 150_000
	var b strings.Builder
	for i := range keys {
		fmt.Fprintf(&b, `{"op":"set","keys":["%01000d"],"values":["v"],"call":%d,"return":%d,"outcome":"ok"}`+"\n"+`{"watermark":%d}`+"\n", i, 10*i, 10*i+5, 10*i+6)
	}
	result, err := check.Follow(t.Context(), "h", strings.NewReader(b.String()+endMark), check.Options{MemoryBytesMax: limit})
	if err != nil || result.Verdict != check.Inconclusive {
		t.Errorf("the keys' names alone take %d MiB of %d, and yet: %v %v", keys*1000>>20, limit>>20, result, err)
	}
}

func TestTheTimeLimitIsKept(t *testing.T) {
	const limit, grace = 500 * time.Millisecond, 4 * time.Second
	var edn strings.Builder
	for i := range 600_000 {
		fmt.Fprintf(&edn, "{:process 0, :type :%s, :f :write, :value [%d %d], :time %d}\n", []string{"invoke", "ok"}[i%2], i/2%1000, i/2, i)
	}
	path, options := writeFile(t, t.TempDir(), "h", edn.String()), check.Options{Timeout: limit}
	ops := manyAppends(25_000, func(i int) string { return fmt.Sprintf("%0200d", i) }, false)
	for name, run := range map[string]func(){
		"a long Jepsen file":      func() { check.Files(t.Context(), []string{path}, options) },
		"many appends to one key": func() { check.Ops(t.Context(), ops, options) },
	} {
		start := time.Now()
		if run(); time.Since(start) > limit+grace {
			t.Errorf("%s: %v, with a limit of %v", name, time.Since(start).Round(time.Second), limit)
		}
	}
}

func TestAFIFOWithNoWriterKeepsToTheTimeLimit(t *testing.T) {
	path, options := filepath.Join(t.TempDir(), "fifo"), check.Options{Timeout: 10 * ms}
	if err := exec.Command("mkfifo", path).Run(); err != nil {
		t.Skip(err)
	}
	whole, wholeErr := check.Files(t.Context(), []string{path}, options)
	followed, err := check.FollowFile(t.Context(), path, options)
	if strings.Count(fmt.Sprint(whole, followed), "the time limit") != 2 {
		t.Error(whole, wholeErr, followed, err)
	}
}

func TestAJepsenHistoryKeepsToTheMemoryLimit(t *testing.T) {
	path := writeFile(t, t.TempDir(), "h", strings.Repeat(ednOp("write", "1", "1"), 20_000))
	if result, err := check.Files(t.Context(), []string{path}, check.Options{MemoryBytesMax: 8 << 20}); !strings.Contains(result.String(), "read whole") {
		t.Error(result, err)
	}
}

func TestACompressedFileIsFollowedAsItGrows(t *testing.T) {
	for last, want := range map[string]check.Verdict{"a": check.Valid, "b": check.Invalid} {
		path := filepath.Join(t.TempDir(), "h.zst")
		w, err := history.Create(path)
		if err != nil {
			t.Fatal(err)
		}
		defer w.Close()
		k, read := []string{"k"}, false
		w.Write(&history.Op{Kind: history.Set, Keys: k, Values: []string{"a"}, Call: 1, Return: 2, Outcome: history.OK})
		w.Watermark(3)
		result, err := check.FollowFile(t.Context(), path, check.Options{Timeout: time.Minute, Progress: func(p check.Progress) {
			if p.UpTo == nil || read {
				return
			}
			read = true
			w.Write(&history.Op{Kind: history.Get, Keys: k, Saw: []history.Value{history.Some(last)}, Call: 3, Return: 4, Outcome: history.OK})
			if w.Watermark(5); want == check.Valid {
				w.Watermark(history.End)
				w.Close()
			}
		}})
		if result.Verdict != want || result.Ops != 2 {
			t.Errorf("want %v: %v\n%s", want, err, result)
		}
	}
}

// Or else --follow takes the file of a slow test for empty, or for cut off.
func TestAWatermarkReachesACompressedFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "h.zst")
	w, err := history.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	w.Write(&history.Op{Kind: history.Set, Keys: []string{"k"}, Values: []string{"a"}, Call: 1, Return: 2, Outcome: history.OK})
	for start := time.Now(); time.Since(start) < 5*time.Second; time.Sleep(100 * time.Millisecond) {
		w.Watermark(int64(time.Since(start)))
		if info, err := os.Stat(path); err == nil && info.Size() > 0 {
			return
		}
	}
	t.Error("the file is still empty after 5 s of watermarks")
}
