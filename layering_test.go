// Package tappet_test holds the rules of ARCHITECTURE.md that a program can check.
package tappet_test

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const (
	module       = "github.com/harrowgate/tappet/"
	fileLinesMax = 600
)

// layers lists every package, without "internal/". One imports only from the rows below its own.
var layers = [][]string{
	{"lab/e2e/chaos"},
	{"cmd/tappet", "audit", "compare", "examples/go", "examples/seat-map", "examples/go-redis", "lab/e2e", "lab/sim", "lab/mutate", "lab/mutate/mutant"},
	{"lab/torture"},
	{"lab/bench"},
	{"lab/judge", "ops/place/placetest", "lab/backend", "ops/salvage"},
	{"lab", "lab/lean", "lab/load", "lab/collections", "lab/journeys", "lab/hostile"},
	{"node", "ops/replay"},
	{"client/booking", "ops/changes", "ops/importer", "lab/scripted", "forward"},
	{"client/feed"},
	{"client", "ops/rescue"},
	{"dispatch"},
	{"ops/backup", "ops/sites", "ops/monitor", "lab/fault"},
	{"ops/admin", "ops/archiver", "front"},
	{"front/audience"},
	{"cluster", "node/loop", "front/survey", "front/budget"},
	{"core/standby"},
	{"disk", "net/peer", "cluster/gossip", "net/security", "check", "cluster/controller"},
	{"cluster/view", "listen", "script", "ops/place"},
	{"cluster/gossip/news", "core/engine", "core/archiving", "disk/wal", "check/confirm", "check/explain", "check/replay", "check/search", "check/synth", "check/jepsen"},
	{"core/pace", "core/pubsub", "core/handoff", "core/archive", "libraries"},
	{"core/group", "core/leading", "core/link", "core/command/commandtest", "core/reply/replytest", "script/lib"},
	{"core/marks"},
	{"script/lua", "core/consensus", "core/command"},
	{"core/recovery", "core/kv"},
	{"core/membership", "net/lobby"},
	{"resp", "script/syntax", "script/libm", "traffic"},
	{"core/retry", "script/numeral"},
	{"core/patience", "core/reply"},
	{"core/tally"},
	{"core/access", "net/auditlog", "core/placement", "core/kv/tree", "net/clusterid", "typed/address", "wire", "net/poll", "net/tcp", "net/tcp/tcptest", "base/pause", "history", "lab/forms", "lab/known", "lab/heavy", "lab/relay"},
	{"base/arena", "base/fifo", "format", "base/glob", "base/inturn", "base/phases", "base/prefetch", "base/release", "base/shrink", "typed", "typed/textfile"},
}

// A package of one of these sets imports none of ours from outside it.
var (
	core = []string{
		"core/access", "core/engine", "core/pace", "core/pubsub", "core/handoff", "core/archive", "core/archiving", "core/standby", "core/marks", "core/group", "core/leading", "core/link", "core/consensus", "core/recovery", "core/membership", "core/command", "core/retry", "core/reply", "core/tally", "core/kv", "core/kv/tree", "core/placement", "wire", "typed",
		"cluster/controller", "cluster/view", "cluster/gossip/news", "base/arena", "base/fifo", "format", "base/glob", "base/prefetch", "base/shrink",
	}
	checker = []string{"check", "check/confirm", "check/explain", "check/replay", "check/search", "check/synth", "history", "check/jepsen"}
	// The client brings neither Raft nor the server into its users' programs.
	client = []string{"client", "dispatch", "client/booking", "client/feed", "core/access", "base/glob", "format", "base/prefetch", "history", "base/pause", "net/clusterid", "typed", "typed/address", "typed/textfile", "core/placement", "core/reply", "core/retry", "resp", "net/security", "net/tcp", "disk/wal", "wire"}
)

// What the core must be handed, so that the simulator can replay it.
var (
	impureImport = regexp.MustCompile(`^(os|net|syscall|context|sync|runtime|io/fs|(math|crypto)/rand|golang.org/x/sys)(/|$)`)
	clockCall    = regexp.MustCompile(`^(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$`)
)

func TestImportsPointOneWay(t *testing.T) {
	eachSourceFile(t, func(name, pkg string, file *ast.File) {
		if layerOf(pkg) < 0 {
			t.Fatalf("give package %s a place in layers, and in ARCHITECTURE.md", pkg)
		}
		for _, imported := range importsOf(file) {
			if imported, ours := strings.CutPrefix(imported, module); ours && !mayImport(pkg, shortName(imported)) {
				t.Errorf("%s may not import %s", name, imported)
			}
		}
	})
}

func mayImport(pkg, imported string) bool {
	leaves := func(set []string) bool { return slices.Contains(set, pkg) && !slices.Contains(set, imported) }
	if pkg == "audit" { // it knows the store only from its documents, and is a user of the client
		return imported == "client"
	}
	return layerOf(imported) > layerOf(pkg) && !leaves(core) && !leaves(checker) && !leaves(client)
}

func TestTheCoreHasNoIONoClockAndNoGoroutines(t *testing.T) {
	eachSourceFile(t, func(name, pkg string, file *ast.File) {
		if !slices.Contains(core, pkg) || pkg == "base/arena" { // Like Go's own allocator, that maps memory, and decides nothing that shows.
			return
		}
		for _, imported := range importsOf(file) {
			if impureImport.MatchString(imported) {
				t.Errorf("%s imports %s", name, imported)
			}
		}
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", name)
			case *ast.SelectorExpr:
				if from, ok := node.X.(*ast.Ident); ok && from.Name == "time" && clockCall.MatchString(node.Sel.Name) {
					t.Errorf("%s uses time.%s", name, node.Sel.Name)
				}
			}
		}
	})
}

func TestNoFileIsTooLong(t *testing.T) {
	eachGoFile(t, func(name string, text []byte) {
		if lines := bytes.Count(text, []byte("\n")); lines > fileLinesMax {
			t.Errorf("%s has %d lines; split it", name, lines)
		}
	})
}

func layerOf(pkg string) int {
	return slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, pkg) })
}

func shortName(dir string) string { return strings.Replace(dir, "internal/", "", 1) }

func importsOf(file *ast.File) (paths []string) {
	for _, spec := range file.Imports {
		imported, _ := strconv.Unquote(spec.Path.Value) // it has been parsed
		paths = append(paths, imported)
	}
	return paths
}

// eachSourceFile leaves out tests, and ignores build tags.
func eachSourceFile(t *testing.T, visit func(name, pkg string, file *ast.File)) {
	eachGoFile(t, func(name string, text []byte) {
		file, err := parser.ParseFile(token.NewFileSet(), name, text, 0)
		if err != nil {
			t.Fatal(err)
		}
		if !strings.HasSuffix(name, "_test.go") {
			visit(name, shortName(path.Dir(name)), file)
		}
	})
}

func eachGoFile(t *testing.T, visit func(name string, text []byte)) {
	eachFile(t, ".go", visit)
}

func eachFile(t *testing.T, suffix string, visit func(name string, text []byte)) {
	err := filepath.WalkDir(".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "bin", "node_modules"}, entry.Name()) {
			return fs.SkipDir
		}
		if err == nil && entry.IsDir() && entry.Name() == "testdata" && suffix == ".go" { // Go ignores those too.
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, suffix) {
			return err
		}
		text, err := os.ReadFile(name)
		visit(name, text)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
