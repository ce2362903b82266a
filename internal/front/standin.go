package front

import (
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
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
		isNamed := func(s command.Script) bool { return s.SHA() == string(args[1]) }
		if strings.HasPrefix(row.Name, "evalsha") && !slices.ContainsFunc(k.Scripts(), isNamed) {
			args[1], k.lacking = []byte(standIn), append(k.lacking, place)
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
	if len(k.lacking) > 0 {
		k.Batch = b
	}
	return nil
}

// reportLacking puts NOSCRIPT in place of the replies of those scripts.
func (k *call) reportLacking() {
	if k.Reply.Withheld || k.Reply.Len() == 0 || k.Reply.First().Kind != reply.Array {
		return
	}
	var patched reply.Values
	items := k.Reply.Cursor()
	patched.Add(items.Next())
	for place := 0; items.More(); place++ {
		for due := int64(1); due > 0; due-- {
			item := items.Next()
			if _, lacks := slices.BinarySearch(k.lacking, place); lacks && item.Kind == reply.Null {
				patched.Fail(command.NoSuchScript.String())
			} else {
				patched.Add(item)
			}
			due += item.Children()
		}
	}
	k.Reply.Values = patched
}
