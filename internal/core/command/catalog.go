package command

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/wire"
)

// A Catalog is all of a cluster's libraries. Every group has a copy. See spec/functions.md.
type Catalog struct {
	Version   uint64
	Libraries []Library // They are in order of name.
	Deleted   []string  // These are the names of the last few to be deleted.
}

// A Library is a program that registers functions.
type Library struct {
	Name, Source string
	Functions    []Function
}

// A Function is what a library has said of one. No two in a catalog have the same name, in any case.
type Function struct {
	Name, Description string
	Flags             FunctionFlags
}

// FunctionFlags has a bit for each of FunctionFlagNames. They are stored: never renumber them.
type FunctionFlags uint8

// FunctionFlagNames are Redis's. Only the first has an effect.
var FunctionFlagNames = [...]string{"no-writes", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys"}

// NoWrites is the first of them.
const NoWrites FunctionFlags = 1

const (
	// FunctionNameBytesMax bounds the name of a library too.
	FunctionNameBytesMax = 256
	// catalogBytesMax is small, since each replica has a copy, and each change sends all of it to every group.
	catalogBytesMax = 512 << 10
	deletedNamesMax = 64

	versionBytes, catalogHashBytes = 8, 16
	catalogIDBytes                 = versionBytes + catalogHashBytes
	// stagedMark comes before the first half of the hash of a staged catalog, in place of the whole hash.
	stagedMark = "\x00\x00\x00\x00\x00\x00\x00\x00"
)

const (
	errCatalogSize Failure = "ERR all libraries together may have at most 512 KiB"
	errCatalog     Failure = "ERR the catalog of functions is damaged"
)

// A CatalogID is the start of an encoded catalog, which tells it from any other. A newer one sorts later, and none at all is empty.
type CatalogID string

// IDOf takes an encoded catalog.
func IDOf(catalog string) CatalogID {
	return CatalogID(catalog[:min(len(catalog), catalogIDBytes)])
}

// IsStaged reports whether some slots may still have an earlier catalog, so that no call may run this one yet.
func IsStaged(catalog string) bool {
	return strings.HasPrefix(catalog[min(len(catalog), versionBytes):], stagedMark)
}

// Staged returns the form of an encoded catalog that no call may run. That is the newest but for its Released form, so a group that
// may have missed later catalogs can be given it too. It needs a format level that StagesCatalogs.
func Staged(catalog string) string {
	if catalog == "" {
		catalog = Catalog{}.Encode()
	}
	body := catalog[catalogIDBytes:]
	return catalog[:versionBytes] + (stagedMark + hashOf(body))[:catalogHashBytes] + body
}

// Released returns the form of an encoded catalog that calls may run.
func Released(catalog string) string {
	if !IsStaged(catalog) {
		return catalog
	}
	body := catalog[catalogIDBytes:]
	return catalog[:versionBytes] + hashOf(body) + body
}

func hashOf(body string) string {
	sum := sha256.Sum256([]byte(body))
	return string(sum[:catalogHashBytes])
}

// Encode returns the version, a hash of the rest, and the rest.
func (c Catalog) Encode() string {
	b := wire.AppendUints(nil, uint64(len(c.Libraries)))
	text := func(s string) { b = wire.AppendBytes(b, []byte(s)) }
	for _, l := range c.Libraries {
		text(l.Name)
		text(l.Source)
		b = wire.AppendUints(b, uint64(len(l.Functions)))
		for _, f := range l.Functions {
			text(f.Name)
			text(f.Description)
			b = wire.AppendUints(b, uint64(f.Flags))
		}
	}
	for _, name := range c.Deleted {
		text(name)
	}
	return string(binary.BigEndian.AppendUint64(nil, c.Version)) + hashOf(string(b)) + string(b)
}

// DecodeCatalog takes what Encode has made, in either form, or nothing.
func DecodeCatalog(encoded string) (c Catalog, _ error) {
	if encoded == "" {
		return c, nil
	}
	d := wire.NewDecoder([]byte(encoded))
	version, hash := d.Take(versionBytes), string(d.Take(catalogHashBytes))
	if d.Err() != nil || !strings.HasPrefix(hashOf(string(d.Rest())), strings.TrimPrefix(hash, stagedMark)) {
		return c, errCatalog
	}
	c.Version = binary.BigEndian.Uint64(version)
	for range d.Count() {
		l := Library{Name: string(d.Bytes()), Source: string(d.Bytes())}
		for range d.Count() {
			l.Functions = append(l.Functions, Function{string(d.Bytes()), string(d.Bytes()), FunctionFlags(d.Uint())})
		}
		c.Libraries = append(c.Libraries, l)
	}
	for d.More() {
		c.Deleted = append(c.Deleted, string(d.Bytes()))
	}
	if d.Err() != nil {
		return Catalog{}, errCatalog
	}
	return c, nil
}

func (c *Catalog) find(name string) (at int, found bool) {
	return slices.BinarySearchFunc(c.Libraries, name, func(l Library, name string) int { return strings.Compare(l.Name, name) })
}

// Has reports whether the catalog has that very library.
func (c *Catalog) Has(l Library) bool {
	at, found := c.find(l.Name)
	return found && c.Libraries[at].Source == l.Source
}

// Load adds a library. After an error the catalog is of no use.
func (c *Catalog) Load(l Library, replaces bool) error {
	at, found := c.find(l.Name)
	if found && !replaces {
		return failuref("ERR Library '%s' already exists", l.Name)
	} else if found {
		c.Libraries = slices.Delete(c.Libraries, at, at+1)
	}
	taken := map[string]bool{}
	for _, other := range c.Libraries {
		for _, f := range other.Functions {
			taken[strings.ToLower(f.Name)] = true
		}
	}
	for _, f := range l.Functions {
		if taken[strings.ToLower(f.Name)] {
			return failuref("ERR Function %s already exists", f.Name)
		}
	}
	c.Libraries = slices.Insert(c.Libraries, at, l)
	c.Deleted = slices.DeleteFunc(c.Deleted, func(name string) bool { return name == l.Name })
	if len(c.Encode()) > catalogBytesMax {
		return errCatalogSize
	}
	return nil
}

// Delete removes a library.
func (c *Catalog) Delete(name string) error {
	at, found := c.find(name)
	if !found {
		return Failure("ERR Library not found")
	}
	c.Libraries, c.Deleted = slices.Delete(c.Libraries, at, at+1), append(c.Deleted, name)
	c.Deleted = c.Deleted[max(0, len(c.Deleted)-deletedNamesMax):]
	return nil
}
