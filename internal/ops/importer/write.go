package importer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	// draftPrefix begins the names under which collections are built. No client ever sees half of one under its own name.
	draftPrefix = "tappet-import:"
	// A draft goes by itself if the import is killed.
	draftLife = 5 * time.Minute

	// One write holds up its leader for about a millisecond. The replies to its commands also fit in a retry record.
	pieceElementsMax, pieceCommandsMax, pieceBytesMax = 250, 64, 128 << 10
)

// A draft is a key on its way into the target.
type draft struct {
	ctx       context.Context
	to        store
	key, name string

	text            string  // This is all of a string, which needs no name.
	piece           []words // These are yet to be sent.
	elements, bytes int
	begun           bool // The target may have some of it.
	flushedAt       time.Time
}

// draftName returns a new name in the key's slot.
func draftName(key string) string {
	tag := string(placement.Tag([]byte(key)))
	if tag == "" || len(tag) > 1024 || strings.Contains(tag, "}") {
		slot := placement.Slot([]byte(key))
		for n := int64(0); n == 0 || placement.Slot([]byte(tag)) != slot; n++ {
			tag = strconv.FormatInt(n, 36)
		}
	}
	return draftPrefix + "{" + tag + "}" + strconv.FormatUint(rand.Uint64(), 36)
}

const errNoDrafts refusal = "it is a collection, which is put together under a name that begins with " + draftPrefix + ", and the target's user may not use that"

// checkDrafts fails unless the target would let a key of that type be put together.
func (j job) checkDrafts(kind string) error {
	if kind == "string" {
		return nil
	}
	_, err := ask(j.ctx, j.to, j.key, words{"EXISTS", draftName(j.key)})
	if isDenied(err) {
		return errNoDrafts
	}
	return err
}

func isDenied(err error) bool { return err != nil && strings.Contains(err.Error(), "NOPERM") }

// add is a reading's build. The name may have a subcommand.
func (d *draft) add(name string, args ...string) error {
	if d.elements >= pieceElementsMax || len(d.piece) >= pieceCommandsMax || d.bytes >= pieceBytesMax {
		if err := d.flush(); err != nil {
			return err
		}
	}
	if name == "SET" {
		d.text = args[0]
		return nil
	}
	if d.name == "" {
		d.name = draftName(d.key)
	}
	if last := len(d.piece) - 1; last >= 0 && d.piece[last][0] == name && name[0] != 'X' && name != expireField { // The others take many elements.
		d.piece[last] = append(d.piece[last], args...)
	} else {
		d.piece = append(d.piece, slices.Concat(strings.Fields(name), words{d.name}, args))
	}
	d.elements++
	for _, arg := range args {
		d.bytes += len(arg)
	}
	return nil
}

// flush fails with errChanged if the earlier pieces have expired, as they do if the import is paused for long.
func (d *draft) flush() error {
	hadBegun := d.begun
	d.begun, d.flushedAt = true, time.Now()
	replies, err := ask(d.ctx, d.to, d.key, slices.Concat([]words{{"EXISTS", d.name}}, withLives(d.piece), []words{{"PEXPIRE", d.name, fmt.Sprint(draftLife.Milliseconds())}})...)
	d.piece, d.elements, d.bytes = d.piece[:0], 0, 0
	if err == nil && hadBegun && replies[0].Int == 0 {
		return errChanged
	}
	return err
}

// keepAlive keeps the draft from expiring while nothing is added to it.
func (d *draft) keepAlive() error {
	if d.begun && time.Since(d.flushedAt) > draftLife/2 {
		return d.flush()
	}
	return nil
}

// discard removes what has been sent, even if the import has been interrupted.
func (d *draft) discard() {
	if d.begun {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(d.ctx), 2*time.Second)
		defer cancel()
		_, _ = d.to.do(ctx, d.key, words{"DEL", d.name}) // Otherwise it expires.
	}
}

// A guard says what a write may replace.
type guard struct {
	replaces bool  // Without this, the write happens only if the key is absent.
	watch    store // If it is set, the write happens only if the key has not changed since it was watched.
}

// do reports whether the commands ran. They must come as a transaction.
func (g guard) do(ctx context.Context, to store, key string, commands ...words) (replies []resp.Value, ran bool, err error) {
	if g.watch != nil {
		to = g.watch
	}
	replies, err = ask(ctx, to, key, commands...)
	return replies, len(replies) > 0 && err == nil, err
}

// publish gives the key its new value and expiry at one instant, and reports whether the guard has let it.
func (d *draft) publish(r *reading, g guard) (bool, error) {
	if r.kind == "stream" || d.begun { // If a stream's command fails, or the draft has expired, the rename must not run.
		if err := d.flush(); err != nil {
			return false, err
		}
	}
	replies, ran, err := g.do(d.ctx, d.to, d.key, d.publication(r, g)...)
	d.begun = d.begun && !ran
	return ran && wasPublished(r.kind, replies), err
}

// publication returns the commands that give the key its value.
func (d *draft) publication(r *reading, g guard) []words {
	var life string
	if r.latest != 0 {
		life = strconv.FormatInt(max(1, r.latest-nowMillis()), 10)
	}
	if r.kind == "string" {
		set := append(make(words, 0, 6), "SET", d.key, d.text)
		if r.latest != 0 {
			set = append(set, "PX", life)
		}
		if !g.replaces {
			set = append(set, "NX")
		}
		return []words{set}
	}

	if r.latest != 0 {
		d.piece = append(d.piece, words{"PEXPIRE", d.name, life})
	} else if d.begun {
		d.piece = append(d.piece, words{"PERSIST", d.name})
	}
	rename := "RENAMENX"
	if g.replaces {
		rename = "RENAME"
	}
	return append(withLives(d.piece), words{rename, d.name, d.key}, words{"DEL", d.name})
}

// wasPublished reads the replies to a publication.
func wasPublished(kind string, replies []resp.Value) bool {
	if kind == "string" {
		return replies[0].Kind != resp.Null
	}
	return replies[len(replies)-1].Int == 0
}
