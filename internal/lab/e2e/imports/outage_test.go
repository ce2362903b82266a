package imports

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestAnImportKnowsItsOwnCopiesAfterAnOutage(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	connect(t, resp.Dialer{}, addr).run("SET hold ann EX 3600")
	c, _ := startTarget(t, lab.Config{Nodes: 1})
	mustImport(t, c, addr, "1 keys are verified to be equal")
	c.Each((*lab.Node).Kill)
	time.Sleep(6 * time.Second) // The target's time stands still, so the copy will end that much later.
	e2e.Restart(t, c)
	mustImport(t, c, addr, "1 keys are verified to be equal")
	mustImport(t, c, addr, "1 keys have equal values but expire later")
	mustImport(t, c, addr, "It took 0 writes")
}
