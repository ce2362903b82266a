package importer

import (
	"context"
	"strconv"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/resp"
)

// Most keys are small, and with a goroutine for each the time goes on waking them. So an import first takes a few hundred keys
// through each step together. It leaves whatever is large, or changes, or differs, to the job of one key. See journal/import.md.

const (
	bulkKeys, bulkWorkers = 256, 32
	// A collection that is shorter than bulkElements nearly always comes in one page of twice that size.
	bulkElements = 100
)

// A bulkStore can ask about many keys at once. An error of one question is left in that.
type bulkStore interface {
	doAll(ctx context.Context, questions []question) error
}

type question struct {
	key      string
	commands []words
	replies  []resp.Value
	err      error
}

// A smallKey is a job in a bulk.
type smallKey struct {
	job
	original, copied reading
	draft            draft
	ticket           string // If it is set, the target's key is watched.
	isLeft           bool   // The bulk has given it up.
}

// A bulk is keys that come from one store, and go to one.
type bulk struct {
	ctx       context.Context
	from, to  bulkStore
	keys      []smallKey
	questions []question
	asking    []*smallKey
	lists     []words // The commands of a step are cut from these two.
	words     words
}

// command returns a copy that lasts until the step ends.
func (b *bulk) command(of ...string) words {
	b.words = append(b.words, of...)
	return b.words[len(b.words)-len(of):]
}

func (b *bulk) list(commands ...words) []words {
	b.lists = append(b.lists, commands...)
	return b.lists[len(b.lists)-len(commands):]
}

// step asks about each key for which there are commands, and gives up those whose replies fail or are not taken.
// It returns only an error that ends the run.
func (b *bulk) step(of bulkStore, commandsFor func(*smallKey) []words, take func(*smallKey, []resp.Value) error) error {
	b.questions, b.asking, b.lists, b.words = b.questions[:0], b.asking[:0], b.lists[:0], b.words[:0]
	for i := range b.keys {
		if k := &b.keys[i]; !k.isLeft {
			if commands := commandsFor(k); commands != nil {
				b.questions, b.asking = append(b.questions, question{key: k.key, commands: commands}), append(b.asking, k)
			}
		}
	}
	if len(b.questions) == 0 {
		return nil
	}
	failure := of.doAll(b.ctx, b.questions)
	if failure != nil {
		return failure
	}
	for i, q := range b.questions {
		err := firstError(q.replies, q.err)
		if err == nil {
			err = take(b.asking[i], q.replies)
		}
		if k := b.asking[i]; err != nil {
			k.isLeft = true
			k.ledger.noteFailure(k.name, err)
		}
		if _, refused := err.(refusal); err != nil && !refused && !isWorthAnotherTry(err) && !isDenied(err) { // Its own job finds out what was denied.
			failure = err
		}
	}
	return failure
}

const errNotSmall refusal = "it does not fit a bulk"

// readOriginals weighs the keys as a reading does. If it is only to compare them, it does not mind an expiry that has changed since the value was read.
func (b *bulk) readOriginals(room *room, onlyCompares bool) error {
	err := b.step(b.from, func(k *smallKey) []words {
		if k.isLeft = k.original.checkName() != nil; k.isLeft || k.original.kind != "" {
			return nil
		}
		return b.list(b.command("TYPE", k.key))
	}, func(k *smallKey, replies []resp.Value) error {
		if k.original.kind = replies[0].Text; lengthCommands[k.original.kind] == "" || k.original.kind == "stream" {
			return errNotSmall
		}
		return nil
	})
	var weight int64
	if err == nil {
		err = b.step(b.from, func(k *smallKey) []words {
			if k.original.kind == "string" {
				return nil
			}
			return b.list(b.command("MEMORY", "USAGE", k.key, "SAMPLES", bulkSamples))
		}, func(k *smallKey, replies []resp.Value) error {
			bytes := replies[0].Int * room.unpacking(k.original.kind, bulkElements)
			if bytes > smallBytes {
				return errNotSmall
			}
			weight += bytes
			return nil
		})
	}
	if err == nil {
		err = room.taken.Acquire(b.ctx, weight)
	}
	if err != nil {
		return err
	}
	defer room.taken.Release(weight)
	return b.read(b.from, func(k *smallKey) *reading { return &k.original }, onlyCompares)
}

var (
	bulkPageSize = strconv.Itoa(2 * bulkElements)
	// A key with more parts than bulkSamples takes over smallBytes, so a small key's weight is exact, and a huge one is not gone through.
	bulkSamples = strconv.Itoa(weighedElementsMax)
)

// read is for readings that know their types, and reads each key in one page. It skips a key that has no reading.
func (b *bulk) read(from bulkStore, readingOf func(*smallKey) *reading, onlyCompares bool) error {
	sent := nowMillis()
	err := b.step(from, func(k *smallKey) []words {
		if readingOf(k) == nil {
			return nil
		}
		var page words
		switch kind := readingOf(k).kind; kind {
		case "string":
			page = b.command("GETRANGE", k.key, "0", shortEnd)
		case "list":
			page = b.command("LRANGE", k.key, "0", bulkPageSize)
		default:
			page = b.command(scannings[kind].scan, k.key, "0", "COUNT", bulkPageSize)
		}
		expiry := b.command("PTTL", k.key)
		if onlyCompares {
			return b.list(page, expiry)
		}
		return b.list(expiry, page, expiry)
	}, func(k *smallKey, replies []resp.Value) (err error) {
		r, page, ttl := readingOf(k), replies[len(replies)-2], replies[len(replies)-1]
		ttlBefore := ttl
		if !onlyCompares {
			ttlBefore = replies[0]
		}
		switch err = r.noteExpiry(sent, ttlBefore.Int, ttl.Int); {
		case err != nil:
		case r.kind == "string" && page.Text != "" && len(page.Text) <= shortBytes:
			err = r.takeString(page.Text)
		case r.kind == "string" || bytesOf(page) > 2*smallBytes:
			err = errNotSmall
		case r.kind == "list" && len(page.Items) > 0 && len(page.Items) < bulkElements:
			err = r.takeItems(page, 0)
		case r.kind != "list" && item(page, 0).Text == "0" && len(item(page, 1).Items) > 0 && len(item(page, 1).Items) < 2*bulkElements:
			err = r.takeElements(item(page, 1), nil)
		default:
			err = errNotSmall
		}
		if len(r.heldBack) == 0 { // Otherwise the digest is not complete.
			r.digest |= 1
		}
		return err
	})
	if err != nil {
		return err
	}
	sent = nowMillis()
	return b.step(from, func(k *smallKey) []words {
		if r := readingOf(k); r != nil {
			if hpttl := r.askFieldExpiries(); hpttl != nil {
				return b.list(hpttl)
			}
		}
		return nil
	}, func(k *smallKey, replies []resp.Value) error {
		r := readingOf(k)
		err := r.takeFieldExpiries(sent, replies[0])
		if r.digest |= 1; err == nil && r.hasNoFields() {
			return errChanged
		}
		return err
	})
}

// readDrafts reads the source's keys in order to write them.
func (b *bulk) readDrafts(room *room) error {
	for i := range b.keys {
		k := &b.keys[i]
		k.draft = draft{ctx: k.ctx, to: k.to, key: k.key}
		k.original.build = k.draft.add
	}
	return b.readOriginals(room, false)
}

// blankCopy begins a reading of the target's key.
func (k *smallKey) blankCopy() *reading {
	k.copied.kind = k.original.kind
	return &k.copied
}

// create is job.create for the keys that it does not give up.
func (b *bulk) create(room *room) error {
	if err := b.readDrafts(room); err != nil {
		return err
	}
	return b.step(b.to, func(k *smallKey) []words {
		if !k.ledger.meet(k.name) {
			return nil
		}
		return k.draft.publication(&k.original, guard{})
	}, func(k *smallKey, replies []resp.Value) error {
		if wasPublished(k.original.kind, replies) {
			k.noteWritten(k.original.summary)
		} else {
			k.ledger.notePresent(k.name, k.original.summary)
		}
		return nil
	})
}

// compare tells of each key that is equal, if this check has not met it before. It gives up the rest.
func (b *bulk) compare(room *room, onEqual func(j job, original *reading, copied summary)) error {
	err := b.readOriginals(room, true)
	if err == nil {
		err = b.read(b.to, (*smallKey).blankCopy, true)
	}
	for i := range b.keys {
		k := &b.keys[i]
		if k.isLeft = k.isLeft || err != nil || !k.copied.isCopyOf(k.original.summary); !k.isLeft && k.ledger.visit(k.name) {
			onEqual(k.job, &k.original, k.copied.summary)
		}
	}
	return err
}

// replace is job.replace for the keys that it does not give up. A key that has no copy yet is written only if it is absent, and so needs no watch.
func (b *bulk) replace(room *room) error {
	if err := b.readDrafts(room); err != nil {
		return err
	}
	err := b.step(b.to, func(k *smallKey) []words {
		e := k.ledger.get(k.name)
		if k.isLeft = e.wasPresent; k.isLeft || k.Replace || !e.written.exists() {
			return nil
		}
		return b.list(b.command(command.WatchTicket, k.key))
	}, func(k *smallKey, replies []resp.Value) error {
		k.ticket = replies[0].Text
		return nil
	})
	if err == nil {
		err = b.read(b.to, func(k *smallKey) *reading {
			if k.ticket == "" {
				return nil
			}
			return k.blankCopy()
		}, true)
	}
	if err == nil {
		err = b.step(b.to, func(k *smallKey) []words {
			if k.ticket == "" {
				return k.draft.publication(&k.original, guard{replaces: k.Replace})
			}
			if k.isLeft = !k.ledger.explains(k.name, k.copied.summary); k.isLeft {
				return nil
			}
			return watchedBy(k.ticket, k.key, k.draft.publication(&k.original, guard{replaces: true}))
		}, func(k *smallKey, replies []resp.Value) error {
			if len(replies) == 0 || !wasPublished(k.original.kind, replies) {
				return errChanged
			}
			k.noteWritten(k.original.summary)
			k.copied.summary = summary{}
			return nil
		})
	}
	if err == nil {
		err = b.read(b.to, (*smallKey).blankCopy, true)
	}
	for i := range b.keys {
		k := &b.keys[i]
		k.isLeft = k.isLeft || !k.copied.isCopyOf(k.original.summary)
	}
	return err
}
