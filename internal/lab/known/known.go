// Package known marks tests that are expected to fail, because they show a bug that is still open.
// The README lists those bugs. With KNOWN_BUGS=fail in the environment the marks do nothing.
package known

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// Set to "fail", this shows a known bug as a plain failure; there is no gain to measure. It is off so that CI
// passes while bugs are open. Set it while mending one. That bug's page in journal/bugs/ names its tests.
const variable = "KNOWN_BUGS"

// Bug goes at the top of a test that always shows the bug with this number. The test runs in a process of
// its own, which it may crash, and is then reported as skipped. It fails if it passed there, or
// if it or a subtest failed without a match for symptom, a regular expression.
func Bug(t *testing.T, number int, symptom string) {
	t.Helper()
	if os.Getenv(variable) != "fail" {
		expect(t, number, symptom)
		t.Fatalf("B%d no longer shows: take the mark off this test, and the bug out of the README's known issues", number)
	}
}

// Sometimes is Bug for a test that shows its bug only on some runs or machines, and so may pass.
func Sometimes(t *testing.T, number int, symptom string) {
	t.Helper()
	if os.Getenv(variable) != "fail" {
		expect(t, number, symptom)
		t.Skipf("known bug B%d did not show this time", number)
	}
}

// expect returns only if the test passes.
func expect(t *testing.T, number int, symptom string) {
	t.Helper()
	out, err := again(t).CombinedOutput()
	if err == nil {
		return
	}
	pattern := regexp.MustCompile(symptom)
	for _, failure := range failures(string(out)) {
		if !pattern.MatchString(failure) {
			t.Fatalf("B%d shows as %q, but this failed otherwise (%v):\n%s", number, symptom, err, failure)
		}
	}
	t.Skipf("known bug B%d: %s", number, pattern.Find(out))
}

// again runs only this test, unmarked, with the package's own flags as they were given.
func again(t *testing.T) *exec.Cmd {
	args := []string{"-test.run=^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"}
	if deadline, ok := t.Deadline(); ok {
		args = append(args, fmt.Sprint("-test.timeout=", time.Until(deadline)*9/10))
	}
	for _, arg := range os.Args[1:] {
		if !strings.HasPrefix(arg, "-test.") && strings.HasPrefix(arg, "-") && strings.Contains(arg, "=") {
			args = append(args, arg)
		}
	}
	cmd := exec.Command(os.Args[0], args...)
	cmd.Env, cmd.WaitDelay = append(os.Environ(), variable+"=fail"), 10*time.Second
	return cmd
}

// failures returns what each failed test printed, leaving out those whose subtests failed. A crash may name no test.
func failures(out string) (leaves []string) {
	reports := regexp.MustCompile(`(?m)^ *--- FAIL: `).Split(out, -1)[1:]
	if len(reports) == 0 {
		return []string{out}
	}
	for i, report := range reports {
		name, _, _ := strings.Cut(report, " ")
		if i+1 == len(reports) || !strings.HasPrefix(reports[i+1], name+"/") {
			leaves = append(leaves, report)
		}
	}
	return leaves
}
