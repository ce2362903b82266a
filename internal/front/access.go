package front

import (
	"iter"
	"sync/atomic"

	"github.com/harrowgate/tappet/internal/core/access"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/pubsub"
	"github.com/harrowgate/tappet/internal/listen"
	"github.com/harrowgate/tappet/internal/net/auditlog"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

// This file decides whether a user may send a command. A row says what role it needs, and command.Policy has the rule for keys and channels.

// deniedTo returns the flags of the commands that a role may not run.
func deniedTo(role security.Role) command.Flags {
	switch role {
	case security.Admin:
		return 0
	case security.ReadWrite:
		return command.Admin
	}
	return command.Admin | command.Write
}

// roleFor returns the least role that may run commands with these flags.
func roleFor(flags command.Flags) security.Role {
	role := security.ReadOnly
	for flags&deniedTo(role) != 0 {
		role++
	}
	return role
}

// A standing is what a user may do, in the words of package security and in those of the store.
type standing struct {
	rights security.Rights
	policy *command.Policy
}

func newStanding(user string, rights security.Rights) standing {
	return standing{rights, &command.Policy{User: user, Denied: deniedTo(rights.Role), Limits: rights.Limits}}
}

// checkRole returns why the user may not send a command, whatever its arguments are. An EXEC needs the flags of all that is queued.
func (s *standing) checkRole(cmd *row, p *command.Parsed, queued command.Flags) *access.Denial {
	needed := max(cmd.role, roleFor(p.Row.Flags|queued))
	if p.Row.Name == command.Forwarded {
		needed = security.ReadOnly // It may have a token and yet only read. runBatch goes by its commands.
	}
	if needed <= s.rights.Role || cmd.role == security.Nobody || cmd.use != nil && s.rights.Duty != security.NoDuty {
		return nil
	}
	return s.roleTooLow(cmd.Name, needed.String())
}

func (s *standing) roleTooLow(name, needed string) *access.Denial {
	return access.DenyCommand(name, "the '%s' command needs a user who is %s, and this one is %s", name, needed, s.rights.RoleName())
}

// checkArguments is for a command that has been parsed without an error.
func (s *standing) checkArguments(cmd *row, p *command.Parsed) *access.Denial {
	switch {
	case s.rights.Limits == nil:
	case cmd.needsAllKeys && !s.rights.Limits.AllowsAllKeys():
		return access.DenyCommand(cmd.Name, "the '%s' command needs a user who may read every key", cmd.Name)
	case cmd.subscribes != nil:
		return s.checkSubscription(cmd.Name, p.Args[1:])
	}
	return s.policy.Check(p.Row, p.Args)
}

// checkSubscription lets any user unsubscribe. LISTEN has its topics checked as it reads them.
func (s *standing) checkSubscription(name string, topics [][]byte) *access.Denial {
	for kind := range pubsub.TopicKinds {
		if name != kind.Prefix()+"subscribe" {
			continue
		}
		for _, topic := range topics {
			if !allowsTopic(s.rights.Limits, pubsub.Topic{Kind: kind, Name: string(topic)}) {
				return access.DenyName(name, access.Channel, topic)
			}
		}
	}
	return nil
}

func allowsTopic(limits *access.Limits, t pubsub.Topic) bool {
	switch {
	case limits == nil:
		return true
	case t.Kind == pubsub.Pattern:
		return limits.AllowsChannelPattern([]byte(t.Name))
	}
	return limits.AllowsChannel([]byte(t.Name))
}

func allowsTopics(rights security.Rights, topics iter.Seq[pubsub.Topic]) bool {
	if rights.Limits != nil {
		for t := range topics {
			if !allowsTopic(rights.Limits, t) {
				return false
			}
		}
	}
	return rights.Role != security.Nobody
}

// mayHear is for a topic that a forwarder's LISTEN asks for.
func (c *conn) mayHear(t pubsub.Topic) error {
	if allowsTopic(c.rights.Limits, t) {
		return nil
	}
	return c.deny(access.DenyName(listen.Command, access.Channel, []byte(t.Name)))
}

// authorize returns why the connection may not send the command.
func (c *conn) authorize(cmd *row, p *command.Parsed, wellFormed bool) error {
	denial := c.checkRole(cmd, p, c.txn.flagsAt(p.Row))
	switch {
	case denial != nil || !wellFormed:
	case c.rights.Limits == nil && p.Row.Flags&command.Scripted == 0:
		return nil
	case c.inMulti() && isExec(p.Row): // The user's limits may have changed since the commands were queued.
		denial = c.policy.CheckBatch(&c.txn.Batch)
	default:
		if denial = c.checkArguments(cmd, p); denial == nil && command.FlushesScripts(p.Row, p.Args) {
			c.actor().record(auditlog.Event{Kind: auditlog.Flush, Command: "script|flush", Routine: true})
		}
	}
	return c.deny(denial)
}

// deny records a refusal, if there is one, and returns the error for its client.
func (c *conn) deny(denial *access.Denial) error {
	switch {
	case denial == nil:
		return nil
	case c.rights.Role == security.Nobody: // It has sent RESET.
		return resp.ServerError(errNoAuth)
	case c.inMulti():
		c.actor().refused(denial, "multi")
	default:
		c.actor().refused(denial, "toplevel")
	}
	return denial
}

// setRights is for a new login, and for a change to the users.
func (c *conn) setRights(rights security.Rights) {
	c.standing = newStanding(c.login.Name(), rights)
	c.policy.Witness = c.actor().witness
}

// policyFor returns the policy of a call that is about to be submitted. The store records what it refuses a script or a SORT, and a script's flush.
// So such a call has its own policy if the record needs a forwarder's client, or if the reply may have to wait for the record.
func (c *conn) policyFor(k *call) *command.Policy {
	isAdmin := c.rights.Role == security.Admin
	if c.rights.Limits == nil && !c.server.config.Audit.HasFile() || k.relayedFor == "" && !isAdmin || !k.FindsKeys() {
		return c.policy
	}
	own, who, flushed := *c.policy, c.actor().onBehalfOf(k.relayedFor), new(atomic.Bool)
	who.database, k.awaitsRecord = int(k.Database()), flushed.Load
	flushed.Store(isAdmin && k.mayHaveRun()) // A repeat does not run again, and its first attempt may still lack its line.
	own.Witness = func(row *command.Row, denial *access.Denial) error {
		err := who.witness(row, denial)
		if denial == nil && err == nil {
			flushed.Store(true)
		}
		return err
	}
	return &own
}
