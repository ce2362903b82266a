package main

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestRewrite(t *testing.T) {
	const source = `package p
func (r *R) f() {
	if r.a < r.b+1 && ok {
		r.a, r.b = min(r.a, 2), 0
		return
	}
}
func other() { r.a++ }
`
	const want = `package p; import "` + switchPackage + `"
func (r *R) f() {
	if mutant.Force(1, false, mutant.Force(3, true, mutant.Compare(5, r.a , "<",  mutant.Add(6, r.b, +1))) && mutant.Force(4, true, ok)) {
		r.a, r.b = mutant.Keep(7, r.a, mutant.Min(9, r.a, 2)), mutant.Keep(8, r.b, 0)
		if !mutant.On(2) { return }
	}
}
func other() { r.a++ }
`
	g := generator{named: map[string]int{}}
	got, err := g.rewrite("p.go", []byte(source), regexp.MustCompile("^f$"))
	if string(got) != want || err != nil {
		t.Errorf("got %v and\n%s", err, got)
	}
	if !slices.Contains(g.mutants, mutant{5, "p.R.f: r.a < r.b+1 → <=", "p.go:3"}) {
		t.Errorf("the mutants are %v", g.mutants)
	}
}

// The full run is too slow for CI, but a file that has moved shows at once.
func TestTheScopeIsThere(t *testing.T) {
	t.Chdir("../../..")
	mutants, _, err := generate(t.TempDir())
	if err != nil || !slices.ContainsFunc(mutants, func(m mutant) bool { return strings.HasPrefix(m.name, "engine.") }) {
		t.Fatal(err)
	}
}
