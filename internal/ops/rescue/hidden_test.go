package rescue

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/backup"
)

func TestAnOlderLogsLastCopyCountsUntilABackupHasIt(t *testing.T) {
	s := newScene()
	s.survives(giver, &kv.Tenure{})
	older, log := s.inventories[giver], consensus.Survivor{End: consensus.Position{Term: 2, Index: 3}}
	older.Keys, older.Now, s.newest.Cluster = 1, 0, "c"
	s.survives(giver, &kv.Tenure{Stage: kv.Dropped, Version: handoffVersion, Partner: taker})
	s.replicas[giver][0].Handed = handoffVersion
	for term := range uint64(3) { // With 0, there is no backup.
		p := &Plan{survey: s.survey}
		if dir := t.TempDir(); term > 0 {
			err := backup.Write(t.Context(), backup.At(dir), &backup.Manifest{Cluster: "c", Groups: 2}, func(w *backup.Writer) error { return w.Add(giver, kv.New().Freeze(), term) })
			if err == nil {
				p.backup, err = backup.OpenRefill(t.Context(), nil, backup.At(dir))
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if err := p.decide(); err != nil || p.hasBetterCopy(giver, log, older) != (term < log.End.Term) {
			t.Errorf("beside a backup from term %d, the log is misjudged: %v", term, err)
		}
	}
}

func TestAnOlderLogsCopyCountsIfTheSlotWouldGoBackToAStillEarlierOwner(t *testing.T) {
	s := newScene()
	s.newest.FinishHandoffs([]placement.Sighting{giver: {Handed: handoffVersion}})
	s.survives(giver, &kv.Tenure{})
	s.survives(taker, &kv.Tenure{})
	between := &kv.Inventory{Keys: 1, Tenures: []kv.TenureRun{{SlotRange: s.handoff.SlotRange, Tenure: kv.Tenure{Stage: kv.Taken, Version: 2}}}}
	p := &Plan{survey: s.survey}
	if err := p.decide(); err != nil || !p.hasBetterCopy(3, consensus.Survivor{}, between) {
		t.Errorf("the later copy would be overwritten: %v", err)
	}
}
