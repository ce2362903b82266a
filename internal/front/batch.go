package front

import (
	"fmt"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front/resp"
)

// This file has what a node does for the forwarders that are its clients.

// runBatch submits a resp.Batch. It has no place in the connection's pipeline: the forwarder keeps each of its own
// clients in order, and one client's setback must not turn away the requests of another.
func (c *conn) runBatch(p *command.Parsed) error {
	if c.server.isPlain() && !c.server.config.Plain.InNode {
		return resp.ServerError("ERR one proxy cannot be put behind another; give it the addresses of nodes")
	}
	n, ok := resp.ParseInt(p.Args[2])
	if !ok || n < 0 || n > int64(resp.BatchModeMax) {
		return command.ErrSyntax
	}
	mode, k := resp.BatchMode(n), c.newCall()
	k.version, k.Transaction, k.Reply.RESP3 = resp.Exact, mode&resp.AsTransaction != 0, mode&resp.ForRESP3 != 0
	k.Slot, k.Token, k.First = placement.Slot(p.Keys[0]), p.Token, p.First
	k.Joined = mode&resp.Joined != 0
	err := k.Decode(p.Args[3], transactionArgumentsMax, &c.loop.unpacked, c.loop.add)
	if needed := roleFor(k.Flags()); needed > c.role {
		err = fmt.Errorf("NOPERM this command needs a user who is %s, and this one is %s", needed, c.role)
	}
	if err != nil {
		k.release()
		return err
	}
	c.submit(k, max(k.Len(), 1))
	return nil
}

func (c *conn) appendGreeting(b []byte) []byte {
	s := c.server
	if !c.clusterChecked {
		return resp.AppendError(b, errNoCluster)
	}
	g := resp.Greeting{Cluster: s.clusterID(), Plain: s.config.PlainAddr, UnixMilli: s.config.AgreedTime().UnixMilli()}
	if s.config.Users != nil {
		g.Role = c.role.String()
	}
	return g.Append(b)
}
