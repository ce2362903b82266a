package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	levels "github.com/harrowgate/tappet/internal/format"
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
const (
	format            = 5
	formatOfLevel11   = 4
	firstProvenFormat = 3

	manifestName = "manifest.json"
	sumsName     = "SHA256SUMS"
)

// formatFor returns the earliest format that a backup of a cluster at the level can have.
func formatFor(level levels.Level) int {
	if level.HasLooseFeeds() {
		return format
	}
	return formatOfLevel11
}

// writeGroup writes a group's file.
func writeGroup(w io.Writer, cluster string, state *kv.Frozen) error {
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
	// Salvaged means that it was made from the directories of stopped nodes. The times are then those of the salvage.
	Salvaged bool `json:"salvaged,omitempty"`
	// Unproven says why the backup may lack data even though its files are undamaged. It is empty if the backup is known to be whole.
	Unproven string `json:"unproven,omitempty"`
}

const manifestBytesMax = 64 << 10

func (m *Manifest) decode(r *bufio.Reader) error {
	text, err := io.ReadAll(io.LimitReader(r, manifestBytesMax))
	if err != nil {
		return err
	}
	return json.Unmarshal(text, m)
}

// seal finishes a backup, given the checksums of its groups' files in order.
func seal(dir string, m *Manifest, groupSums []string) error {
	manifestSum, err := writeFile(dir, manifestName, func(w io.Writer) error { return json.NewEncoder(w).Encode(m) })
	if err != nil {
		return err
	}
	_, err = writeFile(dir, sumsName, func(w io.Writer) error {
		lines := bufio.NewWriter(w)
		fmt.Fprintf(lines, "%s  %s\n", manifestSum, manifestName)
		for i, sum := range groupSums {
			fmt.Fprintf(lines, "%s  %s\n", sum, fileOf(placement.GroupID(i+1)))
		}
		return lines.Flush()
	})
	return err
}

// An archive is a finished backup.
type archive struct {
	Manifest
	dir      string
	sums     map[string]string  // by file name
	outcomes []*command.Outcome // Those in all the files, once they have been verified.
	loans    []command.Attempt  // likewise
	times    []time.Duration    // The log time of each file, from group 1, likewise.
	latest   *kv.LatestCopies   // once it has been verified
	cover    *cover             // likewise
	contents                    // only if it is one of several in a Refill
}

func open(dir string) (*archive, error) {
	sums, err := readSums(dir)
	if err != nil {
		return nil, err
	}
	a := &archive{dir: dir, sums: sums}
	if err := a.read(manifestName, a.Manifest.decode); err != nil {
		return nil, err
	}
	if a.Format < 1 || a.Format > format {
		return nil, fmt.Errorf("%s has format %d, and this program reads formats 1 to %d; use the version that made it", dir, a.Format, format)
	}
	if files := len(a.sums) - 1; a.Groups < 1 || a.Groups != files {
		return nil, fmt.Errorf("the backup is damaged: %s says %d groups, and %s lists %d; use another copy", manifestName, a.Groups, sumsName, files)
	}
	if a.Format < firstProvenFormat {
		a.Unproven = fmt.Sprintf("an earlier release took it, in format %d, which cannot show that every key arrived", a.Format)
	}
	return a, nil
}

// id depends on the contents alone, so a restore can go on from another copy of the backup.
func (a *archive) id() kv.BackupID {
	hash := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(a.sums)) {
		fmt.Fprintln(hash, a.sums[name], name)
	}
	return kv.BackupID(binary.BigEndian.Uint64(hash.Sum(nil)) | 1)
}

// read succeeds only if all of the file matches its checksum.
func (a *archive) read(name string, parse func(*bufio.Reader) error) error {
	if a.sums[name] == "" {
		return fmt.Errorf("the backup is damaged: %s does not list %s; use another copy", filepath.Join(a.dir, sumsName), name)
	}
	f, err := os.Open(filepath.Join(a.dir, name))
	if err != nil {
		return fmt.Errorf("the backup is incomplete: %w", err)
	}
	defer f.Close()
	hash := sha256.New()
	parseErr := parse(bufio.NewReaderSize(io.TeeReader(f, hash), 64<<10))
	if _, err := io.Copy(hash, f); err != nil {
		return err
	}
	if hex.EncodeToString(hash.Sum(nil)) != a.sums[name] {
		return fmt.Errorf("the backup is damaged: %s does not match its checksum; use another copy", f.Name())
	}
	if parseErr != nil {
		return fmt.Errorf("%s: %w", f.Name(), parseErr)
	}
	return nil
}

func (a *archive) load(group placement.GroupID) (state *kv.State, err error) {
	err = a.read(fileOf(group), func(r *bufio.Reader) (err error) {
		if a.Format > 1 {
			if line, _ := r.ReadSlice('\n'); string(line) != a.Cluster+"\n" {
				return fmt.Errorf("it is of cluster %.32q, and the backup is of %q; a mix of two clusters cannot be restored, so use another backup",
					bytes.TrimSpace(line), a.Cluster)
			}
		}
		state, err = kv.Load(r)
		return err
	})
	return state, err
}
