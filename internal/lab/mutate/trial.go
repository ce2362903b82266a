package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	simulator     = "internal/lab/sim"
	seedsPerTrial = 20
)

// A trial is one test, or a few seeds, in a process of its own.
type trial struct {
	kind, name  string
	dir, binary string
	args        []string

	cost    time.Duration // in CPU time, with no mutant on
	reaches map[int]bool  // the mutants that would make any difference to it
}

// The kinds of trial, in the order in which they are tried. Seeds come last, as what they catch changes with every commit.
var kinds = []string{"a unit test", "a scenario", "a seed"}

// notTrials are about the simulator itself, or are split up here.
var notTrials = []string{"TestSeeds", "TestASeedReplaysExactly"}

// buildTrials compiles each package's tests once, over the rewritten source.
func buildTrials(scratch, overlay string) (trials []*trial, err error) {
	for _, dir := range judges {
		binary := filepath.Join(scratch, filepath.Base(dir)+".test")
		if out, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", binary, "./"+dir).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("the mutants do not compile; teach generate.go to leave this alone:\n%s", out)
		}
		if _, err := os.Stat(binary); err != nil {
			continue // it has no tests
		}
		names, err := exec.Command(binary, "-test.list=^(Test|Fuzz)").Output()
		if err != nil {
			return nil, err
		}
		add := func(kind, name string, args ...string) {
			trials = append(trials, &trial{kind: kind, name: name, dir: dir, binary: binary, args: args})
		}
		for name := range strings.FieldsSeq(string(names)) {
			if dir != simulator {
				add(kinds[0], filepath.Base(dir)+"."+name, "-test.run=^"+name+"$")
			} else if !slices.Contains(notTrials, name) {
				add(kinds[1], name, "-test.run=^"+name+"$")
			}
		}
		for first := 1; dir == simulator && first <= *seeds; first += seedsPerTrial {
			add(kinds[2], fmt.Sprint("the seeds from ", first), "-test.run=^TestSeeds$", fmt.Sprint("-first=", first), fmt.Sprint("-seeds=", seedsPerTrial))
		}
	}
	return trials, nil
}

// rehearse runs every trial with no mutant on, and sorts them, cheapest first.
func rehearse(scratch string, trials []*trial) error {
	var workers errgroup.Group
	workers.SetLimit(*cores)
	for i, t := range trials {
		workers.Go(func() error {
			trace := filepath.Join(scratch, fmt.Sprint(i, ".trace"))
			ctx, cancel := context.WithCancel(context.Background())
			defer cancel()
			if t.kind == kinds[1] {
				time.AfterFunc(5*time.Second+5**slowest, cancel)
			}
			cmd := t.command(ctx, scratch, "MUTANT_TRACE="+trace)
			out, err := cmd.CombinedOutput()
			if err != nil && ctx.Err() == nil {
				return fmt.Errorf("%s fails with no mutant on:\n%s", t.name, out)
			}
			t.cost, t.reaches = cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime(), map[int]bool{}
			if err != nil || t.kind == kinds[1] && t.cost > *slowest {
				return nil // no mutant will face it
			}
			numbers, err := os.ReadFile(trace)
			for number := range strings.FieldsSeq(string(numbers)) {
				n, _ := strconv.Atoi(number) // we wrote it
				t.reaches[n] = true
			}
			return err
		})
	}
	err := workers.Wait()
	slices.SortFunc(trials, func(a, b *trial) int {
		return cmp.Or(slices.Index(kinds, a.kind)-slices.Index(kinds, b.kind), cmp.Compare(a.cost, b.cost))
	})
	return err
}

func (t *trial) command(ctx context.Context, scratch, setting string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, t.binary, append(slices.Clone(t.args), "-test.failfast", "-test.short")...)
	cmd.Dir = t.dir
	cmd.Env = append(os.Environ(), setting, "GOMAXPROCS=1", "TMPDIR="+scratch, "RAPID_SEED=1", "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=0s")
	return cmd
}

// A verdict says what killed a mutant. It is empty for a survivor.
type verdict struct{ kind, by string }

func (v verdict) String() string {
	if v.by == "" {
		return "passed every test"
	}
	return fmt.Sprintf("killed by %s (%s)", v.kind, v.by)
}

const exhaustion = "running out of time or memory"

func (m mutant) face(scratch string, trials []*trial) verdict {
	for _, t := range trials {
		if !t.reaches[m.number] {
			continue
		}
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second+20*t.cost)
		out, err := t.command(ctx, scratch, fmt.Sprint("MUTANT=", m.number)).CombinedOutput()
		late := ctx.Err() != nil
		cancel()
		switch {
		case late || bytes.Contains(out, []byte("mutant: out of memory")):
			return verdict{exhaustion, t.name}
		case bytes.Contains(out, []byte("the script is stuck")): // its trap was never set, which shows nothing
		case err != nil:
			return verdict{t.kind, t.name}
		}
	}
	return verdict{}
}
