package front

import (
	"cmp"
	"strings"

	"github.com/harrowgate/tappet/internal/core/access"
	"github.com/harrowgate/tappet/internal/net/auditlog"
	"github.com/harrowgate/tappet/internal/net/security"
)

// An admin's commands run off the loop. Some of them are open to users with a duty, if the arguments ask for no more than that.

// A VerbUse describes one use of such a command. The zero value is for an admin alone.
type VerbUse struct {
	Duty    security.Duty // If it is set, a user with that duty may send it too.
	Routine bool          // See auditlog.Event.
	Detail  string        // It is for the audit log, so it holds no data.
}

// checkUse is for a command that needs an admin. It returns the name by which the use is recorded.
func (s *standing) checkUse(server *Server, cmd *row, args [][]byte) (name string, use VerbUse, _ *access.Denial) {
	if name = cmd.Name; cmd.use != nil {
		name, use = cmd.use(server, args)
	}
	if s.rights.Role == security.Admin || use.Duty != security.NoDuty && s.rights.HasDuty(use.Duty) {
		return name, use, nil
	}
	return name, use, s.roleTooLow(name, cmp.Or(use.Duty.String(), security.Admin.String()))
}

// authorizeUse also records an admin's command.
func (t task) authorizeUse(cmd *row, args [][]byte) error {
	if cmd.role != security.Admin || t.rights.Role == security.Admin && !t.actor.log.HasFile() {
		return nil
	}
	name, use, denial := t.checkUse(t.Server, cmd, args)
	if denial != nil {
		t.actor.refused(denial, "toplevel")
		return denial
	}
	kind := auditlog.Admin
	if strings.Contains(name, "flush") {
		kind = auditlog.Flush
	}
	t.actor.record(auditlog.Event{Kind: kind, Command: name, Object: use.Detail, Routine: use.Routine})
	if !use.Routine && t.actor.awaitRecords() != nil {
		return errUnrecorded
	}
	return nil
}
