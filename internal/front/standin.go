package front

import (
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/wire"
)

// A leader refuses all of a transaction that has a token and lacks a script, so that its client can send the source under that token.
// A forwarder gives every write a token, of which its client knows nothing. So it sends a script that does nothing in place of
// each one that it lacks, and puts the error into the reply.

const standIn = "return nil"

// standInForScripts is for a transaction that a plain address is about to forward.
func (k *call) standInForScripts() error {
	if k.Flags()&command.Scripted == 0 || k.HasToken() {
		return nil
	}
	b := command.Batch{Transaction: true, Slot: k.Slot, First: k.First}
	for _, s := range k.Scripts() {
		_ = b.Attach(s) // They have fitted before.
	}
	place := 0
	for row, args := range k.Commands(new([][]byte)) {
		if sha := neededScript(row, args); sha != nil && k.attached(*sha) == nil {
			*sha, k.lacking = []byte(standIn), append(k.lacking, place)
			if err := k.conn.loop.attachBySource(&b, sha); err != nil {
				return err
			}
		}
		if b.Add(row, args); row.Name != command.WatchSince {
			place++
		}
	}
	if k.Spans() {
		b.Span()
	}
	if len(k.lacking) > 0 {
		k.Batch = b
	}
	return nil
}

// neededScript returns the argument that names a script without which the command fails, if there is one.
func neededScript(row *command.Row, args [][]byte) *[]byte {
	switch {
	case strings.HasPrefix(row.Name, "evalsha"):
		return &args[1]
	case scriptVerb(row, args) == "show":
		return &args[2]
	}
	return nil
}

func scriptVerb(row *command.Row, args [][]byte) (verb string) {
	if row.Name == "script" {
		verb, _ = command.ScriptVerb(args)
	}
	return verb
}

func (k *call) attached(sha []byte) command.Script {
	for _, s := range k.Scripts() {
		if s.SHA() == string(sha) {
			return s
		}
	}
	return nil
}

// noteScriptsAsked prepares a plain address's own answers to SCRIPT EXISTS in a transaction, since the leader has other scripts.
func (k *call) noteScriptsAsked() {
	if k.Flags()&command.Scripted == 0 {
		return
	}
	place := 0
	for row, args := range k.Commands(new([][]byte)) {
		if scriptVerb(row, args) == "exists" {
			if k.asked == nil {
				k.asked = map[int][]command.Script{}
			}
			for _, sha := range args[2:] {
				k.asked[place] = append(k.asked[place], k.attached(sha))
			}
		}
		if row.Name != command.WatchSince {
			place++
		}
	}
}

// answerForScripts puts those answers into the reply, and NOSCRIPT in place of each stand-in's.
func (k *call) answerForScripts() {
	if k.Reply.Withheld || k.Reply.Len() == 0 || k.Reply.First().Kind != reply.Array {
		return
	}
	var patched reply.Values
	items := k.Reply.Cursor()
	patched.Add(items.Next())
	for place := 0; items.More(); place++ {
		asked := k.asked[place]
		for due := int64(1); due > 0; due-- {
			item := items.Next()
			if _, lacks := slices.BinarySearch(k.lacking, place); lacks && (item.Kind == reply.Null || item.Kind == reply.Bulk) {
				patched.Fail(command.NoSuchScript.String())
			} else if len(asked) > 0 && item.Kind == reply.Int {
				patched.Int(int64(wire.Bit(asked[0] != nil && asked[0].Compile() == nil))) // It was compiled before it left.
				asked = asked[1:]
			} else {
				patched.Add(item)
			}
			due += item.Children()
		}
	}
	k.Reply.Values = patched
}
