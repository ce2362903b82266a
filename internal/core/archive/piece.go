package archive

import (
	"fmt"
	"iter"

	"github.com/harrowgate/tappet/internal/wire"
)

// Before it is compressed, a piece is the entries of its runs, in the order in which the manifest lists those.
// Each entry follows its length, as a varint. One that changes no state, such as a change of members, is empty.

// Entries are those of one run, each behind its length.
type Entries []byte

// Append adds an entry.
func (es Entries) Append(entry []byte) Entries { return wire.AppendBytes(es, entry) }

// After yields the entries that follow an index, given the run that they belong to.
func (es Entries) After(index uint64, of Run) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		d := wire.NewDecoder(es)
		for at := of.After + 1; d.More(); at++ {
			if entry := d.Bytes(); at > index && !yield(entry) {
				return
			}
		}
	}
}

// Split returns the entries of each of the piece's runs. They point into the contents, which have been decrypted and decompressed.
func (p *Piece) Split(contents []byte) ([]Entries, error) {
	all, d := make([]Entries, len(p.Runs)), wire.NewDecoder(contents)
	for i, run := range p.Runs {
		all[i] = d.Take(uint64(run.Bytes))
		count, entries := uint64(0), wire.NewDecoder(all[i])
		for ; entries.More(); count++ {
			entries.Bytes()
		}
		if entries.Err() != nil || count != run.Last-run.After {
			d.Fail()
		}
	}
	if d.Err() != nil || d.More() {
		return nil, fmt.Errorf("%s does not have the entries that its manifest lists", p.Name)
	}
	return all, nil
}
