package lean

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// A Range is some slots, and the address that leads them.
type Range struct {
	placement.SlotRange
	Addr string
}

// AskLeaders returns what the first of the addresses that answers knows of the slots. A store that is no cluster leads them all.
func AskLeaders(ctx context.Context, access resp.Dialer, addrs ...string) (ranges []Range, err error) {
	for _, addr := range addrs {
		var conn *resp.Conn
		if conn, err = access.Dial(ctx, addr); err != nil {
			continue
		}
		ranges, err = leadersAt(ctx, conn, addr)
		if conn.Close(); err == nil {
			break
		}
	}
	return ranges, err
}

func leadersAt(ctx context.Context, conn *resp.Conn, addr string) (ranges []Range, _ error) {
	table, err := conn.Do(ctx, "CLUSTER", "SLOTS")
	if errors.Is(err, resp.ServerError(resp.NoClusterSupport)) {
		return []Range{{placement.SlotRange{Last: placement.Slots - 1}, addr}}, nil
	}
	if err == nil && len(table.Items) == 0 {
		return nil, fmt.Errorf("%s knows no leader of any slot", addr)
	}
	for _, r := range table.Items {
		slots, leader := placement.SlotRange{First: uint16(r.Items[0].Int), Last: uint16(r.Items[1].Int)}, r.Items[2].Items
		ranges = append(ranges, Range{slots, net.JoinHostPort(leader[0].Text, strconv.FormatInt(leader[1].Int, 10))})
	}
	return ranges, err
}
