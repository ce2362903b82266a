package disk

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk/wal"
)

// A checkpoint's file is a whole snapshot, or a patch that names an earlier file as its parent. A file's chain is itself and all that it rests on.
// A chain that has grown too long or too large is ended by a whole snapshot, which is written from memory, and then discarded at once.
const (
	chainFilesMax = 64
	chainTimes    = 2 // A chain takes at most so many times the size of its state.
	patchParts    = 2 // A patch is slower to read than a snapshot, so it is written only if it takes at most this part of that size.
)

// A checkpoint is what is known of a file. One that has been neither read nor written since the start is garbage, and has only its index.
type checkpoint struct {
	index, parent uint64
	bytes         int64
	final         bool // No more patches may rest on it: it has been found damaged, or is in an old format.
}

// chains knows the files of each group. To list the directory for each discard would take a round of many groups too long.
type chains struct {
	mutex sync.Mutex
	files map[placement.GroupID]map[uint64]checkpoint
}

func nameOf(group placement.GroupID, index uint64) string {
	return fmt.Sprintf(snapshotName, group, index)
}

// noteName takes in a file that may exist, if it is a checkpoint. It keeps what is known of that.
func (c *chains) noteName(name string) {
	var group placement.GroupID
	var index uint64
	if _, _ = fmt.Sscanf(name, snapshotName, &group, &index); name == nameOf(group, index) {
		c.update(group, index, func(*checkpoint) {})
	}
}

// noteSaved takes in a new file, which may have replaced a damaged one.
func (c *chains) noteSaved(group placement.GroupID, saved checkpoint) {
	c.update(group, saved.index, func(file *checkpoint) { *file = saved })
}

func (c *chains) noteRead(group placement.GroupID, read checkpoint) {
	c.update(group, read.index, func(file *checkpoint) {
		file.parent, file.bytes, file.final = read.parent, read.bytes, file.final || read.final
	})
}

func (c *chains) update(group placement.GroupID, index uint64, change func(*checkpoint)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.files == nil {
		c.files = map[placement.GroupID]map[uint64]checkpoint{}
	}
	if c.files[group] == nil {
		c.files[group] = map[uint64]checkpoint{}
	}
	file := c.files[group][index]
	file.index = index
	change(&file)
	c.files[group][index] = file
}

// chain returns a file and those that it rests on, as far as they are there. The snapshot is last.
func (c *chains) chain(group placement.GroupID, index uint64) []checkpoint {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return chainIn(c.files[group], index)
}

func chainIn(files map[uint64]checkpoint, index uint64) (chain []checkpoint) {
	for file, ok := files[index]; ok; file, ok = files[file.parent] {
		if chain = append(chain, file); file.parent == 0 {
			break
		}
	}
	return chain
}

func includes(chain []checkpoint, index uint64) bool {
	return slices.ContainsFunc(chain, func(file checkpoint) bool { return file.index == index })
}

// bears reports whether a patch may rest on the chain.
func bears(chain []checkpoint) bool {
	unfit := func(file checkpoint) bool { return file.final || file.bytes == 0 }
	return len(chain) > 0 && chain[len(chain)-1].parent == 0 && !slices.ContainsFunc(chain, unfit)
}

// takes reports whether a patch should be saved, and not its whole state.
func (c *chains) takes(group placement.GroupID, patch *kv.Patch, pace wal.Pace) bool {
	chain, room := c.chain(group, patch.Parent()), chainTimes*patch.StateBytes()
	for _, file := range chain {
		room -= file.bytes
	}
	if !bears(chain) || len(chain) >= chainFilesMax {
		return false
	}
	_, fits := patch.Measure(min(room, patch.StateBytes()/patchParts), func() { _ = pace(0) }) // Saving meets any error again.
	return fits
}

// takeBefore forgets and returns a group's files from before the index, but for those that its own rests on.
func (c *chains) takeBefore(group placement.GroupID, index uint64) (taken []checkpoint) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	files := c.files[group]
	needed := chainIn(files, index)
	for _, i := range slices.Sorted(maps.Keys(files)) {
		if i < index && !includes(needed, i) {
			taken = append(taken, files[i])
			delete(files, i)
		}
	}
	return taken
}

// condemn has no more patches rest on a file. It returns the indexes of the files whose chains have it, which are none if it is gone.
func (c *chains) condemn(group placement.GroupID, index uint64) (resting []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	files := c.files[group]
	if file, ok := files[index]; ok {
		file.final = true
		files[index] = file
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(i uint64) bool { return !includes(chainIn(files, i), index) })
}
