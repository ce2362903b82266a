package front

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/net/auditlog"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

// ACL only shows things. Users are changed in their file.
func init() {
	forAdmins := func(name string, arity int, run aboutUsers) row {
		return row{Row: named(name, arity), role: security.Admin, slow: withUsers(run), weight: surveyWeight, ofProcess: true}
	}
	register(
		row{Row: named("acl", -2), role: security.ReadOnly, local: func(_ *conn, args [][]byte, b []byte) []byte {
			return appendUnknownSubcommand(b, args, "DRYRUN, LIST, LOG, USERS and WHOAMI; 'tappet credentials user' changes users")
		}},
		row{Row: named("acl|whoami", 2), role: security.ReadOnly, local: func(c *conn, _ [][]byte, b []byte) []byte {
			return resp.AppendBulk(b, c.login.Name())
		}},
		forAdmins("acl|users", 2, listNames),
		forAdmins("acl|list", 2, listUsers),
		forAdmins("acl|dryrun", -4, dryRun),
		row{Row: named("acl|log", -2), role: security.Admin, use: useOfRefusalLog, slow: refusalLog, weight: surveyWeight, ofProcess: true},
	)
}

// aboutUsers is a subcommand that needs them all.
type aboutUsers func(s *Server, users *security.Users, args [][]byte) ([]byte, error)

// withUsers has a node answer for a plain address. A proxy knows only the users who have come to it, and none of the verbs.
func withUsers(run aboutUsers) func(task, [][]byte) ([]byte, error) {
	return func(t task, args [][]byte) ([]byte, error) {
		switch {
		case t.config.Users == nil:
			return run(t.Server, new(security.Users).With(security.NewLogin("", ""), security.Rights{Role: security.Admin}), args)
		case t.isPlain():
			return t.relay(0, args)
		}
		return run(t.Server, t.config.Users(), args)
	}
}

func listNames(_ *Server, users *security.Users, _ [][]byte) ([]byte, error) {
	return resp.AppendCommand(nil, users.Names()...), nil
}

// commandRules are the nearest that Valkey's rules come to each role.
var commandRules = map[security.Role]string{security.ReadOnly: "+@all -@admin -@write", security.ReadWrite: "+@all -@admin", security.Admin: "+@all"}

// listUsers is ACL LIST. It leaves out the hashes of the passwords.
func listUsers(_ *Server, users *security.Users, _ [][]byte) ([]byte, error) {
	var lines []string
	for _, name := range users.Names() {
		rights, _ := users.Find(name)
		words := append([]string{"user", name, "on"}, rights.Limits.Words()...)
		words = append(words, commandRules[rights.Role])
		for duty := security.Monitor; duty <= rights.Duty; duty++ {
			words = append(words, "+@"+duty.String())
		}
		lines = append(lines, strings.Join(words, " "))
	}
	return resp.AppendCommand(nil, lines...), nil
}

// dryRun is `ACL DRYRUN user command args…`.
func dryRun(server *Server, users *security.Users, args [][]byte) ([]byte, error) {
	name, args := string(args[2]), args[3:]
	rights, exists := users.Find(name)
	if !exists {
		return nil, fmt.Errorf("ERR User '%.128s' not found", name)
	}
	cmd := rowOf(args)
	if cmd == nil {
		return nil, fmt.Errorf("ERR Command '%.128s' not found", args[0])
	}
	cmd = cmd.forRole(rights.Role)
	var p command.Parsed
	if err := p.Parse(cmd.Row, args); err != nil {
		return nil, err
	}
	s := newStanding(name, rights)
	denial := cmp.Or(s.checkRole(cmd, &p, 0), s.checkArguments(cmd, &p))
	if denial == nil && cmd.use != nil {
		_, _, denial = s.checkUse(server, cmd, args)
	}
	if denial != nil {
		return resp.AppendBulk(nil, denial.Explain(name)), nil
	}
	return []byte(ok), nil
}

func resetsRefusals(args [][]byte) bool {
	return len(args) == 3 && strings.EqualFold(string(args[2]), "reset")
}

func useOfRefusalLog(_ *Server, args [][]byte) (name string, _ VerbUse) {
	if resetsRefusals(args) {
		return "acl|log|reset", VerbUse{}
	}
	return "acl|log", VerbUse{Duty: security.Monitor, Routine: true}
}

// refusalLog is `ACL LOG [count | RESET]`.
func refusalLog(t task, args [][]byte) ([]byte, error) {
	most, isNumber := int64(10), true
	switch {
	case len(args) > 3:
		return nil, command.Failure("ERR unknown subcommand or wrong number of arguments for 'log'. Try ACL HELP.")
	case resetsRefusals(args):
		t.forgetRefusals()
		return []byte(ok), nil
	case len(args) == 3:
		most, isNumber = resp.ParseInt(args[2])
	}
	if !isNumber {
		return nil, command.ErrNotInteger
	}
	refusals := t.refusals()
	refusals = refusals[:min(max(most, 0), int64(len(refusals)))]
	b := resp.AppendArray(nil, len(refusals))
	for _, r := range refusals {
		age := t.version.AppendItem(nil, reply.Item{Kind: reply.Double, Bytes: reply.AppendFloat(nil, float64(time.Since(r.Updated).Milliseconds())/1000)})
		b = appendFields(b, t.version, "count", int(r.Count), "reason", r.Reason, "context", r.Context, "object", r.Object, "username", r.User,
			"age-seconds", encoded(age), "client-info", fmt.Sprintf(refusedClient, cmp.Or(r.Client, r.Address), cmp.Or(r.Command, "auth")),
			"entry-id", int(r.ID), "timestamp-created", int(r.Created.UnixMilli()), "timestamp-last-updated", int(r.Updated.UnixMilli()))
	}
	return b, nil
}

const refusedClient = "addr=%s cmd=%s"

// refusals returns those of the process, with the newest first. A plain address runs no scripts, so it adds what the leaders have refused to those.
func (t task) refusals() []auditlog.Refusal {
	refusals := t.config.Audit.Refusals()
	if !t.isPlain() {
		return refusals
	}
	t.gather(func(log resp.Value) bool {
		for _, entry := range log.Items {
			r := parseRefusal(entry)
			isKnown := func(known auditlog.Refusal) bool { // A node may have two addresses, or be this process.
				return known.ID == r.ID && known.Created.UnixMilli() == r.Created.UnixMilli() && known.Object == r.Object
			}
			if r.Context == scriptContext && !slices.ContainsFunc(refusals, isKnown) {
				refusals = append(refusals, r)
			}
		}
		return true
	}, "ACL", "LOG", "128")
	slices.SortStableFunc(refusals, func(a, b auditlog.Refusal) int { return b.Updated.Compare(a.Updated) })
	return refusals
}

// parseRefusal reads an entry of another node's ACL LOG.
func parseRefusal(entry resp.Value) (r auditlog.Refusal) {
	f := map[string]resp.Value{}
	for i := 1; i < len(entry.Items); i += 2 {
		f[entry.Items[i-1].Text] = entry.Items[i]
	}
	r.Reason, r.Context, r.Object, r.User = f["reason"].Text, f["context"].Text, f["object"].Text, f["username"].Text
	r.ID, r.Count = f["entry-id"].Int, f["count"].Int
	r.Created, r.Updated = time.UnixMilli(f["timestamp-created"].Int), time.UnixMilli(f["timestamp-last-updated"].Int)
	_, _ = fmt.Sscanf(f["client-info"].Text, refusedClient, &r.Address, &r.Command) // Otherwise they are left empty.
	return r
}

func (t task) forgetRefusals() {
	t.config.Audit.ForgetRefusals()
	if t.isPlain() {
		t.gather(func(resp.Value) bool { return true }, "ACL", "LOG", "RESET")
	}
}
