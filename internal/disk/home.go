package disk

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/core/consensus"
)

// R9. A copy of a directory may be complete, but its original can start again and sell what the copy has sold.
// So the identity file lists where the log was written, and a replica counts only where its last base was.

// A Home is what a node's directory has and a copy of its files lacks. The zero Home is unknown, and raises no alarm.
type Home struct {
	// Directory stays with the directory when it is renamed, or its volume is attached to another machine.
	Directory string `json:"directory"`
	// Place stays behind, for a directory that is put there instead. That is a rollback at worst, which the witness judges.
	Place string `json:"place,omitempty"`
	// Hardware tells machines apart that have one Place, because they have one image and one name.
	Hardware Hardware `json:"hardware,omitempty"`
	// Lock stands in where two homes have no Directory that can be compared.
	Lock fileStamp `json:"lock,omitzero"`
}

// A fileStamp is of a file that is never written. A copy differs in both parts. A change of owner moves only one, and so does a file system that renumbers its files.
type fileStamp struct {
	Inode   uint64 `json:"inode"`
	Changed int64  `json:"changed"`
}

func stampOf(path string) fileStamp {
	var s unix.Stat_t
	if unix.Stat(path, &s) != nil {
		return fileStamp{}
	}
	return fileStamp{s.Ino, s.Ctim.Nano()}
}

func (s fileStamp) differs(other fileStamp) bool {
	return s != fileStamp{} && other != fileStamp{} && s.Inode != other.Inode && s.Changed != other.Changed
}

// LockFile is beside the store. The node makes it, and never writes it.
const LockFile = "lock"

// inodePrefix begins a Directory that stands in for a time of birth.
const inodePrefix = "inode "

func (h Home) goesByInode() bool { return strings.HasPrefix(h.Directory, inodePrefix) }

func (h Home) comparable(other Home) bool {
	return h.Directory != "" && other.Directory != "" && h.goesByInode() == other.goesByInode()
}

// replaces reports whether the files are new, although the home may be the same.
func (h Home) replaces(other Home) bool {
	if h.comparable(other) {
		return h.Directory != other.Directory
	}
	return h.Lock.differs(other.Lock)
}

// same is also true of homes that cannot be compared, as when a new kernel shows a time of birth that the old one did not.
func (h Home) same(other Home) bool {
	return !h.comparable(other) || h.Directory == other.Directory || h.Place != "" && h.Place == other.Place && !h.Hardware.Differs(other.Hardware)
}

// HomeOf gives no Directory if the file system cannot tell a store from its copy. It goes by the store because the node
// makes that itself. The directory around it may have come with the machine's image, and so be the same on every machine.
func HomeOf(store, witnessDir string) Home {
	lock := stampOf(filepath.Join(filepath.Dir(store), LockFile))
	store, err := filepath.EvalSymlinks(store)
	id := directoryID(store)
	if err != nil || id == "" {
		return Home{Lock: lock}
	}
	// Machines that were made from one image agree in their paths and parents.
	machine, _ := os.ReadFile("/etc/machine-id")
	host, _ := os.Hostname()
	place := sha256.Sum256(fmt.Appendln(nil, machine, host, directoryID(lastingParent(store)), store, witnessDir))
	return Home{Directory: id, Place: fmt.Sprintf("%x", place[:16]), Hardware: OwnHardware(), Lock: lock}
}

// lastingParent returns a directory that stays when the store, or the node's whole directory, is put back.
// It is on the store's own volume, since a volume that is mounted here does not replace the last one, which still exists.
func lastingParent(store string) string {
	dir := store
	for range 2 {
		if parent := filepath.Dir(dir); sameFileSystem(dir, parent) {
			dir = parent
		}
	}
	return dir
}

// A stay says that the log was written in a home, from the given segment until the next stay.
type stay struct {
	Home
	Segment uint64 `json:"segment,omitempty"`
	// From is the stay's first batch, which is all that earlier releases noted. It is the lesser guide, since batches begin again when a log is lost.
	From uint64 `json:"from"`
	// PutBack means that the stay began with files that may have been copied from another machine. See wasPutBack.
	PutBack bool `json:"put_back,omitempty"`
	// Unwitnessed means that nothing showed the previous stay to have been on the same machine.
	Unwitnessed bool `json:"unwitnessed,omitempty"`
}

func (s stay) goesByBatch() bool { return s.Segment == 0 && s.From != 0 }

// beganBy reports whether the stay had begun when a batch was written to a segment.
func (s stay) beganBy(segment, batch uint64) bool {
	if s.goesByBatch() {
		return s.From <= batch
	}
	return s.Segment <= segment
}

// staysMax is how many are remembered. A replica from before those is taken for a copy.
const staysMax = 8

// stayHere returns the directory's stays, of which the last is the present one.
// A directory that has none, as an earlier release wrote it, is at home where it first starts.
func (d *Disk) stayHere(unwitnessed bool) []stay {
	stays := slices.Clone(d.who.Stays)
	if d.home == (Home{}) {
		return stays
	}
	if len(stays) == 0 {
		return []stay{{Home: d.home}}
	}
	last := stays[len(stays)-1]
	for i := range stays {
		if last.same(d.home) && stays[i].same(last.Home) { // It may have been renamed.
			stays[i].Home = d.home
		}
	}
	if putBack := unwitnessed && d.wasPutBack() || d.cameBackAsCopy(); putBack || !last.same(d.home) || last.goesByBatch() {
		stays = append(stays, stay{d.home, d.log.NextSegment(), d.LastBatch() + 1, putBack, unwitnessed})
	}
	return stays[max(0, len(stays)-staysMax):]
}

// wasPutBack reports whether new files have taken the place of those on which the node last ran.
// Without a witness, that looks just like a copy on a machine of the same image and name.
func (d *Disk) wasPutBack() bool {
	for _, s := range slices.Backward(d.who.Stays) {
		if s.same(d.home) {
			return d.home.replaces(s.Home)
		}
	}
	return false
}

// cameBackAsCopy reports whether new files have come to an earlier home from one that may have been on another machine. The witness has then seen only their own run.
func (d *Disk) cameBackAsCopy() bool {
	last, unwitnessed := d.who.Stays[len(d.who.Stays)-1], false
	for _, s := range slices.Backward(d.who.Stays) {
		if unwitnessed && s.same(d.home) && d.home.replaces(s.Home) && !s.same(last.Home) {
			return true
		}
		unwitnessed = unwitnessed || s.Unwitnessed
	}
	return false
}

// copies returns the replicas that were written in another home than the present one.
func (d *Disk) copies(stays []stay, read *reading) []*consensus.Stored {
	if d.home == (Home{}) {
		return nil
	}
	return slices.DeleteFunc(read.replicas.Replicas(), func(s *consensus.Stored) bool {
		for _, stay := range slices.Backward(stays) {
			if stay.beganBy(read.basedIn[s.Group], s.LastBase()) {
				return stay.same(d.home)
			}
		}
		return false
	})
}

func (d *Disk) errSoleCopy() error {
	return fmt.Errorf("%s is a copy of a single node's directory. Its original could start again and serve other data, so nothing was changed: "+
		"start the node on the original, or run 'tappet salvage' on this copy and restore that into a new cluster", filepath.Dir(d.Dir))
}

// doubtCopies writes nothing, so that a copy which has waited in vain can still be salvaged, or moved back.
func (d *Disk) doubtCopies(copies []*consensus.Stored) {
	for _, s := range copies {
		s.MarkCopied()
	}
	if len(copies) > 0 {
		d.Log.Warn("this directory is a copy; the node will not count until it has caught up from nodes that run on their own directories", "groups", len(copies))
	}
}

// doubtPutBack is like doubtCopies, but its replicas take a forced vouch.
func (d *Disk) doubtPutBack(stays []stay, read *reading) {
	doubted := 0
	for _, s := range read.replicas.Replicas() {
		since := func(stay stay) bool { return stay.PutBack && !stay.beganBy(read.basedIn[s.Group], s.LastBase()) }
		if d.home != (Home{}) && slices.ContainsFunc(stays, since) {
			read.replicas.Condemn(s.Group)
			doubted++
		}
	}
	if doubted > 0 {
		d.Log.Error("these files are copies, and no witness shows that their originals ran on this machine; the node will not count until it has caught up. "+
			"If too many nodes say so, and the originals are gone for good, run 'tappet node vouch --force' for each", "groups", doubted)
	}
}
