package sim

import (
	"strconv"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// batchOf spells an operation as a client would.
func batchOf(op history.Op) command.Batch {
	if op.Kind == history.Txn {
		return transactionOf(op)
	}
	words := wordsOf(op)
	return command.New(words[0], words[1:]...)
}

func wordsOf(op history.Op) []string {
	count, ttl := strconv.Itoa(len(op.Keys)), strconv.FormatInt(op.TTL.Milliseconds(), 10)
	switch {
	case op.Kind == history.Get:
		return append([]string{"mget"}, op.Keys...)
	case op.Kind == history.Incr:
		return []string{"incrby", op.Keys[0], strconv.FormatInt(op.By, 10)}
	case op.Kind == history.Expire:
		return []string{"pexpire", op.Keys[0], ttl}
	case op.Kind == history.Del && op.If == history.Always:
		return append([]string{"del"}, op.Keys...)
	case op.Kind == history.Del:
		return append(append([]string{"mdelifeq", count}, op.Keys...), op.Expect)
	}
	words := []string{"msetex", count}
	for i, key := range op.Keys {
		words = append(words, key, op.Values[i])
	}
	if op.TTL > 0 {
		words = append(words, "px", ttl)
	}
	return append(words, [...][]string{
		history.IfAbsent: {"nx"}, history.IfPresent: {"xx"}, history.IfEquals: {"ifeq", op.Expect}, history.IfDiffers: {"ifne", op.Expect},
	}[op.If]...)
}

// mapWrite is the other way round, for a controller's `SET key map NX` or `SET key map IFEQ old`.
func mapWrite(b *command.Batch) (op history.Op) {
	for _, args := range b.Commands(new([][]byte)) {
		op = history.Op{Kind: history.Set, Keys: []string{string(args[1])}, Values: []string{string(args[2])}}
		if len(args) == 4 {
			op.If = history.IfAbsent
		} else if len(args) > 4 {
			op.If, op.Expect = history.IfEquals, string(args[4])
		}
	}
	return op
}

// read notes in a call what its reply shows.
func (s *simulation) read(a *attempt) history.Outcome {
	c, items := a.call, a.Reply.Cursor()
	switch first := items.Next(); {
	case a.lackedLevel():
		return history.Failed
	case first.Kind == reply.Error:
		s.violated("%v got %s", c, first.Bytes)
	case c.parse != nil:
		return s.readForFeed(a)
	case c.collection != nil:
		return s.readCollection(a)
	case c.Kind == history.Txn:
		return s.readTransaction(a)
	case c.watch != nil:
		return s.readTicket(a)
	case c.Kind == history.Get:
		for items.More() {
			c.Saw = append(c.Saw, valueOf(items.Next()))
		}
	case c.Kind == history.Incr:
		c.Saw = []history.Value{valueOf(first)}
	case c.If != history.Always && first.Int == 0:
		return history.Refused
	}
	return history.OK
}

func valueOf(it reply.Item) history.Value {
	if it.Kind == reply.Int {
		return history.Some(strconv.FormatInt(it.Int, 10))
	}
	return history.Value{Text: string(it.Bytes), Present: it.Kind != reply.Null}
}
