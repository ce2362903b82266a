// Package archive is the format of the continuous archive: what its objects are called, what they hold, and which of them a cut needs.
// spec/archive.md describes it.
//
// It has no I/O and no clock.
package archive

import (
	"fmt"
	"path"
	"strconv"
	"strings"
)

// A History names an unbroken record of one cluster. Later histories have later names, and no history needs an object of another.
type History string

// A Number counts a history's manifests, from 1.
type Number uint64

// FolderManifests is how many manifests share a folder, so that no listing is long.
const FolderManifests = 100

// A Folder is a part of a history, with FolderManifests manifests and the objects that were written in their time.
type Folder struct {
	History History
	First   Number // This is a multiple of FolderManifests.
}

const (
	// LabelName is the object that says whose archive this is.
	LabelName = "tappet-archive.json"
	// IndexPrefix begins the name of an empty object for each Folder. That is written before the folder's first manifest.
	IndexPrefix = "index/"
)

// Folder returns the folder of a manifest.
func (h History) Folder(n Number) Folder { return Folder{h, n - n%FolderManifests} }

// IsWellFormed reports whether a folder at the top of a place has a name that a history could have.
func (h History) IsWellFormed() bool { return strings.HasPrefix(string(h), "history-") }

// Manifests returns what the names of all its manifests begin with.
func (h History) Manifests() string { return string(h) + "/manifests/" }

// Manifest returns the name of a manifest.
func (h History) Manifest(n Number) string {
	return fmt.Sprintf("%s%012d", h.Folder(n).Manifests(), n)
}

// Index returns the name of the folder's entry in the index.
func (f Folder) Index() string { return fmt.Sprintf("%s%s/%012d", IndexPrefix, f.History, f.First) }

// Manifests returns what the names of the folder's manifests begin with.
func (f Folder) Manifests() string { return fmt.Sprintf("%s%012d/", f.History.Manifests(), f.First) }

// Data returns what the names of the folder's pieces and bases begin with.
func (f Folder) Data() string { return fmt.Sprintf("%s/data/%012d/", f.History, f.First) }

// numberOf reads the number that ends a name. A file that somebody else has left there has none.
func numberOf(name string) (Number, bool) {
	n, err := strconv.ParseUint(path.Base(name), 10, 64)
	return Number(n), err == nil
}

func folderOf(indexName string) (Folder, bool) {
	history, _, nested := strings.Cut(strings.TrimPrefix(indexName, IndexPrefix), "/")
	first, numbered := numberOf(indexName)
	return Folder{History(history), first}, nested && numbered
}
