package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"text/tabwriter"
	"time"
)

// A trial is one case: a story that random faults would hardly tell. Its name begins with the number of the bug that
// it showed, or else of the promise in promises.md that it tries.
type trial struct {
	name string
	run  func()
}

func allCases() []trial {
	return slices.Concat(labCases(), volumeCases(), foundingCases(), copyCases(), pipelineCases(), goClientCases(),
		slowCases(), hostileCases(), strangerCases(), memoryCases(), signalCases(), upkeepCases(), checkerCases(), limitCases(), sizeCases(), machineCases(),
		featureCases(), changeCases(), journeyCases(), toolCases(), orderCases(), operatorCases(), loopCases(), checkpointCases(),
		siteCases(), archiveCases())
}

// A tally is what a case found out about one promise.
type tally struct{ Ops, Faults, Breaches int64 }

// auditCases gives each case a process, so that a client which crashes ends only its own. It prints their table.
func auditCases(out io.Writer) (passed bool) {
	pattern := regexp.MustCompile(*wanted)
	cases := slices.DeleteFunc(allCases(), func(t trial) bool { return !pattern.MatchString(t.name) })
	rows, turns := make([]string, len(cases)), make(chan struct{}, *atOnce)
	var running sync.WaitGroup
	for i, t := range cases {
		turns <- struct{}{}
		running.Go(func() {
			defer func() { <-turns }()
			rows[i] = t.apart(filepath.Join(scratch, fmt.Sprint("case-", i, ".log")))
			log.Print(rows[i])
		})
	}
	running.Wait()
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "CASE\tOPERATIONS\tFAULTS\tSECONDS\tRESULT\n%s\n\n", strings.Join(rows, "\n"))
	check(table.Flush())
	return !slices.ContainsFunc(rows, func(row string) bool { return !strings.HasSuffix(row, "\theld") })
}

var firstComplaint = regexp.MustCompile(`(?m)(BROKEN|^panic|^fatal error): .{0,240}`)

// apart runs a case in a process of its own, adds its tallies to the promises, and returns its row.
func (t trial) apart(logPath string) string {
	logs := must(os.Create(logPath))
	defer logs.Close()
	cmd := exec.Command(must(os.Executable()), "-case", t.name, "-binary", *program, "-older", *older, "-newer", *newer, "-seed", fmt.Sprint(*seed),
		"-rounds", fmt.Sprint(*rounds), "-cores", fmt.Sprint(*cores), "-nodes", fmt.Sprint(*many), fmt.Sprint("-systemd=", *systemd), "-image", *image)
	cmd.Env, cmd.Stderr = append(os.Environ(), "TMPDIR="+scratch), logs
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	from := time.Now()
	said, err := cmd.Output()
	var tallies map[string]tally
	_ = json.Unmarshal(said, &tallies) // one that crashed has said nothing
	var most tally
	for _, p := range promises {
		found := tallies[p.text]
		p.ops.Add(found.Ops)
		p.faults.Add(found.Faults)
		p.breaches.Add(found.Breaches)
		most.Ops, most.Faults = max(most.Ops, found.Ops), max(most.Faults, found.Faults)
	}
	result := "held"
	if err != nil {
		complaint := firstComplaint.FindString(strings.ReplaceAll(string(must(os.ReadFile(logPath))), scratch+"/", ""))
		result = fmt.Sprintf("%s (%s)", cmp.Or(complaint, err.Error()), logPath)
	} else if most.Ops == 0 {
		result = "not tested"
	}
	return fmt.Sprintf("%s\t%d\t%d\t%.0f\t%s", t.name, most.Ops, most.Faults, time.Since(from).Seconds(), result)
}

func runCase(name string) {
	time.AfterFunc(5*time.Minute, func() { panic("the case hangs") })
	cases := allCases()
	cases[slices.IndexFunc(cases, func(t trial) bool { return t.name == name })].run()
	tallies := map[string]tally{}
	for _, p := range promises {
		tallies[p.text] = tally{p.ops.Load(), p.faults.Load(), p.breaches.Load()}
	}
	check(json.NewEncoder(os.Stdout).Encode(tallies))
	if !report(os.Stderr) {
		log.Fatalf("the evidence is in %s", scratch)
	}
	check(os.RemoveAll(scratch))
}

func loaded(size, groups int, story func(a *attack, n []*node), flags ...string) func() {
	return func() { newCluster("case", size, groups, flags...).underLoad(story) }
}

// underLoad tells a story under a light load. It then brings every node back, and judges the record.
func (c *cluster) underLoad(story func(a *attack, n []*node)) {
	rng := random(0)
	a := &attack{cluster: c, load: startLightLoad(c, rng), rng: rng, doing: *oneCase}
	time.Sleep(2 * time.Second) // for the record to begin, and the founding to end
	story(a, c.nodes())
	a.net.heal()
	start(a.nodes()...)
	a.settle(a.doing)
	a.conclude()
}

// quiet tells a story that brings its own requests.
func quiet(name string, size, groups int, story func(a *attack, n []*node), flags ...string) func() {
	return func() {
		c := newCluster(name, size, groups, flags...)
		defer c.close()
		story(&attack{cluster: c, load: newLoad(c), rng: random(0), doing: *oneCase}, c.nodes())
	}
}

// stillSold asks these nodes for sold seats, for a time. They may refuse, but not call one free.
func (a *attack) stillSold(p *promise, sold [tags][]string, length time.Duration, nodes ...*node) {
	c := a.load.client(300 * time.Millisecond)
	defer c.close()
	for i, from := 0, time.Now(); time.Since(from) < length; i++ {
		n, o := nodes[i%len(nodes)], &op{Op: "get", Keys: sold[a.rng.IntN(tags)]}
		c.attempt(n, []*op{o})
		p.expect(!slices.Contains(o.Saw, nil), "%s: after %v, %s calls sold seats free", a.doing, time.Since(from), n.name)
		time.Sleep(2 * time.Millisecond)
	}
}
