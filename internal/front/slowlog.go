package front

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

func init() {
	register(
		row{Row: named("slowlog", -2), role: security.ReadOnly, slow: slowlog, weight: surveyWeight},
		row{Row: named("slowlog|reset", -2), role: security.Admin, slow: slowlog, weight: surveyWeight},
	)
}

// These are Redis's defaults. As there, a command is slow by the time that it takes to run, and not by how long its client waits.
const (
	slowTime          = 10 * time.Millisecond
	slowEntriesMax    = 128
	slowWordsMax      = 32
	slowWordBytesMax  = 128
	slowRedactedWords = "(redacted)"
)

// A slowLog has the latest requests that took this node long to run as their leader. Logins are no such requests, so it holds no password.
type slowLog struct {
	sync.Mutex
	entries []slowEntry // The oldest is first.
}

type slowEntry struct {
	id               int64 // This is the Unix time in microseconds, so that the entries of several nodes can be merged.
	took             time.Duration
	words            []string
	addr, name, user string
}

// consider takes a call that the store has answered.
func (log *slowLog) consider(k *call) {
	if k.Took < slowTime || k.Len() == 0 {
		return
	}
	e := slowEntry{id: time.Now().UnixMicro(), took: k.Took, words: slowWords(&k.Batch), user: k.conn.login.Name()}
	e.addr, e.name, _ = strings.Cut(k.Label(), " ")
	log.Lock()
	defer log.Unlock()
	if n := len(log.entries); n > 0 {
		e.id = max(e.id, log.entries[n-1].id+1)
	}
	log.entries = append(slices.Delete(log.entries, 0, len(log.entries)/slowEntriesMax), e)
}

// slowWords shortens a batch as Redis does a command. Its commands were not timed one by one, so it has them all, apart by semicolons.
func slowWords(b *command.Batch) (words []string) {
	left := 0
	for row, args := range b.Commands(new([][]byte)) {
		if len(words) >= slowWordsMax-1 {
			left++
			break
		}
		if len(words) > 0 {
			words = append(words, ";")
		}
		words = append(words, row.Name)
		for _, arg := range args[1:] {
			switch more := len(arg) - slowWordBytesMax; {
			case len(words) >= slowWordsMax-1:
				left++
			case more > 0:
				words = append(words, fmt.Sprintf("%s... (%d more bytes)", arg[:slowWordBytesMax], more))
			default:
				words = append(words, string(arg))
			}
		}
	}
	switch {
	case left > 0 && b.Len() > 1:
		return append(words, fmt.Sprintf("... (%d commands in all)", b.Len()))
	case left > 0:
		return append(words, fmt.Sprintf("... (%d more arguments)", left))
	}
	return words
}

// slowEntries returns the newest first. Of another user's, only an admin sees more than the command's name and its time.
func (t task) slowEntries() (entries []slowEntry, err error) {
	if t.isPlain() {
		return t.clusterSlowEntries()
	}
	t.slow.Lock()
	defer t.slow.Unlock()
	for _, e := range slices.Backward(t.slow.entries) {
		if !t.maySee(e.user) {
			e = slowEntry{id: e.id, took: e.took, words: []string{e.words[0], slowRedactedWords}}
		}
		entries = append(entries, e)
	}
	return entries, nil
}

const errNoNodeAnswered resp.ServerError = "CLUSTERDOWN no node answered in time"

// clusterSlowEntries merges the logs of the nodes that answer.
func (t task) clusterSlowEntries() (entries []slowEntry, err error) {
	newestFirst := func(a, b slowEntry) int { return cmp.Or(cmp.Compare(b.id, a.id), cmp.Compare(a.took, b.took)) }
	err = errNoNodeAnswered
	t.gather(func(log resp.Value) bool {
		if log.Kind == resp.Array {
			err = nil
		}
		for _, item := range log.Items {
			if f := item.Items; len(f) >= 6 {
				e := slowEntry{id: f[0].Int, took: time.Duration(f[2].Int) * time.Microsecond, addr: f[4].Text, name: f[5].Text}
				for _, word := range f[3].Items {
					e.words = append(e.words, word.Text)
				}
				entries = append(entries, e)
			}
		}
		slices.SortFunc(entries, newestFirst)
		entries = slices.CompactFunc(entries, func(a, b slowEntry) bool { return newestFirst(a, b) == 0 }) // A node may have two addresses.
		entries = entries[:min(len(entries), slowEntriesMax)]
		return true
	}, "SLOWLOG", "GET", "-1")
	return entries, err
}

// slowlog is SLOWLOG.
func slowlog(t task, args [][]byte) ([]byte, error) {
	var w command.Word
	switch sub := string(w.Of(args[1])); {
	case sub == "len" && len(args) == 2:
		entries, err := t.slowEntries()
		return resp.AppendInt(nil, int64(len(entries))), err
	case sub == "get" && len(args) == 2:
		return t.getSlowEntries(10)
	case sub == "get" && len(args) == 3:
		most, ok := resp.ParseInt(args[2])
		if !ok || most < -1 {
			return nil, resp.ServerError("ERR count should be greater than or equal to -1")
		}
		return t.getSlowEntries(uint64(most))
	case sub == "reset" && len(args) == 2:
		return []byte(ok), t.resetSlowLog()
	}
	return nil, command.ErrSubcommand(args, "GET, LEN and RESET")
}

func (t task) getSlowEntries(most uint64) ([]byte, error) {
	entries, err := t.slowEntries()
	entries = entries[:min(uint64(len(entries)), most)]
	b := resp.AppendArray(nil, len(entries))
	for _, e := range entries {
		b = resp.AppendInt(resp.AppendInt(resp.AppendInt(resp.AppendArray(b, 6), e.id), e.id/1e6), e.took.Microseconds())
		b = resp.AppendBulk(resp.AppendBulk(resp.AppendCommand(b, e.words...), e.addr), e.name)
	}
	return b, err
}

func (t task) resetSlowLog() (err error) {
	if t.isPlain() {
		err = errNoNodeAnswered
		t.gather(func(answer resp.Value) bool {
			if answer.Kind == resp.Status {
				err = nil
			}
			return true
		}, "SLOWLOG", "RESET")
		return err
	}
	t.slow.Lock()
	defer t.slow.Unlock()
	t.slow.entries = nil
	return nil
}
