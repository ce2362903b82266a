package tools

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// Go ends with status 2 after a panic or a fatal error, as it does on this signal.
func TestTheServiceIsRestartedAfterACrash(t *testing.T) {
	t.Parallel()
	node := exec.Command(e2e.Binary, e2e.LoneArgs(t)...)
	log, err := node.StderrPipe()
	e2e.NoError(t, err)
	e2e.NoError(t, node.Start())
	log.Read(make([]byte, 1)) // it runs
	e2e.NoError(t, node.Process.Signal(syscall.SIGABRT))
	io.Copy(io.Discard, log)
	node.Wait()

	unit, err := os.ReadFile("../../../../deploy/tappet.service")
	e2e.NoError(t, err)
	status := fmt.Sprint(node.ProcessState.ExitCode())
	for _, line := range regexp.MustCompile(`(?m)^RestartPreventExitStatus=(.*)`).FindAllStringSubmatch(string(unit), -1) {
		if slices.Contains(strings.Fields(line[1]), status) {
			t.Errorf("a node that crashes ends with status %s, and the unit has %s", status, line[0])
		}
	}
	for _, line := range []string{"Restart=always", "StartLimitIntervalSec=0"} {
		if !slices.Contains(strings.Split(string(unit), "\n"), line) {
			t.Errorf("without %s, a node may be left down", line)
		}
	}
}

// A reboot empties /run, and Docker would make what is missing there as root.
func TestTheContainerIsStartedWithItsOwnWitnessAfterAReboot(t *testing.T) {
	t.Parallel()
	find := func(file, pattern string) []string {
		text, err := os.ReadFile("../../../../" + file)
		e2e.NoError(t, err)
		match := regexp.MustCompile(pattern).FindStringSubmatch(string(text))
		if match == nil {
			t.Fatalf("%s has nothing like %s", file, pattern)
		}
		return match[1:]
	}
	user := find("Dockerfile", `USER (\d+):(\d+)`)
	recipe := find("docs/service.md", `(?s)(deploy/\S+) /etc/tmpfiles.d/.*docker run -d --restart unless-stopped .*?src=(/run/\S+),dst=/witness`)
	find(recipe[0], fmt.Sprintf(`(?m)^d %s 0700 %s %s -$`, recipe[1], user[0], user[1]))
}

// Or else it would join again, unasked, a second after its directory was deleted.
func TestTheServiceLeavesARemovedNodeDown(t *testing.T) {
	t.Parallel()
	c, err := lab.Start(t.Context(), lab.Config{Binary: e2e.Binary, Dir: t.TempDir(), Nodes: 4, Groups: 1})
	e2e.NoError(t, err)
	defer c.Close()
	leaving := c.Nodes[1]
	_, err = c.Tappet(t.Context(), "node", "remove", c.Nodes[0].Addr, leaving.Name)
	e2e.NoError(t, err)
	_ = leaving.Await(t.Context(), func(context.Context) error { return errors.New("it still runs") })

	unit, err := os.ReadFile("../../../../deploy/tappet.service")
	e2e.NoError(t, err)
	status := regexp.MustCompile(`ended with exit status (\d+)`).FindStringSubmatch(fmt.Sprint(c.Crashed()))
	if status == nil || !strings.Contains(string(unit), "\nRestartPreventExitStatus="+status[1]+"\n") {
		t.Errorf("the unit would start it again: %v", c.Crashed())
	}
}

// The later steps give the nodes no new users, so the new directory must have the ones that they know.
func TestTheDocumentedMoveToANewAuthorityKeepsItsUsers(t *testing.T) {
	t.Parallel()
	doc, err := os.ReadFile("../../../../docs/security.md")
	e2e.NoError(t, err)
	step := regexp.MustCompile("(?s)To move to a new authority.*?`(.*?)`").FindSubmatch(doc)[1]
	sh := exec.Command("sh", "-ec", `tappet() { "$0" "$@"; }; tappet credentials new secrets localhost
		`+strings.Replace(string(step), "HOST…", "localhost", 1)+`
		diff secrets/node/users fresh/node/users; diff -r secrets/logins fresh/logins`, e2e.Binary)
	sh.Dir = t.TempDir()
	if out, err := sh.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
