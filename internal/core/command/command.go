// Package command names what a client can ask of a group, and what it is told.
package command

import "github.com/harrowgate/tappet/internal/core/kv"

type (
	Command   = kv.Command
	Op        = kv.Op
	Reply     = kv.Reply
	Budget    = kv.Budget
	Verb      = kv.Verb
	Condition = kv.Condition
	Expiry    = kv.Expiry
	Error     = kv.Error
)

const (
	FreeReplyBytes = kv.FreeReplyBytes
	ReplyBytesMax  = kv.ReplyBytesMax
	Get            = kv.Get
	Exists         = kv.Exists
	TTL            = kv.TTL
	Length         = kv.Length
	Scan           = kv.Scan
	Count          = kv.Count
	Freeze         = kv.Freeze
	Set            = kv.Set
	Delete         = kv.Delete
	Incr           = kv.Incr
	Expire         = kv.Expire
	Open           = kv.Open
	Close          = kv.Close
	Mark           = kv.Mark
	Spend          = kv.Spend
	Always         = kv.Always
	IfAbsent       = kv.IfAbsent
	IfPresent      = kv.IfPresent
	IfEqual        = kv.IfEqual
	IfDiffers      = kv.IfDiffers
	IfLasting      = kv.IfLasting
	IfExpiring     = kv.IfExpiring
	IfExtends      = kv.IfExtends
	IfShortens     = kv.IfShortens
	IfShortensXX   = kv.IfShortensXX
	Keep           = kv.Keep
	After          = kv.After
	At             = kv.At
	AfterClose     = kv.AfterClose
	OK             = kv.OK
	Malformed      = kv.Malformed
	NotInteger     = kv.NotInteger
	Overflow       = kv.Overflow
	ReplyTooLarge  = kv.ReplyTooLarge
	TokenReused    = kv.TokenReused
	TokenTooNew    = kv.TokenTooNew
	TokenTooOld    = kv.TokenTooOld
	Restoring      = kv.Restoring
	NotEmpty       = kv.NotEmpty
	OtherBackup    = kv.OtherBackup
	Restored       = kv.Restored
)
