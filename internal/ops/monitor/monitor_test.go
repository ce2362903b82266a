package monitor

import (
	"errors"
	"fmt"
	"math"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front"
)

// sampleOf describes a cluster in cells of five, as its last node sees it.
func sampleOf(nodes, groups int, down ...placement.NodeID) Sample {
	s := Sample{Self: placement.NodeID(nodes), Cluster: cluster.Overview{Cluster: "example"}}
	for i := range nodes {
		addrs := placement.Addrs{Client: fmt.Sprintf("10.0.%d.%d:7001", i/250, i%250), HTTP: fmt.Sprintf("10.0.%d.%d:8001", i/250, i%250)}
		n := placement.Node{ID: placement.NodeID(i + 1), Name: fmt.Sprint("n", i+1), Cell: i/5 + 1, Addrs: addrs}
		s.Cluster.Nodes = append(s.Cluster.Nodes, cluster.NodeOverview{Node: n, Up: true, Load: cluster.Load{Known: true}})
	}
	for _, id := range down {
		s.Cluster.Nodes[id-1].Up = false
	}
	for id := range groups + 1 {
		g := cluster.GroupOverview{ID: placement.GroupID(id), Slots: fmt.Sprint(4*id, "-", 4*id+3), Load: cluster.Load{Known: true, PerSecond: float32(id * 7919 % 1000)}}
		for i := range 5 {
			n := &s.Cluster.Nodes[id%(nodes/5)*5+(id/(nodes/5)+i)%5]
			if g.Members = append(g.Members, n.ID); n.Up && g.Leader == 0 {
				g.Leader, n.Leads, n.Load.PerSecond = n.ID, n.Leads+1, n.Load.PerSecond+g.Load.PerSecond
			}
			if !n.Up {
				g.Lacks = append(g.Lacks, n.ID)
			}
		}
		g.Commits, g.Spare = len(g.Lacks) <= 2, max(0, 2-len(g.Lacks))
		s.Cluster.Groups = append(s.Cluster.Groups, g)
	}
	s.Node.Groups = []group.Status{{Status: consensus.Status{Group: 1, Serving: true}}}
	s.Node.Disk = engine.Space{FreeBytes: 50e9, SizeBytes: 100e9}
	s.CertificateEnds = time.Now().AddDate(1, 0, 0)
	s.Usage = front.Usage{Commands: map[string]front.Tally{"get": {Calls: 1}}, Users: map[string]front.Tally{"app": {Calls: 1}}}
	return s
}

// allUpBut describes five nodes that are up, whose leaders all say the same.
func allUpBut(m consensus.Margin) Sample {
	s := sampleOf(5, 60)
	for i := range s.Cluster.Groups {
		s.Cluster.Groups[i].Margin = m
	}
	return s
}

var (
	twoAiling   = consensus.Margin{Commits: true, Lacks: []placement.NodeID{1, 2}}
	threeAiling = consensus.Margin{Lacks: []placement.NodeID{1, 2, 3}}
)

func get(s Sample, path string) (status int, body string) {
	response := httptest.NewRecorder()
	unready := func() error { return s.Unready }
	New(func() Sample { return s }, unready, unready).ServeHTTP(response, httptest.NewRequest("GET", path, nil))
	return response.Code, response.Body.String()
}

func TestPageSaysWhatIsWrong(t *testing.T) {
	with := func(change func(*Sample)) Sample {
		s := sampleOf(5, 60)
		change(&s)
		return s
	}
	for want, s := range map[string]Sample{
		"All is well": sampleOf(5, 60),
		"Node n2 is down. Every group still serves.":        sampleOf(5, 60, 2),
		"Nodes n1 and n2 are down.":                         sampleOf(5, 60, 1, 2),
		"One more failure would stop groups 0, 1":           sampleOf(5, 60, 1, 2),
		"One more failure would stop groups":                allUpBut(twoAiling),
		"Nodes n1 and n2 are ailing":                        allUpBut(twoAiling),
		">0 of 60</b> groups serving":                       allUpBut(threeAiling),
		"Group 7 cannot serve some keys":                    with(func(s *Sample) { s.Cluster.Groups[7].KeysStuck = true }),
		"The controller has stopped":                        with(func(s *Sample) { s.Cluster.Groups[0].ControllerStuck = true }),
		"Group 7 refuses writes that have tokens":           with(func(s *Sample) { s.Cluster.Groups[7].RefusesTokens = true }),
		"Group 7 refuses commands that need the time":       with(func(s *Sample) { s.Cluster.Groups[7].DisputesTime = true }),
		"Group 7 refuses writes that add data":              with(func(s *Sample) { s.Cluster.Groups[7].OutOfMemory = true }),
		"is being restored":                                 with(func(s *Sample) { s.Cluster.Groups[7].Restoring = true }),
		"disk has only 9.0 GB free":                         with(func(s *Sample) { s.Node.Disk.FreeBytes = 9e9 }),
		"disk is full":                                      with(func(s *Sample) { s.Node.Disk.FreeBytes = 0 }),
		"Groups 1, 2, 3, 4, 5, 6 and 54 more cannot commit": sampleOf(5, 60, 1, 2, 3),
		"It may be the one that is cut off":                 sampleOf(5, 60, 1, 2, 3, 4),
		"This node serves no data yet: it is starting.":     {Unready: errors.New("it is starting")},
		"Group 7 cannot commit":                             with(func(s *Sample) { s.Cluster.Groups[7].Condition = group.Condition{} }),
		"so nodes cannot join or leave":                     with(func(s *Sample) { s.Cluster.Groups[0].Condition = group.Condition{} }),
		"has used 95% of its memory limit":                  with(func(s *Sample) { s.Node.Bytes, s.MemoryBytesMax = 95, 100 }),
		"is at its memory limit":                            with(func(s *Sample) { s.Node.Bytes, s.MemoryBytesMax = 100, 100 }),
		"In group 1, this node waits to catch up.":          with(func(s *Sample) { s.Node.Groups[0].Waiting = "to catch up" }),
		"&lt;script&gt; is down":                            with(func(s *Sample) { s.Cluster.Nodes[0].Name, s.Cluster.Nodes[0].Up = "<script>", false }),
	} {
		status, page := get(s, "/")
		if status != 200 || !strings.Contains(page, want) || want != "All is well" && strings.Contains(page, "All is well") {
			t.Errorf("want %q, got status %d and %q", want, status, regexp.MustCompile(`class="problem .*`).FindAllString(page, -1))
		}
	}
}

func TestMetricsRepeatWhatLeadersSay(t *testing.T) {
	for _, c := range []struct {
		sample                 Sample
		stopped, atRisk, spare int
	}{
		{sampleOf(5, 60), 0, 0, 2},
		{sampleOf(5, 60, 2), 0, 0, 1},
		{allUpBut(twoAiling), 0, 61, 0},
		{allUpBut(threeAiling), 61, 61, -1},
		{allUpBut(consensus.Margin{}), 61, 61, -1}, // as a node that is cut off has it
	} {
		_, metrics := get(c.sample, "/metrics")
		for name, want := range map[string]int{`groups{state="stopped"}`: c.stopped, "groups_at_risk": c.atRisk, "spare_nodes": c.spare} {
			if line := fmt.Sprintf("\ntappet_cluster_%s %d\n", name, want); !strings.Contains(metrics, line) {
				t.Errorf("with %+v, there is no %q", c.sample.Cluster.Groups[1].Condition, line)
			}
		}
	}
}

// To look at this page, name a file for it in TAPPET_TEST_PAGE.
func TestPageStaysShortAtAThousandNodes(t *testing.T) {
	down := []placement.NodeID{17, 301, 302, 303, 640, 641, 777, 950}
	_, page := get(sampleOf(1000, 4096, down...), "/")
	if name := os.Getenv("TAPPET_TEST_PAGE"); name != "" {
		os.WriteFile(name, []byte(page), 0o600)
	}
	if rows, lines := strings.Count(page, "<tr>"), strings.Count(page, `class="problem `); rows > 20 || lines > 5 || len(page) > 400<<10 {
		t.Errorf("%d rows, %d problems and %d bytes", rows, lines, len(page))
	}
	for _, id := range down {
		if !strings.Contains(page, fmt.Sprintf(`>n%d</a><td class="tone stopped">down`, id)) {
			t.Errorf("the table lacks n%d, which is down", id)
		}
	}
}

func BenchmarkPageOfAThousandNodes(b *testing.B) {
	s := sampleOf(1000, 4096)
	for b.Loop() {
		get(s, "/")
	}
}

func TestReadinessGivesItsReason(t *testing.T) {
	s := Sample{Unready: errors.New("group 3 has no leader")}
	if status, body := get(s, "/readyz"); status != 503 || !strings.Contains(body, "group 3") {
		t.Errorf("/readyz: %d %q", status, body)
	}
	if status, _ := get(s, "/healthz"); status != 200 {
		t.Errorf("/healthz: %d", status)
	}
}

func TestTrendCoversOnlyWhatIsRecent(t *testing.T) {
	var trend trend
	var s Sample
	now := time.Now()
	for i := range 1000 {
		bucket := len(front.WaitBounds) // slow, until the last
		if i == 999 {
			bucket = 2 // 0.5 to 1 ms
		}
		s.Clients.Writes.Buckets[bucket] += 200
		s.Clients.Writes.Count += 200
		now = now.Add(pointEvery)
		trend.add(now, s.Clients, cluster.Load{})
	}
	p := trend.latest()
	if p.writes != 100 || math.Abs(p.writeP99-0.995) > 1e-9 || !math.IsNaN(p.readP99) || len(trend.points) != 301 {
		t.Errorf("%d points, the last %+v", len(trend.points), p)
	}
}

const alerts = "../../../deploy/alerts.yml"

func TestAlertsUseMetricsThatExist(t *testing.T) {
	_, metrics := get(withStandby(withArchive(time.Second), time.Second), "/metrics")
	rules, err := os.ReadFile(alerts)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`tappet_\w+`).FindAllString(string(rules), -1) {
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(metrics) {
			t.Errorf("no metric is called %s", name)
		}
	}
}

func TestPromtoolAcceptsMetricsAndAlerts(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	_, metrics := get(withStandby(withArchive(time.Second), time.Second), "/metrics")
	for _, args := range [][]string{{"check", "metrics"}, {"check", "rules", alerts}, {"test", "rules", "testdata/alerts_test.yml"}} {
		cmd := exec.Command("promtool", args...)
		cmd.Stdin = strings.NewReader(metrics)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", args, err, out)
		}
	}
}
