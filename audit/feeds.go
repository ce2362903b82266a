package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A train is a few seats with a feed. Each write begins by setting a seat to its own id, so the feed tells the order of them all.
type train struct {
	tag    string
	mu     sync.Mutex
	writes map[string]sale
	views  []view
	read   []change // by its one follower
}

type sale struct {
	*request
	body [][]string // SET with GET, or DEL
}

// A view is the seats and the feed's last id, taken at one instant.
type view struct {
	seats []any
	last  string
}

// A change is an entry of a feed. No seat's value is ever empty.
type change struct {
	ID, Op, Key, Value, Old string
	Last                    bool
}

const (
	seatsInTrain = 12
	briefHold    = "150"
)

func eraOf(e change) string { return e.ID[:strings.IndexByte(e.ID, '-')] }

func (t *train) feed() string { return t.tag + "feed" }

func (t *train) seats() []string {
	var keys []string
	for i := range seatsInTrain {
		keys = append(keys, fmt.Sprint(t.tag, "seat:", i))
	}
	return keys
}

// write sends a command, a transaction or a script. Values differ in length, so that memory which is reused too soon would show.
func (t *train) write(c *caller, id string) {
	seats := t.seats()
	c.rng.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
	set := func(seat, value string) []string {
		return append([]string{"SET", seat, value, "GET"}, pick(c.rng, nil, []string{"PX", briefHold})...)
	}
	body := [][]string{set(seats[0], id), set(seats[1], strings.Repeat("+"+id, pick(c.rng, 1, 3, 9, 150))), {"DEL", seats[2]}}
	var r *request
	switch c.rng.IntN(3) {
	case 0:
		body = body[:1]
		r = c.send(id, c.once(seats[0], body[0]...))
		if r.ending == done {
			r.reply = []any{r.reply}
		}
	case 1:
		r = c.send(id, transaction(body, c.once(t.feed(), "EXEC")...)...)
	default:
		end := pick(c.rng, "raise", "", "")
		r = c.send(id, c.once(t.feed(), "EVAL", runAll, "1", t.feed(), string(must(json.Marshal(body))), end))
		if end == "raise" {
			r.ending = notDone
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.writes[id] = sale{r, body}
}

// look takes the first step of the manual's "Reading without gaps".
func (t *train) look(c *caller) {
	r := c.send("", transaction([][]string{append([]string{"MGET"}, t.seats()...), {"XINFO", "STREAM", t.feed()}}, "EXEC")...)
	if r.ending != done {
		return
	}
	replies := r.reply.([]any)
	info := replies[1].([]any)
	t.views = append(t.views, view{replies[0].([]any), info[slices.Index(info, "last-generated-id")+1].(string)})
}

func (t *train) follow(c *caller) {
	last := "0"
	if len(t.read) > 0 {
		last = t.read[len(t.read)-1].ID
	}
	r := c.send("", []string{"XREAD", "COUNT", "500", "BLOCK", "1000", "STREAMS", t.feed(), last})
	if streams, ok := r.reply.([]any); ok {
		t.read = append(t.read, changesIn(streams[0].([]any)[1])...)
	}
}

func changesIn(entries any) (all []change) {
	for _, entry := range entries.([]any) {
		parts, fields := words(entry), map[string]string{}
		for pair := range slices.Chunk(parts[1:], 2) {
			fields[pair[0]] = pair[1]
		}
		_, last := fields["last"]
		all = append(all, change{parts[0], fields["op"], fields["key"], fields["value"], fields["old"], last})
	}
	return all
}

// stored returns the whole feed.
func (t *train) stored(c *cluster) (all []change) {
	for from := "-"; ; from = "(" + all[len(all)-1].ID {
		more := changesIn(c.insist(t.feed(), "XRANGE", t.feed(), from, "+", "COUNT", "500"))
		if len(more) == 0 {
			return all
		}
		all = append(all, more...)
	}
}

// judge needs every hold to have ended.
func (t *train) judge(c *cluster, all []change) {
	fed.expect(len(t.read) <= len(all) && slices.Equal(t.read, all[:len(t.read)]), "%s: its follower saw other entries than it has", t.tag)
	era := eraOf(all[0])
	seats, brief, views := map[string]string{}, map[string]bool{}, map[string][]view{}
	for _, v := range append(t.views, view{c.insist(t.feed(), append([]string{"MGET"}, t.seats()...)...).([]any), all[len(all)-1].ID}) {
		views[v.last] = append(views[v.last], v)
	}
	delete(views, era+"-0")
	var order []string
	var batch []change
	for i, e := range all {
		fed.expect(e.ID == fmt.Sprint(era, "-", i+1) && e.Old == seats[e.Key], "%s: entry %d is %+v, after %q", t.tag, i+1, e, seats[e.Key])
		seats[e.Key] = e.Value
		if e.Op == "expired" {
			fed.expect(brief[e.Key] && e.Old != "", "%s: %+v was no hold", t.tag, e)
		} else {
			batch = append(batch, e)
		}
		if e.Last && len(batch) > 0 {
			order = append(order, batch[0].Value)
			t.judgeWrite(batch, brief)
			batch = nil
		}
		for _, v := range views[e.ID] {
			for n, key := range t.seats() {
				saw, _ := v.seats[n].(string)
				fed.expect(e.Last && (saw == seats[key] || saw == "" && expiresNext(key, all[i+1:])), "at %s, %s was %q, and by its feed %q", e.ID, key, saw, seats[key])
			}
		}
		delete(views, e.ID)
	}
	fed.expect(len(views) == 0 && len(batch) == 0, "%s: %d ids that were seen are gone, and %d entries lack their last", t.tag, len(views), len(batch))
	for key, value := range seats {
		fed.expect(value == "" || !brief[key], "the end of the hold on %s was never reported", key)
	}
	var writes []*request
	for _, w := range t.writes {
		writes = append(writes, w.request)
	}
	places(fed, order, writes)
}

func expiresNext(key string, later []change) bool {
	i := slices.IndexFunc(later, func(e change) bool { return e.Key == key })
	return i >= 0 && later[i].Op == "expired"
}

// judgeWrite requires that a write's entries are just what it did, with the old values that its caller was told.
func (t *train) judgeWrite(batch []change, brief map[string]bool) {
	w, sent := t.writes[batch[0].Value]
	if !sent {
		fed.breach("nobody sent %+v", batch)
		return
	}
	var replies []any
	for _, args := range w.body {
		i := slices.IndexFunc(batch, func(e change) bool { return e.Key == args[1] })
		switch {
		case args[0] == "DEL" && i < 0:
			replies = append(replies, int64(0))
			continue
		case args[0] == "DEL" && batch[i].Op == "del" && batch[i].Old != "":
			replies = append(replies, int64(1))
		case args[0] == "DEL" || i != 0 || batch[i].Op != "set" || batch[i].Value != args[2]:
			fed.breach("%v is reported as %+v", args, batch)
			return
		case batch[i].Old == "":
			replies = append(replies, nil)
		default:
			replies = append(replies, batch[i].Old)
		}
		brief[args[1]], batch = slices.Contains(args, "PX"), slices.Delete(batch, i, i+1)
	}
	told, _ := w.reply.([]any)
	fed.expect(len(batch) == 0 && (w.ending != done || slices.Equal(told, replies)), "%v got %v, by its feed %v; left over: %+v", w.body, w.reply, replies, batch)
}

// keepBooks runs `tappet changes` into one file, and kills it after so long.
func (c *cluster) keepBooks(life time.Duration) {
	out := must(os.OpenFile(filepath.Join(c.dir, "books"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
	defer out.Close()
	var said strings.Builder
	cmd := exec.Command(*program, slices.Concat([]string{"changes", "--cursor", out.Name() + ".cursor", c.url(c.nodes()[0].addr)}, addrs(c.nodes()[1:]))...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = out, &said, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(cmd.Start())
	defer time.AfterFunc(life, func() { _ = cmd.Process.Kill() }).Stop()
	_ = cmd.Wait()
	booked.faults.Add(1)
	booked.expect(!cmd.ProcessState.Exited(), "it ended by itself: %s", &said)
}

// books returns that file's changes by feed, without the lines that are repeated or cut short.
func (c *cluster) books() map[string][]change {
	books, seen := map[string][]change{}, map[string]change{}
	for line := range bytes.Lines(must(os.ReadFile(filepath.Join(c.dir, "books")))) {
		var e change
		if json.Unmarshal(line, &e) != nil {
			continue
		}
		if first, repeated := seen[e.ID]; repeated {
			booked.expect(first == e, "%+v is repeated as %+v", first, e)
			continue
		}
		seen[e.ID] = e
		id, feed, _ := strings.Cut(e.ID, "@")
		e.ID = id
		books[feed] = append(books[feed], e)
	}
	return books
}
