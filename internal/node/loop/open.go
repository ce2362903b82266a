package loop

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/lobby"
)

const witnessInterval = time.Second

// openDisk tells package disk what the real machine says of the directory and its witness.
func openDisk(c *Config) (*disk.Disk, []*group.Stored, error) {
	witnessDir, err := disk.MakeWitnessDir(c.WitnessDir)
	if err != nil {
		return nil, nil, err
	}
	store := filepath.Join(c.Dir, "store")
	files, _ := lobby.Files()
	config := disk.Config{
		FS: c.FS, Dir: store, FindHome: func() disk.Home { return homeOf(c, store, witnessDir) },
		WitnessDir: witnessDir, WitnessMayRollBack: disk.WitnessMayRollBack(witnessDir, c.Dir), Boot: disk.BootID(),
		Cluster: c.Map.Cluster, Node: c.Self, Groups: c.Map.GroupsOn(c.Self), Sole: c.Map.Sole(), VotersMin: placement.VotersMin,
		SegmentBytes: c.LogBytesMin / 4, BlockBytes: wal.BlockBytes, Loaders: runtime.GOMAXPROCS(0), OpenFilesMax: files, Random: rand.Uint64, Log: c.Log,
	}
	if config.WitnessMayRollBack {
		c.Log.Warn("the witness could be rolled back together with the data, so it is treated as missing, and every restart counts as a reboot; "+
			"give --witness-dir a directory on a memory file system that does not hold --dir", "witness_dir", witnessDir)
	}
	if config.Sole && !c.Found {
		contents, err := disk.Look(c.FS, config.Dir)
		if err == nil && !contents.Used {
			return nil, nil, fmt.Errorf("%s is missing or empty, and no other node has this data, so nothing was changed: "+
				"put it back, or else empty %s, run 'tappet init' and restore a backup", config.Dir, c.Dir)
		}
	}
	return disk.Open(config)
}

// homeOf gives none to a dev cluster, whose directory people copy about with the project that it is in.
func homeOf(c *Config, store, witnessDir string) disk.Home {
	if clusterid.IsDev(c.Map.Cluster) {
		return disk.Home{}
	}
	return disk.HomeOf(store, witnessDir)
}

// keepWitness makes the witness again if it is deleted, as systemd does to an ordinary user's at logout.
// Otherwise the next start would count as a reboot. It looks a last time as the node stops.
func (l *Loop) keepWitness() {
	failures := rate.Sometimes{Interval: time.Minute}
	for running := true; running; {
		running = pause.Until(l.ctx, pause.Beat(witnessInterval))
		if l.disk.HasWitness() {
			continue
		}
		_, err := disk.MakeWitnessDir(l.disk.WitnessDir)
		if err == nil {
			err = l.disk.RenewWitness()
		}
		if err == nil {
			l.config.Log.Warn("the witness was deleted or changed while the node ran, and has been made again", "witness_dir", l.disk.WitnessDir)
			continue
		}
		failures.Do(func() {
			l.config.Log.Warn("the witness is gone and cannot be made again, so the next restart will count as a reboot", "reason", err)
		})
	}
}
