package commands

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/forms"
	"github.com/harrowgate/tappet/internal/resp"
)

var seeds = flag.Uint64("seeds", 100, "how many scripts of each family to compare")

// .ci/run installs these from conda-forge.
const (
	valkeyServer = "/opt/valkey/bin/valkey-server"
	redis8Server = "/opt/redis8/bin/redis-server"
)

// Random commands and transactions, well formed or not, get the same replies from both servers in both protocols, at both of a node's addresses.
func TestSameRepliesAsValkey(t *testing.T) { compareFamilies(t, valkeyServer, forms.OfValkey) }
func TestSameRepliesAsRedis(t *testing.T)  { compareFamilies(t, redis8Server, forms.OfRedis) }

func compareFamilies(t *testing.T, server string, families map[string]string) {
	t.Parallel()
	theirs := e2e.StartRedisAs(t, server)
	ours := startSite(t, lab.Config{Nodes: 3, Groups: 1, Plain: true})
	for _, name := range slices.Sorted(maps.Keys(families)) {
		t.Run(name, func(t *testing.T) {
			for seed := range *seeds {
				compareScript(t, ours, theirs, seed, forms.Draw(seed, time.Now(), families[name]))
			}
		})
	}
}

// A site is the addresses of the leader of a cluster of one group, which the seeds use by turns.
type site []string

func startSite(t *testing.T, config lab.Config) site {
	leader := e2e.LeaderOf(t, e2e.StartSteadyCluster(t, config), "{t}")
	if config.Plain {
		return site{leader.Addr, leader.Addr, leader.Plain}
	}
	return site{leader.Addr}
}

func compareScript(t *testing.T, ours site, theirs string, seed uint64, script [][]string) {
	got, want := converse(t, ours[seed%uint64(len(ours))], seed, script), converse(t, theirs, seed, script)
	var queued [][]string
	for i, command := range script {
		if !sameReply(withoutLua(command), queued, got[i], want[i]) {
			t.Fatalf("seed %d: %q got\n%v, and not\n%v, after\n%s", seed, command, got[i], want[i], lines(script[:i]))
		}
		if want[i].text == "QUEUED" {
			queued = append(queued, withoutLua(command))
		} else {
			queued = nil
		}
	}
}

func lines(script [][]string) (text []byte) {
	for _, command := range script {
		text = fmt.Appendf(text, "%q\n", command)
	}
	return text
}

// converse empties the keys and sends a script. The seed chooses the protocol and the depth of the pipeline.
// A read that follows a write in a pipeline sees the leader's uncommitted view, and any other sees the committed one.
func converse(t *testing.T, addr string, seed uint64, script [][]string) (replies []reply) {
	conn := e2e.Connect(t, addr)
	defer conn.Close()
	in := bufio.NewReader(conn)
	start := [][]string{{"HELLO", fmt.Sprint(2 + seed%2)}, strings.Fields("DEL {t}a {t}b {t}/\x00 {t}1 {t}2 {t}3 {t}4 {t}5")}
	depth := []int{5, 30, 1000, 1000, 1000}[seed%5]
	for pipeline := range slices.Chunk(append(start, script...), depth) {
		var out []byte
		for _, command := range pipeline {
			out = resp.AppendCommand(out, command...)
		}
		_, err := conn.Write(out)
		e2e.NoError(t, err)
		for range pipeline {
			replies = append(replies, readReply(t, in))
		}
	}
	return replies[len(start):]
}

// A reply keeps every distinction of the wire format, which a client's reader does not.
type reply struct {
	kind  byte
	text  string // This is a string, or else the rest of the first line.
	null  bool
	items []reply
}

func readReply(t *testing.T, in *bufio.Reader) reply {
	line, err := in.ReadString('\n')
	e2e.NoError(t, err)
	r := reply{kind: line[0], text: line[1 : len(line)-2], null: line == "$-1\r\n"}
	n, _ := strconv.Atoi(r.text)
	if (r.kind == '$' || r.kind == '=') && !r.null {
		text := make([]byte, n+2)
		_, err = io.ReadFull(in, text)
		e2e.NoError(t, err)
		r.text = string(text[:n])
	}
	for range n * map[byte]int{'*': 1, '~': 1, '%': 2}[r.kind] {
		r.items = append(r.items, readReply(t, in))
	}
	return r
}

func (r reply) String() string {
	switch {
	case r.null:
		return "null"
	case r.items != nil:
		return fmt.Sprintf("%c%v", r.kind, r.items)
	}
	return fmt.Sprintf("%c%q", r.kind, r.text)
}

// sameReply allows for what Redis leaves open: the order of what has none, and the passing of time.
func sameReply(command []string, queued [][]string, got, want reply) bool {
	if command[0] == "EXEC" && want.items != nil && len(got.items) == len(want.items) {
		for i := range want.items {
			if !sameReply(queued[i], nil, got.items[i], want.items[i]) {
				return false
			}
		}
		return got.kind == want.kind
	}
	if name := command[0]; slices.Contains([]string{"HTTL", "HPTTL", "HEXPIRETIME", "HPEXPIRETIME"}, name) && want.items != nil {
		return slices.EqualFunc(got.items, want.items, func(a, b reply) bool { return sameReply([]string{name[1:]}, nil, a, b) })
	}
	slack := map[string]int{"TTL": 10, "PTTL": 10_000, "EXPIRETIME": 10, "PEXPIRETIME": 10_000}[command[0]]
	ours, _ := strconv.Atoi(got.text)
	theirs, _ := strconv.Atoi(want.text)
	if slack > 0 && theirs > 0 {
		return got.kind == want.kind && ours-slack <= theirs && theirs-slack <= ours
	}
	if command[0] == "XINFO" || command[0] == "XPENDING" {
		forgiveTimes(got, want, command[0] == "XPENDING" && len(command) > 3)
	}
	return canonical(command, got) == canonical(command, want)
}

// forgiveTimes gives a description of a stream the wanted one's times, where they are within ten seconds. It does the same for the
// size of the radix tree, which Tappet lacks. A list of deliveries has a time as the last item but one of each.
func forgiveTimes(got, want reply, deliveries bool) {
	forgive := func(ours *reply, theirs reply) {
		a, _ := strconv.Atoi(ours.text)
		b, _ := strconv.Atoi(theirs.text)
		if ours.kind == ':' && min(a, b) >= 0 && max(a-b, b-a) < 10_000 {
			ours.text = theirs.text
		}
	}
	var label string
	for i := range min(len(got.items), len(want.items)) {
		ours, theirs := &got.items[i], want.items[i]
		switch n := len(theirs.items); {
		case deliveries && len(ours.items) == n:
			forgive(&ours.items[n-2], theirs.items[n-2])
		case slices.Contains([]string{"idle", "inactive", "seen-time", "active-time", "radix-tree-nodes"}, label):
			forgive(ours, theirs)
		default:
			forgiveTimes(*ours, theirs, label == "pending")
		}
		label = theirs.text
	}
}

func canonical(command []string, r reply) string {
	switch name := command[0]; name {
	case "HKEYS", "HVALS", "SMEMBERS", "SUNION", "SINTER", "SDIFF", "SPOP", "SRANDMEMBER":
		sortRuns(r.items, false)
	case "HGETALL", "HRANDFIELD", "ZRANDMEMBER":
		sortRuns(r.items, len(command) != 3)
	case "SCAN", "SSCAN", "HSCAN", "ZSCAN":
		bare := name[0] == 'S' || slices.Contains(command, "NOVALUES") || slices.Contains(command, "NOSCORES")
		if len(r.items) == 2 {
			sortRuns(r.items[1].items, !bare)
		}
	}
	if command[0][0] == 'Z' { // Tappet has no negative zero among its scores.
		return strings.ReplaceAll(r.String(), `"-0"`, `"0"`)
	}
	return r.String()
}

// sortRuns sorts members, each together with the value that follows it if they are paired.
func sortRuns(items []reply, paired bool) {
	size := 1
	if paired && len(items) > 0 && items[0].items == nil {
		size = 2
	}
	runs := slices.SortedFunc(slices.Chunk(items, size), func(a, b []reply) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	copy(items, slices.Concat(runs...))
}

// Clients route a command by its first key, and a user's role goes by whether it writes.
func TestCommandsAreDescribedAsInValkey(t *testing.T) {
	t.Parallel()
	valkey := e2e.StartRedisAs(t, valkeyServer)
	askValkey := func(name string) resp.Value {
		found, err := e2e.AskNode(t, valkey, "COMMAND", "INFO", name)
		e2e.NoError(t, err)
		return found.Items[0]
	}
	describe := func(info resp.Value) string {
		writes := slices.ContainsFunc(info.Items[2].Items, func(flag resp.Value) bool { return flag.Text == "write" })
		return fmt.Sprintf("arity %d, writes %t", info.Items[1].Int, writes)
	}
	for _, ours := range e2e.AskLeader(t, e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1}), "COMMAND").Items {
		name, firstKey := ours.Items[0].Text, ours.Items[3].Int
		theirs := askValkey(name)
		if theirs.Kind == resp.Null || firstKey == 0 || strings.HasPrefix(name, "eval") || name == "fcall" { // Valkey decides that for each script.
			continue
		}
		if name == "xgroup" { // Valkey gives the flags to each subcommand.
			theirs.Items[2] = askValkey("xgroup|create").Items[2]
		}
		if describe(ours) != describe(theirs) || theirs.Items[3].Int != 0 && theirs.Items[3].Int != firstKey {
			t.Errorf("%s is described as %v, and by Valkey as %v", name, ours.Items[1:4], theirs.Items[1:4])
		}
	}
}
