// Package apart shares out the tests of a package that would outlast Go's ten minutes on two cores.
// A plain run of that package leaves each share to a package below it. With -run or -skip, the shares play no part.
package apart

import (
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"
)

// shares has a pattern for -run, by the names of the package and of the directory below it. Keep each under 6 minutes of one core.
// What matches no pattern stays in its package, so a test that is renamed is not lost.
var shares = map[string]map[string]string{
	"sim": {
		"long":  "^Test(ScenariosHoldWith(Other|Unlucky)Seeds|AFaultThatLastsCostsTwoSeconds|ANodeDoesNotRestAfterAPauseOrASplit|AMajorityServesBesideASickLeader)$",
		"links": "^Test.*[Ll]ink",
	},
	"planted": {
		"hunts1": "^TestRandomRunsFindTheBugsThatTheyOnceMissed$/^a_voter",
		"hunts2": "^TestRandomRunsFindTheBugsThatTheyOnceMissed$/^a_(move|commit)",
	},
	"spec": {
		"effects": "^TestEffects$",
		"rules1":  "^TestEachRuleIsNeeded$/^[A-N]",
		"rules2":  "^TestEachRuleIsNeeded$/^[O-Q]",
		"rules3":  "^TestEachRuleIsNeeded$/^([RT-Z]|S[no])",
		"rules4":  "^TestEachRuleIsNeeded$/^S[^no]",
		"sizes1":  "^TestTheProtocolPasses$/^[a-c]",
		"sizes2":  "^TestTheProtocolPasses$/^[d-l]",
		"sizes3":  "^TestTheProtocolPasses$/^[m-z]",
	},
}

// Main is the TestMain of a package that has shares.
func Main(m *testing.M) {
	flag.Parse()
	if run, skip := flag.Lookup("test.run").Value, flag.Lookup("test.skip").Value; run.String() == "" && skip.String() == "" {
		here, _ := os.Getwd() // without it, all tests stay here
		var patterns []string
		for dir, pattern := range shares[filepath.Base(here)] {
			if _, err := os.Stat(filepath.Join(dir, "share_test.go")); err != nil {
				log.Panicf("nothing runs %s: %v", pattern, err)
			}
			patterns = append(patterns, pattern)
		}
		_ = skip.Set(strings.Join(patterns, "|")) // it takes any string
	}
	m.Run()
}

// Watch is for a test that builds or runs another. Go repeats an earlier pass unless something that the test has looked at has changed.
func Watch(t *testing.T) {
	_ = os.Getenv("CI")
	module, err := exec.Command("go", "list", "-m", "-f={{.Dir}}").Output()
	if err == nil {
		err = filepath.WalkDir(strings.TrimSpace(string(module)), func(_ string, entry fs.DirEntry, _ error) error {
			if entry != nil && entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "node_modules") {
				return fs.SkipDir
			}
			return nil // other tests' files may come and go
		})
	}
	if err != nil {
		t.Fatal(err)
	}
}

// Run runs this directory's share of the tests above it.
func Run(t *testing.T) {
	here, _ := os.Getwd() // without it, there is no pattern
	all := shares[filepath.Base(filepath.Dir(here))]
	pattern := all[filepath.Base(here)]
	if pattern == "" {
		t.Fatalf("%s has no share", here)
	}
	Watch(t)
	var limit time.Duration
	if deadline, ok := t.Deadline(); ok {
		limit = time.Until(deadline) * 98 / 100
	}
	// Together, the shares take no more of a large machine than one package would.
	parallel := max(2, runtime.GOMAXPROCS(0)/len(all))
	out, err := exec.Command("go", "test", "-count=1", "-run="+pattern,
		fmt.Sprint("-v=", testing.Verbose()), fmt.Sprint("-timeout=", limit), fmt.Sprint("-parallel=", parallel), "..").CombinedOutput()
	if t.Logf("\n%s", out); err != nil {
		t.Fatal(err)
	}
}
