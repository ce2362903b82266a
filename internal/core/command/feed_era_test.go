package command

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// B811. The feed was declared at 7000, by a clock that was ahead.
func TestRestoresOfOneBackupNeverShareAnEra(t *testing.T) {
	seen := map[string]bool{}
	for _, now := range []int64{1000, 1001, 5000, 7000} {
		f := newFollower(t)
		BeginEras(f.State, now)
		if f.news(); seen[f.id] {
			t.Errorf("two restores begin with %s", f.id)
		}
		seen[f.id] = true
	}
}

// B2245. The cut lies between a handoff's Give and its Take.
func TestAPromotionBeginsAnEraInACopyThatIsThenTaken(t *testing.T) {
	f := newFollower(t)
	f.sees(line("set {t}a 1"), "set a value 1 .")
	setStage := func(stage kv.Stage) {
		overlay := kv.NewOverlay(f.State)
		draft := overlay.Draft(f.Now())
		draft.Tx(placement.Slot([]byte(f.stream))).SetTenure(kv.Tenure{Stage: stage})
		draft.Admit()
		f.State.Apply(overlay.Seal())
	}
	setStage(kv.Staged)
	f.State.Apply(NewEras(f.State, 9000))
	setStage(kv.Taken)
	f.sees(line("del {t}a"), "restored ., del a old 1 .")
}
