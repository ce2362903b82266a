package scripts

import (
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/lab/backend"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/script"
)

// A round begins with no data. Its calls share entries of the log, as they do on a busy leader.
const callsInRound, callsInEntry = 1024, 16

// A step calls one script many times. Its function gives what follows the script's name in EVALSHA.
type step struct {
	source string
	words  func(call int) []string
}

// A workload's last step is timed, and the others prepare its data.
type workload struct {
	name  string
	steps []step
	want  string // Each reply of the last step matches this.
}

func workloads(b *testing.B) []workload {
	holding, confirming, releasing := backend.Sources()
	booking := func(i int) string { return fmt.Sprintf("{t%d}:booking:%d", i%4, i) }
	train := func(i int) string { return fmt.Sprintf("{t%d}:counts", i%4) }
	legs := func(i int) string { return fmt.Sprintf("{t%d}:leg:%d {t%[1]d}:leg:%[3]d", i%4, i%7, i%7+1) }
	seats := func(i int) string { return fmt.Sprintf("%dA %[1]dB", i) }
	words := func(parts ...any) []string { return strings.Fields(fmt.Sprintln(parts...)) }
	hold := step{holding, func(i int) []string {
		return words(4, train(i), booking(i), legs(i), i, `{"passenger":"A.N.Other","fare":"advance-single","pence":4650}`, seats(i))
	}}
	confirm := step{confirming, func(i int) []string { return words(2, train(i), booking(i)) }}
	release := step{releasing, func(i int) []string { return words(4, train(i), booking(i), legs(i), seats(i)) }}

	owner := func(i int) []string { return words(1, fmt.Sprint("{l}:", i), fmt.Sprintf("%032x", i*7919)) }
	lock := step{`return redis.call("set", KEYS[1], ARGV[1], "NX", "PX", 30000)`, owner}
	unlock := step{`if redis.call("get", KEYS[1]) == ARGV[1] then return redis.call("del", KEYS[1]) end return 0`, owner}
	limit := step{`local key, now, span, most = KEYS[1], tonumber(ARGV[1]), tonumber(ARGV[2]), tonumber(ARGV[3])
		redis.call("zremrangebyscore", key, 0, now - span)
		if redis.call("zcard", key) >= most then return 0 end
		redis.call("zadd", key, now, now .. ":" .. ARGV[4])
		redis.call("pexpire", key, span)
		return 1`, func(i int) []string { return words(1, fmt.Sprint("{r}:", i%50), 1799389253411+100*i, 60000, 100, i) }}

	addJob := step{bullScript(b, "addStandardJob-9"), func(i int) []string {
		keys := strings.Fields(strings.ReplaceAll("9 @wait @paused @meta @id @completed @delayed @active @events @marker", "@", "bull:{q}:"))
		const job, options = "\x99\xa9bull:{q}:\xa0\xa4mail\xce\x6b\x40\x00\x00\xc0\xc0\xc0\xc0\xc0", "\x81\xa8attempts\x03" // These are MessagePack.
		return append(keys, job, fmt.Sprintf(`{"to":"user%d@example.com"}`, i), options)
	}}
	return append([]workload{
		{"empty", []step{{`return 1`, owner}}, `^1$`},
		{"hold-wins", []step{hold}, `^1 \d+$`},
		{"hold-loses", []step{hold, hold}, `^0 256$`},
		{"confirm", []step{hold, confirm}, `^1 \d+$`},
		{"release", []step{hold, release}, `^1 \d+$`},
		{"unlock", []step{lock, unlock}, `^1$`},
		{"limiter", []step{limit}, `^1$`},
		{"bullmq-add", []step{addJob}, `^\d+$`},
	}, computations()...)
}

func bullScript(b *testing.B, name string) string {
	module, err := os.ReadFile("../queues/testdata/node_modules/bullmq/dist/cjs/scripts/" + name + ".js")
	e2e.NoError(b, err)
	return string(module[slices.Index(module, '`')+1 : strings.LastIndexByte(string(module), '`')])
}

// BenchmarkShortScripts compares the cost of a call with Valkey's usec_per_call. Like that, µs/call leaves out the network and the log.
// It is the median of the entries, so that a busy machine changes it little. The processor time adds applying the effects and collecting garbage.
func BenchmarkShortScripts(b *testing.B) {
	for _, w := range workloads(b) {
		b.Run(w.name+"/tappet", w.onLeader)
		b.Run(w.name+"/valkey", w.onValkey)
	}
}

func (s step) batches(b *testing.B) (batches []command.Batch) {
	compiled := script.New([]byte(s.source), slog.New(slog.DiscardHandler))
	e2e.NoError(b, compiled.Compile())
	for i := range callsInRound {
		batch := command.New("evalsha", append([]string{compiled.SHA()}, s.words(i)...)...)
		e2e.NoError(b, batch.Attach(compiled))
		batches = append(batches, batch)
	}
	return batches
}

// A leader runs batches as a group's does, and commits each entry at once.
type leader struct {
	state   *kv.State
	overlay *kv.Overlay
	runner  command.Runner
	replies [callsInEntry]command.Reply
}

// runEntry returns how long the batches took to run.
func (l *leader) runEntry(batches []command.Batch) time.Duration {
	const wall = 1799389253411
	now, began := l.state.Now()+time.Millisecond, time.Now()
	for i := range batches {
		draft := l.overlay.Draft(now)
		l.runner.Run(draft, &batches[i], command.Clocks{Wall: wall, Agreed: wall}, &l.replies[i])
		draft.Admit()
	}
	took := time.Since(began)
	l.state.Apply(l.overlay.Seal())
	l.overlay.Trim()
	return took
}

func (w workload) onLeader(b *testing.B) {
	var steps [][]command.Batch
	for _, s := range w.steps {
		steps = append(steps, s.batches(b))
	}
	var entries []time.Duration
	var used time.Duration
	want := regexp.MustCompile(w.want)
	for b.Loop() {
		b.StopTimer()
		state := kv.New()
		l := leader{state: state, overlay: kv.NewOverlay(state)}
		for batches := range slices.Chunk(slices.Concat(steps[:len(steps)-1]...), callsInEntry) {
			l.runEntry(batches)
		}
		b.StartTimer()
		used -= processorTime(b)
		for batches := range slices.Chunk(steps[len(steps)-1], callsInEntry) {
			entries = append(entries, l.runEntry(batches))
		}
		used += processorTime(b)
		if got := textOf(&l.replies[callsInEntry-1]); !want.MatchString(got) {
			b.Fatalf("the last reply was %q", got)
		}
	}
	slices.Sort(entries)
	b.ReportMetric(entries[len(entries)/2].Seconds()*1e6/callsInEntry, "µs/call")
	b.ReportMetric(used.Seconds()*1e6/float64(b.N*callsInRound), "cpu-µs/call")
}

func textOf(r *command.Reply) string {
	var words []string
	for items := r.Cursor(); items.More(); {
		if it := items.Next(); it.Kind == reply.Int {
			words = append(words, fmt.Sprint(it.Int))
		} else if it.Kind != reply.Array {
			words = append(words, string(it.Bytes))
		}
	}
	return strings.Join(words, " ")
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	e2e.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

var valkeysCost = regexp.MustCompile(`cmdstat_evalsha:.*usec_per_call=([0-9.]+)`)

// onValkey pipelines each entry's calls, so that Valkey's caches are as warm as the leader's. It reports the median of the rounds.
func (w workload) onValkey(b *testing.B) {
	server, err := resp.Dialer{}.Dial(b.Context(), e2e.StartRedisAs(b, "/opt/valkey/bin/valkey-server"))
	e2e.NoError(b, err)
	defer server.Close()
	do := func(words ...string) string { return pipeline(b, server, words) }
	var rounds []float64
	for b.Loop() {
		do("FLUSHALL")
		for _, s := range w.steps {
			sha := do("SCRIPT", "LOAD", s.source)
			do("CONFIG", "RESETSTAT")
			var calls [][]string
			for i := range callsInRound {
				calls = append(calls, append([]string{"EVALSHA", sha}, s.words(i)...))
			}
			for entry := range slices.Chunk(calls, callsInEntry) {
				pipeline(b, server, entry...)
			}
		}
		cost, err := strconv.ParseFloat(valkeysCost.FindStringSubmatch(do("INFO", "commandstats"))[1], 64)
		e2e.NoError(b, err)
		rounds = append(rounds, cost)
	}
	slices.Sort(rounds)
	b.ReportMetric(rounds[len(rounds)/2], "µs/call")
}

// pipeline returns the text of the last reply.
func pipeline(b *testing.B, server *resp.Conn, commands ...[]string) (last string) {
	var out []byte
	for _, words := range commands {
		out = resp.AppendCommand(out, words...)
	}
	_, err := server.Write(out)
	e2e.NoError(b, err)
	for range commands {
		v, err := server.Replies.Read()
		if e2e.NoError(b, err); v.Kind == resp.Error {
			b.Fatal(v.Text)
		}
		last = v.Text
	}
	return last
}
