// Command mutate makes many small mistakes in the code that keeps answers right, one
// at a time, and lists those that no test notices. Run it from the repository's root:
//
//	go run ./internal/lab/mutate
//
// It fails unless harmless.txt explains every survivor, and nothing else.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	switchPackage = "github.com/harrowgate/tappet/internal/lab/mutate/mutant"
	harmlessFile  = "internal/lab/mutate/harmless.txt"
)

// scope is what is mutated: packages under internal. A new file in one is in scope until it is spared.
var scope = []string{
	"core/kv", "core/kv/tree", "core/command", "core/group", "disk", "disk/wal", "core/engine", "core/recovery", "core/membership", "core/consensus",
	"core/retry", "core/patience", "core/tally", "core/pubsub", "core/access", "core/marks", "core/standby",
}

// spared has the files that are only about speed, who leads or what is reported; and a pattern for any of their functions that are not.
var spared = map[string]string{
	"core/kv/prefetch.go":        "^$",
	"core/group/clocks.go":       "^$",
	"core/group/condition.go":    "^$",
	"core/engine/leading.go":     "^$",
	"core/consensus/margin.go":   "^$",
	"core/consensus/status.go":   "^$",
	"core/consensus/election.go": "^setLeader$",
	"core/consensus/handover.go": "^(HandOver|Resign)$",
}

// judges are the packages whose tests may kill a mutant.
var judges = []string{
	"internal/core/recovery", "internal/core/membership", "internal/core/consensus", "internal/core/group", "internal/core/kv", "internal/core/kv/tree",
	"internal/core/command", "internal/disk", "internal/disk/wal", "internal/core/engine",
	"internal/core/retry", "internal/core/patience", "internal/core/pubsub", "internal/core/access", "internal/core/marks", simulator,
}

var (
	only = flag.String("only", "", "try only the mutants whose file or name matches this pattern")
	// Survivors take most of a run, and this skips the known ones; the time saved was not measured alone. It is off so that a full run
	// notices a stale excuse. Turn it on while working on one file. See journal/mutants.md.
	quick   = flag.Bool("quick", false, "do not try the mutants that are listed as harmless")
	seeds   = flag.Int("seeds", 300, "how many seeds a mutant faces once it has passed the tests")
	slowest = flag.Duration("slowest", time.Second, "leave out the scenarios that take more CPU time; most of those are about who leads")
	cores   = flag.Int("cores", runtime.GOMAXPROCS(0), "how many tests run at once")
	// This shows a long run's progress; there is no gain to measure. It is off because it prints thousands of lines. Turn it on to watch a
	// few mutants. See journal/mutants.md.
	verbose = flag.Bool("v", false, "say what becomes of each mutant, as soon as that is known")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	chosen, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	harmless, err := readHarmless()
	if err != nil {
		return fmt.Errorf("%w: run this from the repository's root", err)
	}
	scratch, err := os.MkdirTemp("", "mutate")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	all, overlay, err := generate(scratch)
	if err != nil {
		return err
	}
	mutants := slices.DeleteFunc(slices.Clone(all), func(m mutant) bool {
		return !chosen.MatchString(m.place+" "+m.name) || *quick && slices.Contains(harmless, m.name)
	})
	log.Printf("building %d mutants", len(all))
	trials, err := buildTrials(scratch, overlay)
	if err != nil {
		return err
	}
	log.Printf("running %d tests with no mutant on", len(trials))
	if err := rehearse(scratch, trials); err != nil {
		return err
	}
	complaints := report(mutants, try(scratch, mutants, trials), harmless)
	for _, name := range harmless {
		if !slices.ContainsFunc(all, func(m mutant) bool { return m.name == name }) {
			complaints = append(complaints, "listed, but gone: "+name)
		}
	}
	if len(complaints) > 0 {
		fmt.Println(strings.Join(complaints, "\n"))
		return errors.New("write a test that kills each survivor, delete the code, or give a reason in " + harmlessFile)
	}
	return nil
}

// readHarmless returns the names in the list. They are its indented lines; the rest are the reasons.
func readHarmless() (names []string, err error) {
	text, err := os.ReadFile(harmlessFile)
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, "\t") {
			names = append(names, strings.TrimSpace(line))
		}
	}
	return names, err
}

// generate writes the rewritten files, and an overlay that has the go command use them.
func generate(scratch string) (_ []mutant, overlay string, _ error) {
	g, copies := generator{named: map[string]int{}}, map[string]string{}
	for _, dir := range scope {
		names, _ := filepath.Glob("internal/" + dir + "/*.go")
		if len(names) == 0 {
			return nil, "", fmt.Errorf("there is no internal/%s: bring scope up to date", dir)
		}
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
			copies[name] = filepath.Join(scratch, fmt.Sprint(len(copies), ".go"))
			source, err := os.ReadFile(name)
			if err == nil {
				source, err = g.rewrite(name, source, regexp.MustCompile(spared[strings.TrimPrefix(name, "internal/")]))
			}
			if err == nil {
				err = os.WriteFile(copies[name], source, 0o600)
			}
			if err != nil {
				return nil, "", err
			}
		}
	}
	overlay = filepath.Join(scratch, "overlay.json")
	text, _ := json.Marshal(map[string]any{"Replace": copies})
	return g.mutants, overlay, os.WriteFile(overlay, text, 0o600)
}

func try(scratch string, mutants []mutant, trials []*trial) []verdict {
	const mutantsPerLine = 100
	var (
		workers errgroup.Group
		done    atomic.Int64
	)
	workers.SetLimit(*cores)
	verdicts, start := make([]verdict, len(mutants)), time.Now()
	for i, m := range mutants {
		workers.Go(func() error {
			verdicts[i] = m.face(scratch, trials)
			if *verbose {
				log.Printf("%s: %s: %s", m.place, verdicts[i], m.name)
			}
			if n := int(done.Add(1)); n%mutantsPerLine == 0 || n == len(mutants) {
				log.Printf("%d of %d mutants tried in %v", n, len(mutants), time.Since(start).Round(time.Second))
			}
			return nil
		})
	}
	_ = workers.Wait() // none fails
	return verdicts
}

// report prints the totals, and returns what is amiss.
func report(mutants []mutant, verdicts []verdict, harmless []string) (complaints []string) {
	killed, explained, unexplained := map[string]int{}, 0, 0
	for i, m := range mutants {
		v, listed := verdicts[i], slices.Contains(harmless, m.name)
		killed[v.kind]++
		switch {
		case v.by == "" && listed:
			explained++
		case v.by == "":
			unexplained++
			complaints = append(complaints, fmt.Sprintf("%s: survived: %s", m.place, m.name))
		case listed:
			complaints = append(complaints, fmt.Sprintf("%s: listed, but killed by %s: %s", m.place, v.by, m.name))
		}
	}
	for _, kind := range append(kinds, exhaustion) {
		fmt.Printf("%5d killed by %s\n", killed[kind], kind)
	}
	fmt.Printf("%5d survived, and are listed as harmless\n%5d survived, and are not\n", explained, unexplained)
	return complaints
}
