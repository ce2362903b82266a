package front

import (
	"strings"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/wire"
)

// A leader refuses all of a transaction that has a token and lacks a script, so that its client can send the source under that token.
// A forwarder gives every write a token, of which its client knows nothing. So it sends a script that does nothing in place of
// each one that it lacks, and puts the error into the reply.

const standIn = "return nil"

// A scriptQuestion is a command of a transaction whose answer depends on which scripts its connection's own address had when it was queued.
type scriptQuestion struct {
	verb    string           // It is "exists" or "show", or empty for an EVALSHA that has a stand-in.
	scripts []command.Script // Those that were lacking are nil.
}

func (k *call) getsForwardersToken() bool { return k.conn.server.isPlain() && !k.HasToken() }

func (k *call) needsStandIns() bool { return k.asked != nil && k.getsForwardersToken() }

// noteScriptsAsked takes transaction.known.
func (k *call) noteScriptsAsked(known []int32) {
	if len(known) == 0 {
		return
	}
	place := -1
	for row, args := range k.Commands(new([][]byte)) {
		if row.Name != command.WatchSince {
			place++
		}
		if row.Flags&command.Scripted == 0 {
			continue
		}
		had := k.Scripts()[:known[0]]
		known = known[1:]
		q := scriptQuestion{verb: scriptVerb(row, args)}
		if q.verb == "exists" || q.verb == "show" {
			for _, sha := range args[2:] {
				q.scripts = append(q.scripts, findScript(had, sha))
			}
		} else if !strings.HasPrefix(row.Name, "evalsha") || !k.getsForwardersToken() || findScript(had, args[1]) != nil {
			continue
		}
		if k.asked == nil {
			k.asked = map[int]scriptQuestion{}
		}
		k.asked[place] = q
	}
}

// standInForScripts leaves no command in the transaction that could fail for want of a script at the leader.
func (k *call) standInForScripts() error {
	b := command.Batch{Transaction: true, Slot: k.Slot, First: k.First, ScriptTime: k.ScriptTime}
	for _, s := range k.Scripts() {
		_ = b.Attach(s) // They have fitted before.
	}
	place := 0
	for row, args := range k.Commands(new([][]byte)) {
		switch q, asked := k.asked[place]; {
		case !asked || row.Name == command.WatchSince:
		case q.verb == "show":
			args[1] = []byte("exists")
		case q.verb == "":
			args[1] = []byte(standIn)
			if err := k.conn.loop.attachBySource(&b, &args[1]); err != nil {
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
	k.Batch = b
	return nil
}

func scriptVerb(row *command.Row, args [][]byte) (verb string) {
	if row.Name == "script" {
		verb, _ = command.ScriptVerb(args)
	}
	return verb
}

func findScript(scripts []command.Script, sha []byte) command.Script {
	for _, s := range scripts {
		if s.SHA() == string(sha) {
			return s
		}
	}
	return nil
}

// answerForScripts puts the answers to those questions into the transaction's reply.
func (k *call) answerForScripts(r *command.Reply) {
	if r.Withheld || r.Len() == 0 || r.First().Kind != reply.Array {
		return
	}
	exists := func(s command.Script) bool { return s != nil && s.Compile() == nil } // It was compiled before it ran.
	var patched reply.Values
	items := r.Cursor()
	patched.Add(items.Next())
	for place := 0; items.More(); place++ {
		q, asked := k.asked[place]
		for due := int64(1); due > 0; due-- {
			item := items.Next()
			due += item.Children()
			switch {
			case asked && q.verb == "" && item.Kind == reply.Null:
				patched.Fail(command.NoSuchScript.String())
			case q.verb == "exists" && item.Kind == reply.Int && len(q.scripts) > 0:
				patched.Int(int64(wire.Bit(exists(q.scripts[0]))))
				q.scripts = q.scripts[1:]
			case q.verb != "show":
				patched.Add(item)
			case due > 1: // Its stand-in replies with an array.
			case !exists(q.scripts[0]):
				patched.Fail(command.NoSuchScript.String())
			case item.Kind == reply.Bulk || k.Spend(len(q.scripts[0].Source())):
				patched.Bulk([]byte(q.scripts[0].Source()))
			default:
				patched.Fail(errRepliesWaiting)
			}
		}
	}
	r.Values = patched
}
