package tools

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// Go ends with status 2 after a panic or a fatal error, as it does on this signal.
func TestTheServiceIsNotRestartedAfterACrash(t *testing.T) {
	known.Bug(t, 22, `RestartPreventExitStatus`)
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
}
