package command

import (
	"crypto/sha256"
	"slices"

	"github.com/harrowgate/tappet/internal/core/access"
)

// A Policy says what a batch's sender may do. It never changes, and a nil pointer allows everything.
//
// Check is the one rule for the keys and channels that a command names. A connection applies it to each command before that joins a batch, and so
// before anything is borrowed, watched, waited for or recalled. A script applies it to each command that it makes up.
// The few commands that find keys by themselves ask the Limits about each.
type Policy struct {
	User   string
	Denied Flags // The sender may run no command that has one of these.
	Limits *access.Limits
	// Witness, if set, is told of what a running command is refused, with a nil Denial for an Admin command that a script runs.
	// The row is that of a script's command, and is nil for an option of SORT. An error keeps that Admin command from running.
	// Any thread may call it, and does so again whenever the batch is run again.
	Witness func(row *Row, _ *access.Denial) error
}

// Check returns why the sender may not send these arguments, which must fit the row's Arity, or nil. It does not go by the row's flags.
func (p *Policy) Check(row *Row, args [][]byte) *access.Denial {
	if p == nil || p.Limits == nil && row.Flags&Scripted == 0 {
		return nil
	}
	return p.check(row, args)
}

func (p *Policy) check(row *Row, args [][]byte) *access.Denial {
	switch {
	case FlushesScripts(row, args) && (p.Limits != nil || p.Denied&Write != 0):
		return access.DenyCommand("script|flush", "the 'script|flush' command drops the scripts of all users, so it needs one who is read-write and has no limits")
	case p.Limits == nil, row.Name == Forwarded: // The key of a BATCH only says where its commands run.
		return nil
	case row.Name == "dbsize" && !p.Limits.AllowsAllKeys():
		return access.DenyCommand(row.Name, "the 'dbsize' command needs a user who may read every key")
	case row.Flags&Publishes != 0:
		return p.checkChannel(row, args[1])
	case row.Name == Relay:
		return p.checkRelay(row, args[2:])
	}
	var room [4][]byte
	for _, key := range row.AppendKeys(room[:0], args) {
		if !p.Limits.AllowsKey(key) {
			return access.DenyName(row.Name, access.Key, key)
		}
	}
	if row.Name == "feed" {
		return p.checkFeed(row, args[2:])
	}
	return nil
}

// FlushesScripts reports whether a command is SCRIPT FLUSH, which has no row of its own.
func FlushesScripts(row *Row, args [][]byte) bool {
	return row.Name == "script" && is(args[1], "flush")
}

// CheckBatch is Check for each command.
func (p *Policy) CheckBatch(b *Batch) *access.Denial {
	if p == nil || p.Limits == nil {
		return nil
	}
	for row, args := range b.Commands(new([][]byte)) {
		if denial := p.check(row, args); denial != nil {
			return denial
		}
	}
	return nil
}

func (p *Policy) checkChannel(row *Row, channel []byte) *access.Denial {
	if p.Limits.AllowsChannel(channel) {
		return nil
	}
	return access.DenyName(row.Name, access.Channel, channel)
}

// checkRelay also keeps a user who cannot publish from reporting a loss. For one who can, see Publisher.
func (p *Policy) checkRelay(row *Row, messages [][]byte) *access.Denial {
	if !p.Limits.AllowsAnyChannel() {
		return access.DenyName(row.Name, access.Channel, nil)
	}
	for i := 1; i < len(messages); i += 3 {
		if denial := p.checkChannel(row, messages[i]); denial != nil {
			return denial
		}
	}
	return nil
}

// checkFeed wants the right to every key that the feed could copy into its stream.
func (p *Policy) checkFeed(row *Row, o options) *access.Denial {
	for ; len(o) > 0; o.next() {
		if o.take("prefix", 1) && !p.Limits.AllowsPrefix(o[0]) {
			return access.DenyName(row.Name, access.Key, slices.Concat(o[0], []byte("*")))
		}
	}
	return nil
}

// refusal is Check for a command in a script, and goes by the row's flags too.
func (p *Policy) refusal(row *Row, args [][]byte) *access.Denial {
	if !p.permits(row) {
		return access.DenyCommand(row.Name, "this user has no permissions to run the '%s' command", row.Name)
	}
	return p.Check(row, args)
}

func (p *Policy) permits(row *Row) bool { return p == nil || row.Flags&p.Denied == 0 }

func (p *Policy) limits() *access.Limits {
	if p == nil {
		return nil
	}
	return p.Limits
}

func (p *Policy) report(row *Row, denial *access.Denial) error {
	if p == nil || p.Witness == nil {
		return nil
	}
	return p.Witness(row, denial)
}

// seal ties the hash in a retry record to a user who has limits. Such a user must not get the reply that another had
// for the same token and commands, since a script's or a scan's may hold keys that the commands do not name.
func (p *Policy) seal(sum [sha256.Size]byte) [sha256.Size]byte {
	return sha256.Sum256(append(sum[:], p.User...))
}

// requireAllKeys is for an option of SORT, whose keys depend on the data. Valkey has the same rule.
func (c *Call) requireAllKeys(option Failure) {
	if !c.Batch.Policy.limits().AllowsAllKeys() {
		c.Batch.Policy.report(nil, access.DenyName("sort", access.Key, []byte("*")))
		c.fail("ERR " + option + " option of SORT denied due to insufficient ACL permissions.")
	}
}

// FindsKeys reports whether the batch has a script or a SORT, whose Policy may have to be told of something only once it runs.
func (b *Batch) FindsKeys() bool {
	return b.flags&Scripted != 0 || slices.ContainsFunc(b.rows, func(r *Row) bool { return r.Name == "sort" || r.Name == "sort_ro" })
}
