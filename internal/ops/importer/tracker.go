package importer

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
)

// changedBytesMax bounds the names that wait for a round. Each counts for nameBytes more than its length.
const changedBytesMax, nameBytes = 256 << 20, 64

// changes are what the source's masters have reported, and no round has yet taken.
type changes struct {
	mu    sync.Mutex
	keys  map[string]int // Each has been named so often. CLIENT TRACKING does not say in which database.
	bytes int
	gap   string // If it is set, it says why the keys are not all that has changed.
}

func (c *changes) add(keys iter.Seq[string]) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.keys == nil {
		c.keys = map[string]int{}
	}
	for key := range keys {
		if c.keys[key]++; c.keys[key] == 1 {
			c.bytes += len(key) + nameBytes
		}
	}
	if c.bytes > changedBytesMax {
		c.keys, c.bytes, c.gap = nil, 0, "too many keys have changed to keep their names"
	}
}

func (c *changes) miss(why string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gap = why
}

func (c *changes) take() (keys map[string]int, gap string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	keys, gap = c.keys, c.gap
	c.keys, c.bytes, c.gap = nil, 0, ""
	return keys, gap
}

// A tracker is a connection on which one master names each key that changes.
type tracker struct {
	conn  *resp.Conn
	pongs chan struct{} // It is closed when the connection has ended.
}

func (r *redis) track(ctx context.Context, addr string, to *changes) (*tracker, error) {
	r.mu.Lock()
	conn, err := r.dial(ctx, location{addr: addr})
	r.mu.Unlock()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, silenceMax)
	defer cancel()
	id, err := conn.Do(ctx, "CLIENT", "ID")
	if err == nil {
		_, err = conn.Do(ctx, "CLIENT", "TRACKING", "ON", "REDIRECT", fmt.Sprint(id.Int), "BCAST")
	}
	if err == nil {
		_, err = conn.Do(ctx, "SUBSCRIBE", "__redis__:invalidate")
	}
	if err != nil {
		conn.Close()
		if isRefusal(err) {
			return nil, fmt.Errorf("--follow needs Redis 6 or later, and the ACL rules %s: %w", followerRules, err)
		}
		return nil, r.lost(addr, err)
	}
	t := &tracker{conn, make(chan struct{}, 1)}
	go t.listen(to)
	return t, nil
}

const followerRules = "+client|id +client|tracking +subscribe +ping &__redis__:invalidate"

func (t *tracker) listen(to *changes) {
	defer close(t.pongs)
	for {
		v, err := t.conn.Replies.Read()
		switch kind := item(v, 0).Text; {
		case err == nil && kind == "pong":
			t.pongs <- struct{}{}
		case err != nil || kind != "message":
			t.conn.Close()
			return
		case item(v, 2).Kind == resp.Null:
			to.miss("the source has flushed a database")
		default:
			to.add(slices.Values(texts(item(v, 2))))
		}
	}
}

// catchUp reports whether every change that the master had made before the call has been heard of. If not, the tracker has ended.
// A master names the keys at the end of a turn of its loop, so the answer to one PING can come before them, but not that to a second.
func (t *tracker) catchUp(ctx context.Context) bool {
	defer context.AfterFunc(ctx, func() { t.conn.Close() })()
	t.conn.SetDeadline(time.Now().Add(silenceMax))
	defer t.conn.SetDeadline(time.Time{})
	for range 2 {
		if _, err := t.conn.Write(resp.AppendCommand(nil, "PING")); err != nil {
			t.conn.Close()
		}
		if _, open := <-t.pongs; !open {
			return false
		}
	}
	return true
}

// unseen has the masters' statistics of the commands that change data without a word to CLIENT TRACKING. Each field differs once one of its commands has run.
// journal/following.md has the trial that found them. Those that change only a stream with groups are left out, since those streams are always compared.
type unseen struct {
	streams string // These can change any stream.
	all     string // These can change any key.
}

func (v survey) unseen(masters []string) (u unseen, _ error) {
	for _, addr := range masters {
		if !strings.Contains(v.statistics[addr], "cmdstat_") {
			return u, fmt.Errorf("--follow needs INFO commandstats, which the source at %s does not give", addr)
		}
		u.add(v.statistics[addr])
	}
	return u, nil
}

func (u *unseen) add(statistics string) {
	for line := range strings.Lines(statistics) {
		command, _, _ := strings.Cut(strings.TrimPrefix(line, "cmdstat_"), ":")
		switch command {
		case "xgroup", "xgroup|create", "xsetid":
			u.streams += line
		case "swapdb":
			u.all += line
		}
	}
}
