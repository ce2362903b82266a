package group

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/reply/replytest"
	"github.com/harrowgate/tappet/internal/lab/forms"
)

var samenessSeeds = flag.Uint64("sameness", 6, "seeds of each family in TestItMakesNoDifferenceInWhichGroupAKeyLies")

// ownForms has the commands that cannot be compared with another server's.
const ownForms = `SET key member | MDELIFEQ 2 key key member | MSETEX 2 key member key member test | MGET key key |
	fill | OBJECT ENCODING key | SPUBLISH key member`

func TestItMakesNoDifferenceInWhichGroupAKeyLies(t *testing.T) {
	ran := map[string]bool{"eval": true, "eval_ro": true, "feed": true} // A group is given a script's SHA, and a feed's stream is never lent.
	for i, family := range slices.Concat(slices.Sorted(maps.Values(forms.OfValkey)), slices.Sorted(maps.Values(forms.OfRedis)), []string{ownForms}) {
		for seed := range *samenessSeeds {
			t.Run(fmt.Sprint(i, "-", seed), func(t *testing.T) {
				p := newTwins(t, rand.New(rand.NewPCG(seed, uint64(i))), strings.Contains(family, "SORT"), ran)
				p.play(forms.Draw(seed, time.UnixMilli(p.apart.B.walls[1]), family))
			})
		}
	}
	for row := range command.Rows() {
		if namesKeys := row.Keys.First > 0 || row.FindKeys != nil; namesKeys && row.Run != nil && !ran[row.Name] {
			t.Errorf("%s never ran across groups; give it a form", row.Name)
		}
	}
}

// A layout is a cluster, with the tag that takes the place of {t} there. That depends on the last byte of the key.
type layout struct {
	*trio
	tags    [256]string
	ticket  string
	blocked []*Request
}

// An unhurried host has time for every request, although its clock stands still.
type unhurried struct{ *rig }

func (unhurried) Overran(time.Duration) bool { return false }

// twins get the same requests. One has all their keys in one slot, and the other has them in any groups.
type twins struct {
	*testing.T
	*rand.Rand
	together, apart *layout
	ran             map[string]bool // These commands have been in requests that sent letters.
	story           []string
}

var (
	formKeys = []string{"{t}a", "{t}b", "{t}/\x00", "{t}1", "{t}2"}
	allTags  = []string{"{b}", "{f}", "{c}", "{g}", "{d}"}
	anyTag   = regexp.MustCompile(`\{[bfcgd]\}`)
)

// newTwins gives the keys of the forms one tag if a pattern must find them. Then only the homes lie elsewhere.
func newTwins(t *testing.T, dice *rand.Rand, oneTag bool, ran map[string]bool) *twins {
	p := &twins{T: t, Rand: dice, together: &layout{trio: newTrio(t)}, apart: &layout{trio: newTrio(t)}, ran: ran}
	for i := range p.apart.tags {
		if p.together.tags[i], p.apart.tags[i] = "{b}", p.oneOf(allTags...); oneTag {
			p.apart.tags[i] = "{c}"
		}
	}
	for _, r := range append(p.together.rigs(), p.apart.rigs()...) {
		r.host = unhurried{r}
		r.now += time.Millisecond / 2 // Otherwise the nanosecond that an entry adds would decide how a time is rounded.
	}
	copy(p.apart.tags['X':], []string{"{b}", "{c}", "{d}"})
	for _, key := range formKeys {
		p.send([]string{"feed", feedOf(key), "prefix", key})
		p.pass() // Feeds that begin together in one slot would get different eras.
	}
	return p
}

func feedOf(key string) string { return "{t}feed" + key[len(key)-1:] }

func (p *twins) oneOf(words ...string) string { return words[p.IntN(len(words))] }
func (p *twins) key() string                  { return p.oneOf(formKeys...) }
func (p *twins) home() string                 { return p.oneOf("{t}X", "{t}Y", "{t}Z") }

func (p *twins) play(script [][]string) {
	script = slices.DeleteFunc(script, func(words []string) bool {
		return !reachesKeys(words) || leavesRoomForChance(words) || outlivesLogTime(words)
	})
	var watched []string
	for len(script) > 0 {
		some := script[:min(len(script), 1+p.IntN(4))]
		switch throw := p.IntN(8); {
		case throw == 0 && watched != nil:
			p.send(append([][]string{append([]string{command.WatchSince, "TICKET"}, watched...)}, some...)...)
			watched = nil
		case throw <= 2:
			p.send(append([][]string{{p.oneOf("exists", "incr"), p.home()}}, some...)...)
		case throw == 3:
			verb := p.oneOf("evalsha", "evalsha", "evalsha_ro")
			if len(script)%3 == 0 {
				verb = strings.Replace(verb, "evalsha", "fcall", 1)
			}
			p.sendScript([]string{verb, "sha", "2", p.home(), p.key()}, some)
		default:
			some = some[:1]
			p.send(some...)
		}
		script = script[len(some):]
		if watched == nil && p.IntN(3) == 0 {
			watched = []string{p.home(), p.key()}
			p.send(append([]string{command.WatchTicket}, watched...))
		}
		p.disturb()
	}
	p.both("the end", func(l *layout) string { l.endsClean(); return "" })
	for _, key := range formKeys {
		p.send([]string{"xrange", feedOf(key), "-", "+"})
		p.inspect(key)
	}
}

// reachesKeys leaves out what a connection would answer by itself, and what is about a whole group.
func reachesKeys(words []string) bool {
	var parsed command.Parsed
	args := argsOf(words)
	return parsed.Parse(command.Lookup(args[0]), args) == nil && len(parsed.Keys) > 0
}

func leavesRoomForChance(words []string) bool {
	return (words[0] == "SPOP" || strings.Contains(words[0], "RAND")) && !slices.Contains(words, "100")
}

// outlivesLogTime picks out an expiry in 292 million years. Each group cuts that short by its own age, even with no loan.
func outlivesLogTime(words []string) bool {
	return (strings.HasSuffix(words[0], "PEXPIREAT") || slices.Contains(words, "PXAT")) && slices.Contains(words, "9223372036854775807")
}

func argsOf(words []string) (args [][]byte) {
	for _, word := range words {
		args = append(args, []byte(word))
	}
	return args
}

func (p *twins) disturb() {
	switch key := p.key(); p.IntN(24) {
	case 0:
		p.send([]string{"exists", p.home()}, []string{"pexpire", key, "25"})
	case 1, 2, 3:
		p.pass()
	case 4:
		p.send([]string{p.oneOf("blpop", "bzpopmin"), key, "0.450"})
	case 5, 6:
		p.send([]string{"blmove", key, p.key(), "left", "right", "0.450"})
	case 7:
		p.send([]string{"xread", "block", "450", "streams", key, "$"})
	case 8, 9:
		p.inspect(key)
	case 10: // This estimate may leave out what its own request has written.
		p.send([]string{"exists", p.home()}, []string{"memory", "usage", key})
	}
}

// pass is long enough for a leader to log an expiry that was near.
func (p *twins) pass() {
	p.both("time passes", func(l *layout) string { l.pass(5 * consensus.TickInterval); return "" })
}

// inspect reads all of a key in its own group, whatever its type.
func (p *twins) inspect(key string) {
	p.send([]string{"pttl", key}, []string{"get", key}, []string{"hgetall", key}, []string{"smembers", key},
		[]string{"lrange", key, "0", "-1"}, []string{"zrange", key, "0", "-1", "withscores"}, []string{"xinfo", "stream", key, "full"})
}

// send takes a command, or those of a transaction.
func (p *twins) send(commands ...[]string) {
	if b := p.apart.batch(commands); b.CheckSlots() == nil { // No command may wait for keys of several slots.
		p.request(commands, func(l *layout) command.Batch { return l.batch(commands) })
	}
}

func (p *twins) sendScript(eval []string, commands [][]string) {
	p.request(append([][]string{eval}, commands...), func(l *layout) command.Batch {
		b := l.batch([][]string{eval})
		var s command.Script = recital{commands: l.spell(commands)}
		if b.CallsFunctions() {
			s = asFunction{s}
		}
		_ = b.Attach(s)
		return b
	})
}

type asFunction struct{ command.Script }

func (f asFunction) SHA() string { return command.FunctionPrefix + f.Script.SHA() }

func (p *twins) request(commands [][]string, batchFor func(*layout) command.Batch) {
	p.apart.carried = nil
	p.both(fmt.Sprintf("%q", p.apart.spell(commands)), func(l *layout) string {
		req := l.sendBatch(batchFor(l))
		switch {
		case req.Outcome == 0 && req.MayBlock():
			l.blocked = append(l.blocked, req)
		case req.Outcome != Done:
			p.Fatalf("%q has outcome %d", commands, req.Outcome)
		case commands[0][0] == command.WatchTicket:
			l.ticket = string(req.Reply.First().Bytes)
		default:
			return shown(&req.Reply)
		}
		return ""
	})
	for _, words := range commands {
		name := strings.ToLower(words[0])
		p.ran[name] = p.ran[name] || len(p.apart.carried) > 0
	}
}

// both takes a step in each twin, and compares what it shows, and what the blocked clients get from it.
func (p *twins) both(what string, step func(*layout) string) {
	seenIn := func(l *layout) string {
		seen := step(l)
		for i, req := range l.blocked {
			if req.Outcome != 0 {
				seen += fmt.Sprintf(", and waiter %d got %s", i, shown(&req.Reply))
			}
		}
		l.blocked = slices.DeleteFunc(l.blocked, func(req *Request) bool { return req.Outcome != 0 })
		l.forgetMessages()
		return anyTag.ReplaceAllString(seen, "{t}")
	}
	want, got := seenIn(p.together), seenIn(p.apart)
	if p.story = append(p.story, fmt.Sprintf("%s: %q", what, got)); got != want {
		p.Fatalf("%s\nbut in one slot: %q", strings.Join(p.story[max(0, len(p.story)-20):], "\n"), want)
	}
}

func (l *layout) spell(commands [][]string) (spelled [][]string) {
	for _, words := range commands {
		words = slices.Clone(words)
		for i, word := range words {
			if rest, tagged := strings.CutPrefix(word, "{t}"); tagged {
				words[i] = l.tags[word[len(word)-1]] + rest
			} else if word == "TICKET" {
				words[i] = l.ticket
			}
		}
		spelled = append(spelled, words)
	}
	return spelled
}

func (l *layout) batch(commands [][]string) command.Batch {
	var all []command.Batch
	for _, words := range l.spell(commands) {
		all = append(all, command.New(strings.ToLower(words[0]), words[1:]...))
	}
	if len(all) == 1 {
		return all[0]
	}
	return command.NewTransaction(all...)
}

// A recital is a script that runs commands, and returns all their replies and errors.
type recital struct {
	tellsTime
	commands [][]string
}

func (s recital) Run(e *command.Eval, _ time.Duration) (time.Duration, error) {
	var all []byte
	for _, words := range s.commands {
		if items, err := e.Call(argsOf(words)); err != nil {
			all = fmt.Appendln(all, err)
		} else {
			all = fmt.Appendln(all, replytest.Show(items))
		}
	}
	return 0, e.Return(reply.Item{Kind: reply.Bulk, Bytes: all})
}
