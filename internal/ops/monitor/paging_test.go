package monitor

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Nothing at all is served in either case, so some alert must page.
func TestAClusterThatHasStoppedWhollyPages(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	rules, err := filepath.Abs(alerts)
	if err != nil {
		t.Fatal(err)
	}
	for name, series := range map[string]string{
		"one of two clusters, each with its job, is dead": `
      - {series: 'up{job="test", instance="a"}', values: '1x30'}
      - {series: 'tappet_ready{job="test", instance="a"}', values: '1x30'}
      - {series: 'tappet_cluster_groups{job="test", instance="a", state="stopped"}', values: '0x30'}
      - {series: 'up{job="live", instance="b"}', values: '1x9 0x20'}
      - {series: 'tappet_ready{job="live", instance="b"}', values: '1x9 stale'}
      - {series: 'tappet_cluster_groups{job="live", instance="b", state="stopped"}', values: '0x9 stale'}`,
		// Such a node has no tappet_cluster_ series: its volume is not mounted, say, or its disk was full as it started.
		"the only nodes that answer have not loaded a store": `
      - {series: 'up{job="live", instance="a"}', values: '1x30'}
      - {series: 'tappet_ready{job="live", instance="a"}', values: '1x9 0x20'}
      - {series: 'tappet_cluster_groups{job="live", instance="a", state="stopped"}', values: '0x9 stale'}`,
	} {
		t.Run(name, func(t *testing.T) {
			file := filepath.Join(t.TempDir(), "test.yml")
			text := fmt.Sprintf(`rule_files: [%q]
tests:
  - interval: 1m
    input_series:%s
    promql_expr_test:
      - {expr: 'count(ALERTS{severity="page", alertstate="firing"}) > bool 0', eval_time: 25m, exp_samples: [{labels: '{}', value: 1}]}
`, rules, series)
			if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			if out, err := exec.Command("promtool", "test", "rules", file).CombinedOutput(); err != nil {
				t.Errorf("nobody is paged after a quarter of an hour: %s", out)
			}
		})
	}
}
