// Package command says what each command does: a view of a group's state goes in, and effects and a reply come out.
// Only a leader runs commands, and only their effects are logged, so a new command needs no new format.
//
// It has no I/O and no clock.
package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Command is a request in a general shape that many Redis commands share. It acts on all of its
// keys at one instant, and a write does nothing unless its condition holds for every one of them.
//
//	SET k v NX PX 500    {Verb: Set, If: IfAbsent, Expiry: After, N: 500}
//	MDELIFEQ 2 a b v     {Verb: Delete, If: IfEqual, Expect: v}
//	GETDEL k             {Verb: Delete, Previous: true}
//	PERSIST k            {Verb: Expire, If: IfExpiring, Expiry: Never}
type Command struct {
	Verb     Verb
	Keys     [][]byte // any number for Get, Exists, Set and Delete; one for TTL, Length, Incr and Expire
	Values   [][]byte // for Set: one for each key
	If       Condition
	Expect   []byte      // for IfEqual and IfDiffers
	Previous bool        // a write's reply also holds the values that it found, applied or not. With a Token: one key only
	Expiry   Expiry      // for Set and Expire
	N        int64       // Set and Expire: see Expiry. Incr: the amount. Scan: about how many keys to return
	Cursor   uint64      // for Scan: 0, or the Int of the last reply
	Token    kv.Token    // if not zero, a repeat of this write gets the first reply and does nothing
	First    bool        // with a Token: no attempt was sent before it, and this one cannot come twice. A refusal then needs no record
	Backup   kv.BackupID // if not zero, the command is part of that backup's restore, and has no Token
}

// A Verb is what a command does. The comments say what its Reply holds.
// Verbs, conditions and expiries are sent by tools, and a retry record has their hash: never renumber them.
type Verb uint8

const (
	Get    Verb = iota + 1 // a value for each key
	Exists                 // Int: how many of the keys exist
	TTL                    // Int: milliseconds left; -1 without an expiry; -2 if absent
	Length                 // Int: the value's length; 0 if absent
	Scan                   // keys as values; Int: the next cursor, below 1<<kv.CursorBits, or 0 at the end
	Count                  // Int: how many keys the group has
	Freeze                 // Frozen: the whole state, for a backup

	Set    // Int: 1 if the condition held, else 0
	Delete // Int: how many keys went
	Incr   // Int: the new value
	Expire // Int: 1 if the key exists and the condition held, else 0

	Open  // ends a restore. Earlier versions had no Spend, and spent all before Unix millisecond N
	Close // begins a restore, or goes on with it. Int: the highest Mark
	Mark  // records that the restore has got as far as N
	Spend // from now on, no token runs that was made from Unix millisecond Cursor to N
)

// A Condition is what a write requires of each of its keys.
type Condition uint8

const (
	Always Condition = iota
	IfAbsent
	IfPresent
	IfEqual      // present, with the value Expect
	IfDiffers    // absent, or with a value other than Expect
	IfLasting    // present, without an expiry (EXPIRE NX)
	IfExpiring   // present, with an expiry (EXPIRE XX)
	IfExtends    // the new expiry is later; no expiry counts as the latest (EXPIRE GT, or XX GT)
	IfShortens   // the new expiry is sooner (EXPIRE LT)
	IfShortensXX // both IfExpiring and IfShortens (EXPIRE XX LT)

	conditionsEnd
)

// An Expiry says when the keys that a command writes will go. One in the past removes them.
type Expiry uint8

const (
	Never      Expiry = iota
	Keep              // each key keeps the expiry that it has
	After             // N milliseconds from now
	At                // at Unix millisecond N, by the leader's wall clock as it is now
	AfterClose        // N milliseconds after the group's Close, so that keys restored by separate ops still go together

	expiriesEnd
)

// An Op is one encoded Command:
//
//	verb, condition, expiry, flags, [token or backup], n, cursor, expect, key count, (key, [value])..., [first]
//
// Numbers are varints, and strings follow their length. The attempts of one write differ only in the byte that marks the first.
type Op []byte

const (
	opHeaderBytes = 4

	flagPrevious = 1 << 0
	flagToken    = 1 << 1
	flagBackup   = 1 << 2
	flagsKnown   = flagPrevious | flagToken | flagBackup

	markFirst = 1
)

// Writes reports whether op may have effects.
func (op Op) Writes() bool { return len(op) > 0 && Verb(op[0]) >= Set }

// HasToken reports whether op is to run only once.
func (op Op) HasToken() bool { return len(op) >= opHeaderBytes+len(kv.Token{}) && op[3]&flagToken != 0 }

// WholeGroup reports whether op is about the group as a whole, and not about keys that it names.
// Such an op sees only what is committed, so no uncommitted effect may matter to it.
func (op Op) WholeGroup() bool {
	return len(op) > 0 && slices.Contains([]Verb{Scan, Count, Freeze, Open, Close, Mark}, Verb(op[0]))
}

// Append appends the encoding of c to op, which then shares no memory with c.
func (c *Command) Append(op Op) Op {
	var flags byte
	if c.Previous {
		flags |= flagPrevious
	}
	if c.Token != (kv.Token{}) {
		flags |= flagToken
	}
	if c.Backup != 0 {
		flags |= flagBackup
	}
	op = append(op, byte(c.Verb), byte(c.If), byte(c.Expiry), flags)
	if flags&flagToken != 0 {
		op = append(op, c.Token[:]...)
	}
	if flags&flagBackup != 0 {
		op = binary.AppendUvarint(op, uint64(c.Backup))
	}
	op = binary.AppendVarint(op, c.N)
	op = binary.AppendUvarint(op, c.Cursor)
	op = wire.AppendBytes(op, c.Expect)
	op = binary.AppendUvarint(op, uint64(len(c.Keys)))
	for i, key := range c.Keys {
		op = wire.AppendBytes(op, key)
		if c.Verb == Set {
			op = wire.AppendBytes(op, c.Values[i])
		}
	}
	if c.First {
		op = append(op, markFirst)
	}
	return op
}

// Reset empties c. It keeps its slices, but nothing that they point to.
func (c *Command) Reset() {
	clear(c.Keys)
	clear(c.Values)
	*c = Command{Keys: c.Keys[:0], Values: c.Values[:0]}
}

// Decode sets c from op and reports whether op is well formed.
// It reuses c's slices, and their elements point into op.
func (c *Command) Decode(op Op) bool {
	if len(op) < opHeaderBytes || Condition(op[1]) >= conditionsEnd || Expiry(op[2]) >= expiriesEnd || op[3]&^flagsKnown != 0 {
		return false
	}
	flags := op[3]
	*c = Command{
		Verb: Verb(op[0]), If: Condition(op[1]), Expiry: Expiry(op[2]), Previous: flags&flagPrevious != 0,
		Keys: c.Keys[:0], Values: c.Values[:0],
	}
	d := wire.NewDecoder(op[opHeaderBytes:])
	if flags&flagToken != 0 {
		copy(c.Token[:], d.Take(uint64(len(c.Token))))
	}
	if flags&flagBackup != 0 {
		c.Backup = kv.BackupID(d.Uint())
	}
	c.N = d.Int()
	c.Cursor = d.Uint()
	c.Expect = d.Bytes()
	for n := d.Uint(); n > 0 && d.Err() == nil; n-- {
		c.Keys = append(c.Keys, d.Bytes())
		if c.Verb == Set {
			c.Values = append(c.Values, d.Bytes())
		}
	}
	c.First = c.Token != kv.Token{} && bytes.Equal(d.Rest(), []byte{markFirst})
	return d.Err() == nil && (c.First || !d.More()) && c.hasItsParts()
}

func (c *Command) hasItsParts() bool {
	if c.Backup != 0 && c.Token != (kv.Token{}) {
		return false
	}
	if c.Previous && c.Token != (kv.Token{}) && len(c.Keys) > 1 {
		return false
	}
	if slices.ContainsFunc(c.Keys, func(key []byte) bool { return len(key) > kv.KeyBytesMax }) {
		return false
	}
	switch c.Verb {
	case Scan, Count, Freeze, Open:
		return len(c.Keys) == 0
	case Close, Mark, Spend:
		return len(c.Keys) == 0 && c.Backup != 0
	case TTL, Length, Incr, Expire:
		return len(c.Keys) == 1
	case Get, Exists, Set, Delete:
		return len(c.Keys) > 0
	}
	return false
}
