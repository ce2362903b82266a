package front

import (
	"context"
	"net"
	"strings"

	"github.com/harrowgate/tappet/internal/core/access"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/net/auditlog"
	"github.com/harrowgate/tappet/internal/net/security"
)

// This file tells the audit log what users do. An admin's action is acknowledged only once its line is on the disk.

const errUnrecorded command.Failure = "ERR this process cannot write its audit log, so it empties no database and changes no setting; see its own log for why"

// An actor is a user at an address, as the audit log shows it. Any goroutine may use one.
type actor struct {
	log     *auditlog.Log
	user    string
	address net.Addr
	client  string
	// database is that of a script.
	database int
}

func (c *conn) actor() actor {
	return actor{log: c.server.config.Audit, user: c.login.Name(), address: c.socket.RemoteAddr()}
}

// onBehalfOf takes the label that a forwarder has sent.
func (a actor) onBehalfOf(label string) actor {
	a.client, _, _ = strings.Cut(label, " ")
	return a
}

func (a actor) record(e auditlog.Event) {
	e.User, e.Address, e.Client = a.user, a.address.String(), a.client
	a.log.Record(e)
}

func (a actor) refused(d *access.Denial, context string) {
	a.record(auditlog.Event{Kind: auditlog.Refused, Command: d.Command, Reason: string(d.Reason), Context: context, Object: d.Object})
}

func (a actor) witness(row *command.Row, denial *access.Denial) error {
	switch {
	case denial == nil && a.log.IsFailing():
		return errUnrecorded
	case denial == nil:
		a.record(auditlog.Event{Kind: auditlog.Flush, Command: row.Name, Database: a.database, Context: scriptContext})
	case row == nil:
		a.refused(denial, "toplevel")
	default:
		a.refused(denial, scriptContext)
	}
	return nil
}

const scriptContext = "lua"

// recordLogin notes an attempt, which has failed if the rights are those of Nobody.
func (c *conn) recordLogin(login security.Login, rights security.Rights) {
	who := c.actor()
	who.user = c.server.config.Users().KnownName(login.Name(), auditlog.UnknownUser)
	if rights.Role == security.Nobody {
		who.record(auditlog.Event{Kind: auditlog.LoginFailed, Reason: "auth", Context: "toplevel", Object: "auth"})
	} else if who.log.HasFile() {
		who.record(auditlog.Event{Kind: auditlog.Login})
	}
}

// recordFlush is for a batch that has an Admin command. All are flushes, but for the step that brings a catalog of functions.
func (c *conn) recordFlush(k *call) error {
	if c.server.config.Audit.IsFailing() && !k.mayHaveRun() {
		return errUnrecorded
	}
	for _, row := range k.Rows() {
		if row.Flags&command.Admin != 0 {
			kind := auditlog.Flush
			if row.Name == command.OfferCatalog {
				kind = auditlog.Admin
			}
			if c.server.config.Audit.HasFile() {
				k.awaitsRecord = func() bool { return true }
			}
			c.actor().onBehalfOf(k.relayedFor).record(auditlog.Event{Kind: kind, Command: row.Name, Database: int(k.Database())})
			break
		}
	}
	return nil
}

// mayHaveRun reports whether there may have been an earlier attempt, so that no error may say that nothing was done.
func (k *call) mayHaveRun() bool { return k.HasToken() && !k.First }

// awaitRecords blocks for at most as long as a write may take.
func (a actor) awaitRecords() error {
	ctx, cancel := context.WithTimeout(context.Background(), group.Deadline)
	defer cancel()
	return a.log.Sync(ctx)
}

// answerOnceRecorded is for a call that the store has answered.
func (k *call) answerOnceRecorded() {
	k.awaitsRecord = nil
	who, l := k.conn.actor(), k.conn.loop
	go func() {
		err := who.awaitRecords()
		l.soon(func() {
			if err != nil {
				k.text = k.text[:0]
				k.Refuse(reply.Unrecorded)
			}
			k.Answered(nil)
		})
	}()
}
