// Audit attacks the tappet binary as a black box, and checks what clients saw against each promise in the documents.
// It shares no code with the store or the checker, and calls the Go client only as a user would. It needs Linux. See README.md.
package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9/logging"
)

const allParts = "plain,leases,tls,checker,growth,recovery,recovery-leases,damage,memory,cases"

var (
	seed    = flag.Uint64("seed", 1, "chooses the order of faults, their victims, the load and the crafted histories")
	only    = flag.String("only", allParts, "parts to run")
	match   = flag.String("faults", "", "run only the faults whose names contain this")
	wanted  = flag.String("cases", "", "run only the cases whose names match this regular expression")
	atOnce  = flag.Int("at-once", 3, "how many cases run side by side; each needs about two cores")
	cores   = flag.Int("cores", 3, "how many cores each node is told that it has, from which it chooses its number of loops and helpers")
	oneCase = flag.String("case", "", "run the case of just this name, in this process")
	program = flag.String("binary", "", "tappet binary to audit (default: built from the parent directory)")
	// This and the next four each add a case that no other covers: two upgrades, a large cluster, and the manual's two ways to deploy. That
	// is all their gain, and it was not measured. They are off because they need another build, up to 40 GB, or root. Turn them on before
	// a release. See journal/audit.md.
	older   = flag.String("older", "", "an earlier tappet binary, to try an upgrade from")
	newer   = flag.String("newer", "", "a tappet binary that also speaks the next format level, to try a rolling upgrade to")
	many    = flag.Int("nodes", 0, "add the case of a cluster of this many nodes, up to 2,000")
	systemd = flag.Bool("systemd", false, "add the case of machines that run systemd; needs root")
	image   = flag.String("image", "", "add the case of machines that run this image, from 'docker save tappet'; needs root")

	scratch string // holds disks, logs and histories; kept if a promise is broken
	began   = time.Now()
)

func main() {
	flag.Parse()
	log.SetFlags(log.Ltime)
	logging.Disable()
	scratch = must(os.MkdirTemp("", "tappet-audit-"))
	commit := *program
	if *program == "" {
		*program = filepath.Join(scratch, "tappet")
		must(exec.Command("go", "build", "-C", "..", "-o", *program, "./cmd/tappet").Output())
		described, _ := exec.Command("git", "describe", "--always", "--dirty").Output()
		commit = strings.TrimSpace(string(described))
	}
	log.Printf("auditing %s in %s", commit, scratch)
	if *oneCase != "" {
		runCase(*oneCase)
		return
	}

	var parts sync.WaitGroup
	for i, name := range []string{"plain", "leases", "tls"} {
		if chosen(name) {
			parts.Go(func() { auditStore(name, random(uint64(i))) })
		}
	}
	if chosen("checker") {
		parts.Go(auditChecker)
	}
	parts.Wait()
	if chosen("growth") {
		parts.Go(func() { auditStore("growth", random(3)) })
	}
	if chosen("recovery") {
		parts.Go(func() { auditStore("recovery", random(4)) })
	}
	if chosen("recovery-leases") {
		parts.Go(func() { auditStore("recovery-leases", random(5)) })
	}
	if chosen("damage") {
		parts.Go(auditDamage)
	}
	parts.Wait()
	if chosen("memory") {
		auditMemoryLimit()
	}

	passed := !chosen("cases") || auditCases(os.Stdout)
	passed = report(os.Stdout) && passed
	fmt.Printf("Porcupine ran out of time on %d more counterexamples\n", undecidedCores.Load())
	fmt.Printf("commit %s, seed %d, %.0f s\n", commit, *seed, time.Since(began).Seconds())
	if !passed {
		log.Fatalf("the evidence is in %s", scratch)
	}
	check(os.RemoveAll(scratch))
}

func chosen(part string) bool { return slices.Contains(strings.Split(*only, ","), part) }

// auditStore puts one cluster through its faults under load, and then judges the record.
func auditStore(name string, rng *rand.Rand) {
	c := newCluster(name, 5, 60)
	a := &attack{cluster: c, load: startLoad(c, rng), rng: rng}
	switch name {
	case "growth":
		a.run(a.growthFaults())
	case "recovery", "recovery-leases":
		a.run(a.recoveryFaults())
	default:
		a.edges()
		a.run(a.shuffledFaults())
	}
	a.conclude()
}

// conclude ends the load and the cluster, and judges the record.
func (a *attack) conclude() {
	l := a.load
	seconds := l.stop()
	// The proxies run in this process. Under a GOMEMLIMIT near this figure, collecting garbage stalls them all.
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	log.Printf("%s: the harness holds %.1f GiB", a.name, float64(live[0].Value.Uint64())/(1<<30))
	l.repeatOldTokens()
	l.readBack()
	a.close()
	l.auditSales()
	judge(a.name, l.families(), seconds, a.struck)
}

// now is the one clock of every history, in nanoseconds.
func now() int64 { return int64(time.Since(began)) }

func random(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(*seed, stream)) }

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

// tappet runs a subcommand, and returns its output and exit status.
func tappet(args ...string) (string, int) { return outcome(exec.Command(*program, args...)) }

func outcome(cmd *exec.Cmd) (string, int) {
	var stdout, stderr strings.Builder
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	check(cmd.Start())
	defer time.AfterFunc(4*time.Minute, func() { _ = cmd.Process.Kill() }).Stop()
	if cmd.Wait() != nil {
		_, _ = io.WriteString(&stdout, stderr.String())
	}
	return stdout.String(), cmd.ProcessState.ExitCode()
}

// each calls do(0) to do(n-1), a few at a time.
func each(n int, do func(int)) {
	var workers sync.WaitGroup
	next := make(chan int)
	for range min(4, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for i := range next {
				do(i)
			}
		})
	}
	for i := range n {
		next <- i
	}
	close(next)
	workers.Wait()
}

// check and must end the audit when the harness itself cannot go on. The nodes die with it.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
