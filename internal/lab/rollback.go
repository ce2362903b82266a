package lab

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
)

// RollBack kills the node, and gives it the files of an earlier copy of its directory, as a snapshot of its volume would.
// It keeps the store and the lock, by which the node would notice that the files are copies.
func (n *Node) RollBack(earlier string) error {
	n.Kill()
	return errors.Join(
		removeAllBut(n.Dir, "store", "lock"),
		removeAllBut(filepath.Join(n.Dir, "store")),
		os.RemoveAll(filepath.Join(earlier, "lock")),
		os.CopyFS(n.Dir, os.DirFS(earlier)),
	)
}

func removeAllBut(dir string, kept ...string) error {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if !slices.Contains(kept, e.Name()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, e.Name())))
		}
	}
	return err
}
