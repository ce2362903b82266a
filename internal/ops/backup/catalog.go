package backup

import (
	"context"
	"errors"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file restores the libraries of functions (L7 of spec/functions.md).

// restoredVersions puts a backup's catalog after any that the new cluster has had.
const restoredVersions = 1 << 32

// chooseCatalog is for the restore of a whole cluster. It chooses none if the backup has no libraries.
func (t *target) chooseCatalog() (string, error) {
	catalog, err := command.DecodeCatalog(t.backup.catalog)
	switch {
	case err != nil || len(catalog.Libraries) == 0:
		return "", err
	case !t.level.HasFunctions():
		return "", errors.New("the backup has libraries of functions, which need format level 12; run 'tappet upgrade finish' on this cluster first")
	}
	catalog.Version += restoredVersions
	return catalog.Encode(), nil
}

// noteCatalog is for a backup that fills the groups of a recovery. Other groups may have a later catalog (L9).
func (t *target) noteCatalog(b *Image) error {
	catalog, err := command.DecodeCatalog(b.catalog)
	doubted := command.Released(b.catalog)
	if t.level.StagesCatalogs() {
		doubted = command.Staged(b.catalog)
	}
	// A restore passes over a catalog with no libraries, so its version means nothing in the restored cluster.
	if len(catalog.Libraries) > 0 || b.Cluster == t.cluster {
		t.catalog = max(t.catalog, doubted)
	}
	return err
}

// checkNoLibraries keeps the backup's from replacing some that a client has loaded.
func (t *target) checkNoLibraries(ctx context.Context, group placement.GroupID) error {
	if t.catalog == "" {
		return nil
	}
	switch libraries, err := t.run(ctx, group, 0, opOf(command.CountLibraries)); {
	case errors.Is(err, refusal(command.Restoring)): // Another run has just begun.
		return nil
	case libraries > 0:
		return errors.New("the cluster already has libraries of functions, and so has the backup; send it FUNCTION FLUSH first")
	default:
		return err
	}
}

// fillCatalog returns the ops that give a group its catalog.
func (t *target) fillCatalog() []op {
	if t.catalog == "" || !t.level.HasFunctions() {
		return nil
	}
	return []op{{Name: command.FillCatalog, Args: [][]byte{[]byte(t.catalog)}}}
}
