package front

import (
	"bytes"
	"errors"
	"hash/maphash"
	"time"

	"github.com/harrowgate/tappet/internal/core/access"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

// This file has what a node does for the forwarders that are its clients.

// runBatch submits a resp.Batch. It has no place in the connection's pipeline: the forwarder keeps each of its own
// clients in order, and one client's setback must not turn away the requests of another.
func (c *conn) runBatch(p *command.Parsed) error {
	digits, label, _ := bytes.Cut(p.Args[2], []byte(" "))
	n, ok := resp.ParseInt(digits)
	if !ok || n < 0 || n > int64(resp.BatchModeMax) {
		return command.ErrSyntax
	}
	rest, number, seal := cutNumber(p.Args[4:])
	blocking, ok := parseTry(resp.BatchMode(n), rest)
	if !ok {
		return command.ErrSyntax
	}
	mode := resp.BatchMode(n)
	if mode&resp.AsReader != 0 && c.rights.Role != security.ReadOnly {
		return resp.ErrNoReader
	}
	k := c.newCall()
	k.version, k.Transaction, k.Reply.RESP3 = resp.Exact, mode&resp.AsTransaction != 0, mode&resp.ForRESP3 != 0
	k.Slot, k.Token, k.First = placement.Slot(p.Keys[0]), p.Token, p.First
	if mode&resp.InDatabase != 0 {
		k.Slot = placement.DatabaseAt(k.Slot).Slot(p.Keys[0])
	}
	blocking.Confirms = len(label) > 0
	// A proxy of an earlier release sends no number, and would show the life to its client. A client that keeps its token may always fetch its items.
	blocking.TellsLife = blocking.HasForwardersToken() && number > 0
	k.Joined, k.Blocking = mode&resp.Joined != 0, blocking
	err := k.Decode(p.Args[3], transactionArgumentsMax, &c.loop.unpacked, func(b *command.Batch, row *command.Row, args [][]byte) error {
		// A read ignores its token. That would be wrong for a resend, whose sender may have had another role at first.
		if row.Flags&command.Scripted != 0 && (b.First || mode&resp.AsReader != 0) {
			row = commands[row.Name].forRole(c.rights.Role).Row
		}
		if denial := c.policy.Check(row, args); denial != nil {
			return denial
		}
		return c.loop.add(b, row, args)
	})
	if needed := roleFor(k.Flags()); needed > c.rights.Role {
		err = access.DenyCommand(command.Forwarded, "this command needs a user who is %s, and this one is %s", needed, c.rights.RoleName())
	}
	if denial, denied := errors.AsType[*access.Denial](err); denied {
		c.actor().onBehalfOf(string(label[:min(len(label), labelBytesMax)])).refused(denial, "toplevel")
	}
	if err != nil {
		k.release()
		return err
	}
	k.relayFor(label)
	k.takeSeal(seal)
	if more := k.Len() - 1; more > 0 {
		c.loop.commands.Add(uint64(more))
	}
	if c.submit(k, max(k.Len(), 1)); k == c.tail && !k.done && !c.server.isPlain() { // Any other keeps its place.
		k.number = number
	}
	return nil
}

// cutNumber takes a batch's number and seal, if it has those, from the end of its arguments.
func cutNumber(args [][]byte) (rest [][]byte, number int64, seal []byte) {
	if last := len(args) - 1; last >= 0 && len(args[last]) > 0 && args[last][0] == resp.NumberKind {
		digits, seal, _ := bytes.Cut(args[last][1:], []byte(" "))
		if number, ok := resp.ParseInt(digits); ok && number > 0 {
			return args[:last], number, seal
		}
	}
	return args, 0, nil
}

// session names the connection that the store holds a slow request against. For a forwarder's script, that is the connection of its client.
func (k *call) session() uint64 {
	if k.relayedFor == "" || k.Flags()&command.Scripted == 0 || k.conn.server.isPlain() {
		return k.conn.session
	}
	const forwarded = 1 << 46 // No connection's own is so large, and a slot still fits beside it.
	return forwarded | (k.conn.session+maphash.String(labelSeed, k.relayedFor))%forwarded
}

var labelSeed = maphash.MakeSeed()

// parseTry takes the arguments that follow a batch's commands.
func parseTry(mode resp.BatchMode, args [][]byte) (_ command.Blocking, ok bool) {
	b := command.Blocking{InTries: true, KeepsToken: mode&resp.KeepsToken != 0}
	if len(args) == 0 {
		return b, true
	}
	micros, ok := resp.ParseInt(args[0])
	b.Elapsed = time.Duration(micros) * time.Microsecond
	b.TryUntil = b.Elapsed + resp.TryMax
	return b, ok && len(args) == 1 && 0 <= micros && micros < reply.Forever.Microseconds()
}

func (s *Server) disputesTime() bool { return s.config.DisputesTime != nil && s.config.DisputesTime() }

func (c *conn) appendGreeting(b []byte) []byte {
	s := c.server
	if !c.clusterChecked {
		return resp.AppendError(b, errNoCluster)
	}
	g := resp.Greeting{Cluster: c.shownID(), Plain: s.config.PlainAddr, UnixMilli: s.config.TokenTime().UnixMilli(), TakesNumbers: !s.isPlain()}
	g.Guessed = s.config.GuessesTime != nil && s.config.GuessesTime()
	g.Disputed = s.disputesTime()
	if s.config.Users != nil {
		g.Role, g.Patience = c.rights.Permissions(), c.rights.Patience
	}
	return g.Append(b)
}
