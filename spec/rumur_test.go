package spec_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/heavy"
)

var (
	// The large sizes reach what the small cannot, with up to 214M states. They are off because one can take 80 minutes of CPU. Turn them
	// on after changing a rule. See journal/model.md.
	large   = flag.Bool("large", false, "also run the sizes that take minutes and gigabytes")
	threads = flag.Int("threads", runtime.NumCPU(), "for each large size")
	// Hashes fit the largest size in 6.4 GB, not over 30. They are off because a state may be missed (1 chance in 800 there). Turn them on
	// when a size does not fit. See journal/leads.md.
	hashes = flag.Int("hashes", 0, "keep only a hash of each state, with room for so many millions; see deep.h")
)

func TestMain(m *testing.M) {
	heavy.Yield()
	m.Run()
}

// A model is its files in order: Murphi cannot include one in another.
type model []string

var (
	statesLine  = regexp.MustCompile(`(\d+) states, (?:\d+ rules fired|all explored)`)
	stepLine    = regexp.MustCompile(`(?m)^Rule (.*) fired\.$`)
	failureLine = regexp.MustCompile(`error trace for the error:\s*(.*)|(liveness property .* violated)`)
)

// passes explores every state of a size, given as "Name=value ...".
func (m model) passes(t *testing.T, size string) {
	if failure := m.explore(t, size); failure != "" {
		t.Error(failure)
	}
}

// fails requires a violation of the named property.
func (m model) fails(t *testing.T, size, property string) {
	if failure := m.explore(t, size); !strings.Contains(failure, property) {
		t.Errorf("want a violation of %q, got %q", property, failure)
	}
}

// requireTime skips a model if a run of them all would outlast its timeout, as Go's default does on a small machine.
func requireTime(t *testing.T) {
	const cpuTimeMin = 2 * time.Hour // they need a third of it, and other packages' tests come first
	timeout := flag.Lookup("test.timeout").Value.(flag.Getter).Get().(time.Duration)
	needed := cpuTimeMin / time.Duration(runtime.GOMAXPROCS(0))
	runsAll := flag.Lookup("test.run").Value.String() == ""
	if runsAll && timeout != 0 && timeout < needed && os.Getenv("CI") == "" {
		t.Skipf("on this machine the models need -timeout %v", needed)
	}
}

func (m model) explore(t *testing.T, size string) (failure string) {
	if testing.Short() {
		t.Skip("-short leaves out the models")
	}
	requireTime(t)
	workers := 1
	if strings.HasPrefix(t.Name(), "TestLarge") {
		workers = *threads
	} else {
		t.Parallel()
	}
	checker := build(t, m.text(t, size), workers)

	start := time.Now()
	output, err := exec.CommandContext(t.Context(), checker).CombinedOutput()
	states, failed := statesLine.FindSubmatch(output), failureLine.FindSubmatch(output)
	if states == nil || (err != nil) != (failed != nil) {
		t.Fatalf("the checker did not finish: %v\n%s", err, output[max(0, len(output)-2000):])
	}
	t.Logf("%s: %s states in %v", size, states[1], time.Since(start).Round(time.Second))
	for _, step := range stepLine.FindAllSubmatch(output, -1) {
		t.Logf("%s", step[1])
	}
	if failed == nil {
		return ""
	}
	return string(failed[1]) + string(failed[2])
}

// text joins the files, and gives their constants the values of a size.
func (m model) text(t *testing.T, size string) string {
	var text string
	for _, name := range m {
		text += read(t, name+".murphi")
	}
	for setting := range strings.FieldsSeq(size) {
		name, value, _ := strings.Cut(setting, "=")
		constant := regexp.MustCompile(`(?m)^  ` + name + `: \w+;`)
		if !constant.MatchString(text) {
			t.Fatalf("the model has no constant %s", name)
		}
		text = constant.ReplaceAllString(text, "  "+name+": "+value+";")
	}
	return text
}

// build has Rumur write a checker for the model in C, and compiles it.
func build(t *testing.T, text string, workers int) (checker string) {
	for _, tool := range []string{"rumur", "cc"} {
		if _, err := exec.LookPath(tool); err != nil && os.Getenv("CI") == "" {
			t.Skipf("%s is not installed", tool)
		}
	}
	dir := t.TempDir()
	source, c, checker := filepath.Join(dir, "model.m"), filepath.Join(dir, "model.c"), filepath.Join(dir, "checker")
	write(t, source, text)
	options := []string{"--threads=" + strconv.Itoa(workers)}
	if *hashes > 0 {
		options = []string{"--threads=1", "--counterexample-trace=off", "--scalarset-schedules=off"}
	}
	run(t, "rumur", append(options, "--deadlock-detection=off", "--value-type=int16_t", "--pack-state=off", "--output="+c, source)...)
	write(t, c, hasten(read(t, c), read(t, "fast.h")))

	args := []string{"-w", "-O1", "-o", checker, c, "-lpthread"}
	if *hashes > 0 {
		write(t, c, deepen(read(t, c), read(t, "deep.h")))
		args = append(args, "-O2", fmt.Sprint("-DWORKERS=", workers), fmt.Sprintf("-DSLOTS=%d000000ull", *hashes))
	}
	if runtime.GOARCH == "amd64" {
		args = append(args, "-mcx16")
	}
	run(t, "cc", args...)
	return checker
}

var accessor = regexp.MustCompile(
	`static ((?:__attribute__\(\(\w+\)\) )?(?:struct )?\w+\s(?:handle_(?:read|write|read_raw|write_raw|index|narrow)|decode_value|state_handle)\()`)

// hasten puts fast.h into a checker, and inlines the routines that call it.
// The checker of a Rumur that words these differently is left as it is.
func hasten(c, shortCuts string) string {
	const (
		reader = "static __attribute__((pure)) uint64_t read_raw(struct handle h) {"
		writer = "static void write_raw(struct handle h, uint64_t v) {"
	)
	if !strings.Contains(c, reader) || !strings.Contains(c, writer) {
		return c
	}
	c = strings.Replace(c, reader, shortCuts+"static uint64_t read_any(struct handle h) {", 1)
	c = strings.Replace(c, writer, "static void write_any(struct handle h, uint64_t v) {", 1)
	return accessor.ReplaceAllString(c, "static inline __attribute__((always_inline)) $1")
}

var ruleRoutine = regexp.MustCompile(`(?m)^static ((?:int guard|bool rule)\d+\()`)

// deepen puts deep.h into a checker, and inlines all that its rules call.
func deepen(c, search string) string {
	const start = "static void init(void) {"
	return ruleRoutine.ReplaceAllString(strings.Replace(c, start, search+start, 1), "static __attribute__((flatten)) $1")
}

func run(t *testing.T, name string, args ...string) {
	cmd := exec.CommandContext(t.Context(), name, args...)
	// Rumur spends its time in malloc, and less than half as much of it without glibc's fast bins.
	cmd.Env = append(os.Environ(), "GLIBC_TUNABLES=glibc.malloc.mxfast=0")
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%.2000s", name, err, output)
	}
}

func read(t *testing.T, name string) string {
	text, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func write(t *testing.T, name, text string) {
	if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}
