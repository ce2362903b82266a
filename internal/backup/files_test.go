package backup

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/kv"
	"github.com/harrowgate/tappet/internal/placement"
)

func smallBackup(t *testing.T, format int) (dir string) {
	dir = t.TempDir()
	var sums []string
	for i, key := range []string{"a", "b"} {
		state := kv.New()
		state.Apply((&kv.Command{Verb: kv.Set, Keys: [][]byte{[]byte(key)}, Values: [][]byte{[]byte("ann")}}).Append(nil), nil)
		sum, err := writeFile(dir, fileOf(placement.GroupID(i+1)), func(w io.Writer) error {
			_, err := state.Freeze().WriteTo(w)
			return err
		})
		if sums = append(sums, sum); err != nil {
			t.Fatal(err)
		}
	}
	if err := seal(dir, &Manifest{Format: format, Groups: 2, Keys: 2}, sums); err != nil {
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
			if _, err := Verify(t.Context(), dir, nil); err == nil {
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
		if _, err := Verify(t.Context(), dir, nil); err != nil {
			t.Fatalf("a sound backup: %v", err)
		}
	}
}

func TestUnknownFormatIsRefused(t *testing.T) {
	if _, err := Verify(t.Context(), smallBackup(t, format+1), nil); err == nil || !strings.Contains(err.Error(), "format") {
		t.Fatalf("got %v", err)
	}
}
