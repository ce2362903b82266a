// Package planted puts bugs into a copy of the source, and requires that the simulator's tests catch them.
// It is apart from those tests so that each package ends within Go's ten minutes on two cores.
package planted

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab/apart"
)

const simulator = ".."

var first = flag.Uint64("first", 1, "the first seed, and the seed of each scenario")

func TestMain(m *testing.M) { apart.Main(m) }

func runPlanted(binary, bug string, args ...string) (string, error) {
	cmd := exec.Command(binary, append(args, fmt.Sprint("-first=", *first))...)
	cmd.Env = append(os.Environ(), "PLANTED_BUG="+bug)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// buildWithPlantedBugs runs a go command that compiles a package over the altered copies.
func buildWithPlantedBugs(t *testing.T, pkg string, command ...string) (binary string) {
	internal, _ := filepath.Abs("../../..")
	apart.Watch(t)
	sources := map[string]string{}
	for _, bug := range slices.Concat(plantedBugs, spreadBugs) {
		name := filepath.Join(internal, bug.file)
		if sources[name] == "" {
			text, err := os.ReadFile(name)
			if err != nil {
				t.Fatal(err)
			}
			sources[name] = string(text)
		}
		if n := strings.Count(sources[name], bug.old); n != 1 {
			t.Fatalf("%s has %q %d times, not once: plant %q anew in planted_test.go", bug.file, bug.old, n, bug.name)
		}
		sources[name] = strings.Replace(sources[name], bug.old, strings.ReplaceAll(bug.new, "BUG", fmt.Sprintf("(planted == %[1]q || plantedToo(%[1]q))", bug.name)), 1)
		sources[filepath.Join(filepath.Dir(name), "planted.go")] = fmt.Sprintf(
			`package %s; import ("os"; "slices"; "strings"); var planted, plantedOthers = os.Getenv("PLANTED_BUG"), strings.Split(os.Getenv("PLANTED_TOO"), "|")
			func plantedToo(name string) bool { return slices.Contains(plantedOthers, name) }`, filepath.Base(filepath.Dir(bug.file)))
	}

	dir, copies := t.TempDir(), map[string]string{}
	write := func(name string, text []byte) string {
		name = filepath.Join(dir, name)
		if err := os.WriteFile(name, text, 0o600); err != nil {
			t.Fatal(err)
		}
		return name
	}
	for name, text := range sources {
		copies[name] = write(fmt.Sprint(len(copies), ".go"), []byte(text))
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": copies})
	binary = filepath.Join(dir, "planted.test")
	if out, err := exec.Command("go", append(command, "-overlay", write("overlay.json", overlay), "-o", binary, pkg)...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}
