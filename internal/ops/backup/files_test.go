package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/ops/place"
)

func smallBackup(t *testing.T, format int) (dir string) {
	set := func(key string) command.Batch {
		return commandtest.Batch("set", key, "ann")
	}
	return backupOf(t, Manifest{Format: format, Groups: 2, Keys: 2}, set("a"), set("b"))
}

// backupOf makes a backup with a group for each command.
func backupOf(t *testing.T, m Manifest, commands ...command.Batch) (dir string) {
	dir = t.TempDir()
	var sums []string
	for i, c := range commands {
		state := kv.New()
		commandtest.Run(state, c, 0, new(command.Reply))
		sum, err := writeFile(t.Context(), place.Directory(dir), fileOf(placement.GroupID(i+1)), func(w io.Writer) error {
			if m.Format > 1 {
				return writeGroup(w, m.Cluster, state.Freeze())
			}
			_, err := state.Freeze().WriteTo(w)
			return err
		})
		if sums = append(sums, sum); err != nil {
			t.Fatal(err)
		}
	}
	if err := finishFiles(t.Context(), place.Directory(dir), &m, sums); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestAnyDamageIsFound(t *testing.T) {
	dir := smallBackup(t, format)
	for _, name := range []string{fileOf(1), fileOf(2), manifestName, sumsName} {
		path := filepath.Join(dir, name)
		sound, _ := os.ReadFile(path)
		refused := func(what string, at int, err error) {
			if err != nil {
				t.Fatal(err)
			}
			if _, err := Verify(t.Context(), At(dir), nil); err == nil {
				t.Errorf("%s passed when %s at byte %d", name, what, at)
			}
		}
		for i := range sound {
			flipped := slices.Clone(sound)
			flipped[i] ^= 1
			refused("flipped", i, os.WriteFile(path, flipped, 0o600))
			if name != sumsName || i < len(sound)-1 { // its last newline says nothing
				refused("cut", i, os.WriteFile(path, sound[:i], 0o600))
			}
		}
		refused("missing", 0, os.Remove(path))

		if err := os.WriteFile(path, sound, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Verify(t.Context(), At(dir), nil); err != nil {
			t.Fatalf("a sound backup: %v", err)
		}
	}
}

func TestUnknownFormatIsRefused(t *testing.T) {
	if _, err := Verify(t.Context(), At(smallBackup(t, sealedFormat+1)), nil); err == nil || !strings.Contains(err.Error(), "format") {
		t.Fatalf("got %v", err)
	}
}

// Each of these manifests matches its checksum.
func TestAManifestMustAgreeWithTheFiles(t *testing.T) {
	for manifest, want := range map[string]string{
		`{"format":2,"groups":1,"keys":1}`:                   "says 1 groups",
		`{"format":2,"groups":3,"keys":2}`:                   "says 3 groups",
		`{"format":2,"groups":2,"keys":3}`:                   "says 3 keys",
		`{"format":2,"cluster":"other","groups":2,"keys":2}`: "a mix of two clusters",
		`{"format":1,"groups":-1,"keys":2}`:                  "says -1 groups",
		`{"format":1,"groups":-2,"keys":2}`:                  "says -2 groups",
		`{"format":1,"keys":2}`:                              "says 0 groups",
		`{"format":1,"groups":1,"keys":1}`:                   "says 1 groups",
		`{"format":1,"groups":3,"keys":2}`:                   "says 3 groups",
		`{"format":1,"groups":9223372036854775807,"keys":2}`: "lists 2",
		`{"format":1,"groups":2,"keys":3}`:                   "says 3 keys",
		`{"format":1,"groups":2,"keys":-1}`:                  "says -1 keys",
		`{"format":1,"groups":"2","keys":2}`:                 manifestName,
		`{"format":1,"groups":2,"keys":2}{}`:                 manifestName,
		`[]`:                                                 manifestName,
		``:                                                   manifestName,
		`null`:                                               "format 0",
	} {
		dir := smallBackup(t, 1)
		if strings.Contains(manifest, `"format":2`) {
			dir = smallBackup(t, 2)
		}
		sums, _ := os.ReadFile(filepath.Join(dir, sumsName))
		_, groupSums, _ := strings.Cut(string(sums), "\n")
		sums = fmt.Appendf(nil, "%x  %s\n%s", sha256.Sum256([]byte(manifest)), manifestName, groupSums)
		for name, text := range map[string][]byte{manifestName: []byte(manifest), sumsName: sums} {
			if err := os.WriteFile(filepath.Join(dir, name), text, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := Verify(t.Context(), At(dir), nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", manifest, err, want)
		}
	}
}

func TestAHalfRestoredGroupIsNoBackup(t *testing.T) {
	dir := backupOf(t, Manifest{Format: format, Groups: 1}, commandtest.Restoring(7, commandtest.Batch(command.Close)))
	if _, err := Verify(t.Context(), At(dir), nil); err == nil || !strings.Contains(err.Error(), "had not finished") {
		t.Fatalf("got %v", err)
	}
}

func TestABackupThatDoubtsItselfIsUnproven(t *testing.T) {
	dir := backupOf(t, Manifest{Format: format, Groups: 1, Unproven: "a disk may be old"}, commandtest.Batch(command.Count))
	if _, err := Verify(t.Context(), At(dir), nil); !errors.Is(err, ErrUnproven) || !strings.Contains(err.Error(), "a disk may be old") {
		t.Fatalf("got %v", err)
	}
}

func TestChecksumsAreReadAfterAnEditorHasSavedThem(t *testing.T) {
	dir := smallBackup(t, format)
	path := filepath.Join(dir, sumsName)
	text, _ := os.ReadFile(path)
	if err := os.WriteFile(path, []byte(strings.ReplaceAll(string(text), "\n", " \r\n\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := At(dir).Open(t.Context()); err != nil {
		t.Error(err)
	}
}

// A state that stayed open would keep its pages, and a restore would come to hold the whole cluster.
func TestEveryStateThatIsLoadedIsClosed(t *testing.T) {
	source := &watched{Location: At(smallBackup(t, format))}
	_, restored := Restore(t.Context(), admin.Admin{}, newBusyNode(t, 0).addr, source)
	_, refilled := OpenRefill(t.Context(), nil, source, At(newBackup(t)))
	if err := errors.Join(restored, refilled, Read(t.Context(), source, func(kv.Item) {})); err != nil || len(source.loaded) != 12 {
		t.Fatalf("%d states were loaded: %v", len(source.loaded), err)
	}
	if i := slices.IndexFunc(source.loaded, func(s *kv.State) bool { return s.Holders() > 0 }); i >= 0 {
		t.Errorf("state %d is still open", i)
	}
}

type watched struct {
	Location
	mu     sync.Mutex
	loaded []*kv.State
}

func (w *watched) Open(ctx context.Context) (*Image, error) {
	image, err := w.Location.Open(ctx)
	if err != nil {
		return nil, err
	}
	load := image.Load
	image.Load = func(ctx context.Context, g placement.GroupID) (*kv.State, error) {
		state, err := load(ctx, g)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.loaded = append(w.loaded, state)
		return state, err
	}
	return image, nil
}
