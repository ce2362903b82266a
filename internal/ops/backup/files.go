package backup

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	levels "github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/ops/place"
)

// A backup is a directory: a file for each group, a manifest, and their checksums in the format
// of sha256sum. The checksums are written last, so without them a backup is unfinished.
//
// A group's file is a line that names the cluster, and a kv snapshot. Both come from the node, so
// no file can pass for another cluster's. In format 1 the line is missing.
//
// Formats 2 and 3 have the same files. They differ in what their checksums prove: some releases that wrote
// format 2 summed whatever had arrived, so a file that lost a chunk on its way still matches its checksum.
//
// Format 4 has the same files too, but its snapshots have forms that release 1.0 would misread.
// Format 5 is that of a cluster at format level 12, whose loose feeds release 1.1 would misread.
// Format 6 has the files of 4 or 5, as its level says, but each group's is sealed by package place. The checksums are of the sealed files.
// Format 7 is that of a cluster at format level 13, whose tallies and fields that expire release 1.2 cannot read. Format 8 is 7, sealed.
const (
	sealedFormat        = 8
	format              = 7
	earlierSealedFormat = 6
	formatOfLevel12     = 5
	formatOfLevel11     = 4
	firstProvenFormat   = 3

	manifestName = place.BackupManifest
	sumsName     = "SHA256SUMS"
)

// formatFor returns the earliest format that a backup of a cluster at the level can have.
func formatFor(level levels.Level) int {
	switch {
	case level.ExpiresFields():
		return format
	case level.HasLooseFeeds():
		return formatOfLevel12
	}
	return formatOfLevel11
}

// sealedFormatFor is formatFor for a backup that is encrypted.
func sealedFormatFor(level levels.Level) int {
	if formatFor(level) == format {
		return sealedFormat
	}
	return earlierSealedFormat
}

// writeGroup writes a group's file.
func writeGroup(w io.Writer, cluster string, state io.WriterTo) error {
	if _, err := fmt.Fprintln(w, cluster); err != nil {
		return err
	}
	_, err := state.WriteTo(w)
	return err
}

func fileOf(group placement.GroupID) string { return fmt.Sprintf("group-%04d", group) }

// A Manifest describes a backup. Each group is as it was at one instant from Started to Finished.
type Manifest struct {
	Format   int          `json:"format"`
	Cluster  string       `json:"cluster"`
	Level    levels.Level `json:"level,omitempty"` // of that cluster
	Started  time.Time    `json:"started"`
	Finished time.Time    `json:"finished"`
	Groups   int          `json:"groups"`
	Keys     int64        `json:"keys"`
	// Terms has, from group 1, the term of the leader or the log that each file came from, or 0 if that is not known.
	Terms []uint64 `json:"terms,omitempty"`
	// FormerIDs are those that the cluster served beside its own, which a takeover must serve too.
	FormerIDs []string `json:"former_ids,omitempty"`
	// Frozen has, from group 1, the milliseconds from Started until each group was frozen. It is empty if that is not known.
	Frozen []int64 `json:"frozen,omitempty"`
	// Salvaged means that it was made from the directories of stopped nodes. The times are then those of the salvage.
	Salvaged bool `json:"salvaged,omitempty"`
	// Archived means that it was rebuilt from the continuous archive. Such a manifest is never stored.
	Archived bool `json:"-"`
	// Unproven says why the backup may lack data even though its files are undamaged. It is empty if the backup is known to be whole.
	Unproven string `json:"unproven,omitempty"`
}

// timeOf returns when the group had the state in its file. If that is not known, it errs towards longer holds.
func (m *Manifest) timeOf(group placement.GroupID) time.Time {
	switch {
	case int(group) <= len(m.Frozen):
		return m.Started.Add(time.Duration(m.Frozen[group-1]) * time.Millisecond)
	case m.Archived: // Each group logs the cut's mark as soon as it can.
		return m.Started
	}
	return m.Finished
}

// IsDated reports whether it is known when each group had the state in its file.
func (m *Manifest) IsDated() bool { return m.Archived || len(m.Frozen) > 0 }

const manifestBytesMax = 1 << 20

func (m *Manifest) decode(r io.Reader) error {
	text, err := io.ReadAll(io.LimitReader(r, manifestBytesMax))
	if err != nil {
		return err
	}
	return json.Unmarshal(text, m)
}

// finishFiles finishes a backup, given the checksums of its groups' files in order.
func finishFiles(ctx context.Context, p place.Place, m *Manifest, groupSums []string) error {
	manifestSum, err := writeFile(ctx, p, manifestName, func(w io.Writer) error { return json.NewEncoder(w).Encode(m) })
	if err != nil {
		return err
	}
	_, err = writeFile(ctx, p, sumsName, func(w io.Writer) error {
		lines := bufio.NewWriter(w)
		fmt.Fprintf(lines, "%s  %s\n", manifestSum, manifestName)
		for i, sum := range groupSums {
			fmt.Fprintf(lines, "%s  %s\n", sum, fileOf(placement.GroupID(i+1)))
		}
		return lines.Flush()
	})
	return err
}

// files are those of a finished backup.
type files struct {
	Manifest
	place place.Place
	keys  place.SecretKeys
	sums  map[string]string // by file name
}

// Open reads the manifest.
func (l Location) Open(ctx context.Context) (_ *Image, err error) {
	var p place.Place = place.Directory(l.Where) // One that exists is read, whatever its name looks like.
	if place.IsS3(l.Where) {
		if p, err = place.Open(l.Where); err != nil {
			return nil, err
		}
	}
	f, err := openFiles(ctx, p, l.Keys)
	if err != nil {
		return nil, err
	}
	return &Image{Manifest: f.Manifest, Name: l.Where, ID: f.id(), Load: f.load, Check: f.check, Close: func() error { return nil }}, nil
}

func openFiles(ctx context.Context, p place.Place, keys place.SecretKeys) (*files, error) {
	sums, err := readSums(ctx, p)
	if err != nil {
		return nil, err
	}
	f := &files{place: p, keys: keys, sums: sums}
	if err := f.read(ctx, manifestName, f.Manifest.decode); err != nil {
		return nil, err
	}
	if f.Format < 1 || f.Format > sealedFormat {
		return nil, fmt.Errorf("%s has format %d, and this program reads formats 1 to %d; use the version that made it", p, f.Format, sealedFormat)
	}
	if listed := len(f.sums) - 1; f.Groups < 1 || f.Groups != listed {
		return nil, fmt.Errorf("the backup is damaged: %s says %d groups, and %s lists %d; use another copy", manifestName, f.Groups, sumsName, listed)
	}
	if f.Format < firstProvenFormat {
		f.Unproven = fmt.Sprintf("an earlier release took it, in format %d, which cannot show that every key arrived", f.Format)
	}
	return f, nil
}

func (f *files) id() kv.BackupID {
	hash := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(f.sums)) {
		fmt.Fprintln(hash, f.sums[name], name)
	}
	return kv.BackupID(binary.BigEndian.Uint64(hash.Sum(nil)) | 1)
}

func (f *files) check(keys int64) error {
	if keys != f.Keys {
		return fmt.Errorf("the backup is damaged: %s says %d keys, and the files hold %d; use another copy", manifestName, f.Keys, keys)
	}
	return nil
}

// read succeeds only if all of the file matches its checksum.
func (f *files) read(ctx context.Context, name string, parse func(io.Reader) error) error {
	if f.sums[name] == "" {
		return fmt.Errorf("the backup is damaged: %s does not list %s; use another copy", place.Path(f.place, sumsName), name)
	}
	switch err := place.ReadChecked(ctx, f.place, name, f.sums[name], parse); {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("the backup is incomplete: %w", err)
	case errors.Is(err, place.ErrChecksum):
		return fmt.Errorf("the backup is damaged: %w; use another copy", err)
	default:
		return err
	}
}

func (f *files) load(ctx context.Context, group placement.GroupID) (state *kv.State, err error) {
	parse := func(r io.Reader) (err error) {
		state, err = f.readGroup(r)
		return err
	}
	err = f.read(ctx, fileOf(group), func(r io.Reader) error {
		if f.Format == sealedFormatFor(f.Level) {
			return f.keys.Unseal(r, parse)
		}
		return parse(r)
	})
	return Loaded(state, err)
}

// readGroup is the inverse of writeGroup.
func (m *Manifest) readGroup(file io.Reader) (*kv.State, error) {
	r := bufio.NewReaderSize(file, 64<<10)
	if m.Format > 1 {
		if line, _ := r.ReadSlice('\n'); string(line) != m.Cluster+"\n" {
			return nil, fmt.Errorf("it is of cluster %.32q, and the backup is of %q; a mix of two clusters cannot be restored, so use another backup",
				bytes.TrimSpace(line), m.Cluster)
		}
	}
	return kv.Load(r)
}
