// Package planted puts bugs into a copy of the source, and requires that the simulator's tests catch them.
package planted

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harrowgate/tappet/internal/lab/heavy"
	_ "github.com/harrowgate/tappet/internal/lab/sim" // so that Go runs these tests again when the store changes
)

const internalDir = "../../.."

var first = flag.Uint64("first", 1, "the first seed, and the seed of each scenario")

// scratch is a directory for the altered files, and for the programs that are built from them.
var scratch string

func TestMain(m *testing.M) {
	heavy.Yield()
	var err error
	scratch, err = os.MkdirTemp("", "tappet-planted-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(scratch)
	m.Run()
}

// This takes a few seconds, so run it after any refactoring of the core.
func TestEveryBugCanBePlanted(t *testing.T) {
	binary := simulator(t)
	tests, err := runPlanted(binary, "", "", "-test.list=.")
	if err != nil {
		t.Fatalf("%v\n%s", err, tests)
	}
	for _, bug := range plantedBugs {
		test, _, _ := strings.Cut("Test"+bug.scenario, "/")
		if !slices.Contains(strings.Fields(tests), test) {
			t.Errorf("%q is to be caught by %s, which the simulator does not have", bug.name, test)
		}
		// Code that had to be searched for may have been found in the wrong place.
		text, err := os.ReadFile(filepath.Join(internalDir, bug.file))
		if err != nil || !strings.Contains(string(text), bug.old) {
			bug.mustBeCaught(t, binary)
		}
	}
}

var buildSimulator = sync.OnceValues(func() (string, error) {
	// Go runs a test again when a directory that it has read changes, and the scenarios are in this one.
	if _, err := os.ReadDir(".."); err != nil {
		return "", err
	}
	return buildWithPlantedBugs("..", "test", "-c", "-vet=off")
})

// simulator returns the simulator's tests as a program that has every bug, switched off.
func simulator(t *testing.T) (binary string) {
	t.Helper()
	binary, err := buildSimulator()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// runPlanted runs the simulator's tests with a bug switched on, as well as any others, whose names are joined by "|".
func runPlanted(binary, bug, others string, args ...string) (string, error) {
	cmd := exec.Command(binary, append(args, fmt.Sprint("-first=", *first))...)
	cmd.Env = append(os.Environ(), "PLANTED_BUG="+bug, "PLANTED_TOO="+others)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// buildWithPlantedBugs runs a go command that compiles a package over the altered copies.
func buildWithPlantedBugs(pkg string, command ...string) (binary string, _ error) {
	packages, err := plant(slices.Concat(plantedBugs, spreadBugs))
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp(scratch, "")
	if err != nil {
		return "", err
	}
	overlay, err := writeOverlay(dir, packages)
	if err != nil {
		return "", err
	}
	binary = filepath.Join(dir, "planted")
	out, err := exec.Command("go", append(command, "-overlay", overlay, "-o", binary, pkg)...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("a planted bug does not compile: %w\n%s", err, out)
	}
	return binary, nil
}

// switches is a file that is added to each package that has a bug.
const switches = `package %s
import ("os"; "slices"; "strings")
var planted, plantedOthers = os.Getenv("PLANTED_BUG"), strings.Split(os.Getenv("PLANTED_TOO"), "|")
func plantedToo(name string) bool { return slices.Contains(plantedOthers, name) }`

// plant returns a copy of each package that has one of the bugs, by its directory.
func plant(bugs []plantedBug) (map[string]packageCopy, error) {
	internal, err := filepath.Abs(internalDir)
	if err != nil {
		return nil, err
	}
	packages := map[string]packageCopy{}
	var misses []error
	for _, bug := range bugs {
		file := filepath.Join(internal, bug.file)
		dir := filepath.Dir(file)
		if packages[dir] == nil {
			packages[dir], err = copyPackage(dir)
			if err != nil {
				return nil, err
			}
		}
		isOn := fmt.Sprintf("(planted == %[1]q || plantedToo(%[1]q))", bug.name)
		if err := packages[dir].patch(file, bug.old, strings.ReplaceAll(bug.new, "BUG", isOn)); err != nil {
			misses = append(misses, fmt.Errorf("plant %q anew in %s: %w: %s", bug.name, bug.file, err, bug.old))
		}
	}
	return packages, errors.Join(misses...)
}

func copyPackage(dir string) (packageCopy, error) {
	c := packageCopy{filepath.Join(dir, "planted.go"): fmt.Sprintf(switches, filepath.Base(dir))}
	names, err := filepath.Glob(filepath.Join(dir, "*.go"))
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		text, err := os.ReadFile(name)
		if err != nil {
			return nil, err
		}
		c[name] = string(text)
	}
	return c, nil
}

// writeOverlay writes the copies into dir, with a file that tells the go command to use them.
func writeOverlay(dir string, packages map[string]packageCopy) (overlay string, _ error) {
	copies := map[string]string{}
	for _, files := range packages {
		for name, text := range files {
			copies[name] = filepath.Join(dir, fmt.Sprint(len(copies), "-", filepath.Base(name)))
			if err := os.WriteFile(copies[name], []byte(text), 0o600); err != nil {
				return "", err
			}
		}
	}
	text, err := json.Marshal(map[string]any{"Replace": copies})
	if err != nil {
		return "", err
	}
	overlay = filepath.Join(dir, "overlay.json")
	return overlay, os.WriteFile(overlay, text, 0o600)
}
