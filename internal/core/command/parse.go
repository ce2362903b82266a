package command

import (
	"bytes"
	"encoding/hex"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// ValueBytesMax is the length of the longest string.
const ValueBytesMax = 1 << 20

// These commands say how others are to be sent, so it is the connection that acts on them.
func init() {
	register(
		Row{Name: "once", Arity: -4, Flags: Write | NoScript, Keys: oneKey},
		Row{Name: "first", Arity: -6, Flags: Write | NoScript, Keys: KeyRange{3, 3, 1}},
		Row{Name: "multi", Arity: 1, Flags: NoScript},
		Row{Name: "exec", Arity: 1, Flags: NoScript},
		Row{Name: "discard", Arity: 1, Flags: NoScript},
	)
}

const (
	errToken       Failure = "ERR a token must be a UUIDv7, such as 01941f29-7c00-73e4-a310-744d2167fc5b"
	errOnceTarget  Failure = "ERR ONCE wraps one write, which has no token of its own, or EXEC"
	errOnceKey     Failure = "ERR the key after ONCE must be the first key of the command that it wraps"
	errFirstTarget Failure = "ERR FIRST takes a ticket, and then a ONCE command"
)

// Parsed is a client's command, checked, and with its token taken out of it:
//
//	[FIRST ticket] ONCE key token command args…
//	SET key value ONCE token
//
// It points into the arguments that were parsed. One that is used again allocates nothing.
type Parsed struct {
	Row  *Row
	Args [][]byte
	Keys [][]byte // If ONCE wraps a command that has no key, this is the key after ONCE.

	Token  kv.Token
	First  bool
	Ticket []byte // With First. It is for the connection to check.

	spare, decoded [][]byte
}

// Parse fills in p from a command whose name is that of row. Even after an error, p.Row is the wrapped command if there
// is one that could be wrapped.
func (p *Parsed) Parse(row *Row, args [][]byte) error {
	p.Row, p.Args, p.Keys, p.Token, p.First, p.Ticket = row, args, p.Keys[:0], kv.Token{}, false, nil
	if row.Name == "once" || row.Name == "first" {
		return p.unwrap()
	}
	return p.check()
}

func (p *Parsed) check() (err error) {
	if p.Keys, err = p.Row.checkKeys(p.Keys, p.Args); err != nil || p.Row.Flags&Write == 0 {
		return err
	}
	if longerThan(ValueBytesMax, p.Args) {
		return errValueSize
	}
	for p.Row.findToken != nil {
		at := p.Row.findToken(p.Args)
		if at == 0 {
			break
		}
		if err := p.setToken(p.Args[at+1]); err != nil {
			return err
		}
		p.spare = append(append(p.spare[:0], p.Args[:at]...), p.Args[at+2:]...)
		p.Args = p.spare
	}
	return nil
}

func (p *Parsed) unwrap() error {
	if err := p.Row.checkArity(p.Args); err != nil {
		return err
	}
	args, first := p.Args, p.Row.Name == "first"
	if first {
		if !isOnce(args[2]) {
			return errFirstTarget
		}
		p.Ticket, args = args[1], args[2:]
	}
	key, token, wrapped := args[1], args[2], Lookup(args[3])
	if wrapped == nil || !wrapped.takesToken() {
		return errOnceTarget
	}
	p.Row, p.Args = wrapped, args[3:]
	if err := p.setToken(token); err != nil {
		return err
	}
	p.First = first
	if err := p.check(); err != nil {
		return err
	}
	if len(p.Keys) == 0 {
		p.Keys = append(p.Keys, key)
	}
	if !bytes.Equal(p.Keys[0], key) {
		return errOnceKey
	}
	return nil
}

func (r *Row) takesToken() bool {
	return r.Flags&Write != 0 && r.Run != nil || r.Name == "exec" || r.Name == Forwarded
}

func isOnce(arg []byte) bool { return len(arg) == len("once") && bytes.EqualFold(arg, []byte("once")) }

func (p *Parsed) setToken(text []byte) (err error) {
	if p.Token != (kv.Token{}) {
		return errOnceTarget
	}
	if len(text) != 36 || text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' || text[14] != '7' {
		return errToken
	}
	parsed := p.Token[:0]
	for _, digits := range [...][]byte{text[:8], text[9:13], text[14:18], text[19:23], text[24:]} {
		if parsed, err = hex.AppendDecode(parsed, digits); err != nil {
			return errToken
		}
	}
	return nil
}

// Slot returns the slot that the first key has in a database, and whether another key has another. In database 0, the slot is 0 if there are no keys.
func (p *Parsed) Slot(in placement.Database) (slot uint16, spans bool) {
	if in != 0 {
		return in.Slot(nil), false
	}
	for i, key := range p.Keys {
		own := placement.Slot(key)
		if i > 0 && own != slot {
			return slot, true
		}
		slot = own
	}
	return slot, false
}

// Clear lets go of the arguments, which would otherwise keep all of their input alive.
func (p *Parsed) Clear() {
	clear(p.Keys)
	clear(p.spare)
	clear(p.decoded)
	p.decoded = p.decoded[:0]
	p.Args, p.Ticket, p.Keys, p.spare = nil, nil, p.Keys[:0], p.spare[:0]
}
