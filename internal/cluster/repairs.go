package cluster

import (
	"context"
	"log/slog"
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// A repairLog has the leader of group 0 say once when a repair reaches another stage.
type repairLog struct {
	view *placement.View
	told []placement.Repair
}

func (r *repairLog) update(ctx context.Context, log *slog.Logger, v *placement.View) {
	if v == r.view || v.Leaders[placement.Meta] != v.Self {
		return
	}
	repairs := v.Repairs()
	for _, repair := range repairs {
		level := slog.LevelInfo
		if repair.Stage.Stalled() {
			level = slog.LevelWarn
		}
		if !slices.Contains(r.told, repair) {
			log.Log(ctx, level, "repair", "stage", repair.Stage, "detail", repair.Text)
		}
	}
	r.view, r.told = v, repairs
}
