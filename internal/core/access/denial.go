package access

import "fmt"

// A Reason is the kind of thing that a user was refused. These are the words of Valkey's ACL LOG.
type Reason string

const (
	Command Reason = "command"
	Key     Reason = "key"
	Channel Reason = "channel"
)

// objectBytesMax keeps a record of a refusal small.
const objectBytesMax = 128

// A Denial is the error for a request that its user may not make.
type Denial struct {
	Reason  Reason
	Command string // It is the command's name.
	Object  string // It is the start of the key or the channel, or again the command's name.
	text    string
}

// DenyName refuses a Key or a Channel.
func DenyName(command string, reason Reason, name []byte) *Denial {
	return &Denial{reason, command, string(name[:min(len(name), objectBytesMax)]), "No permissions to access a " + string(reason)}
}

// DenyCommand refuses a command whatever it names, and says why.
func DenyCommand(command, format string, args ...any) *Denial {
	return &Denial{Command, command, command, fmt.Sprintf(format, args...)}
}

// Text returns the error without its code.
func (d *Denial) Text() string { return d.text }

func (d *Denial) Error() string { return "NOPERM " + d.text }

// Explain names the key or the channel, which the error does not, since a script may have read that name elsewhere. It is for ACL DRYRUN.
func (d *Denial) Explain(user string) string {
	if d.Reason == Command {
		return fmt.Sprintf("User %s has no permissions to run the '%s' command", user, d.Object)
	}
	return fmt.Sprintf("User %s has no permissions to access the '%s' %s", user, d.Object, d.Reason)
}
