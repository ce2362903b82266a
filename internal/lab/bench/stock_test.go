package bench

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
)

// Without a limit, a request for a lost machine spent all its time dialling, and was never sent elsewhere.
func TestStockClientGivesUpADialInTime(t *testing.T) {
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		if deadline, ok := ctx.Deadline(); !ok || time.Until(deadline) > time.Second {
			t.Error("a dial may last over a second")
		}
		return nil, errors.New("nobody is there")
	}
	if _, err := dialStock(Job{Addrs: []string{"lost:7001"}, Connections: 1}, dial, resp.Dialer{}, tappetDialect); err == nil {
		t.Error("connected to nobody")
	}
}
