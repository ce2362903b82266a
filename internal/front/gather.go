package front

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// A plain address has no keys and runs no commands, so for INFO and SLOWLOG it asks the nodes.

// gatherTimeMax is how long a node that is down can hold up those commands.
const gatherTimeMax = 500 * time.Millisecond

// gather puts a question to every node that leads a group, and gives take the answers until it returns false.
func (t task) gather(take func(resp.Value) (wantsMore bool), words ...string) {
	ctx, cancel := context.WithTimeout(t.tasks, gatherTimeMax)
	defer cancel()
	for answer := range t.config.Plain.AskLeaders(ctx, *t.credentials, words...) {
		if !take(answer) {
			return
		}
	}
}

// forward sends one step. After an error, a write may yet run.
func (t task) forward(b *resp.Batch) error {
	began, left := time.Now(), t.timeForStep()
	if left <= 0 {
		return resp.ServerError(errOverdue)
	}
	if t.flushes {
		b.Sender = t.call
	}
	if !t.isPlain() {
		return t.first().relay.Ask(*t.credentials, b, began.Add(left))
	}
	return t.config.Plain.Forward(*t.credentials, b, began.Add(left))
}

// relay has a slot's leader answer a command that changes nothing.
func (t task) relay(slot uint16, args [][]byte) (reply []byte, _ error) {
	b := &resp.Batch{Slot: slot}
	for _, arg := range args {
		b.Read = append(b.Read, string(arg))
	}
	if err := t.forward(b); err != nil {
		return nil, err
	}
	for items := b.Reply.Cursor(); items.More(); {
		reply = t.version.AppendItem(reply, items.Next())
	}
	return reply, nil
}

// A KeyCount is a recent count of the keys in some groups, which no majority has confirmed.
type KeyCount struct {
	Groups    int
	Expired   uint64 // So many keys have expired since the node started, in groups that it then led.
	Databases [placement.Databases]struct{ Keys, Expiring int }
}

// As in Redis, an empty database has no line, and an avg_ttl of 0 means unknown.
const databaseLine = "db%d:keys=%d,expires=%d,avg_ttl=0"

func (k *KeyCount) fields() (fields string) {
	for number, d := range k.Databases {
		if d.Keys > 0 {
			fields += fmt.Sprintf(databaseLine+" ", number, d.Keys, d.Expiring)
		}
	}
	return fields
}

// groupsLine says how many groups the lines of Keyspace cover, and how many there are.
const groupsLine = "groups_counted:%d/%d"

// add takes in a node's INFO, and returns how many groups that says there are.
func (k *KeyCount) add(info string) (groups int) {
	for line := range strings.FieldsSeq(info) {
		var number, keys, expiring, counted int
		if _, err := fmt.Sscanf(line, databaseLine, &number, &keys, &expiring); err == nil && uint(number) < uint(len(k.Databases)) {
			k.Databases[number].Keys += keys
			k.Databases[number].Expiring += expiring
		} else if _, err := fmt.Sscanf(line, groupsLine, &counted, &groups); err == nil {
			k.Groups += counted
		}
	}
	return groups
}

// keyCount returns the count for a node's own groups, or at a plain address for all, and the number of groups.
// A user who may not see every key is told of no database. Nor may its question fill the cache that all users share.
func (t task) keyCount() (count KeyCount, groups int) {
	mayCount := t.rights.SeesStatus()
	if t.isPlain() && mayCount {
		return t.clusterKeyCount.get(t)
	}
	member := t.member.Load()
	if t.isPlain() || member == nil || t.config.Keys == nil {
		return KeyCount{}, 0
	}
	if count = t.config.Keys(); !mayCount {
		count = KeyCount{Groups: count.Groups}
	}
	return count, member.view().Map.LiveDataGroups()
}

// A keyCountCache spares the nodes a question for each INFO, which some clients send on every new connection.
type keyCountCache struct {
	sync.Mutex
	count      KeyCount
	groups     int
	freshUntil time.Time
	sums       keyspaceSums
}

// get counts nothing unless it hears of every group exactly once, since a part would look like a loss.
func (cache *keyCountCache) get(t task) (KeyCount, int) {
	cache.Lock()
	defer cache.Unlock()
	if began := time.Now(); began.After(cache.freshUntil) {
		var sum KeyCount
		heard := map[string]bool{} // A node may have two addresses.
		t.gather(func(answer resp.Value) bool {
			_, id, _ := strings.Cut(answer.Text, "run_id:")
			if id, _, _ = strings.Cut(id, "\r"); id != "" && !heard[id] {
				heard[id], cache.groups = true, sum.add(answer.Text)
				cache.sums.add(id, answer.Text)
			}
			return sum.Groups == 0 || sum.Groups < cache.groups
		}, "INFO", "server", "stats", "tappet", "keyspace")
		if sum.Groups != cache.groups {
			sum = KeyCount{}
		}
		// So at most a tenth of the time goes to asking, unless a node is down.
		cache.count, cache.freshUntil = sum, time.Now().Add(min(10*time.Since(began), 2*time.Second))
	}
	return cache.count, cache.groups
}
