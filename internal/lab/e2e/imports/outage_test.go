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

// B3076.
func TestAFollowerOutlastsASlowScriptOfItsSource(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey, "--busy-reply-threshold", "10")
	source, slow := connect(t, resp.Dialer{}, addr), connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.run("SET seat held")
	f := follow(t, c, addr)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = slow.Do(t.Context(), "EVAL", "while true do end", "0") // It is killed.
	}()
	f.await("BUSY")
	source.run("SCRIPT KILL")
	<-ended
	source.run("SET seat sold")
	e2e.NoError(t, f.finish())
	target.await("sold", "GET", "seat")
}
