package audience

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/base/glob"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/pubsub"
	"github.com/harrowgate/tappet/internal/front/survey"
	"github.com/harrowgate/tappet/internal/resp"
)

// PUBSUB tells of the whole cluster at a plain address. At a cluster address it tells of that address's own clients,
// as in Redis Cluster, where clients add up the answers of all the nodes.

var pubsubHelp = []string{
	"PUBSUB <subcommand> [<arg> ...]. Subcommands are:",
	"CHANNELS [<pattern>]", "NUMPAT", "NUMSUB [<channel> ...]", "SHARDCHANNELS [<pattern>]", "SHARDNUMSUB [<shardchannel> ...]", "HELP",
}

const (
	errTopicsTooMany resp.ServerError = "ERR over 4 MiB of channels match; give a narrower pattern"
	errTopicsTooSlow resp.ServerError = "ERR this pattern takes too long to compare with all the channels; give a simpler one"
	errBusySearching resp.ServerError = "TRYAGAIN too many clients are listing the channels"
)

// topicComparisonsMax bounds one search to about a quarter of a second.
const topicComparisonsMax = 64 << 20

// A Search is one command that asks about topics. It runs off the loop.
type Search struct {
	Room *Room
	Host survey.Host
	// MayHear reports whether the command's user may know of a topic.
	MayHear func(pubsub.Topic) bool
	// InTurn runs work that can take long, and reports false if too much other such work is waiting.
	InTurn func(work func()) bool
}

// Pubsub is PUBSUB.
func (t Search) Pubsub(args [][]byte) ([]byte, error) {
	verb, operands, kind := strings.ToLower(string(args[1])), args[2:], pubsub.Channel
	if strings.HasPrefix(verb, "shard") {
		kind = pubsub.ShardChannel
	}
	switch {
	case verb == "numsub" || verb == "shardnumsub":
		return t.countSubscribers(kind, operands)
	case (verb == "channels" || verb == "shardchannels") && len(operands) <= 1:
		q := topicQuery{kind: kind, text: string(append(operands, []byte("*"))[0])}
		found, err := t.findTopics(q)
		return resp.AppendCommand(nil, slices.Sorted(maps.Keys(found))...), err
	case verb == "numpat" && len(operands) == 0:
		found, err := t.findTopics(topicQuery{kind: pubsub.Pattern, text: "*"})
		return resp.AppendInt(nil, int64(len(found))), err
	case verb == "help" && len(operands) == 0:
		b := resp.AppendArray(nil, len(pubsubHelp))
		for _, line := range pubsubHelp {
			b = resp.AppendStatus(b, line)
		}
		return b, nil
	case verb == "numpat" || verb == "help":
		return nil, command.ErrArity("pubsub|" + verb)
	case verb == "channels" || verb == "shardchannels":
		return nil, command.Failure(fmt.Sprintf("ERR unknown subcommand or wrong number of arguments for '%s'. Try PUBSUB HELP.", args[1]))
	}
	return nil, command.Failure(fmt.Sprintf("ERR unknown subcommand '%.128s'. Try PUBSUB HELP.", args[1]))
}

func (t Search) countSubscribers(kind pubsub.Kind, channels [][]byte) ([]byte, error) {
	b := resp.AppendArray(nil, 2*len(channels))
	for _, channel := range channels {
		found, err := t.findTopics(topicQuery{kind, string(channel), true})
		if err != nil {
			return nil, err
		}
		b = resp.AppendInt(resp.AppendBulk(b, channel), int64(found[string(channel)]))
	}
	return b, nil
}

// hideTopics leaves only those that the user may hear.
func (t Search) hideTopics(kind pubsub.Kind, found topicCounts) {
	maps.DeleteFunc(found, func(name string, _ int) bool { return !t.MayHear(pubsub.Topic{Kind: kind, Name: name}) })
}

// A topicQuery asks for the topics of one kind that fit a pattern, or for the one with an exact name.
type topicQuery struct {
	kind  pubsub.Kind
	text  string
	exact bool
}

// topicCounts has the number of subscribers of each name.
type topicCounts map[string]int

func (found topicCounts) check() error {
	bytes := 0
	for name := range found {
		bytes += len(name)
	}
	if bytes > survey.ListBytesMax {
		return errTopicsTooMany
	}
	return nil
}

// findTopics is for PUBSUB.
func (t Search) findTopics(q topicQuery) (topicCounts, error) {
	if !q.exact && len(q.text) > glob.PatternBytesMax {
		return nil, errPatternSize
	}
	found := topicCounts{}
	defer t.hideTopics(q.kind, found)
	if !t.Room.plain {
		t.Room.mu.Lock()
		tables := slices.Collect(maps.Values(t.Room.tables))
		t.Room.mu.Unlock()
		return found, t.search(found, q, 0, placement.Slots-1, tables...)
	}
	first, last := placement.PatternSlots([]byte(q.text))
	if q.exact {
		first, last = placement.Slot([]byte(q.text)), placement.Slot([]byte(q.text))
	}
	for slot := first; slot <= last; {
		covered, err := t.askHub(slot, q, found)
		if err != nil {
			return nil, err
		}
		slot = covered + 1
	}
	return found, nil
}

// search adds the tables' topics that belong to a range of slots. Patterns belong to all.
func (t Search) search(found topicCounts, q topicQuery, first, last uint16, tables ...*table) (err error) {
	if q.exact {
		return found.match(q, first, last, tables)
	}
	if !t.InTurn(func() { err = found.match(q, first, last, tables) }) {
		return errBusySearching
	}
	return err
}

func (found topicCounts) match(q topicQuery, first, last uint16, tables []*table) error {
	work := 0
	for _, a := range tables {
		for name, n := range a.snapshot(q) {
			slot := placement.Slot([]byte(name))
			fits, compared := q.kind == pubsub.Pattern || first <= slot && slot <= last, 0
			if fits && !q.exact {
				fits, compared = glob.Compare([]byte(q.text), []byte(name))
			}
			if work += compared; work > topicComparisonsMax {
				return errTopicsTooSlow
			} else if fits {
				found[name] += n
			}
		}
	}
	return found.check()
}

// snapshot leaves the matching to its caller, since the loop may be waiting for the lock.
func (a *table) snapshot(q topicQuery) topicCounts {
	a.mu.RLock()
	defer a.mu.RUnlock()
	topics, counts := a.topics, topicCounts{}
	if name := (pubsub.Topic{Kind: q.kind, Name: q.text}); q.exact {
		topics = map[pubsub.Topic]*topic{name: a.topics[name]}
	}
	for name, t := range topics {
		if name.Kind == q.kind && t != nil && t.subscribers > 0 {
			counts[name.Name] = t.subscribers
		}
	}
	return counts
}

// askHub adds what a slot's leader knows, and returns the last slot that this covers.
func (t Search) askHub(slot uint16, q topicQuery, found topicCounts) (last uint16, err error) {
	if t.Room.plain {
		items, err := survey.AskLeader(t.Host, slot, "CLUSTER", "TOPICS", fmt.Sprint(slot), fmt.Sprint(q.kind), fmt.Sprint(q.exact), q.text)
		if err != nil {
			return 0, err
		}
		for last = uint16(items.Next().Int); items.More(); {
			name := string(items.Next().Bytes)
			found[name] = int(items.Next().Int)
		}
		return last, found.check()
	}
	if last, err = survey.ConfirmLead(t.Host, slot); err != nil {
		return 0, err
	}
	return last, t.search(found, q, slot, last, t.Room.hubTable)
}

// HubTopics is `CLUSTER TOPICS slot kind exact text`, which is askHub for a plain address. The names and their counts follow the last slot.
func (t Search) HubTopics(args [][]byte) ([]byte, error) {
	slot, err := survey.ParseSlot(args[2])
	if err != nil {
		return nil, err
	}
	kind, err := strconv.ParseUint(string(args[3]), 10, 8)
	q, found := topicQuery{pubsub.Kind(kind), string(args[5]), bytes.EqualFold(args[4], []byte("true"))}, topicCounts{}
	if err != nil || !q.exact && len(q.text) > glob.PatternBytesMax {
		return nil, command.ErrSyntax
	}
	last, err := t.askHub(slot, q, found)
	t.hideTopics(q.kind, found)
	b := resp.AppendInt(resp.AppendArray(nil, 1+2*len(found)), int64(last))
	for name, n := range found {
		b = resp.AppendInt(resp.AppendBulk(b, name), int64(n))
	}
	return b, err
}
