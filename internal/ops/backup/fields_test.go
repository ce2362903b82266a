package backup

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply/replytest"
	levels "github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

func TestFieldsAreRestoredWithTheTimeThatTheyHadLeft(t *testing.T) {
	run := func(s *kv.State, name string, args ...any) string {
		var runner command.Runner
		var r command.Reply
		runner.WriteAt(levels.Fourth)
		commandtest.RunWith(&runner, s, new(commandtest.Batch(name, args...)), 0, &r)
		return replytest.Show(new(r.Cursor()))
	}
	advance := func(s *kv.State, to time.Duration) {
		overlay := kv.NewOverlay(s)
		overlay.Stamp(to)
		s.Apply(overlay.Seal())
	}
	const seats = 5000
	old, dir, n := kv.New(), t.TempDir(), newBusyNode(t, 0)
	advance(old, time.Hour)
	run(old, "hset", "{t}train", "sold", "ann")
	run(old, "hsetex", "{t}gone", "ex", 1, "fields", 1, "seat", "held")
	for i := 1; i <= seats; i++ {
		run(old, "hsetex", "{t}train", "ex", i, "fields", 1, fmt.Sprint("seat", i), "held")
	}
	advance(old, time.Hour+10*time.Second)
	if err := Write(t.Context(), At(dir), &Manifest{Cluster: "old", Level: levels.Fourth, Groups: 1}, func(w *Writer) error { return w.Add(1, old.Freeze(), 0) }); err != nil {
		t.Fatal(err)
	}
	n.level = levels.Third
	if _, err := Restore(t.Context(), admin.Admin{}, n.addr, At(dir)); err == nil || !strings.Contains(err.Error(), "'tappet upgrade finish' (nothing was changed)") {
		t.Fatalf("a cluster at level 12 gives %v", err)
	}
	n.level = levels.Fourth
	for g := 1; g <= 2; g++ {
		n.runners[g].WriteAt(levels.Fourth)
		advance(n.states[g], time.Minute)
	}
	if _, err := Restore(t.Context(), admin.Admin{}, n.addr, At(dir)); err != nil {
		t.Fatal(err)
	}
	n.Lock()
	defer n.Unlock()
	s := n.states[placement.EvenSlots(2).GroupOf(placement.Slot([]byte("t")))]
	got := fmt.Sprint(s.Keys(), " ", run(s, "hlen", "{t}train"), " ", run(s, "httl", "{t}train", "fields", 4, "sold", "seat10", "seat11", "seat5000"))
	if want := "1 4991 [-1 -2 1 4990]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
