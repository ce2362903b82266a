package plain

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// Each package has tests of its own, which here begin just as the first node, which leads, is killed.
func TestTheBookingPackagesForNodeAndPython(t *testing.T) {
	t.Parallel()
	const examples = "../../../../examples/"
	if _, err := os.Stat(examples + "booking-node/node_modules"); err != nil {
		e2e.Missing(t, fmt.Errorf("%w; run npm install there", err))
	}
	if err := exec.Command("/usr/bin/python3", "-c", "import redis").Run(); err != nil {
		e2e.Missing(t, fmt.Errorf("redis-py: %w", err))
	}
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1, MustBeNamed: true})
	url := "TAPPET_URL=" + c.URL(startProxy(t, c).Addr)
	node := e2e.StartProgram(t, "env", url, "node", "--test-reporter=spec", "--test-reporter-destination=stderr", examples+"booking-node/booking.test.js")
	python := e2e.StartProgram(t, "env", url, "/usr/bin/python3", "-B", examples+"booking-python/test_booking.py")
	c.Nodes[0].Kill()
	node()
	python()
}
